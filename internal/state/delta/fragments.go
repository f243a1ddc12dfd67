package delta

import "slices"

const (
	fragmentBytes  = 6
	fragmentStride = 6
	nearbyBytes    = 512
	fragmentBits   = 13
	maxRegions     = 1 << 12
)

// fragments is a small, lossy table of short strings in and near the window. It
// finds what anchors are too sparse for: single records that have been reordered
// or repeated.
type fragments struct {
	regions []Block // blocks of the base or of the output
	whole   []Block // those that have been added whole
	// Each slot holds 8 bits of hash, 12 of region and 12 of offset.
	slots [1 << fragmentBits]uint32
}

func (f *fragments) reset() {
	f.regions = append(f.regions[:0], Block{})
	f.whole = f.whole[:0]
	clear(f.slots[:])
}

// lacks reports whether a block has yet to be added whole, which the caller must then do.
func (f *fragments) lacks(b Block) bool {
	const recent = 8 // older ones have mostly been overwritten
	if slices.Contains(f.whole[max(0, len(f.whole)-recent):], b) {
		return false
	}
	f.whole = append(f.whole, b)
	return true
}

// addRegion returns the number by which a block's fragments are added.
func (f *fragments) addRegion(b Block) uint32 {
	if len(f.regions) == maxRegions {
		f.reset()
	}
	f.regions = append(f.regions, b)
	return uint32(len(f.regions) - 1)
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

// addAll adds every few fragments of a block, from an offset on. A longer match holds one of them.
func (f *fragments) addAll(block []byte, offset int, region uint32) {
	for ; offset+8 <= len(block); offset += fragmentStride {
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

// tryFragments looks up each position of the glance before the best match, until one gives a copy.
// Those that give none will be literals, and are added to the table.
func (e *encoder) tryFragments() {
	s := &e.search
	e.widen()
	if s.at == e.done && s.reach == 0 && s.best.gain == 0 {
		e.addNearby()
	}
	end := min(s.at+glanceStride, (s.block+1)*BlockSize, s.end-7)
	if s.best.length >= longMatch {
		end = min(end, s.best.at-tinyEditBytes)
	} else if s.best.gain > 0 {
		end = min(end, s.best.at+1)
	}
	for at := s.at; at < end; at++ {
		b := e.window.Data[at : at+8]
		if d, found := e.fragments.find(b, at); found && e.try(d, at, 0, true, true) {
			return
		}
		e.fragments.add(b, s.region, at%BlockSize)
	}
}

// addNearby adds the fragments around the end of the last copy's source. A new record most resembles its neighbours.
func (e *encoder) addNearby() {
	d, at := e.syntax.recent[0], e.done-1
	if at < 0 || e.source.atHand(d, at) == nil {
		return
	}
	offset := d.shift + int64(at)
	b, middle := Block{d.file, offset / BlockSize}, int(offset%BlockSize)
	data := e.source.atHand(d, at-middle)[:min(middle+nearbyBytes, BlockSize)]
	e.fragments.addAll(data, max(0, middle-nearbyBytes), e.fragments.addRegion(b))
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
		if int(b.Number) < e.search.block && e.fragments.lacks(b) {
			region := e.fragments.addRegion(b)
			e.fragments.addAll(e.window.block(int(b.Number)), 0, region)
		}
	} else if e.fragments.lacks(b) {
		region := e.fragments.addRegion(b)
		e.fragments.addAll(e.source.block(b)[:], 0, region)
	}
}
