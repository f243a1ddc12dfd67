package apps

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
)

// A process is an app that can be killed, and started again on the same files and address.
type process struct {
	t    *testing.T
	argv []string
	url  string
	cmd  *exec.Cmd
}

func startProcess(t *testing.T, app images.App, first string) *process {
	binary, err := app.Binary(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// On a loopback address of its own, nothing takes the port while the app is down.
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 3+rand.N(125), rand.N(250), 1+rand.N(250)))
	if err != nil {
		t.Fatal(err)
	}
	addr := listener.Addr().String()
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	p := &process{t: t, argv: []string{binary, first, "--listen", addr, "--data", t.TempDir()}, url: "http://" + addr}
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *process) start() {
	p.cmd = exec.Command(p.argv[0], p.argv[1:]...)
	p.cmd.Stderr = p.t.Output()
	if err := p.cmd.Start(); err != nil {
		p.t.Fatal(err)
	}
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // its status tells if it had died by itself
	err := p.cmd.Wait()
	if !p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signaled() {
		p.t.Errorf("the app ended by itself: %v", err)
	}
}

func TestAppsKeepTheirPromisesUnderKill(t *testing.T) {
	t.Run("quaystall", func(t *testing.T) {
		t.Parallel()
		killUnderLoad(t, startProcess(t, images.Quaystall, "serve"))
	})
	for _, kind := range Kinds {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			p := startProcess(t, images.Hostile, kind.Name)
			killUnderLoad(t, p)
			resp, err := http.Get(p.url + "/audit")
			if err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
				t.Errorf("audit: %v, %v", resp, err)
			}
		})
	}
}

// killUnderLoad kills the app while it works off the backlog of its last restart,
// so that nearly every kill lands in a write.
func killUnderLoad(t *testing.T, p *process) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := load.Config{
		Gateways: []load.Gateway{{Site: "here", URL: p.url}}, Path: filepath.Join(t.TempDir(), "record"),
		Bare: true, Rate: 600, Mix: load.Mix{Writes: 0.6, ReadAfterWrite: 0.2, Boards: 0.3, Invalid: 0.02},
		MaxInFlight: 1600, // an eighth of the default, because eight apps share this process's open files
	}
	run, err := load.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("seed", run.Seed())
	for kills := 0; kills < 40 && err == nil; kills++ {
		err = run.AwaitWrites(ctx, 10)
		p.kill()
		p.start()
	}
	if err := errors.Join(err, run.Finish()); err != nil {
		t.Fatal(err)
	}
	report, err := check.File(t.Context(), config.Path, check.Options{MinReads: 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report.Outcomes)
	if report.Err() != nil {
		t.Error(report.Err())
	}
}

// With no gateway between, a stream ends only when the app is killed, and shows only what was saved.
func TestStreamsShowOnlyWhatSurvivesKill(t *testing.T) {
	t.Parallel()
	p := startProcess(t, images.Hostile, "cached")
	config := load.Config{
		Gateways: []load.Gateway{{Site: "here", URL: p.url}}, Path: filepath.Join(t.TempDir(), "record"),
		Bare: true, Rate: 400, Mix: load.Mix{Writes: 0.6}, MaxInFlight: 1600, Streams: load.DefaultStreams,
	}
	run := testkit.Must(load.Start(t.Context(), config))
	for kills := range 3 {
		if kills > 0 {
			p.kill()
			p.start()
		}
		if err := run.AwaitWrites(t.Context(), 2*longEvery); err != nil {
			t.Fatal(err)
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	report := testkit.Must(check.File(t.Context(), config.Path, check.Options{MinReads: 1, MinMessages: longEvery}))
	t.Logf("%+v", report.Streams)
	if report.Err() != nil || report.Streams.Replies == 0 {
		t.Error("there must be replies, and no violations:", report.Err())
	}
}

func kindNamed(name string) Kind {
	for _, kind := range Kinds {
		if kind.Name == name {
			return kind
		}
	}
	panic(name)
}

// A copy that takes one file earlier than the rest is what a cut that is not atomic gives.
func TestFilesFromDifferentMomentsAreTorn(t *testing.T) {
	for name, files := range map[string][]string{
		"cached":  {"last", "heads", "records"},
		"mmap":    {"last", "heads", "records-000000"},
		"renames": {"counters/0", "counters/1"},
	} {
		for _, file := range files {
			t.Run(name+"/"+file, func(t *testing.T) {
				dir := t.TempDir()
				m := testkit.Must(openMarket(kindNamed(name), dir))
				var old []byte
				for range 2 {
					old, _ = os.ReadFile(filepath.Join(dir, file))
					for range 3 {
						testkit.Must(m.book(1, order{Customer: "Ada"}))
					}
				}
				if err := os.WriteFile(filepath.Join(dir, file), old, 0o644); err != nil {
					t.Fatal(err)
				}
				if _, err := openMarket(kindNamed(name), dir); !errors.Is(err, ErrTorn) {
					t.Errorf("opened with %v", err)
				}
			})
		}
	}
}

func TestBackgroundWriterNoticesTornFiles(t *testing.T) {
	dir := t.TempDir()
	tock := testkit.Must(openOrCreate(dir, "tock"))
	if err := errors.Join(writeCounter(tock, 0, 1), tock.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := openSlow(dir); !errors.Is(err, ErrTorn) {
		t.Errorf("opened with %v", err)
	}
}

// Each add is stopped after every number of its steps, and the next must carry on from there.
func TestOrderedStoreSurvivesAStopAtEveryStep(t *testing.T) {
	files := &stoppingMedium{medium: testkit.Must(openPlainFiles(t.TempDir()))}
	m := &market{store: orderedStore{files}}
	made := int64(0)
	for i := range int64(200) {
		files.stepsLeft = i % 5
		if b, err := m.book(1+i%3, order{Customer: "Ada"}); err == nil {
			made = b.Ticket
		} else if !errors.Is(err, io.ErrClosedPipe) {
			t.Fatal(err)
		}
		if err := m.audit(made); err != nil || testkit.Must(m.board([]int64{1, 2, 3})).LastTicket != made {
			t.Fatalf("after %d bookings: %v", made, err)
		}
	}
}

type stoppingMedium struct {
	medium
	stepsLeft int64
}

func (s *stoppingMedium) setCounter(n, value int64) error {
	s.stepsLeft--
	if s.stepsLeft < 0 {
		return io.ErrClosedPipe
	}
	return s.medium.setCounter(n, value)
}

func (s *stoppingMedium) setRecord(ticket int64, record []byte) error {
	s.stepsLeft--
	if s.stepsLeft < 0 {
		return errors.Join(io.ErrClosedPipe, s.medium.setRecord(ticket, record[:len(record)/2]))
	}
	return s.medium.setRecord(ticket, record)
}

func call(h http.Handler, method, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(body)))
	return w
}

func TestBlobsAreKeptAndVerified(t *testing.T) {
	dir := t.TempDir()
	h := testkit.Must(start("blobs", dir))
	content := strings.Repeat("chart ", 100_000)
	if w := call(h, "PUT", "/blobs/a", content); !strings.Contains(w.Body.String(), fmt.Sprintf("%x", sha256.Sum256([]byte(content)))) {
		t.Fatalf("put: %s", w.Body)
	}
	generated := call(h, "POST", "/blobs/b?bytes=1000000", "").Body.String()
	if w := call(h, "POST", "/vacuum", ""); w.Code != http.StatusOK {
		t.Fatalf("vacuum: %s", w.Body)
	}
	if call(h, "GET", "/blobs/a", "").Body.String() != content || call(h, "GET", "/blobs/b/sum", "").Body.String() != generated {
		t.Error("the vacuum changed a blob")
	}
	call(h, "DELETE", "/blobs/b", "")
	if call(h, "GET", "/blobs/b", "").Code != http.StatusNotFound {
		t.Error("a deleted blob is still there")
	}
	if err := os.Truncate(filepath.Join(dir, "blobs", "61"), 4096); err != nil {
		t.Fatal(err)
	}
	if w := call(h, "GET", "/blobs/a", ""); !strings.Contains(w.Body.String(), ErrTorn.Error()) {
		t.Errorf("a damaged blob got %d", w.Code)
	}
}

func TestAppsThatNeverServe(t *testing.T) {
	if w := call(testkit.Must(start(NeverHealthy, t.TempDir())), "GET", "/healthz", ""); w.Code != http.StatusServiceUnavailable {
		t.Errorf("health is %d", w.Code)
	}
	if err := Serve(CrashesAtStart, t.TempDir(), "127.0.0.1:0"); err == nil {
		t.Error("it did not crash")
	}
}

func FuzzRecord(f *testing.F) {
	good := testkit.Must(encodeRecord(booking{Ticket: 1, Stall: 2}))
	f.Add(good)
	f.Fuzz(func(t *testing.T, record []byte) {
		if _, err := decodeRecord(record, 1); err != nil && (!errors.Is(err, ErrTorn) || bytes.Equal(record, good)) {
			t.Error(err)
		}
	})
}
