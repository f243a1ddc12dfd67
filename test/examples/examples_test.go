//go:build examples

// Package examples_test runs other people's apps, from the specs in examples/.
// Their images take minutes to build, so it needs the tag "examples".
package examples_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

var asTenant = flag.Bool("tenant", false, "run the examples as a tenant's, whose containers may do less than the operator's")

func TestMain(m *testing.M) {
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
	// overwritesInPlace marks an app that loses data if `check` happens to kill it in the middle of a save.
	overwritesInPlace bool
	// inspect, if set, looks at the exported state.
	inspect func(dir string) error
}

var examples = []example{
	{
		name: "webdis", new: func() app { return webdis{} }, trials: []trial{primaryOnly, snapshots}, notes: 600,
		env: map[string]any{"REWRITE_MIN_SIZE": "32kb"}, inspect: wasRewritten,
	},
	{
		name: "dokuwiki", new: func() app { return dokuwiki{} }, trials: []trial{primaryOnly, snapshots, live},
		notes: 60, overwritesInPlace: true,
	},
	{name: "miniflux", new: func() app { return &miniflux{} }, trials: []trial{primaryOnly, uselessSnapshots}, notes: 200},
	{name: "node-red", new: func() app { return nodeRED{} }, trials: []trial{primaryOnly}, notes: 40},
	{name: "wordpress", new: func() app { return wordpress{} }, trials: []trial{primaryOnly}, notes: 40},
	{name: "pocketbase", new: func() app { return &pocketbase{} }, trials: []trial{primaryOnly, snapshots, live, requestLog}, notes: 200},
}

// spec returns the example's own driftwell.yaml, or the one that `driftwell init` makes of its
// Compose file, with its images built.
func (e example) spec(c *rig.Cluster) rig.Spec {
	c.T.Helper()
	dir := filepath.Join("..", "..", "examples", e.name)
	var text []byte
	if file := filepath.Join(dir, "compose.yaml"); disk.Exists(file) {
		var compose struct {
			Services map[string]struct{ Image string }
		}
		c.Must(yaml.Unmarshal(testkit.Must(os.ReadFile(file)), &compose))
		output := filepath.Join(c.T.TempDir(), "driftwell.yaml")
		args := []string{"init", "--compose", file, "--output", output}
		for name, service := range compose.Services {
			args = append(args, "--image", name+"="+buildImage(c, service.Image))
		}
		c.Run(args...)
		dir, text = filepath.Dir(output), testkit.Must(os.ReadFile(output))
	} else {
		text = testkit.Must(os.ReadFile(filepath.Join(dir, "driftwell.yaml")))
	}

	var spec map[string]any
	c.Must(yaml.Unmarshal(text, &spec))
	spec["image"] = buildImage(c, spec["image"])
	if file, ok := spec["secrets"].(string); ok {
		spec["secrets"] = filepath.Join(dir, file)
	}
	sidecars, _ := spec["sidecars"].(map[string]any)
	for _, sidecar := range sidecars {
		keys := sidecar.(map[string]any)
		keys["image"] = buildImage(c, keys["image"])
	}
	spec["placement"] = "manual"
	return spec
}

// buildImage builds the image that an example calls ../../build/NAME.tar, and returns its absolute path.
func buildImage(c *rig.Cluster, ref any) string {
	archive, err := images.Example(strings.TrimSuffix(filepath.Base(fmt.Sprint(ref)), ".tar")).Archive(c.T.Context())
	c.Must(err)
	return archive
}

const usualRTT = 20 * time.Millisecond

func threeSites(t *testing.T) *rig.Cluster { return sitesApart(t, usualRTT) }

func sitesApart(t *testing.T, rtt time.Duration) *rig.Cluster {
	c := rig.Up(t, rig.Sites(rtt, "london", "newyork", "tokyo"))
	if *asTenant {
		return c.Tenant("acme")
	}
	return c
}

// deployInLondon shows the end of the app's output if the test fails.
func deployInLondon(c *rig.Cluster, spec rig.Spec) *rig.Service {
	service := c.Deploy(spec, "--primary", "london")
	c.T.Cleanup(func() {
		if c.T.Failed() {
			logs, _ := c.Command(context.Background(), "logs", service.Name).CombinedOutput() // the test's own context has ended
			c.T.Logf("the app's output ends with:\n%s", logs[max(0, len(logs)-4000):])
		}
	})
	return service
}

// losePowerAndMove cuts the power of the primary in London, and later moves the service back there, because that
// node has the most to catch up on. It calls use after the power loss and after the move.
func losePowerAndMove(service *rig.Service, p *power, use func()) {
	c, old := service.Cluster, service.Primary()
	p.steps.Add(1)
	c.Must(c.PowerOff(c.T.Context(), old))
	p.steps.Add(1)
	use()
	c.Must(c.Start(c.T.Context(), old))
	service.AwaitRedundant()
	c.Run("move", service.Name, "--primary", "london")
	service.Await("the move", func(s status.Service) bool { return s.Primary.Site == "london" })
	use()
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

// So whatever `driftwell check` tells a tenant to use has been through the trial above.
func TestCheckRecommendsAKindOfReaderThatIsTried(t *testing.T) {
	for _, e := range examples {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			kind := e.recommendedReaders(rig.Up(t, rig.Sites(0, "london")))
			t.Logf("it recommends %q", kind)
			hasThemAnswer := func(tr trial) bool { return tr.readers == kind && (tr.local || kind == "none") }
			if !slices.ContainsFunc(e.trials, hasThemAnswer) {
				t.Error("no trial has such readers answer")
			}
		})
	}
}

func exampleNamed(name string) example {
	if i := slices.IndexFunc(examples, func(e example) bool { return e.name == name }); i >= 0 {
		return examples[i]
	}
	return example{name: name}
}

func (e example) recommendedReaders(c *rig.Cluster) string {
	return string(e.check(c, c.WriteSpec(e.spec(c))).Readers)
}

var lostToAKill = regexp.MustCompile(`it answered as it did before any write|it had lost what it had acknowledged`)

// check runs `driftwell check`, which must exit 0. It must exit 1 instead in two cases: there were no samples to
// test something with, or one of its kills has shown that an app which overwrites in place loses data.
func (e example) check(c *rig.Cluster, specFile string, flags ...string) (report appcheck.Report) {
	c.T.Helper()
	args := append([]string{"check", specFile, "--json"}, flags...)
	samples := filepath.Join("..", "..", "examples", e.name, "driftwell.requests.yaml")
	if disk.Exists(samples) {
		args = append(args, "--requests", samples)
	}
	out, err := c.Try(args...)
	if unreadable := json.Unmarshal(out, &report); unreadable != nil {
		c.Must(errors.Join(err, unreadable))
	}
	mustFail := false
	for _, f := range report.Findings {
		isKnown := e.overwritesInPlace && f.Question == appcheck.Recovers && lostToAKill.MatchString(f.Detail)
		switch {
		case !f.Required || f.Outcome == appcheck.Passed || f.Outcome == appcheck.Warned:
		case f.Outcome == appcheck.Failed && isKnown:
			mustFail = true
		case f.Outcome == appcheck.Untested && (mustFail || !disk.Exists(samples)): // That loss ends the trial.
			mustFail = true
		default:
			c.T.Fatalf("%s %s: %s", f.Title, f.Outcome, f.Detail)
		}
	}
	if exit, _ := errors.AsType[*exec.ExitError](err); !mustFail {
		c.Must(err)
	} else if exit == nil || exit.ExitCode() != 1 {
		c.T.Fatalf("the check should exit 1, and gave %v", err)
	}
	return report
}

func (e example) try(t *testing.T, tr trial) {
	c := threeSites(t)
	spec := e.spec(c).With(rig.Spec{"consistency": tr.level, "readers": tr.readers})
	env, _ := spec["env"].(map[string]any)
	spec["env"] = rig.Spec{}.With(env).With(e.env).With(tr.env)
	service := deployInLondon(c, spec)
	users := startCrowd(service, e.new())

	users.awaitNotes(e.notes)
	// Webdis cannot parse this, nor anything after it on that connection. No user must suffer for it.
	service.Send(service.Primary(), "PATCH /", "")
	users.awaitNotes(crowdSize)
	losePowerAndMove(service, &users.power, func() { users.awaitNotes(e.notes) })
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
