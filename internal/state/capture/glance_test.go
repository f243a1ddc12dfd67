package capture

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// startGlancing is startLogged with the mapped, disposable file "shm" in slot 1.
func startGlancing(t *testing.T) *primary {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{Locks: true, Disposable: []string{"shm"}})
	p.must(create(1, "shm"), call{Op: "write", Slot: 1, Len: 20_000}, call{Op: "mmap", Slot: 1})
	eventually(t, "a glance", func() bool {
		p.commit()
		return p.glances.Load() > 0
	})
	return p
}

func TestAGlanceFindsWhatTheFlusherDoes(t *testing.T) {
	t.Parallel()
	const steps = 60
	p, seed := startGlancing(t), rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for step := 0; step < steps || p.glances.Load() < steps; step++ {
		lock := call{Op: "fcntl", Slot: random.IntN(2), Flags: unix.F_SETLK, Offset: random.Int64N(20), Len: random.Int64N(6)}
		lock.Mode = []uint32{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[random.IntN(3)]
		p.must(lock, call{Op: "store", Slot: 1, Text: fmt.Sprint(step)})
		size := 100 + random.Int64N([]int64{volume.BlockSize, flusher.MaxCopyBytes}[step%2]-100)
		p.must(call{Op: "ftruncate", Slot: 1, Len: size}, call{Op: "write", Slot: 1, Len: size, Seed: uint64(step)})
		p.commitAndCompare()

		p.flushMu.Lock()
		held, copies, err := p.passOverSameFiles(p.copied)
		wantHeld, wantCopies, flusherErr := p.link.Pass(p.copied...)
		sameCopy := func(a, b flusher.Copy) bool { return a.Times == b.Times && bytes.Equal(a.Data, b.Data) }
		isSame := slices.Equal(locks.Merge(held), locks.Merge(wantHeld)) && slices.EqualFunc(copies, wantCopies, sameCopy)
		p.flushMu.Unlock()
		testkit.Check(t, err, flusherErr)
		if !isSame {
			t.Fatalf("step %d: a glance found %v and %d copies, and the flusher %v and %d",
				step, held, len(copies), wantHeld, len(wantCopies))
		}
	}
}

func TestAGlanceLeavesAFileWithAnAbsentPageToTheFlusher(t *testing.T) {
	t.Parallel()
	p := startGlancing(t)
	p.must(call{Op: "ftruncate", Slot: 1, Len: 100_000})
	p.flushMu.Lock()
	_, ok := p.glancing.copy(p.copied)
	p.flushMu.Unlock()
	if ok {
		t.Error("a glance copied pages that the kernel has never had")
	}
	p.commitAndCompare()
}

func TestAGlanceCopiesNoPageThatTheKernelIsDroppingOrFilling(t *testing.T) {
	t.Parallel()
	p := startGlancing(t)
	want := testkit.Must(readFile(p.head, "shm"))
	p.must(call{Op: "writeback", Slot: 1})
	var done atomic.Bool
	var glancing sync.WaitGroup
	defer glancing.Wait()
	defer done.Store(true)
	glancing.Go(func() {
		for !done.Load() {
			p.flushMu.Lock()
			copies, ok := p.glancing.copy(p.copied)
			isRight := !ok || !slices.ContainsFunc(copies, func(c flusher.Copy) bool { return !bytes.Equal(c.Data, want) })
			p.flushMu.Unlock()
			if !isRight {
				t.Error("a copy has bytes that the file never had")
				return
			}
		}
	})
	for range 300 {
		p.must(call{Op: "evict", Slot: 1}, call{Op: "read", Slot: 1, Len: int64(len(want))})
	}
}

func TestATruncationThatKeepsTheSizeOnlyMovesTheTimes(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	mtime := func() int64 { return new(p.must(call{Op: "stats"}).Stats["f"].Mtim).Nano() }
	p.must(call{Op: "write", Len: 20_000})
	written, before := mtime(), p.Stats()
	for mtime() == written {
		p.must(call{Op: "ftruncate", Len: 20_000})
	}
	p.commitAndCompare()
	if after := p.Stats(); after.Changes != before.Changes || after.Fallbacks > 0 {
		t.Errorf("the truncation went to the view as a change: the mount went from\n%+v to\n%+v", before, after)
	}
}
