package statecheck

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fake is a primary's app and mount.
type fake struct {
	files                    map[string]container.Stamp
	writes, sockets, changes uint64
	listings                 int
	watcher                  *Watcher
}

func (f *fake) Stats() capture.Stats { return capture.Stats{Changes: f.changes} }

func (f *fake) written() (map[string]container.Stamp, error) {
	f.listings++
	return f.list(Disposable)
}

func (f *fake) list(skip func(string) bool) (map[string]container.Stamp, error) {
	files := maps.Clone(f.files)
	maps.DeleteFunc(files, func(path string, _ container.Stamp) bool { return skip(path) })
	return files, nil
}

// play follows a script. A path changes that file outside `state`, "state" changes something
// in it, "write" ends a write request, "socket" opens a WebSocket, and "tick" lets a second pass.
// A path may end in =empty or =pid, which says what the file holds.
func play(script string, hasData bool) (f *fake, found Finding, events []string) {
	f = &fake{files: map[string]container.Stamp{"/etc/generated.conf": {Size: 1}}}
	w := New(Config{
		Mount: f, HasData: func() bool { return hasData }, Writes: func() uint64 { return f.writes },
		Sockets: func() uint64 { return f.sockets }, Report: func(kind, _ string) { events = append(events, kind) },
	})
	w.begin(f.written)
	f.watcher = w
	w.beginDoubting(f.list)
	for step := range strings.FieldsSeq(script) {
		switch step {
		case "state":
			f.changes++
		case "write":
			f.writes++
		case "socket":
			f.sockets++
		case "tick":
			w.tick()
		default:
			path, content, _ := strings.Cut(step, "=")
			f.files[path] = container.Stamp{Size: f.files[path].Size + 1, NamesProcess: content == "pid"}
			if content == "empty" {
				f.files[path] = container.Stamp{}
			}
		}
	}
	found = w.Check()
	return f, found, events
}

func TestWhatRaisesTheAlarm(t *testing.T) {
	for _, tc := range []struct {
		why, script string
		hasData     bool
		events      []string
	}{
		{"one write is enough", "/db write", false, []string{EventOutside}},
		{"it is reported once", "/db write tick /db write tick", false, []string{EventOutside}},
		{"a change at start-up excuses nothing", "state tick /db write", true, []string{EventOutside}},
		{"nor does one that is flushed with the first write", "state /db write tick /db write", true, []string{EventOutside}},
		{"a store may be named like a log", "/000003.log write", false, []string{EventOutside}},
		{"a write that reaches the state ends it", "/db write tick state write", true, []string{EventOutside, EventInside}},
		{"files from the start are harmless", "write tick write", true, nil},
		{"so are files that no write changed", "/db tick tick", true, nil},
		{"and logs beside data", "/access.log write", true, nil},
		{"and what a write changed together with the state", "state /thumbnail write tick write", true, nil},
		{"even if it was slow", "tick state tick /thumbnail write", true, nil},
		{"and all that follows it", "tick state write tick /thumbnail write", true, nil},
	} {
		if _, found, events := play(tc.script, tc.hasData); !slices.Equal(events, tc.events) || found.Found() != (len(tc.events) == 1) {
			t.Errorf("%s: %q gave the events %v, and the finding %q", tc.why, tc.script, events, found)
		}
	}
}

func TestAnIdleOrTrustedAppIsListedOnlyAtItsStart(t *testing.T) {
	if f, _, _ := play("tick tick state write tick write tick write", true); f.listings != 1 {
		t.Errorf("its files were listed %d times", f.listings)
	}
}

// healthyApp has a fake's files.
type healthyApp struct {
	App
	*fake
	ended chan struct{}
}

func (healthyApp) WaitHealthy(context.Context) error { return nil }
func (a healthyApp) Done() <-chan struct{}           { return a.ended }
func (a healthyApp) Touched(skip func(string) bool) (map[string]container.Stamp, error) {
	return a.list(skip)
}

// A primary with live readers waits for health again after a 5xx, and after a job.
func TestAnAppThatIsHealthyAgainHasNotStartedAgain(t *testing.T) {
	for _, path := range []string{"/db", "/tmp/db"} {
		f, _, _ := play("", true)
		running, verdicts := healthyApp{fake: f, ended: make(chan struct{})}, 0
		watched := f.watcher.Watch(running, func() error { verdicts++; return nil })
		first := watched.WaitHealthy(t.Context())
		f.watcher.mu.Lock()
		f.files[path], f.writes = container.Stamp{Size: 1}, 1
		f.watcher.mu.Unlock()
		if again := watched.WaitHealthy(t.Context()); first != nil || again != nil || verdicts != 1 {
			t.Errorf("its start was judged %d times, with the errors %v and %v", verdicts, first, again)
		}
		if !f.watcher.Check().Found() && !f.watcher.Doubt(0).Found() {
			t.Errorf("%s, which a write made, passes for a file of the start-up", path)
		}
		close(running.ended)
	}
}

func TestWhichFilesAreInDoubt(t *testing.T) {
	for _, tc := range []struct {
		script string
		doubt  bool
	}{
		{"/tmp/db write", true},
		{"/app/cache/db write tick /app/cache/db write", true},
		{"tick state /db write", true},
		{"tick state write tick /db write", true},
		{"/db tick", false},
		{"socket tick /db", true},
		{"socket tick state", false},
		{"/run/lock=empty /app.pid=pid write", false},
		{"tick state /run/lock=empty /app.pid=pid write", false},
		{"tick state /srv/paid/7=empty write", true},
		{"tick state /run/app/orders write", true},
		{"tick state /run/app/counter=pid write", true},
		{"tick state /srv/Cargo.lock write", true},
		{"tick state /srv/oven.pid write", true},
		{"tick state /var/log/segment write", true},
		{"tick state /000003.log write", true},
		{"/tmp/upload write tick state write", true},
	} {
		f, _, _ := play(tc.script, true)
		if doubt := f.watcher.Doubt(0); doubt.Found() != tc.doubt {
			t.Errorf("%q gave %+v", tc.script, doubt)
		}
	}
}

func TestDataThatIsNamedLikeLitterIsNoticedBesideTheState(t *testing.T) {
	if f, found, _ := play("tick state /tmp/notes/notes write", true); !found.Found() && !f.watcher.Doubt(0).Found() {
		t.Error("nothing was noticed")
	}
}

func TestWhichPathsAreDisposable(t *testing.T) {
	for want, paths := range map[bool]string{
		true:  "/tmp /var/tmp/a /run/a /var/run/a /var/lock/a /var/log/a /app/logs/a /root/.cache/a /app/__pycache__/a /app/Cache/a /a.pid /a.lock",
		false: "/data/a.db /app/templates/a /blog/a /app/catalog /app/run/a /var/lib/a /000003.log /cached.db",
	} {
		for path := range strings.FieldsSeq(paths) {
			if Disposable(path) != want {
				t.Errorf("is %s disposable? want %t", path, want)
			}
		}
	}
}

func TestWhichStartsIgnoreTheState(t *testing.T) {
	eager, lazy := Succession{State: "/data", OpensAtStart: true}, Succession{State: "/data"}
	same, moved := spec.Spec{State: spec.Paths{"/data"}}, spec.Spec{State: spec.Paths{"/dta"}, Scratch: []string{"var/log", "var/cache"}}
	for i, tc := range []struct {
		before  Succession
		next    spec.Spec
		mount   capture.Stats
		refused bool
	}{
		{eager, same, capture.Stats{}, true},
		{eager, same, capture.Stats{Lookups: 1}, false},
		{lazy, same, capture.Stats{}, false},
		{lazy, moved, capture.Stats{Lookups: 3}, true},
		{lazy, moved, capture.Stats{Lookups: 4, Files: 1}, true},
		{lazy, moved, capture.Stats{Lookups: 4, Found: 1}, false},
		{Succession{State: "/data", OpensAtStart: true, FindsAtStart: true}, same, capture.Stats{Lookups: 4, Files: 1}, true},
		{Succession{State: "/data/db"}, same, capture.Stats{Lookups: 4, Found: 1}, true},
		{eager, spec.Spec{State: spec.Paths{"/data/db"}}, capture.Stats{Lookups: 4, Found: 1}, true},
		{eager, spec.Spec{State: spec.Paths{"/database"}}, capture.Stats{Lookups: 4, Found: 1}, false},
		{Succession{}, moved, capture.Stats{}, false},
	} {
		if err := tc.before.Judge(tc.next, tc.mount); (err != nil) != tc.refused {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func TestFilesThatAreTooManyToListAreInDoubt(t *testing.T) {
	f, _, _ := play("tick state write "+container.Unlisted, true)
	f.watcher.beginDoubting(f.list)
	f.writes++
	if !f.watcher.Doubt(0).Found() {
		t.Error("a write may have changed any of them")
	}
}

func TestTheAlarmKnowsOfTheLatestWrite(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		f, _, _ := play("tick state write", true)
		f.watcher.Seen(time.Hour)
		f.files["/srv/upload"] = container.Stamp{Size: 1}
		if f.writes++; f.watcher.Seen(time.Hour) == "" {
			t.Error("a crash now would erase the file in silence")
		}
	})
}

func TestSlowListingsTakeLittleOfABusyPrimarysTime(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		f, _, _ := play("tick state write", true)
		var spent time.Duration
		f.watcher.beginDoubting(func(skip func(string) bool) (map[string]container.Stamp, error) {
			time.Sleep(30 * time.Millisecond)
			spent += 30 * time.Millisecond
			return f.list(skip)
		})
		for range 1000 {
			f.writes++
			f.watcher.Seen(time.Hour)
			time.Sleep(time.Second)
		}
		if spent > 11*time.Second {
			t.Errorf("listings took %v of 1,000 s", spent)
		}
	})
}
