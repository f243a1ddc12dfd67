package delta

import "encoding/binary"

const (
	fragmentBytes = 6
	fragmentBits  = 14
	maxRegions    = 1 << 12
)

// fragments is a small, lossy table of short strings in and near the window. It
// finds what anchors are too sparse for: single records that have been reordered
// or repeated.
type fragments struct {
	regions []Block // blocks of the base or of the output
	// Each slot holds 8 bits of hash, 12 of region and 12 of offset.
	slots [1 << fragmentBits]uint32
}

func (f *fragments) reset() {
	f.regions = append(f.regions[:0], Block{})
	clear(f.slots[:])
}

// region returns the number by which a block's fragments are added, and whether it is new.
func (f *fragments) region(b Block) (number uint32, fresh bool) {
	const recent = 16 // older ones have mostly been overwritten
	for i := len(f.regions) - 1; i > 0 && i >= len(f.regions)-recent; i-- {
		if f.regions[i] == b {
			return uint32(i), false
		}
	}
	if len(f.regions) == maxRegions {
		f.reset()
	}
	f.regions = append(f.regions, b)
	return uint32(len(f.regions) - 1), true
}

// hashFragment hashes the fragment at the start of b, which has 8 bytes or more.
func hashFragment(b []byte) (slot, check uint32) {
	hash := binary.LittleEndian.Uint64(b) << (64 - 8*fragmentBytes) * goldenRatio
	return uint32(hash >> (64 - fragmentBits)), uint32(hash>>(56-fragmentBits)) << 24
}

func (f *fragments) add(b []byte, region uint32, offset int) {
	slot, check := hashFragment(b)
	f.slots[slot] = check | region<<12 | uint32(offset)
}

// addBlock adds every few fragments of a block. A longer match holds one of them.
func (f *fragments) addBlock(data []byte, region uint32) {
	for offset := 0; offset+8 <= len(data); offset += K[0] {
		f.add(data[offset:offset+8], region, offset)
	}
}

// find returns a diagonal on which b, at a position of the window, may have a match.
func (f *fragments) find(b []byte, at int) (diagonal, bool) {
	slot, check := hashFragment(b)
	found := f.slots[slot]
	region := int(found >> 12 % maxRegions)
	if found&(0xff<<24) != check || region == 0 || region >= len(f.regions) {
		return diagonal{}, false
	}
	source := f.regions[region]
	return diagonal{source.File, source.Number*BlockSize + int64(found%BlockSize) - int64(at)}, true
}
