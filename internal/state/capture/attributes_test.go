package capture

import (
	"fmt"
	"maps"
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

func TestTheKernelHasNewAttributesWhenAChangeReturns(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(twoDirs...)
	for _, c := range changesToAttributes {
		before := p.must(call{Op: "stats"}).Stats
		maps.DeleteFunc(before, func(_ string, s unix.Stat_t) bool { return s.Mode&unix.S_IFMT == unix.S_IFREG })
		p.must(c)
		expectStored(t, p.app, p.head, c, whatStays(p.head, before))
	}
}

func TestTheKernelHasNewAttributesWhenAnAdvanceReturns(t *testing.T) {
	p, f := startPair(t, append(twoDirs, create(0, "f"), call{Op: "write", Text: "one"})...)
	for _, c := range append(changesToAttributes, call{Op: "write", Text: "two"}, call{Op: "chmod", Path: "f", Mode: 0o600}) {
		before := f.must(call{Op: "stats"}).Stats
		p.must(c)
		check(t, f.advance())
		expectStored(t, f.app, p.head, c, whatStays(p.head, before))
	}
}

func BenchmarkNames(b *testing.B) {
	p := startPrimary(b, newVolume(b, volume.Options{}), Options{})
	p.must(twoDirs...)
	b.ResetTimer()
	p.must(call{Op: "makeAndRemove", Path: "d/x", Repeat: b.N})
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
