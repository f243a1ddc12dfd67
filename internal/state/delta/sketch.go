package delta

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	anchorBytes    = 16 // short enough to fit inside a small record
	sketchAnchors  = 6  // looked up for each new block
	indexedAnchors = 4  // remembered for each block of the state

	// maxMarks of each 64 offsets are considered, which bounds the work on a block that is all marks.
	maxMarks = 6

	goldenRatio = 0x9e3779b97f4a7c15 // spreads a value's bits upwards
	everyByte   = 0x0101010101010101
)

// An anchor is a stretch of a block that was picked by its content alone, so that
// it is picked again wherever it moves to.
type anchor struct {
	key    uint32 // a hash of the stretch; never zero
	offset uint16
}

// A sketch is the anchor with the largest hash in each quarter of a block, and then the best of the runners-up.
// Blocks that share most of their bytes share most of their sketches. Going by quarters matters in a log, where
// a block holds parts of two pages: a page with few records would otherwise leave all the anchors to its neighbour.
// A block with little variety has fewer anchors, and zeros in place of the rest.
type sketch [sketchAnchors]anchor

func load(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

// A candidate for an anchor is its hash, above 16 bits of offset. Zero is none.
type candidate uint64

func (c candidate) sameBytes(other candidate) bool { return (c^other)>>16 == 0 }

func sketchOf(data []byte) (s sketch) {
	block := (*[BlockSize]byte)(data)
	var m marked
	m.find(block)
	var chosen [sketchAnchors]candidate
	n := 0
	choose := func(c candidate) bool {
		isNew := c != 0 && n < len(s) && !slices.ContainsFunc(chosen[:n], c.sameBytes)
		if isNew {
			chosen[n], s[n], n = c, anchor{uint32(c>>17) | 1<<keyBits, uint16(c)}, n+1
		}
		return isNew
	}
	var runnersUp [indexedAnchors]candidate
	for quarter := range runnersUp {
		best, second := m.bestIn(block, quarter)
		if choose(best) || !choose(second) {
			runnersUp[quarter] = second
		}
	}
	slices.Sort(runnersUp[:])
	for _, c := range slices.Backward(runnersUp[:]) {
		choose(c)
	}
	return s
}

// bestIn returns the two candidates with the largest hashes in a quarter of a block, which differ in their bytes.
func (m *marked) bestIn(block *[BlockSize]byte, quarter int) (best, second candidate) {
	const words = len(m) / indexedAnchors
	// Most words have one mark or none, so listing the offsets first spares a wrong branch for each.
	var offsets [words * maxMarks]uint16
	n := 0
	for i := quarter * words; i < (quarter+1)*words; i++ {
		word := m[i]
		count := min(bits.OnesCount64(word), maxMarks)
		for j := 0; j < 3 || j < count; j, word = j+1, word&(word-1) {
			offsets[n+j] = uint16(i*64 + bits.TrailingZeros64(word))
		}
		n += count
	}
	for _, offset := range offsets[:n] {
		b := block[offset:][:anchorBytes]
		high, low := bits.Mul64(load(b)^goldenRatio, load(b[8:])^(goldenRatio>>1))
		c := candidate((high^low|1)<<16 | uint64(offset))
		loser := min(c, best)
		if c.sameBytes(best) {
			loser = 0
		}
		best, second = max(c, best), max(loser, second)
	}
	return best, second
}
