package delta

import (
	"hash/maphash"
	"runtime"
	"slices"
	"unsafe"
)

// indexed is the part of a sketch that the index holds.
type indexed [indexedAnchors]anchor

// keys is what the index needs of a block's anchors to find them again.
type keys [indexedAnchors]uint32

func (x *indexed) keys() (k keys) {
	for i, a := range x {
		k[i] = a.key
	}
	return k
}

// unrelated reports whether a block that had these anchors is not worth reading as
// a source for one with that sketch. With few anchors there is no telling.
func (k keys) unrelated(s []anchor) bool {
	shared := func(a anchor) bool { return slices.Contains(k[:], a.key) }
	return k[indexedAnchors-1] != 0 && !slices.ContainsFunc(s, shared)
}

// contents is the index turned round: what it was last told of each block. Without
// it, every overwritten block would be read and sketched only to be forgotten.
type contents struct {
	// table has linear probing. Unlike a map, it lets the processor wait for the records of many blocks at once.
	table          []namedRun
	count, sweepAt int
}

const runBlocks = 16

type run [runBlocks]keys

type namedRun struct {
	first Block
	run   *run // nil in an empty slot
}

func runOf(b Block) Block { return Block{b.File, b.Number &^ (runBlocks - 1)} }

// runSeed keeps an app from choosing blocks that all have one home.
var runSeed = maphash.MakeSeed()

func (c *contents) home(b Block) int {
	return int(maphash.Comparable(runSeed, runOf(b)) >> 32 * uint64(len(c.table)) >> 32)
}

// slot returns where a block's run is in the table, or else where it belongs.
func (c *contents) slot(b Block) *namedRun {
	for i := c.home(b); ; i = (i + 1) % len(c.table) {
		if slot := &c.table[i]; slot.run == nil || slot.first == runOf(b) {
			return slot
		}
	}
}

// prefetch touches the records of some blocks, as [Index.prefetch] does the slots of anchors.
func (c *contents) prefetch(blocks []Block) {
	var sum uint32
	for _, b := range blocks {
		sum += uint32(c.table[c.home(b)].first.File)
	}
	for _, b := range blocks {
		sum += c.of(b)[0]
	}
	runtime.KeepAlive(sum)
}

// of returns zeros for a block that the index has not been told of.
func (c *contents) of(b Block) keys {
	if r := c.slot(b).run; r != nil {
		return r[b.Number%runBlocks]
	}
	return keys{}
}

// edit returns a block's record, which is valid until the next call.
func (c *contents) edit(b Block, fileBlocks func(file uint64) int64) *keys {
	slot := c.slot(b)
	if slot.run == nil {
		if c.count >= c.sweepAt {
			c.sweep(fileBlocks)
			slot = c.slot(b)
		}
		*slot = namedRun{runOf(b), new(run)}
		c.count++
	}
	return &slot.run[b.Number%runBlocks]
}

// sweep drops the records of blocks that are gone, and makes room for those that may come before the next sweep.
func (c *contents) sweep(fileBlocks func(file uint64) int64) {
	gone := goneBlocks(fileBlocks)
	live := slices.DeleteFunc(c.table, func(r namedRun) bool { return r.run == nil || gone(r.first) })
	c.count, c.sweepAt = len(live), len(live)+len(live)/8+16
	c.table = make([]namedRun, c.sweepAt*3/2)
	for _, r := range live {
		*c.slot(r.first) = r
	}
}

func (c *contents) bytes() int64 {
	return int64(c.count)*int64(unsafe.Sizeof(run{})) + int64(len(c.table))*int64(unsafe.Sizeof(namedRun{}))
}

// goneBlocks returns a test for blocks that lie past the end of their files, which asks about each file once.
func goneBlocks(fileBlocks func(file uint64) int64) func(Block) bool {
	lengths := map[uint64]int64{}
	return func(b Block) bool {
		length, known := lengths[b.File]
		if !known {
			length = fileBlocks(b.File)
			lengths[b.File] = length
		}
		return b.Number >= length
	}
}
