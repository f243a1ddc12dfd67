package delta

import (
	"encoding/binary"
	"math/bits"
)

// strides are the sizes of element for which arrays are looked for.
var strides = [...]int{2, 4, 8, 16}

const (
	maxStride = 16
	// A copy shorter than this may be no more than the unchanged part of one element.
	elementMatch = 18

	stepBits = 18 // roughly what a step adds to an instruction
)

// surroundings are the bytes around a position, which is at index maxStride.
type surroundings [6 * maxStride]byte

// around returns the window's bytes around a position, and those of the last copy's source that are at hand.
func (e *encoder) around(at int, ours, theirs *surroundings) diagonal {
	// An array's other fields often match output that is close by, which says nothing about where it came from.
	last := e.window.inPlace(at)
	for _, d := range e.syntax.recent[:3] {
		if d.file != output || d.shift <= -BlockSize/2 {
			last = d
			break
		}
	}
	at -= maxStride
	copy(ours[max(0, -at):], e.window.Data[max(0, at):])
	copy(theirs[:], e.source.atHand(last, at))
	if n := BlockSize - int((last.shift+int64(at))&(BlockSize-1)); n < len(theirs) {
		copy(theirs[n:], e.source.atHand(last, at+n))
	}
	return last
}

// tryArrays looks for what an insertion or a deletion does to an array: the rest
// of it moves by one element, and its offsets may all change by one amount. It
// also finds new arrays in which each offset is the last one plus a constant.
func (e *encoder) tryArrays(at int) {
	s := &e.search
	if at+2*maxStride > s.end {
		return
	}
	var ours, theirs surroundings
	last := e.around(at, &ours, &theirs)
	const here = maxStride
	for _, stride := range strides {
		if load(ours[here+stride:]) == load(theirs[here:]) {
			e.glanceAlong(last.plus(-stride))
		}
		if load(ours[here:]) == load(theirs[here+stride:]) {
			e.glanceAlong(last.plus(stride))
		}
	}
	if s.best.length >= elementMatch {
		return
	}
	for _, stride := range strides {
		now := ours.fields(here+stride, stride)
		if risen := rises(now, ours.fields(here, stride)); risen != 0 {
			e.trySteps(diagonal{output, -int64(stride)}, at+bits.TrailingZeros32(risen), stride)
		}
		for move := -stride; move <= stride; move += stride {
			if risen := rises(now, theirs.fields(here+stride+move, stride)); risen != 0 {
				e.trySteps(last.plus(move), at+bits.TrailingZeros32(risen), stride)
			}
		}
	}
}

// fields returns the two bytes at i of three elements, side by side.
func (s *surroundings) fields(i, stride int) uint64 {
	field := func(i int) uint64 { return uint64(binary.LittleEndian.Uint16(s[i:])) }
	return field(i) | field(i+stride)<<16 | field(i+2*stride)<<32
}

// rises has a bit for each of a field's two bytes, which is set if that has changed by one amount in all three
// elements. Those come after the first that differs, which may be new.
func rises(now, before uint64) uint32 {
	const highBits = 0x80 * everyByte
	rise := ((now | highBits) - before&^highBits) ^ (now^^before)&highBits // byte by byte
	uneven := (rise ^ rise>>16) | (rise ^ rise>>32)
	return uint32(one(byte(uneven) < min(byte(rise), 1)) | one(byte(uneven>>8) < min(byte(rise>>8), 1))<<1)
}

// trySteps tries both byte orders for a field whose low byte is at a position, or else one element further on.
func (e *encoder) trySteps(d diagonal, low, stride int) {
	for _, bigEndian := range [...]bool{false, true} {
		start := low - int(one(bigEndian))
		for at := start; at <= start+stride; at += stride {
			if at < max(e.done, e.search.start) {
				continue
			}
			m := match{instruction: instruction{from: d, step: step{stride: stride, bigEndian: bigEndian}}, at: at}
			e.matchStepped(&m)
			if m.length > stride && e.consider(&m) {
				break
			}
		}
	}
}

// matchStepped gives a match the step of its first element, and the length for which that holds.
func (e *encoder) matchStepped(m *match) {
	var theirs []byte
	var straddling [maxStride]byte
	for stride := m.step.stride; ; theirs = theirs[stride:] {
		ours := e.window.Data[m.end():min(m.end()+stride, e.search.end)]
		if len(theirs) < stride {
			if theirs = e.source.facing(m.from, m.end()); len(theirs) > 0 && len(theirs) < stride {
				n := copy(straddling[:], theirs)
				theirs = straddling[:n+copy(straddling[n:stride], e.source.facing(m.from, m.end()+n))]
			}
		}
		if len(ours) < 2 || len(theirs) < stride {
			return
		}
		amount := m.step.field(ours) - m.step.field(theirs)
		if m.length > 0 && amount != m.step.amount {
			return
		}
		n := 2 + commonPrefix(ours[2:], theirs[2:])
		m.step.amount, m.length = amount, m.length+n
		if n < stride {
			return
		}
	}
}
