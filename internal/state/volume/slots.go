package volume

import "math/bits"

// slot is a block's place in the block file, counted from 1. Zero is none.
type slot uint32

func (s slot) offset() int64 { return int64(s-1) * BlockSize }

// slotSet is a set of slots, as a bitmap. The zero value is empty.
type slotSet struct {
	words  []uint64
	count  int
	cursor int // the word at which take last succeeded
}

func (s *slotSet) has(x slot) bool { return at(s.words, int(x/64))&(1<<(x%64)) != 0 }

// add inserts a slot that is not in the set.
func (s *slotSet) add(x slot) {
	if missing := int(x/64) + 1 - len(s.words); missing > 0 {
		s.words = append(s.words, make([]uint64, missing)...)
	}
	s.words[x/64] |= 1 << (x % 64)
	s.count++
}

// remove deletes a slot that is in the set.
func (s *slotSet) remove(x slot) {
	s.words[x/64] &^= 1 << (x % 64)
	s.count--
}

func (s *slotSet) set(x slot, member bool) {
	if member && !s.has(x) {
		s.add(x)
	} else if !member && s.has(x) {
		s.remove(x)
	}
}

// take removes a slot from a set that is not empty. Successive calls sweep
// upward and wrap around, so blocks written together tend to lie together.
func (s *slotSet) take() slot {
	for s.words[s.cursor] == 0 {
		s.cursor++
		if s.cursor == len(s.words) {
			s.cursor = 0
		}
	}
	x := slot(s.cursor*64 + bits.TrailingZeros64(s.words[s.cursor]))
	s.remove(x)
	return x
}

// takeRun removes the highest run of at most limit adjacent slots, none of them
// above top. The count is zero if there is none.
func (s *slotSet) takeRun(top slot, limit int) (first slot, count int) {
	for top > 0 && !s.has(top) {
		if at(s.words, int(top/64)) == 0 && top >= 64 {
			top -= top % 64
		}
		top--
	}
	for ; count < limit && s.has(top); top-- {
		s.remove(top)
		count++
	}
	return top + 1, count
}
