package cli

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

const shopSpec = "name: shop\nimage: ./shop.tar\nport: 80\nstate: /data\n"

// shell runs command lines, in which $DIR stands for a directory of its own.
type shell struct {
	t   *testing.T
	dir string
}

func newShell(t *testing.T) shell {
	sh := shell{t, t.TempDir()}
	t.Setenv(configEnv, "")
	return sh
}

// withCluster gives the shell a cluster, and a spec and an image to deploy.
func (sh shell) withCluster() *admintest.Cluster {
	cluster := admintest.New(sh.t, "london", "paris", "tokyo")
	testkit.Check(sh.t, cluster.Config.Save(sh.path("config.yaml")))
	sh.t.Setenv(configEnv, sh.path("config.yaml"))
	sh.write("driftwell.yaml", shopSpec)
	image, err := random.Image(1024, 1)
	testkit.Check(sh.t, err)
	image, err = mutate.Config(image, v1.Config{Cmd: []string{"/shop"}})
	testkit.Check(sh.t, err)
	testkit.Check(sh.t, tarball.WriteToFile(sh.path("shop.tar"), name.MustParseReference("shop"), image))
	return cluster
}

func (sh shell) path(file string) string { return filepath.Join(sh.dir, file) }

func (sh shell) write(file, text string) {
	testkit.Check(sh.t, os.MkdirAll(filepath.Dir(sh.path(file)), 0o755))
	testkit.Check(sh.t, os.WriteFile(sh.path(file), []byte(text), 0o644))
}

// run checks a command's exit code and what it says on stderr, and returns its stdout.
func (sh shell) run(line string, wantCode int, wantNotes ...string) string {
	sh.t.Helper()
	var stdout, stderr bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(strings.ReplaceAll(line, "$DIR", sh.dir)))
	root.SetIn(strings.NewReader(""))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	if code := execute(sh.t.Context(), root); code != wantCode {
		sh.t.Fatalf("%s: exit code %d, want %d\n%s", line, code, wantCode, &stderr)
	}
	for _, want := range wantNotes {
		if !strings.Contains(stderr.String(), want) {
			sh.t.Errorf("%s: stderr lacks %q:\n%s", line, want, &stderr)
		}
	}
	if strings.Contains(line, "--json") && !json.Valid(stdout.Bytes()) {
		sh.t.Errorf("%s: stdout is not JSON:\n%s", line, &stdout)
	}
	return stdout.String()
}

func TestMistakesInUsage(t *testing.T) {
	sh := newShell(t)
	sh.write("bad.yaml", shopSpec+"redas: []\nf: 9\n")
	sh.write("good.yaml", shopSpec)
	sh.run("validate $DIR/good.yaml --json", exitOK)
	sh.run("validate $DIR/bad.yaml --json", exitUsage)
	sh.run("deploy $DIR/bad.yaml", exitUsage, `bad.yaml:5: unknown key "redas"; did you mean "reads"?`, "bad.yaml:6: f: ")
	sh.run("deploy $DIR/good.yaml --import $DIR/absent", exitUsage, "not a directory")
	sh.run("stats", exitUsage, "status")
	sh.run("export shop", exitUsage, "needs DIR")
	sh.run("list --jason", exitUsage, "unknown flag")
	sh.run("move shop", exitUsage, "primary")
	sh.run("copy shop", exitUsage)
	sh.run("list", exitUsage, configEnv)
	sh.run("list --config $DIR/good.yaml", exitUsage, "not a cluster's configuration")
	sh.run("version --json", exitOK)
}

func TestVerifyExitsOneOnlyForItsVerdict(t *testing.T) {
	for err, want := range map[error]int{
		&admin.Error{Code: admin.Conflict}: exitUnavailable,
		&admin.Error{Code: admin.Failed}:   exitUnavailable,
		&admin.Error{Code: admin.NotFound}: exitNotFound,
		io.ErrUnexpectedEOF:                exitUnavailable,
	} {
		refusal, _ := errors.AsType[*admin.Error](withoutVerdict(err))
		if got := exitCodeOf(refusal); got != want {
			t.Errorf("%#v: exit code %d, want %d", err, got, want)
		}
	}
}

func TestCredentialsCanBeExtended(t *testing.T) {
	sh := newShell(t)
	sh.run("credentials --dir $DIR ../a=host", exitUsage)
	sh.run("credentials --dir $DIR a="+controltest.FreeAddr(t), exitOK)
	sh.run("list --config $DIR/config.yaml", exitUnavailable, "no node")
	sh.run("credentials --dir $DIR b=::1", exitOK)
	config, err := credentials.LoadClientConfig(sh.path("config.yaml"))
	testkit.Check(t, err)
	first, err := credentials.LoadNode(sh.path("nodes/a"))
	testkit.Check(t, err)
	if len(config.Endpoints) != 2 || config.Endpoints[1].Address != "[::1]:7401" || !first.Admits(config.Token) {
		t.Errorf("the configuration is %+v", config)
	}
	sh.run("node --site s --catalog c --credentials $DIR/nodes/a", exitUsage, "--advertise")
	sh.run("node --site s --catalog c --credentials $DIR/nodes/a --advertise h --name b", exitUsage, "those of a")
}

func TestLifeOfAService(t *testing.T) {
	sh := newShell(t)
	host := sh.withCluster().Host
	sh.write("state/db/stalls", "figs")
	if out := sh.run("deploy $DIR/driftwell.yaml --import $DIR/state --primary paris", exitOK, "starting the app (paris)", "primary at paris"); out != "" {
		t.Errorf("deploy printed %q as data", out)
	}
	sh.run("deploy $DIR/driftwell.yaml", exitOK, "already deployed")
	for _, line := range []string{"list", "nodes", "status shop", "logs shop", "events", "events shop", "move shop --primary paris", "copy add shop --site paris"} {
		if out := sh.run(line, exitOK) + sh.run(line+" --json", exitOK); strings.Count(out, "paris") < 2 || strings.Contains(out, "\x1b") {
			t.Errorf("%s printed:\n%q", line, out)
		}
	}

	sh.run("export shop $DIR/out", exitOK)
	if data, err := os.ReadFile(sh.path("out/db/stalls")); string(data) != "figs" {
		t.Errorf("the export holds %q, %v", data, err)
	}
	sh.run("export shop $DIR/out", exitUsage, "empty")
	testkit.Check(t, os.Symlink("unmounted", sh.path("link")))
	sh.run("export shop $DIR/link", exitUsage, "empty")
	testkit.Check(t, os.Mkdir(sh.path("unmounted"), 0o755))
	sh.run("export shop $DIR/link", exitOK)
	testkit.Must(os.Stat(sh.path("unmounted/db/stalls")))
	sh.run("verify shop", exitOK)
	sh.run("recover shop", exitUsage, "may be lost", "--yes")
	sh.run("recover shop --dry-run --json", exitOK)
	if host.State().Recovered {
		t.Error("a loss was accepted without the operator's word")
	}
	sh.run("recover shop --yes", exitOK, "may be lost")
	if !host.State().Recovered {
		t.Error("the service was not recovered")
	}

	host.Edit(func(s *admintest.State) { s.CopyUnreachable = true })
	sh.run("verify shop --json", exitUnavailable, "not every copy")
	host.Edit(func(s *admintest.State) { s.Differ, s.Failure = true, errors.New("a damaged block") })
	sh.run("verify shop --json", exitFailed, "not identical")
	sh.run("export shop $DIR/partial", exitFailed, "a damaged block")
	if _, err := os.Stat(sh.path("partial")); err == nil {
		t.Error("a failed export left its directory")
	}
	sh.run("delete shop", exitUnavailable, "--force")
	sh.run("delete shop --force", exitOK)
	sh.run("status shop", exitNotFound)
	if out := sh.run("list --json", exitOK); out != "[]\n" {
		t.Errorf("an empty list is %q", out)
	}
}

func TestAFailedDeploySaysWhy(t *testing.T) {
	sh := newShell(t)
	sh.withCluster().Host.Edit(func(s *admintest.State) {
		s.Creating = func(context.Context) error {
			return &operator.AppError{Err: errors.New("the app exited"), Output: []string{"no such table"}}
		}
	})
	sh.run("deploy $DIR/driftwell.yaml", exitFailed, "the app exited", "| no such table")
	sh.write("shop.tar", "not an image")
	sh.run("deploy $DIR/driftwell.yaml", exitFailed, "./shop.tar cannot be used")
}

func TestBarsEndHoweverFarTheyCame(t *testing.T) {
	var screen bytes.Buffer
	d := newDisplay(newRootCommand())
	d.bars = mpb.New(mpb.WithOutput(&screen), mpb.WithAutoRefresh())
	d.show(operator.Progress{Phase: "sending", Done: 3 << 20, Total: 2 << 20})
	d.show(operator.Progress{Phase: "copying", Node: "paris", Done: 1 << 10, Total: 4 << 10})
	d.show(operator.Progress{Phase: "starting"})
	d.close()
	d.show(operator.Progress{Phase: "too late"})
	for _, want := range []string{"2MiB of 2MiB", "copying (paris)", "1KiB of 4KiB", "starting"} {
		if !strings.Contains(screen.String(), want) {
			t.Errorf("the screen lacks %q:\n%s", want, &screen)
		}
	}
}

func TestAnExportThatFailsLeavesAnotherAlone(t *testing.T) {
	var state bytes.Buffer
	w := tar.NewWriter(&state)
	testkit.Check(t, w.AddFS(fstest.MapFS{"stalls": {Data: []byte("figs"), Mode: 0o600}}))
	testkit.Check(t, w.Close())
	type unpacker = func(io.Reader) error
	export := func(dir string, from func(unpacker) error) error {
		cmd := &cobra.Command{}
		cmd.SetContext(t.Context())
		cmd.SetErr(io.Discard)
		return unpackState(cmd, "shop", dir, from)
	}
	whole := func(unpack unpacker) error { return unpack(bytes.NewReader(state.Bytes())) }
	for name, overlap := range map[string]func(dir string) (good, bad error){
		"it gets no answer": func(dir string) (good, bad error) {
			bad = export(dir, func(unpacker) error { good = export(dir, whole); return io.ErrUnexpectedEOF })
			return good, bad
		},
		"its answer comes second": func(dir string) (good, bad error) {
			bad = export(dir, func(unpack unpacker) error { good = export(dir, whole); return whole(unpack) })
			return good, bad
		},
		"the other has written nothing yet": func(dir string) (good, bad error) {
			bad = export(dir, func(unpack unpacker) error { // The first to be whole wins.
				return unpack(io.MultiReader(onRead(func() { good = export(dir, whole) }), bytes.NewReader(state.Bytes())))
			})
			return good, bad
		},
	} {
		dir := filepath.Join(t.TempDir(), "out")
		good, bad := overlap(dir)
		if data, err := os.ReadFile(filepath.Join(dir, "stalls")); good != nil || bad == nil || string(data) != "figs" {
			t.Errorf("if %s, it returns %v, the other returns %v, and the export holds %q, %v", name, bad, good, data, err)
		}
	}
}

// onRead is an empty reader that calls itself.
type onRead func()

func (f onRead) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

// Its user may go on to delete the service, or the copy that was set aside.
func TestAnExportOutlastsAPowerLoss(t *testing.T) {
	sh := newShell(t)
	sh.withCluster()
	sh.write("state/stalls", "figs")
	sh.run("deploy $DIR/driftwell.yaml --import $DIR/state", exitOK)
	target := loopdisk.Disk(sh.dir)
	testkit.Check(t, target.Format(64<<20))
	t.Cleanup(func() { testkit.Check(t, target.Unmount()) })
	sh.run("export shop $DIR/disk/out", exitOK)
	testkit.Check(t, errors.Join(target.CutPower(), target.Remount()))
	if data, err := os.ReadFile(sh.path("disk/out/stalls")); string(data) != "figs" {
		t.Errorf("the export holds %q, %v", data, err)
	}
}
