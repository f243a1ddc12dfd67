package delta

import (
	"encoding/binary"
	"math/bits"
)

const (
	anchorBytes    = 16 // short enough to fit inside a small record
	sketchAnchors  = 6  // looked up for each new block
	indexedAnchors = 4  // remembered for each block of the state

	goldenRatio = 0x9e3779b97f4a7c15 // spreads a value's bits upwards
	everyByte   = 0x0101010101010101
)

// An anchor is a stretch of a block that was picked by its content alone, so that
// it is picked again wherever it moves to.
type anchor struct {
	key    uint32 // a hash of the stretch; never zero
	offset uint16
}

// A sketch is the anchors with the largest hashes in a block, largest first.
// Blocks that share most of their bytes share most of their sketches. A block
// with little variety has fewer anchors, and zeros in place of the rest.
type sketch [sketchAnchors]anchor

func load(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

func sketchOf(data []byte) (s sketch) {
	block := (*[BlockSize]byte)(data)
	var offsets [maxCandidates]uint16
	var best [sketchAnchors]uint64 // hashes, with their offsets in the low bits
	for _, offset := range candidates(&offsets, block) {
		b := block[offset:][:anchorBytes]
		high, low := bits.Mul64(load(b)^goldenRatio, load(b[8:])^(goldenRatio>>1))
		if hash := (high^low)<<16 | uint64(offset); hash > best[sketchAnchors-1] {
			keep(&best, hash)
		}
	}
	for i, hash := range best {
		if hash != 0 {
			s[i] = anchor{uint32(hash>>16) | 1<<keyBits, uint16(hash)}
		}
	}
	return s
}

// keep sorts a hash into the best, unless it is there already at another offset.
func keep(best *[sketchAnchors]uint64, hash uint64) {
	for _, other := range best {
		if (other^hash)>>16 == 0 {
			return
		}
	}
	for i, other := range best {
		best[i], hash = max(other, hash), min(other, hash)
	}
}

const (
	groupBytes    = 64
	maxCandidates = BlockSize / groupBytes * 3
)

// candidates picks about one offset in 64, and at most three in each group. It has no branch that depends on the
// bytes, since one that is mispredicted takes as long as a whole group.
func candidates(offsets *[maxCandidates]uint16, block *[BlockSize]byte) []uint16 {
	n := 0
	for group := 0; group < BlockSize-groupBytes; group += groupBytes {
		b := (*[groupBytes + 8]byte)(block[group:])
		hits := passes(b[0:])>>6 | passes(b[8:])>>5 | passes(b[16:])>>4 | passes(b[24:])>>3 |
			passes(b[32:])>>2 | passes(b[40:])>>1 | passes(b[48:]) | passes(b[56:])<<1
		first, count := (*[3]uint16)(offsets[n:]), bits.OnesCount64(hits)
		for i := range first {
			bit := uint(bits.TrailingZeros64(hits))
			first[i], hits = uint16(uint(group)+bit%8*8+bit/8), hits&(hits-1)
		}
		n += min(count, len(first))
	}
	return offsets[:n]
}

// passes sets bit 6 of its i-th byte if offset i of b is a candidate: if six bits mixed from two
// of the bytes there have one particular value. Zeros never pass.
func passes(b []byte) uint64 {
	mix := load(b) ^ load(b[3:]) ^ load(b[5:])>>2 ^ load(b[6:])&(0x0f*everyByte)<<2
	return ((mix^0x14*everyByte)&(0x3f*everyByte) + everyByte) & (0x40 * everyByte)
}
