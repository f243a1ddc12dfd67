package delta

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
	hash := load(b) << (64 - 8*fragmentBytes) * goldenRatio
	return uint32(hash >> (64 - fragmentBits)), uint32(hash>>(56-fragmentBits)) << 24
}

func (f *fragments) add(b []byte, region uint32, offset int) {
	slot, check := hashFragment(b)
	f.slots[slot] = check | region<<12 | uint32(offset)
}

// addBlock adds every few fragments of a block. A longer match holds one of them.
func (f *fragments) addBlock(data []byte, region uint32) {
	block := (*[BlockSize]byte)(data)
	for offset := 0; offset <= BlockSize-8; offset += 6 {
		f.add(block[offset:offset+8], region, offset)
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

// widen adds more sources to the table of fragments as a block proves costly:
// first its own, then its neighbours', from which a page split takes records.
func (e *encoder) widen() {
	s := &e.search
	switch {
	case s.reach == 0 && s.spent > ownFragmentsBytes:
		if leads := e.leads[s.block]; len(leads) > 0 {
			e.addFragments(leads[0].source())
		} else {
			e.addFragments(e.window.Blocks[s.block])
		}
	case s.reach == 1 && s.spent > otherFragmentsBytes:
		for _, leads := range e.leads[max(0, s.block-neighbours):min(len(e.window.Blocks), s.block+neighbours+1)] {
			for _, l := range leads {
				if l.votes >= newestVotes {
					e.addFragments(l.source())
				}
			}
		}
	default:
		return
	}
	s.reach++
}

func (e *encoder) addFragments(b Block) {
	if b.File == output {
		if int(b.Number) < e.search.block {
			region, _ := e.fragments.region(b)
			e.fragments.addBlock(e.window.block(int(b.Number)), region)
		}
	} else if region, fresh := e.fragments.region(b); fresh {
		e.fragments.addBlock(e.source.block(b), region)
	}
}
