package capture

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAPromptCutLeavesOutOnlyWhatIsDisposableNow(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{Locks: true, Disposable: []string{"shm"}})
	p.must(create(1, "shm"), call{Op: "write", Slot: 1, Text: "old"}, call{Op: "mmap", Slot: 1})
	p.commit()
	if !p.CanCutPromptly() {
		t.Fatal("a disposable file stands in the way of prompt cuts")
	}
	expect := func(name, want string) {
		t.Helper()
		check(t, p.CutPromptly(t.Context(), p, func() error { return sealAndCommit(p.volume, p.head) }))
		if got, err := readFile(p.head, name); string(got) != want {
			t.Fatalf("%s has %q, %v, want %q", name, got, err, want)
		}
	}
	p.must(call{Op: "write", Text: "PLAIN"}, call{Op: "store", Slot: 1, Text: "new"})
	expect("f", "PLAIN")
	p.commitAndCompare()
	p.must(call{Op: "writev", Text: "vec"})
	expect("f", "vecvec")
	p.must(call{Op: "rename", Path: "shm", To: "data"})
	expect("data", "new")
	p.must(call{Op: "store", Slot: 1, Text: "now"})
	expect("data", "now")
	if p.CanCutPromptly() {
		t.Error("prompt cuts are offered though a file with data is mapped")
	}
}

func TestAPromptCutHasADisposableFileThatIsToBeFlushed(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{Disposable: []string{"shm"}, FlushesDisposable: true})
	p.must(create(1, "shm"), call{Op: "write", Slot: 1, Text: "old"}, call{Op: "mmap", Slot: 1})
	p.commit()
	p.must(call{Op: "store", Slot: 1, Text: "new"})
	check(t, p.CutPromptly(t.Context(), p, func() error { return sealAndCommit(p.volume, p.head) }))
	if got, err := readFile(p.head, "shm"); string(got) != "new" {
		t.Errorf("it has %q, %v", got, err)
	}
}

func TestAPromptCutTakesALockForHeldUntilACutHasListedNone(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{Locks: true})
	expect := func(cut func(context.Context, Freezer, func() error) error, want bool) {
		t.Helper()
		check(t, cut(t.Context(), p, func() error {
			if _, held := p.LockOwners(); held != want {
				return fmt.Errorf("held is %v", held)
			}
			return nil
		}))
	}
	expect(p.CutPromptly, false)
	p.must(call{Op: "fcntl", Flags: unix.F_SETLK, Mode: unix.F_WRLCK})
	expect(p.CutPromptly, true)
	expect(p.CutPromptly, true)
	p.must(call{Op: "fcntl", Flags: unix.F_SETLK, Mode: unix.F_UNLCK})
	expect(p.Cut, false)
	expect(p.CutPromptly, false)
}

func TestASmallDisposableFileIsCopiedInOnePassAndALargeOneIsFlushed(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{Locks: true, Disposable: []string{"shm"}})
	p.must(create(1, "shm"), call{Op: "write", Slot: 1, Text: "old"}, call{Op: "mmap", Slot: 1})
	p.commit()
	sizeBefore := int64(len("old"))
	for _, size := range []int64{100, 9000, flusher.MaxCopyBytes, flusher.MaxCopyBytes + 1, flusher.MaxCopyBytes + 2} {
		small := size <= flusher.MaxCopyBytes
		// A flush always brings writeback. The kernel sends some by itself only now and then, for the machine's sake.
		eventually(t, "a small file is cut with no writeback", func() bool {
			p.must(call{Op: "ftruncate", Slot: 1, Len: sizeBefore}, call{Op: "store", Slot: 1, Text: "old"})
			p.commit()
			before := p.Stats()
			p.must(call{Op: "store", Slot: 1, Text: fmt.Sprint(size % 1000)})
			p.must(call{Op: "write", Slot: 1, Offset: size - 1, Text: "!"})
			p.commit()
			after := p.Stats()
			p.compareCommitted()
			wroteBack := after.Changes != before.Changes
			if small && !wroteBack && after.Passes-before.Passes != 1 {
				t.Errorf("with %d bytes the cut took %d passes", size, after.Passes-before.Passes)
			}
			return !small || !wroteBack
		})
		sizeBefore = size
		// Passes would not show this, since the kernel may write the file back before the cut asks.
		if (len(p.copied) > 0) != small {
			t.Errorf("with %d bytes the cut copied %d files", size, len(p.copied))
		}
	}
}

func TestPromptCutsBecomeRareOnlyIfMostOfThemHaveToFlush(t *testing.T) {
	const cuts = 10_000
	promptCuts := func(flushesOneIn int) (n int) {
		var p prompting
		for range cuts {
			files, prompt := sparing{logged: 1}, p.offered.Load()
			if prompt {
				n++
				if n%flushesOneIn == 0 {
					files.unlogged = 1
				}
			}
			p.noteCut(&files, prompt)
		}
		return n
	}
	if often, seldom := promptCuts(2), promptCuts(100); often > cuts/50 || seldom < cuts*95/100 {
		t.Errorf("of %d cuts, %d were prompt if half of those flush, and %d if few do", cuts, often, seldom)
	}
}

func TestADisposableFileIsCopiedAgainAfterItsCopiesHaveFailed(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{Disposable: []string{"shm"}})
	p.must(create(1, "shm"), call{Op: "write", Slot: 1, Text: "old"}, call{Op: "mmap", Slot: 1})
	p.commit()
	p.flushMu.Lock()
	p.copying.failures = maxCopyFailures
	p.flushMu.Unlock()
	p.commit()
	if p.CanCutPromptly() {
		t.Fatal("prompt cuts are offered though the file is flushed")
	}
	for range uncopiedCuts {
		p.must(call{Op: "store", Slot: 1, Text: "new"})
		p.commitAndCompare()
	}
	if !p.CanCutPromptly() {
		t.Error("the file is still flushed")
	}
}

// A response may show them, and leaves with such a cut.
func TestAPromptCutHasTheTimesThatAFailedWriteMoved(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	mtime := func() int64 { return new(p.must(call{Op: "stats"}).Stats["f"].Mtim).Nano() }
	p.must(call{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | unix.O_DIRECT})
	p.commit()
	before := mtime()
	eventually(t, "a failed write moves the mtime", func() bool {
		p.mustFail(syscall.EFAULT, call{Op: "writeUnreadable", Slot: 1})
		return mtime() != before
	})
	check(t, p.CutPromptly(t.Context(), p, func() error { return sealAndCommit(p.volume, p.head) }))
	if got, want := testkit.Must(p.head.Lookup(volume.RootInode, "f")).Mtime, mtime(); got != want {
		t.Errorf("the cut has an mtime of %d, and the app has seen %d", got, want)
	}
}

func TestALoggedFilesTimesNeedNoWordWithTheFlusher(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "write", Text: "new"})
	p.commit()
	p.flushMu.Lock()
	defer p.flushMu.Unlock()
	if len(p.spared) != 1 || len(p.sparedTimes) != 0 {
		t.Errorf("the flusher was asked about %d of %d logged files", len(p.sparedTimes), len(p.spared))
	}
}
