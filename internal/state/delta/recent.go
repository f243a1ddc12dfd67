package delta

import (
	"math/bits"
	"slices"
)

const (
	maxRecentBlocks = 8192
	// slotsPerRecentBlock keeps the table to a sixteenth of the rest of the index.
	slotsPerRecentBlock = 64
)

// indexed is the part of a sketch that the index holds.
type indexed [indexedAnchors]anchor

// resembles reports whether a block that had these anchors is worth reading as a
// source for one with that sketch. With few anchors there is no telling.
func (old *indexed) resembles(s *sketch) bool {
	return old[indexedAnchors-1].key == 0 || slices.ContainsFunc(s[:], func(a anchor) bool {
		return slices.ContainsFunc(old[:], func(o anchor) bool { return o.key == a.key })
	})
}

// recentBlocks is a lossy table of what the index was last told of each block. A
// log goes round and round over unrelated bytes, which would otherwise be read
// and sketched only so that the index can forget them.
type recentBlocks []recentBlock

type recentBlock struct {
	name    Block
	anchors indexed
}

// fit starts a larger table when an index of so many slots can afford one.
func (r *recentBlocks) fit(slots int) {
	if size := min(slots/slotsPerRecentBlock+1, maxRecentBlocks); size >= 2*len(*r) {
		*r = make(recentBlocks, 1<<(bits.Len(uint(size))-1))
	}
}

func (r recentBlocks) slot(b Block) *recentBlock { return &r[b.hash()>>32*uint64(len(r))>>32] }

func (r recentBlocks) find(b Block) (anchors indexed, found bool) {
	if len(r) == 0 {
		return anchors, false
	}
	slot := r.slot(b)
	return slot.anchors, slot.name == b
}
