package delta

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
)

const (
	anchorBytes    = 16 // short enough to fit inside a small record
	minAnchorGap   = 8  // bounds the work on a block that is all marks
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

// marks are the values of a mix at which an anchor may begin. Each picks about one offset in 256, and none among
// zeros. Those after the usual ones are for blocks in which those pick too few.
var marks = [...]byte{0x9d, 0xb2, 0x4b, 0x08}

const usualMarks = 3

func sketchOf(data []byte) (s sketch) {
	block := (*[BlockSize]byte)(data)
	var space [BlockSize]byte
	mixed := mix(&space, block)
	var best [sketchAnchors]uint64 // from the top: whether the mark is a usual one, a hash, and 16 bits of offset
	for i := 0; i < len(marks) && (i < usualMarks || best[sketchAnchors-1] == 0); i++ {
		rank := one(i < usualMarks) << 62
		for offset := 0; ; offset += minAnchorGap {
			gap := bytes.IndexByte(mixed[min(offset, len(mixed)):], marks[i])
			if gap < 0 {
				break
			}
			offset += gap
			b := block[offset:][:anchorBytes]
			high, low := bits.Mul64(load(b)^goldenRatio, load(b[8:])^(goldenRatio>>1))
			if hash := rank | (high^low)<<18>>2 | uint64(offset); hash > best[sketchAnchors-1] {
				keep(&best, hash)
			}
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

// mix returns a byte for each offset at which an anchor fits, made from three of the bytes there. It is varied even
// for text, so one value of it marks all kinds of data about as often. The standard library then does most of the
// work, with vectors, which is several times as fast as any test that Go code could make of each offset.
func mix(space, block *[BlockSize]byte) []byte {
	// A word that is shifted by a few bits has seven good bytes, and the next overwrites the eighth.
	const shift, good = 5, 7
	for i := 0; i+5*good < BlockSize; i += 5 * good {
		from, to := (*[5*good + 1]byte)(block[i:]), (*[5*good + 1]byte)(space[i:])
		binary.LittleEndian.PutUint64(to[:], load(from[:])>>shift)
		binary.LittleEndian.PutUint64(to[good:], load(from[good:])>>shift)
		binary.LittleEndian.PutUint64(to[2*good:], load(from[2*good:])>>shift)
		binary.LittleEndian.PutUint64(to[3*good:], load(from[3*good:])>>shift)
		binary.LittleEndian.PutUint64(to[4*good:], load(from[4*good:])>>shift)
	}
	mixed := space[:BlockSize-anchorBytes]
	subtle.XORBytes(mixed, mixed, block[3:])
	return mixed
}
