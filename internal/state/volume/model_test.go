package volume

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

// world is a primary and a backup under random use and random faults. Its model
// is a picture of each version, taken from the head just before the seal.
type world struct {
	t       *testing.T
	rng     *rand.Rand
	options Options

	disk, backupDisk *crashdisk.Disk
	primary, backup  *Volume
	head             *View
	cuts             []*Cut // tentative
	readers          []reader
	held             []Inode

	pictures  map[id.Version]picture
	markCount int
	marks     map[string]id.Version
}

type reader struct {
	view *View
	want picture
}

func TestRandomUseWithFaults(t *testing.T) { useAtRandomWithFaults(t, 0) }

// Only under a quota are blocks reserved.
func TestRandomUseWithFaultsUnderAQuota(t *testing.T) { useAtRandomWithFaults(t, 1<<30) }

func useAtRandomWithFaults(t *testing.T, quotaBytes int64) {
	forSeeds(t, 12, func(t *testing.T, rng *rand.Rand) {
		t.Parallel()
		w := newWorld(t, rng, quotaBytes)
		steps := []func(){
			w.write, w.write, w.write, w.write, w.seal, w.seal, w.seal, w.commit, w.commit, w.hold,
			w.openReader, w.useReader, w.useReader, w.checkpoint,
		}
		faults := []func(){w.rollback, w.reopenHead, w.crashInCheckpoint, w.failOnceAndRestart, w.fillDisk}
		for range 500 {
			if rng.IntN(12) == 0 {
				pick(rng, faults...)()
			} else {
				pick(rng, steps...)()
			}
			views := []*View{w.head}
			for _, r := range w.readers {
				views = append(views, r.view)
			}
			expectSlots(t, w.primary, views...)
			expectSlots(t, w.backup)
		}
	})
}

func newWorld(t *testing.T, rng *rand.Rand, quotaBytes int64) *world {
	w := &world{
		t: t, rng: rng, options: Options{MemoryBytes: pick[int64](rng, 1, 16*BlockSize, 100*BlockSize, 0), QuotaBytes: quotaBytes},
		disk: crashdisk.New(rng.Uint64()), backupDisk: crashdisk.New(rng.Uint64()), marks: map[string]id.Version{"": 0},
	}
	w.primary, w.head = newHead(t, w.disk, w.options)
	w.backup = must(Create(w.backupDisk, testDir, w.options))
	w.pictures = map[id.Version]picture{0: must(takePicture(w.head))}
	return w
}

func (w *world) write() { check(scribble(w.rng, w.head, 1+w.rng.IntN(12))) }

func (w *world) hold() {
	if attr, err := lookupPath(w.head, RootInode, randomOperation(w.rng).path); err == nil {
		check(w.head.Hold(attr.Inode))
		w.held = append(w.held, attr.Inode)
	}
	if len(w.held) > 3 {
		must(w.head.GetAttr(w.held[0]))
		w.head.Release(w.held[0])
		w.held = w.held[1:]
	}
}

func (w *world) seal() {
	want := must(takePicture(w.head))
	cut := must(w.head.Seal())
	if cut == nil {
		expectPicture(w.t, "a head with nothing to seal", w.head, w.pictures[w.head.Version()])
		return
	}
	w.pictures[cut.Version()] = want
	w.cuts = append(w.cuts, cut)
}

// commit replicates some tentative cuts only now, long after the head has moved on.
func (w *world) commit() {
	n := w.rng.IntN(len(w.cuts) + 1)
	version, _, _ := w.primary.Committed()
	for _, cut := range w.cuts[:n] {
		version = cut.Version()
		check(replicate(cut, w.backup))
	}
	w.markCount++
	mark := fmt.Sprint("mark ", w.markCount)
	w.marks[mark] = version
	for _, v := range []*Volume{w.primary, w.backup} {
		check(v.Commit(version, []byte(mark)))
		expectCommitted(w.t, "after a commit", v, w.pictures[version])
	}
	for _, cut := range w.cuts[:n] {
		cut.Release()
	}
	w.cuts = w.cuts[n:]
}

func (w *world) openReader() {
	view := w.primary.View()
	w.readers = append(w.readers, reader{view, w.pictures[view.Version()]})
	if len(w.readers) > 3 {
		i := w.rng.IntN(len(w.readers))
		w.readers[i].view.Close()
		w.readers = slices.Delete(w.readers, i, i+1)
	}
}

func (w *world) useReader() {
	if len(w.readers) == 0 {
		return
	}
	r := &w.readers[w.rng.IntN(len(w.readers))]
	expectPicture(w.t, "a pinned view", r.view, r.want)
	if w.rng.IntN(2) == 0 {
		check(scribble(w.rng, r.view, 8))
		r.want = must(takePicture(r.view))
		return
	}
	cache := loadCache(r.view)
	cache.invalidate(must(r.view.Advance(pick(w.rng, nil, pick(w.rng, w.readers...).view))))
	r.want = w.pictures[r.view.Version()]
	expectPicture(w.t, "an advanced view", r.view, r.want)
	cache.expectFresh(w.t, r.view)
}

func (w *world) checkpoint() {
	v := pick(w.rng, w.primary, w.backup)
	if _, _, want := v.Committed(); !bytes.Equal(must(v.Checkpoint()), want) {
		w.t.Fatalf("the checkpoint's mark is not %q", want)
	}
}

func (w *world) rollback() {
	if len(w.cuts) > 0 {
		check(replicate(w.cuts[0], w.backup))
		w.backup.Rollback()
	}
	w.primary.Rollback()
	for _, cut := range w.cuts {
		if err := cut.ReadBlock(RootInode, 0, make([]byte, BlockSize)); !errors.Is(err, ErrClosed) {
			w.t.Fatalf("reading a cut that was rolled back: %v", err)
		}
		cut.Release()
	}
	w.cuts = nil
	w.reopenHead()
}

func (w *world) reopenHead() {
	w.head.Close()
	w.head, w.held = must(w.primary.Head()), nil
	expectPicture(w.t, "a new head", w.head, w.pictures[w.head.Version()])
}

func (w *world) fillDisk() {
	w.disk.SetCapacity(w.disk.Used() + w.rng.Int64N(4)*BlockSize)
	_, checkpointErr := w.primary.Checkpoint()
	for _, err := range []error{checkpointErr, scribble(w.rng, w.head, 10)} {
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			w.t.Fatalf("on a full disk: %v", err)
		}
	}
	check(w.primary.Err())
	w.disk.SetCapacity(1 << 40)
}

func (w *world) crashInCheckpoint() {
	w.disk.SetFault(crashdisk.FailAfter(w.rng.IntN(pick(w.rng, 6, 40)), syscall.EIO))
	w.restart(w.disk.Crash)
}

// failOnceAndRestart restarts only the process, so that the volume is opened on
// whatever a failed write or sync left in the kernel's cache.
func (w *world) failOnceAndRestart() {
	failing, countdown := pick(w.rng, crashdisk.Sync, crashdisk.Write), w.rng.IntN(3)
	w.disk.SetFault(func(op crashdisk.Op, _ string) error {
		if op == failing {
			countdown--
			if countdown == -1 {
				return syscall.EIO
			}
		}
		return nil
	})
	w.restart(func() {
		if failing == crashdisk.Sync && countdown < 0 && w.primary.Err() == nil {
			w.t.Fatal("the volume went on after a failed sync")
		}
		w.disk.SetFault(nil)
	})
}

// restart tries a checkpoint, ends the primary, and expects to find either that
// checkpoint or, if it failed, the one before.
func (w *world) restart(end func()) {
	_, before := w.primary.Checkpointed()
	_, _, attempted := w.primary.Committed()
	if _, err := w.primary.Checkpoint(); err == nil {
		before = attempted
	}
	end()
	_ = w.primary.Close() // After a crash, closing fails.
	w.primary = must(Open(w.disk, testDir, w.options))
	version, _, mark := w.primary.Committed()
	if !bytes.Equal(mark, before) && !bytes.Equal(mark, attempted) || version != w.marks[string(mark)] {
		w.t.Fatalf("found version %d with %q; want the version of %q or %q", version, mark, before, attempted)
	}
	w.cuts, w.readers = nil, nil
	w.reopenHead()

	// The backup may now be ahead, so it is made anew, from whatever a crash leaves of it.
	w.backupDisk.Crash()
	w.backup = must(restore(w.primary, w.backupDisk, w.options))
	expectCommitted(w.t, "a restored backup", w.backup, w.pictures[version])
}

// cache stands for the kernel's: all that a view has shown, by inode.
type cache struct {
	attrs   map[Inode]Attr
	blocks  map[position]string
	entries map[entryKey]Inode // zero for a name known to be absent
}

type entryKey struct {
	dir  Inode
	name string
}

func loadCache(view *View) cache {
	c := cache{map[Inode]Attr{}, map[position]string{}, map[entryKey]Inode{}}
	block := make([]byte, BlockSize)
	for _, file := range must(takePicture(view)) {
		c.attrs[file.Inode] = file.Attr
		for n := range blocksFor(file.Size) {
			check(view.ReadBlock(file.Inode, n, block))
			c.blocks[position{file.Inode, n}] = string(block)
		}
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			child, _ := view.Lookup(file.Inode, name) // Absence is cached too.
			c.entries[entryKey{file.Inode, name}] = child.Inode
		}
	}
	return c
}

func (c cache) invalidate(changes []Change) {
	for _, change := range changes {
		c.attrs[change.Inode] = change.After
		for _, r := range change.Blocks {
			for n := range r.Count {
				delete(c.blocks, position{change.Inode, r.First + n})
			}
		}
		for _, e := range change.Entries {
			c.entries[entryKey{change.Inode, e.Name}] = e.After
		}
	}
}

func (c cache) expectFresh(t *testing.T, view *View) {
	fresh := loadCache(view)
	expectNoneStale(t, c.attrs, fresh.attrs)
	expectNoneStale(t, c.blocks, fresh.blocks)
	expectNoneStale(t, c.entries, fresh.entries)
}

func expectNoneStale[K, V comparable](t *testing.T, cached, fresh map[K]V) {
	for key, want := range fresh {
		if got, ok := cached[key]; ok && got != want {
			t.Fatalf("Advance did not report that %T %+v changed", key, key)
		}
	}
}
