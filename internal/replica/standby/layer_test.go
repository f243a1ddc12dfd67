package standby

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
)

// layered is a copy whose volume also has a primary, with an app that writes to its root.
type layered struct {
	*fullCopy
	launcher app.Launcher
	options  capture.Options
	head     *volume.View
	mount    *capture.Mount
	app      *app.App
}

func newLayered(t *testing.T, more string) *layered {
	root, dir := t.TempDir(), t.TempDir()
	drawer := images.App{Name: "drawer", Package: "./test/apps/drawer"}
	code := testkit.Must(os.ReadFile(testkit.Must(drawer.Binary(t.Context()))))
	testkit.Check(t, os.Mkdir(root+"/srv", 0o755))
	for _, name := range []string{"app", "srv/a", "srv/b", "srv/c"} {
		testkit.Check(t, os.WriteFile(filepath.Join(root, name), code, 0o755))
	}
	runtime := testkit.Must(container.NewRuntime(dir+"/containers", slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { testkit.Check(t, runtime.Close()) })
	declared := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 8080\nstate: /data\n"+more))).WithLayers()
	l := &layered{fullCopy: newCopy(t, memoryFor(4*fileBlocks)), options: app.ForLayers(declared, capture.Options{})}
	l.cfg.IsOver = func(id.Release) bool { return false }
	l.launcher = app.Launcher{
		Runtime: runtime, Spec: declared,
		Image: &image.Image{Digest: "sha256:0", Root: root, Entrypoint: []string{"/app"}},
		Spool: testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: dir + "/spool"})),
	}
	l.head = testkit.Must(l.cfg.Volume.Head())
	l.mount = testkit.Must(capture.New(dir+"/primary", l.head, l.options))
	l.app = testkit.Must(l.launcher.Start(l.mount.Dir()))
	t.Cleanup(l.endPrimary)
	testkit.Check(t, l.app.WaitHealthy(t.Context()))
	return l
}

func (l *layered) endPrimary() {
	testkit.Check(l.t, errors.Join(l.app.Close(), l.mount.Close()))
	l.head.Close()
}

// ask commits what a request has changed, and returns its answer.
func (l *layered) ask(method, name, text string) string {
	l.t.Helper()
	req := &exchange.Request{Method: method, URI: "/file" + name, Host: "a", Body: exchange.NewBody([]byte(text))}
	answer := testkit.Must(l.app.Do(req))
	defer answer.Body.Close()
	body := strings.TrimSpace(string(testkit.Must(io.ReadAll(answer.Body.NewReader()))))
	if answer.Status == http.StatusInternalServerError {
		l.t.Errorf("%s %s: %s", method, name, body)
	}
	testkit.Check(l.t, l.mount.Cut(l.t.Context(), l.app, func() error {
		cut, err := l.head.Seal()
		if cut != nil {
			cut.Release()
		}
		return err
	}))
	testkit.Check(l.t, l.cfg.Volume.Commit(l.head.Version(), nil))
	return body
}

// standBy returns the container that then waits.
func (l *layered) standBy(need Need) *app.App {
	l.t.Helper()
	testkit.Check(l.t, l.Prepare(l.t.Context(), l.options, &l.launcher, need))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current.waiting.App == nil {
		l.t.Fatal("no container waits")
	}
	return l.current.waiting.App
}

// failOver reports whether there was a standby to promote.
func (l *layered) failOver() bool {
	l.endPrimary()
	promoted, head := l.Promote(l.options)
	if promoted == nil {
		return false
	}
	l.head, l.mount, l.app = head, promoted.Mount, testkit.Must(promoted.Start(l.launcher))
	testkit.Check(l.t, l.app.WaitHealthy(l.t.Context()))
	return true
}

func TestAContainerWaitsOnALayerThatGoesOnChanging(t *testing.T) {
	const early = "early_start: true\nenv: {STAMP: /var/started, ACCESS_LOG: /var/access.log}"
	for name, more := range map[string]string{"created": "", "run early": early} {
		t.Run(name, func(t *testing.T) {
			l := newLayered(t, more)
			l.ask(http.MethodDelete, "/srv/a", "") // which leaves a whiteout in the overlay's work directory too
			first := l.standBy(Need{})
			testkit.Check(t, first.Kill())
			waiting := l.standBy(Need{Early: true})
			l.ask(http.MethodPut, "/uploads/new", "saved")
			l.ask(http.MethodDelete, "/srv/b", "")
			if !l.failOver() || l.app != waiting || waiting == first {
				t.Fatal("the container that waited is not the primary's")
			}
			l.ask(http.MethodDelete, "/srv/c", "")
			l.ask(http.MethodPut, "/srv/a", "again")
			if got := l.ask(http.MethodGet, "/uploads/new", "") + l.ask(http.MethodGet, "/srv", ""); got != "saveda" {
				t.Errorf("the new primary shows %q", got)
			}
		})
	}
}

func TestAContainerThatHasSeenWhatHasChangedSinceIsNotUsed(t *testing.T) {
	l := newLayered(t, "")
	l.ask(http.MethodGet, "/", "")
	l.standBy(Need{})
	l.ask(http.MethodPut, "/etc/app.conf", "saved") // Its overlay has found no /etc in the layer.
	if l.failOver() && l.ask(http.MethodGet, "/etc/app.conf", "") != "saved" {
		t.Error("the new primary lacks a file")
	}
}

func TestAStandbyIsMadeAgainOnceItsLayerHasChanged(t *testing.T) {
	l := newLayered(t, "")
	l.ask(http.MethodGet, "/", "")
	first := l.standBy(Need{})
	l.ask(http.MethodPut, "/etc/app.conf", "saved")
	eventually(t, "another container waits", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.current != nil && l.current.waiting.App != nil && l.current.waiting.App != first
	})
	if !l.failOver() || l.ask(http.MethodGet, "/etc/app.conf", "") != "saved" {
		t.Error("the new primary is cold, or lacks a file")
	}
}

func TestAnAppStartsThoughItsStateHasNoRoomForAnotherFile(t *testing.T) {
	l := newLayered(t, "")
	l.ask(http.MethodGet, "/", "")
	l.endPrimary()
	l.head = testkit.Must(l.cfg.Volume.Head())
	l.head.SetQuota(1)
	l.mount = testkit.Must(capture.New(t.TempDir(), l.head, l.options))
	l.app = testkit.Must(l.launcher.Start(l.mount.Dir()))
	testkit.Check(t, l.app.WaitHealthy(t.Context()))
	l.ask(http.MethodDelete, "/data/db", "")
}
