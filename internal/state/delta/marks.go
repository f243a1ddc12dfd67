package delta

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
)

// An anchor may begin at an offset that is marked. Whether it is depends on a mix of three bytes there, which is varied
// even for text. So each of these values marks about one offset in 256 of all kinds of data, and none among zeros.
var marks = [4]byte{0x9d, 0xb2, 0x4b, 0x08}

// markedBytes is how far a block is looked over for marks. An anchor fits after each of those offsets.
const markedBytes = BlockSize - 32

// marked has a bit for each offset of a block.
type marked [BlockSize / 64]uint64

// findPortably leaves most of the work to the standard library's vectors, which are several
// times as fast as any test that Go code could make of each offset.
func (m *marked) findPortably(block *[BlockSize]byte) {
	// A word that is shifted by a few bits has seven good bytes, and the next overwrites the eighth.
	const shift, good = 5, 7
	var space [BlockSize]byte
	for i := 0; i+5*good < BlockSize; i += 5 * good {
		from, to := (*[5*good + 1]byte)(block[i:]), (*[5*good + 1]byte)(space[i:])
		binary.LittleEndian.PutUint64(to[:], load(from[:])>>shift)
		binary.LittleEndian.PutUint64(to[good:], load(from[good:])>>shift)
		binary.LittleEndian.PutUint64(to[2*good:], load(from[2*good:])>>shift)
		binary.LittleEndian.PutUint64(to[3*good:], load(from[3*good:])>>shift)
		binary.LittleEndian.PutUint64(to[4*good:], load(from[4*good:])>>shift)
	}
	mixed := space[:markedBytes]
	subtle.XORBytes(mixed, mixed, block[3:])
	for _, mark := range marks {
		for offset := 0; offset < len(mixed); offset++ {
			if mixed[offset] != mark {
				gap := bytes.IndexByte(mixed[offset:], mark)
				if gap < 0 {
					break
				}
				offset += gap
			}
			m[offset/64] |= 1 << (offset % 64)
		}
	}
}
