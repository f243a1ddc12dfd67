package capture

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// changesToAttributes has each kind of call that changes a file other than a regular one without naming its attributes.
var changesToAttributes = []call{
	{Op: "put", Path: "d/x"},
	{Op: "rename", Path: "d/x", To: "e/x"},
	{Op: "link", Path: "e/x", To: "d/x"},
	{Op: "unlink", Path: "d/x"},
	{Op: "mkdir", Path: "d/m", Mode: 0o755},
	{Op: "rename", Path: "d/m", To: "e/m"},
	{Op: "symlink", Path: "d/s", To: "x"},
	{Op: "rename", Path: "d/s", To: "e/m", Flags: unix.RENAME_EXCHANGE},
	{Op: "mknod", Path: "e/p", Mode: unix.S_IFIFO | 0o644},
	{Op: "setxattr", Path: "d", To: "user.a", Text: "1"},
	{Op: "removexattr", Path: "d", To: "user.a"},
	{Op: "rmdir", Path: "d/s"},
}

// expectStored fails unless the kernel has stored the attributes that the view has of some files. A stat is given what
// is stored, with no request, if it meets another thread that is about to store newer ones.
func expectStored(t *testing.T, a *app, view *volume.View, after call, stats map[string]unix.Stat_t) {
	t.Helper()
	for path, stat := range stats {
		attr := testkit.Must(view.GetAttr(volume.Inode(stat.Ino)))
		want := fmt.Sprint(attr.Mtime, attr.Ctime, attr.Nlink, attr.Mode)
		if got := a.must(call{Op: "stored", Path: path}).Text; got != want {
			t.Errorf("after %s of %s, the kernel has %s for %s, and the view %s", after.Op, after.Path, got, path, want)
		}
	}
}

// whatStays returns where those files are now that were there before.
func whatStays(view *volume.View, before map[string]unix.Stat_t) map[string]unix.Stat_t {
	stats := map[string]unix.Stat_t{}
	var walk func(path string, inode volume.Inode)
	walk = func(path string, inode volume.Inode) {
		for _, stat := range before {
			if stat.Ino == uint64(inode) {
				stats[path] = stat
			}
		}
		entries, _ := view.ReadDir(inode, "", 0) // Only a directory has any.
		for _, e := range entries {
			walk(path+"/"+e.Name, e.Inode)
		}
	}
	walk(".", volume.RootInode)
	return stats
}

var twoDirs = []call{{Op: "mkdir", Path: "d", Mode: 0o755}, {Op: "mkdir", Path: "e", Mode: 0o755}}

// statsOnceCached has an app look at all of its files until the kernel needs to ask for none.
func statsOnceCached(t *testing.T, m *Mount, a *app) map[string]unix.Stat_t {
	t.Helper()
	stats := a.must(call{Op: "stats"}).Stats
	for path := range stats {
		eventually(t, "the kernel keeps the attributes of "+path, func() bool {
			return requestsDuring(m, func() { a.must(call{Op: "lstat", Path: path}) })["getattr"] == 0
		})
	}
	return stats
}

func TestTheKernelHasNewAttributesWhenAChangeReturns(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(twoDirs...)
	for _, c := range changesToAttributes {
		before := statsOnceCached(t, p.Mount, p.app)
		maps.DeleteFunc(before, func(_ string, s unix.Stat_t) bool { return s.Mode&unix.S_IFMT == unix.S_IFREG })
		maps.DeleteFunc(before, func(path string, s unix.Stat_t) bool { // see TestTheKernelHasTheNewCtime
			return c.Op == "rename" && s.Mode&unix.S_IFMT == unix.S_IFDIR && (path == c.Path || path == c.To)
		})
		p.must(c)
		expectStored(t, p.app, p.head, c, whatStays(p.head, before))
	}
}

func TestTheKernelHasNewAttributesWhenAnAdvanceReturns(t *testing.T) {
	p, f := startPair(t, append(twoDirs, create(0, "f"), call{Op: "write", Text: "one"})...)
	toFile := []call{{Op: "write", Text: "two"}, {Op: "chmod", Path: "f", Mode: 0o600}}
	for _, c := range append(toFile, changesToAttributes...) {
		before := statsOnceCached(t, f.Mount, f.app)
		p.must(c)
		check(t, f.advance())
		expectStored(t, f.app, p.head, c, whatStays(p.head, before))
	}
}

func TestAFileThatKeepsChangingIsAskedAboutAtEachUse(t *testing.T) {
	p, f := startPair(t, twoDirs...)
	p.must(call{Op: "open", Path: "d"})
	f.must(call{Op: "open", Path: "d"})
	for i := range 3 {
		p.must(call{Op: "put", Path: fmt.Sprint("d/", i)})
		fetches := requestsDuring(f.Mount, func() { check(t, f.advance()) })["getattr"]
		if i > 0 && fetches > 0 {
			t.Errorf("advance %d has fetched attributes that had expired", i)
		}
		for m, a := range map[*Mount]*app{p.Mount: p.app, f.Mount: f.app} {
			if asked := requestsDuring(m, func() { a.must(call{Op: "fstat", Repeat: 2}) })["getattr"]; asked != 2 {
				t.Errorf("after change %d, two stats have made %d requests", i, asked)
			}
		}
	}
}

// kernelModel is what the kernel has of one directory, whose attributes are a number that each change raises.
type kernelModel struct {
	stored, version, clock int
	lasts                  bool
}

// modelAnswer is on its way to the kernel.
type modelAnswer struct {
	value, askedAt int
	lasts          bool
}

func (k *kernelModel) notify() { k.clock++; k.version = k.clock }

// accept reports the value that a stat can be given while the answer is being stored, if any.
func (k *kernelModel) accept(a modelAnswer) (shown int, isShown bool) {
	if k.version > a.askedAt {
		return 0, false
	}
	shown, isShown = min(k.stored, a.value), k.lasts || a.lasts
	k.stored, k.lasts = a.value, a.lasts
	k.notify()
	return shown, isShown
}

func TestNoStatIsShownAttributesFromBeforeAChangeThatHasReturned(t *testing.T) {
	r, k := newRand(t), kernelModel{lasts: true}
	var e expiry
	var present, returned, lasted int
	var answers []modelAnswer
	var changes [2][]func()
	answer := func() modelAnswer { return modelAnswer{present, k.clock, !e.brief} }
	accept := func(a modelAnswer) {
		if shown, isShown := k.accept(a); isShown && shown < returned {
			t.Fatalf("a stat is shown %d after change %d has returned", shown, returned)
		}
	}
	change := func() []func() {
		var fetch bool
		var value int
		return []func(){
			func() { fetch = e.beginChange() },
			func() { present++; value = present },
			k.notify,
			func() {
				if fetch {
					accept(answer())
				}
			},
			func() { e.endChange(fetch); returned = max(returned, value) },
		}
	}
	for range 200_000 {
		switch i := r.IntN(len(changes)); {
		case r.IntN(3) == 0:
			answers = append(answers, answer())
		case r.IntN(2) == 0 && len(answers) > 0:
			at := r.IntN(len(answers))
			accept(answers[at])
			answers = slices.Delete(answers, at, at+1)
		case r.IntN(4) == 0 && k.stored == present:
			e.noteStored()
		case len(changes[i]) > 0:
			changes[i][0]()
			changes[i] = changes[i][1:]
		case r.IntN(8) == 0:
			changes[i] = change()
		case k.lasts:
			lasted++
		}
	}
	if lasted == 0 {
		t.Error("no answer has lasted")
	}
}

func BenchmarkNames(b *testing.B) {
	p := startPrimary(b, newVolume(b, volume.Options{}), Options{})
	p.must(twoDirs...)
	b.ResetTimer()
	requests := requestsDuring(p.Mount, func() { p.must(call{Op: "makeAndRemove", Path: "d/x", Repeat: b.N}) })
	b.ReportMetric(float64(requests["getattr"])/float64(b.N), "getattr/op")
}

func BenchmarkAdvance(b *testing.B) {
	p := startPrimary(b, newVolume(b, volume.Options{}), Options{})
	p.must(create(0, "f"))
	p.commit()
	m, reader := startOn(b, p.volume, Options{Follow: true, Locks: true})
	reader.must(call{Op: "open", Path: "f"})
	var spent time.Duration
	for i := range int64(b.N) {
		p.must(call{Op: "write", Offset: i * volume.BlockSize, Len: volume.BlockSize})
		p.commit()
		view, began := p.volume.View(), time.Now()
		check(b, m.Advance(view, locks.Report{}))
		spent += time.Since(began)
		view.Close()
	}
	b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
}
