package delta

import (
	"bytes"
	"slices"
)

// strides are the sizes of element for which arrays are looked for.
var strides = [...]int{2, 4, 8, 16}

const (
	maxStride = 16
	// A copy shorter than this may be no more than the unchanged part of one element.
	elementMatch = 18

	stepBits = 24 // roughly what a step adds to an instruction
)

// tryArrays looks for what an insertion or a deletion does to an array: the rest
// of it moves by one element, and its offsets may all change by one amount. It
// also finds new arrays in which each offset is the last one plus a constant.
func (e *encoder) tryArrays(at int) {
	if at+2*maxStride > e.search.end {
		return
	}
	// The elements' other fields often match nearby output too, which says nothing
	// about where the array came from.
	last := e.window.inPlace(at)
	if i := slices.IndexFunc(e.syntax.recent[:3], func(d diagonal) bool { return d.file != output }); i >= 0 {
		last = e.syntax.recent[i]
	}
	// The bytes around the position, which is at index maxStride, on both sides.
	var ours, theirs [4 * maxStride]byte
	copy(ours[max(0, maxStride-at):], e.window.Data[max(0, at-maxStride):])
	e.source.peek(theirs[:], last, at-maxStride)
	for _, stride := range strides {
		// Whatever its byte order, a step leaves the same difference in two low bytes.
		here, next := maxStride, maxStride+stride
		rise0, rise1 := ours[next]-ours[here], ours[next+1]-ours[here+1]
		if rise0 == ours[here]-ours[here-stride] || rise1 == ours[here+1]-ours[here+1-stride] {
			e.tryStep(diagonal{output, -int64(stride)}, at, stride, ours[here-stride:])
		}
		for move := -stride; move <= stride; move += stride {
			if rise0 == theirs[next+move]-theirs[here+move] || rise1 == theirs[next+move+1]-theirs[here+move+1] {
				e.tryStep(last.plus(move), at, stride, theirs[here+move:])
			}
		}
	}
}

// tryStep tries one diagonal and stride, given the first few bytes that face the position.
func (e *encoder) tryStep(d diagonal, at, stride int, facing []byte) {
	data := e.window.Data[at:]
	if data[0] == facing[0] && data[1] == facing[1] {
		e.tryCached(d, at, false)
		return
	}
	if d == (diagonal{output, -1}) { // a field cannot be a step from half of itself
		return
	}
	for _, bigEndian := range [...]bool{false, true} {
		s := step{stride: stride, bigEndian: bigEndian}
		s.amount = s.field(data) - s.field(facing)
		if s.field(data[stride:])-s.field(facing[stride:]) == s.amount && bytes.Equal(data[2:stride], facing[2:stride]) {
			e.consider(at, instruction{from: d, length: e.matchStepped(d, at, s), step: s}, stepBits)
		}
	}
}

// matchStepped counts the bytes from a position that agree with a diagonal after a step.
func (e *encoder) matchStepped(d diagonal, at int, s step) (length int) {
	var buffer [maxStride]byte
	for {
		element := buffer[:min(s.stride, e.search.end-at-length)]
		for done := 0; done < len(element); {
			n := copy(element[done:], e.source.facing(d, at+length+done))
			if n == 0 {
				return length
			}
			done += n
		}
		if len(element) < 2 {
			return length
		}
		s.apply(element)
		n := commonPrefix(element, e.window.Data[at+length:])
		if n < 2 {
			return length
		}
		if length += n; n < s.stride {
			return length
		}
	}
}
