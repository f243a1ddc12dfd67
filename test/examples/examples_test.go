//go:build examples

// Package examples_test runs other people's apps, from the specs in examples/.
// Their images take minutes to build, so it needs the tag "examples".
package examples_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func TestMain(m *testing.M) {
	container.Init()
	rig.Main(m)
}

// A trial is one way to run one example.
type trial struct {
	name, level, readers string
	// local is whether a backup's reader must be able to answer every read.
	local bool
	// readsWrite marks an app whose reads make new versions at the primary. A session
	// that reads there stays ahead of every snapshot, so the last reads, at a backup,
	// keep the token that covers all of the notes and take no later one.
	readsWrite bool
	// env is added to the spec's.
	env map[string]any
}

var (
	primaryOnly = trial{name: "none", level: "linearizable", readers: "none"}
	snapshots   = trial{name: "snapshot", level: "session", readers: "snapshot", local: true}
	live        = trial{name: "live", level: "session", readers: "live", local: true}
	// An unsuitable reader must cost only speed.
	uselessSnapshots = trial{name: "snapshot", level: "session", readers: "snapshot"}
	// PocketBase writes its request log every few seconds, at readers too.
	requestLog = trial{name: "logged", level: "session", readers: "snapshot", local: true, readsWrite: true, env: map[string]any{"LOG_DAYS": "5"}}
)

type example struct {
	name   string
	new    func() app
	trials []trial
	// notes is how many are written between one upset and the next.
	notes int
	// env is added to the spec's in tests.
	env map[string]any
	// inspect, if set, looks at the exported state.
	inspect func(dir string) error
}

var examples = []example{
	{
		name: "webdis", new: func() app { return webdis{} }, trials: []trial{primaryOnly, snapshots}, notes: 600,
		env: map[string]any{"REWRITE_MIN_SIZE": "32kb"}, inspect: wasRewritten,
	},
	{name: "dokuwiki", new: func() app { return dokuwiki{} }, trials: []trial{primaryOnly, snapshots, live}, notes: 60},
	{name: "miniflux", new: func() app { return &miniflux{} }, trials: []trial{primaryOnly, uselessSnapshots}, notes: 200},
	{name: "pocketbase", new: func() app { return &pocketbase{} }, trials: []trial{primaryOnly, snapshots, live, requestLog}, notes: 200},
}

// spec returns the example's own driftwell.yaml, with its image built.
func (e example) spec(t testing.TB) rig.Spec {
	t.Helper()
	var spec map[string]any
	text, err := os.ReadFile(filepath.Join("..", "..", "examples", e.name, "driftwell.yaml"))
	if err == nil {
		err = yaml.Unmarshal(text, &spec)
	}
	if err == nil {
		spec["image"], err = images.Example(e.name).Archive(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	spec["placement"] = "manual"
	return spec
}

func TestNotesSurviveAPowerLossAndAMove(t *testing.T) {
	for _, e := range examples {
		for _, tr := range e.trials {
			t.Run(e.name+"/"+tr.name, func(t *testing.T) {
				t.Parallel()
				e.try(t, tr)
			})
		}
	}
}

func (e example) try(t *testing.T, tr trial) {
	spec := e.spec(t).With(rig.Spec{"consistency": tr.level, "readers": tr.readers})
	env, _ := spec["env"].(map[string]any)
	spec["env"] = rig.Spec{}.With(env).With(e.env).With(tr.env)
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	service := c.Deploy(spec, "--primary", "london")
	t.Cleanup(func() {
		if t.Failed() {
			logs, _ := c.Try("logs", e.name)
			t.Logf("the app's output ends with:\n%s", logs[max(0, len(logs)-4000):])
		}
	})
	users := startCrowd(service, e.new())

	users.awaitNotes(e.notes)
	old := service.Primary()
	// Webdis cannot parse this, nor anything after it on that connection. No user must suffer for it.
	service.Send(old, "PATCH /", "")
	users.awaitNotes(crowdSize)
	c.Must(c.PowerOff(t.Context(), old))
	users.awaitNotes(e.notes)
	c.Must(c.Start(t.Context(), old))
	service.AwaitRedundant()

	// The node that lost power is the one with the most to catch up on.
	c.Run("move", e.name, "--primary", "london")
	service.Await("the move", func(s status.Service) bool { return s.Primary.Site == "london" })
	users.awaitNotes(e.notes)
	users.stop()

	users.readEverything(service.Primary(), "")
	for _, u := range users.users {
		u.frozen = tr.readsWrite
	}
	for _, m := range service.AwaitRedundant().Members {
		if m.Role == status.RoleBackup && tr.local {
			users.readEverything(string(m.Node), string(m.Site))
		} else if m.Role == status.RoleBackup {
			users.readEverything(string(m.Node), "")
		}
	}
	service.Verify()
	if e.inspect != nil {
		dir := filepath.Join(t.TempDir(), "state")
		c.Run("export", e.name, dir)
		c.Must(e.inspect(dir))
	}
	for _, event := range c.Events(e.name) {
		switch event.Kind {
		case "app-failed", reader.EventFailed:
			t.Errorf("%s: %s", event.Kind, event.Message)
		case reader.EventDemoted, reader.EventRestarted:
			t.Logf("%s: %s", event.Kind, event.Message)
		}
	}
}

// wasRewritten demands that Redis has replaced its append-only file several times.
func wasRewritten(dir string) error {
	manifest, err := os.ReadFile(filepath.Join(dir, "appendonlydir", "appendonly.aof.manifest"))
	if err != nil {
		return err
	}
	if base := regexp.MustCompile(`seq (\d+) type b`).FindSubmatch(manifest); base != nil {
		if generation, _ := strconv.Atoi(string(base[1])); generation > 3 {
			return nil
		}
	}
	return fmt.Errorf("too few rewrites for this manifest:\n%s", manifest)
}
