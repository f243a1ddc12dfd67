package capture

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// startOverwriting gives both apps the file "f" in slot 0, and the disposable "shm" in slot 1. The reader maps both.
func startOverwriting(t *testing.T) (*primary, *follower) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(create(0, "f"), call{Op: "write", Text: "one"}, create(1, "shm"), call{Op: "write", Slot: 1, Len: 20_000})
	f := followWith(t, p, Options{Follow: true, Locks: true, Disposable: []string{"shm"}})
	f.kernel.Store(withLog(t, Options{}).WriteLog())
	f.must(create(0, "f"), call{Op: "mmap"}, create(1, "shm"), call{Op: "mmap", Slot: 1})
	return p, f
}

func TestAMoveUndoesStoresToADisposableFileWhateverTheKernelWritesBack(t *testing.T) {
	t.Parallel()
	r := newRand(t)
	p, f := startOverwriting(t)
	round := func() {
		text := fmt.Sprint(r.Uint32())
		f.must(call{Op: "store", Slot: 1, Offset: r.Int64N(19_000), Text: "own"})
		p.must(call{Op: "write", Slot: r.IntN(2), Offset: r.Int64N(19_000), Text: text})
		check(t, f.advance())
		sameTree(t, "the follower", f.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
	}
	eventually(t, "a move with no flush", func() bool { round(); return f.glances.Load() > 0 })

	fd := testkit.Must(unix.Open(f.dir+"/shm", unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer func() { check(t, unix.Close(fd)) }()
	var done atomic.Bool
	var kernel sync.WaitGroup
	defer kernel.Wait()
	defer done.Store(true)
	kernel.Go(func() {
		for !done.Load() {
			_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		}
	})
	for range 100 {
		round()
		ours, want := make([]byte, 20_000), testkit.Must(readFile(p.head, "shm"))
		testkit.Must(f.fs.view.ReadAt(testkit.Must(p.head.Lookup(volume.RootInode, "shm")).Inode, ours, 0))
		if string(ours) != string(want) {
			t.Fatal("the view has old bytes, which the reader would see once the kernel had dropped the page")
		}
	}
	f.wantTampering("[]")
}

func TestAStoreToAFileWithDataIsStillFoundByAMove(t *testing.T) {
	t.Parallel()
	_, f := startOverwriting(t)
	f.must(call{Op: "store", Text: "own"}, call{Op: "store", Slot: 1, Text: "own"})
	check(t, f.advance())
	if got := f.must(call{Op: "load", Len: 3}).Text; got != "one" {
		t.Errorf("the mapping shows %q", got)
	}
	f.wantTampering(`[stored through mmap into "f"]`)
}
