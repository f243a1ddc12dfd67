package volume

import (
	"errors"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

func TestAPassListsEachBlockOnceInTheOrderOfSlots(t *testing.T) {
	const blocks, last = 5000, 3 * maxScrubRanges * minScrubRange
	d := newDraft(initialState(), nil)
	edges := []int{1, last / maxScrubRanges, last/maxScrubRanges + 1, last} // of the file, and of its first range
	slots := append(rand.New(rand.NewPCG(1, 1)).Perm(last)[:blocks], edges...)
	slices.Sort(slots)
	slots = slices.DeleteFunc(slices.Compact(slots), func(x int) bool { return x == 0 })
	for i, n := range rand.New(rand.NewPCG(2, 2)).Perm(len(slots)) {
		d.setBlock(Inode(100+n%7), int64(n), ref{checksum{1}, slot(slots[i])})
	}
	var pass scrubPass
	met, previous := 0, slot(0)
	for pass.refill(&d.state, last) {
		for _, b := range pass.take() {
			if b.slot <= previous || d.block(b.ino, b.n).slot != b.slot {
				t.Fatalf("slot %d came after %d, for block %d", b.slot, previous, b.n)
			}
			met, previous = met+1, b.slot
		}
	}
	if met != len(slots) {
		t.Errorf("it met %d blocks of %d", met, len(slots))
	}
}

type readCounter struct {
	disk.File
	reads, bytes int
}

func (c *readCounter) ReadOnceAt(p []byte, offset int64) (int, error) {
	c.reads, c.bytes = c.reads+1, c.bytes+len(p)
	return c.File.ReadOnceAt(p, offset)
}

func TestAScatteredFileIsScrubbedInLongReads(t *testing.T) {
	const blocks = 20 * batchBlocks
	random := rand.New(rand.NewPCG(1, 1))
	d := crashdisk.New(1)
	v, head := newHead(t, d, Options{})
	file := writeFile(head, RootInode, "file", nil)
	for _, n := range random.Perm(blocks) {
		must(head.WriteAt(file, randomBytes(random, BlockSize), int64(n)*BlockSize, 0))
	}
	commit(v, head)
	for n := int64(0); n < blocks; n += 5 { // These leave gaps.
		must(head.WriteAt(file, randomBytes(random, BlockSize), n*BlockSize, 0))
	}
	commit(v, head)
	must(v.Checkpoint())
	counter := &readCounter{File: v.store.file}
	v.store.file = counter
	if !must(v.Scrub(math.MaxInt64)) || counter.bytes < blocks*BlockSize || counter.reads > 2*blocks/batchBlocks {
		t.Errorf("%d reads took in %d of %d blocks", counter.reads, counter.bytes/BlockSize, blocks)
	}

	flip := func(x slot) { check(d.FlipBit(path.Join(testDir, blocksName), x.offset(), 0)) }
	for x := slot(1); x <= blocks; x++ {
		if v.store.spare.has(x) {
			flip(x)
		}
	}
	if _, err := v.Scrub(math.MaxInt64); err != nil {
		t.Fatalf("rot in free slots gave %v", err)
	}
	flip(v.committed.block(file, 1).slot)
	if _, err := v.Scrub(math.MaxInt64); !errors.Is(err, ErrDamaged) {
		t.Errorf("rot between them gave %v", err)
	}
}
