package capture

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// keepManyOpen has the app open, fill and map so many files that the mount watches them. Slot i has the file "i".
func (p *primary) keepManyOpen(files int) {
	p.t.Helper()
	for i := range files {
		p.must(create(i, fmt.Sprint(i)), call{Op: "write", Slot: i, Len: 8192, Seed: 1}, call{Op: "mmap", Slot: i})
	}
}

func (p *primary) countFlushed() int {
	p.flushMu.Lock()
	defer p.flushMu.Unlock()
	return p.flushed + p.logged
}

// awaitRest takes cuts until they flush no file.
func (p *primary) awaitRest() {
	p.t.Helper()
	p.awaitFlushed(0)
}

// awaitFlushed takes cuts until they visit at most some files. It gives up on a few more, since a file never rests
// while it shares a flag with a busy one of another process's.
func (p *primary) awaitFlushed(most int) {
	p.t.Helper()
	const patience, unlucky = 2 * time.Second, 2
	began := time.Now()
	eventually(p.t, "idle files rest", func() bool {
		p.commit()
		flushed := p.countFlushed()
		return flushed <= most || flushed <= most+unlucky && time.Since(began) > patience
	})
}

func TestACutVisitsOnlyTheOpenFilesThatHaveChanged(t *testing.T) {
	t.Parallel()
	const files = 2 * manyFiles
	changes := map[string][]call{
		"a write":            {{Op: "write", Offset: 5, Text: "new"}},
		"an append":          {{Op: "write", Offset: 9000, Text: "new"}},
		"a store":            {{Op: "store", Offset: 4100, Text: "new"}},
		"a read and a store": {{Op: "load", Len: 4}, {Op: "store", Text: "new"}},
		"a queued write":     {{Op: "io_submit", Text: "new"}},
		"a splice":           {{Op: "sendfile", Len: 300}},
		"a truncation":       {{Op: "ftruncate", Len: 8000}},
		"a hole":             {{Op: "fallocate", Mode: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, Len: 99}},
		"a failed write":     {{Op: "writeUnreadable"}},
		"a store, closed":    {{Op: "close"}, {Op: "store", Text: "new"}},
		"a write, unmapped":  {{Op: "write", Text: "new"}, {Op: "munmap"}, {Op: "close"}},
	}
	for _, opts := range []Options{{}, {Locks: true}} {
		p := startPrimary(t, newVolume(t, volume.Options{}), opts)
		p.keepManyOpen(files)
		slot := 0
		for name, calls := range changes {
			slot++
			for range 2 {
				p.awaitRest()
				for _, c := range calls {
					c.Slot = slot
					p.try(c)
				}
				p.commit()
				// Another process's file may share a flag with one of these.
				if flushed := p.countFlushed(); flushed > files/2 {
					t.Errorf("after %s, a cut flushed %d files", name, flushed)
				}
				// The cut is read first, since the app's look at a file flushes it.
				sameTree(t, "the cut after "+name, committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
			}
		}
	}
}

// The app writes a number to two files in turn, and chooses among so many that it nearly always wakes them.
func TestCutsOfFilesThatWakeAreCrashStates(t *testing.T) {
	t.Parallel()
	const pairs, laps = 100, 1000
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.keepManyOpen(2 * pairs)
	put := func(op string, slot, lap int) { p.must(call{Op: op, Slot: slot, Text: fmt.Sprintf("%08d", lap)}) }
	for slot := range 2 * pairs {
		put("write", slot, 0)
	}
	p.awaitRest()
	lapOf := func(slot int) string {
		data, _ := readFile(p.head, fmt.Sprint(slot))
		return string(data[:8])
	}
	var cutter sync.WaitGroup
	done := make(chan struct{})
	defer cutter.Wait()
	defer close(done)
	cutter.Go(func() {
		for last := false; !last && !t.Failed(); {
			select {
			case <-done:
				last = true
			default:
			}
			err := p.Cut(t.Context(), p, func() error {
				for slot := 0; slot < 2*pairs; slot += 2 {
					if first, second := lapOf(slot), lapOf(slot+1); first < second || last && first != second {
						return fmt.Errorf("file %d is at lap %s, and the next at %s", slot, first, second)
					}
				}
				return sealAndCommit(p.volume, p.head)
			})
			if err != nil {
				t.Error(err)
			}
		}
	})
	r, ops := newRand(t), []string{"write", "store"}
	for lap := 1; lap <= laps; lap++ {
		slot := 2 * r.IntN(pairs)
		put(ops[r.IntN(2)], slot, lap)
		// The second file is closed, so only the first can rest.
		p.must(call{Op: "open", Slot: -1, Path: fmt.Sprint(slot + 1), Flags: os.O_WRONLY})
		p.must(call{Op: "write", Slot: -1, Text: fmt.Sprintf("%08d", lap)}, call{Op: "close", Slot: -1})
	}
}

// Any file of the machine may share a flag with one that rests.
func TestFilesThatWakeForNothingCostACutNoPass(t *testing.T) {
	const files = 1000
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	for i := range files {
		p.must(create(i, fmt.Sprint(i)))
	}
	p.awaitFlushed(files / 2)
	var neighbour sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer neighbour.Wait()
	defer stop()
	neighbour.Go(func() {
		for i := 0; i < 20_000 && ctx.Err() == nil; i++ {
			var pipe [2]int
			if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err == nil {
				_, _, _ = unix.Futimes(pipe[0], nil), unix.Close(pipe[0]), unix.Close(pipe[1])
			}
		}
		stop()
	})
	before := p.Stats()
	for ctx.Err() == nil {
		p.commit()
	}
	if after := p.Stats(); after.Passes-before.Passes != after.Cuts-before.Cuts {
		t.Errorf("an idle mount went from\n%+v to\n%+v", before, after)
	}
}

// A pass lists locks after its instant, so it must not be the last if the app has written since.
func TestAPassIsNotEmptyIfAFileThatRestedHasChangedSinceItsListing(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.keepManyOpen(manyFiles)
	for name, calls := range map[string][]call{
		"a write":          {{Op: "write", Slot: 1, Text: "new"}},
		"a store":          {{Op: "store", Slot: 2, Text: "new"}},
		"a write, an open": {{Op: "write", Slot: 3, Text: "new"}, {Op: "open", Slot: -1, Path: "3", Flags: os.O_RDWR}},
	} {
		p.awaitRest()
		p.flushMu.Lock()
		changes := p.fs.changes.Load()
		for _, c := range calls {
			p.try(c)
		}
		p.restFiles(time.Time{})
		same, err := p.compareTimes(nil)
		p.flushMu.Unlock()
		if err != nil || same && p.fs.changes.Load() == changes {
			t.Errorf("%s is not noticed: %v", name, err)
		}
	}
}

// No pass compares the times of such a file.
func TestAFileInDoubtDoesNotRest(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.keepManyOpen(manyFiles)
	p.awaitRest()
	p.flushMu.Lock()
	defer p.flushMu.Unlock()
	inode := testkit.Must(p.head.Lookup(volume.RootInode, "0")).Inode
	testkit.Must(p.askAboutDoubts(map[volume.Inode][]int64{inode: nil}))
	if !p.fs.nodes.isWritable(inode) {
		t.Error("the pass would not flush it")
	}
}

func TestAWriteToAFileThatRestsIsFoundWithNoCut(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.keepManyOpen(manyFiles)
	p.awaitRest()
	p.must(call{Op: "store", Slot: 3, Text: "new"})
	eventually(t, "the view has the store", func() bool {
		data, _ := readFile(p.head, "3")
		return string(data[:3]) == "new"
	})
}

func TestAFileThatIsWrittenThroughIsStillSuspectAfterARest(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.keepManyOpen(manyFiles)
	p.must(call{Op: "chmod", Path: "0", Mode: 0o4644})
	p.awaitRest()
	p.commit()
	p.must(call{Op: "store", Text: "new"})
	p.fs.nodes.wakeDirtied()
	if files := p.fs.nodes.takeWrittenThrough(false); len(files) != 1 {
		t.Errorf("%d files can be written through", len(files))
	}
}

func TestOnlyTheLoggedFilesThatWereWrittenLastStayInPasses(t *testing.T) {
	t.Parallel()
	const files = 4 * manyFiles
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	for i := 1; i <= files; i++ {
		p.must(create(i, fmt.Sprint(i)))
	}
	for lap := range uint64(3) {
		for i := 1; i <= files; i++ {
			for range 2 { // The second write is logged, and stays dirty.
				p.must(call{Op: "write", Slot: i, Offset: 4000 * int64(lap), Len: 5000, Seed: lap})
				p.commit()
			}
		}
		p.awaitFlushed(manyFiles)
	}
	p.commitAndCompare()
	if stats := p.Stats(); stats.LoggedCalls < files || stats.LogDifferences > 0 {
		t.Errorf("%+v", stats)
	}
}

// BenchmarkManyStores writes to one of many open files before each cut.
func BenchmarkManyStores(b *testing.B) {
	const files = 5000
	for name, opts := range map[string]Options{"passes": {}, "log": withLog(b, Options{})} {
		b.Run(name, func(b *testing.B) {
			r, p := newRand(b), startPrimary(b, newVolume(b, volume.Options{}), opts)
			for i := range files {
				p.must(create(i, fmt.Sprint(i)))
			}
			p.awaitFlushed(files / 100)
			for seed := uint64(0); b.Loop(); seed++ {
				p.must(call{Op: "write", Slot: r.IntN(files), Len: 4096, Seed: seed})
				p.commit()
			}
			b.ReportMetric(float64(p.countFlushed()), "files/pass")
		})
	}
}
