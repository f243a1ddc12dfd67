package delta

import (
	"maps"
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
func (k keys) unrelated(s *sketch) bool {
	return k[indexedAnchors-1] != 0 && !slices.ContainsFunc(s[:], func(a anchor) bool { return slices.Contains(k[:], a.key) })
}

// contents is the index turned round: what it was last told of each block. Without
// it, every overwritten block would be read and sketched only to be forgotten.
type contents struct {
	runs    map[Block]*run // by their first block
	sweepAt int
}

const runBlocks = 16

type run [runBlocks]keys

func runOf(b Block) Block { return Block{b.File, b.Number &^ (runBlocks - 1)} }

// of returns zeros for a block that the index has not been told of.
func (c *contents) of(b Block) keys {
	if r := c.runs[runOf(b)]; r != nil {
		return r[b.Number%runBlocks]
	}
	return keys{}
}

// edit returns a block's record, which is valid until the next call.
func (c *contents) edit(b Block, fileBlocks func(file uint64) int64) *keys {
	r := c.runs[runOf(b)]
	if r == nil {
		if len(c.runs) >= c.sweepAt {
			c.sweep(fileBlocks)
		}
		r = new(run)
		c.runs[runOf(b)] = r
	}
	return &r[b.Number%runBlocks]
}

// sweep drops the records of blocks that are gone.
func (c *contents) sweep(fileBlocks func(file uint64) int64) {
	if c.runs == nil {
		c.runs = map[Block]*run{}
	}
	gone := goneBlocks(fileBlocks)
	maps.DeleteFunc(c.runs, func(first Block, _ *run) bool { return gone(first) })
	c.sweepAt = len(c.runs) + len(c.runs)/8 + 16
}

func (c *contents) bytes() int64 {
	const mapBytes = 40 // for each entry, at a map's usual fullness
	return int64(len(c.runs)) * (int64(unsafe.Sizeof(run{})) + mapBytes)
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
