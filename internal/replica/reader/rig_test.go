package reader

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
)

// patience is how long a test waits for what must happen.
const patience = 60 * time.Second

var sqlApp = images.App{Name: "sqlapp", Package: "./internal/replica/reader/testdata/sqlapp"}

var lmdbApp = images.App{Name: "lmdbapp", Package: "./internal/replica/reader/testdata/lmdbapp"}

func TestMain(m *testing.M) {
	capture.Init()
	os.Exit(m.Run())
}

var check = testkit.Check

var eventually = testkit.Polling{Every: time.Millisecond, For: patience}.Await

// binaries holds the path of each app that has been built.
var binaries sync.Map

func imageOf(t testing.TB, a images.App, args ...string) *image.Image {
	binary, built := binaries.Load(a.Name)
	if !built {
		path, err := a.Binary(t.Context())
		check(t, err)
		binary, _ = binaries.LoadOrStore(a.Name, path)
	}
	code, err := os.ReadFile(binary.(string))
	check(t, err)
	root := t.TempDir()
	check(t, os.WriteFile(filepath.Join(root, "app"), code, 0o755))
	return &image.Image{Digest: "sha256:0", Root: root, Entrypoint: []string{"/app"}, Cmd: args}
}

// rig is a primary's container and a Reader on one volume, as at a primary's site.
type rig struct {
	*Reader
	t       testing.TB
	volume  *volume.Volume
	head    *volume.View
	mount   *capture.Mount
	primary *app.App
	output  app.Output

	cutting sync.Mutex
	eventMu sync.Mutex
	events  []string
}

// newRig takes the environment as NAME=value.
func newRig(t testing.TB, img *image.Image, kind spec.Readers, env ...string) *rig {
	t.Helper()
	return newRigWith(t, img, kind, func(*spec.Spec) {}, env...)
}

func newRigWith(t testing.TB, img *image.Image, kind spec.Readers, adjust func(*spec.Spec), env ...string) *rig {
	t.Helper()
	g, dir := &rig{t: t}, t.TempDir()
	runtime, err := container.NewRuntime(filepath.Join(dir, "containers"), slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(func() { check(t, runtime.Close()) })
	spool, err := exchange.NewSpool(exchange.SpoolConfig{Dir: filepath.Join(dir, "spool")})
	check(t, err)
	g.volume, err = volume.Create(disk.OS{}, filepath.Join(dir, "volume"), volume.Options{})
	check(t, err)
	t.Cleanup(func() { check(t, g.volume.Close()) })
	g.head, err = g.volume.Head()
	check(t, err)

	service := spec.Default()
	service.Name, service.Port, service.State, service.Readers, service.Env = "test", 8080, spec.Paths{"/data"}, kind, map[string]string{}
	service.Disposable = []string{"app.db-shm", "quaystall.db-shm", "market.db-shm"}
	for _, setting := range env {
		name, value, _ := strings.Cut(setting, "=")
		service.Env[name] = value
	}
	adjust(&service)
	options := app.ForLayers(service, capture.Options{Locks: kind == spec.ReadersLive})
	g.mount, err = capture.New(filepath.Join(dir, "primary"), g.head, options)
	check(t, err)
	t.Cleanup(func() { check(t, g.mount.Close()) })
	g.Reader = New(Config{
		Volume:   g.volume,
		Launcher: app.Launcher{Runtime: runtime, Image: img, Spec: service, Spool: spool, Output: g.output.From("app")},
		Dir:      filepath.Join(dir, "readers"),
		OnEvent: func(kind, message string) {
			g.eventMu.Lock()
			defer g.eventMu.Unlock()
			g.events = append(g.events, kind+": "+message)
		},
	})
	t.Cleanup(g.close)
	g.startPrimary()
	g.commit(true)
	return g
}

func (g *rig) close() {
	g.Close()
	if left, _ := os.ReadDir(g.cfg.Dir); len(left) > 0 {
		g.t.Errorf("mounts are left: %v", left)
	}
	if g.t.Failed() {
		g.t.Logf("%+v\nevents: %q\noutput: %v", g.Stats(), g.events, g.output.Lines())
	}
}

func (g *rig) startPrimary() {
	started, err := g.cfg.Launcher.Start(g.mount.Dir())
	check(g.t, err)
	g.t.Cleanup(func() { check(g.t, started.Close()) })
	g.primary = started
	check(g.t, started.WaitHealthy(g.t.Context()))
}

// commit cuts, commits and tells the Reader. Before that it calls each of first.
func (g *rig) commit(quiet bool, first ...func(id.Version)) id.Version {
	g.cutting.Lock()
	defer g.cutting.Unlock()
	var report []byte
	err := g.mount.Cut(g.t.Context(), g.primary, func() error {
		report = g.mount.Locks()
		cut, err := g.head.Seal()
		if cut != nil {
			cut.Release()
		}
		return err
	})
	version := g.head.Version()
	if err := errors.Join(err, g.volume.Commit(version, nil)); err != nil {
		g.t.Error(err)
	}
	for _, f := range first {
		f(version)
	}
	g.Committed(version, quiet, report)
	return version
}

func text(answer *exchange.Answer) string {
	defer answer.Body.Close()
	b, _ := io.ReadAll(answer.Body.NewReader())
	return string(b)
}

// ask sends a request to the primary's container.
func (g *rig) ask(method, uri, body string) (string, error) {
	buffered, err := g.cfg.Launcher.Spool.Read(strings.NewReader(body), 1<<20)
	if err != nil {
		return "", err
	}
	defer buffered.Close()
	answer, err := g.primary.Do(&exchange.Request{Method: method, URI: uri, Host: "test", Body: buffered})
	if err != nil {
		return "", err
	}
	if answer.Status >= http.StatusBadRequest {
		return "", errors.New(text(answer))
	}
	return text(answer), nil
}

func (g *rig) post(uri, body string) {
	g.t.Helper()
	answer, err := g.ask(http.MethodPost, uri, body)
	check(g.t, err)
	if strings.HasPrefix(answer, "error") {
		g.t.Fatalf("%s: %s", body, answer)
	}
}

// write sends a write to the primary and commits it.
func (g *rig) write(uri, body string) id.Version {
	g.t.Helper()
	g.post(uri, body)
	return g.commit(true)
}

func (g *rig) read(uri string, atLeast id.Version, maxWait time.Duration) (string, id.Version, error) {
	answer, err := g.Serve(g.t.Context(), &exchange.Request{Method: http.MethodGet, URI: uri, Host: "test", MaxWait: maxWait}, atLeast)
	if err != nil {
		return "", 0, err
	}
	return text(answer), answer.Version, nil
}

func (g *rig) Wait(atLeast id.Version) (time.Duration, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.expectedWait(time.Now(), atLeast)
}

func (g *rig) wantRead(uri string, atLeast id.Version, want string) {
	g.t.Helper()
	got, version, err := g.read(uri, atLeast, patience)
	if err != nil || got != want || version < atLeast {
		g.t.Fatalf("GET %s at version %d: got %q at %d, %v; want %q", uri, atLeast, got, version, err, want)
	}
}

func (g *rig) wantRefusal(uri string, atLeast id.Version, maxWait time.Duration) {
	g.t.Helper()
	got, _, err := g.read(uri, atLeast, maxWait)
	if _, refused := errors.AsType[*exchange.Refused](err); !refused {
		g.t.Fatalf("GET %s at version %d: got %q, %v; want a refusal", uri, atLeast, got, err)
	}
}

func (g *rig) wantEvent(kind, part string) {
	g.t.Helper()
	eventually(g.t, "an event "+kind+" says "+part, func() bool {
		g.eventMu.Lock()
		defer g.eventMu.Unlock()
		return slices.ContainsFunc(g.events, func(e string) bool { return strings.HasPrefix(e, kind) && strings.Contains(e, part) })
	})
}

// declareDisposable does what the spec's key does.
func (g *rig) declareDisposable(names ...string) {
	launcher := g.cfg.Launcher
	launcher.Spec.Disposable = names
	g.Switch(launcher)
	g.commit(true)
}
