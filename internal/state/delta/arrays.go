package delta

import "bytes"

// strides are the sizes of element for which arrays are looked for.
var strides = [...]int{2, 4, 8, 12, 16, 24, 32}

const (
	maxStride = 32
	stepBits  = 24 // roughly what a step adds to an instruction
)

// tryArrays looks for what an insertion or a deletion does to an array: the rest
// of it moves by one element, and its offsets may all change by one amount. It
// also finds new arrays in which each offset is the last one plus a constant.
func (e *encoder) tryArrays(at int) {
	const span = maxStride + 2
	if at+span > e.search.end {
		return
	}
	data, last := e.window.Data, e.syntax.recent[0]
	var around [maxStride + maxStride + span]byte
	haveSource := e.source.read(around[:], last, at-maxStride)
	for _, stride := range strides {
		if at >= stride {
			e.tryStep(diagonal{output, -int64(stride)}, at, stride, data[at-stride:])
		}
		if haveSource {
			for _, move := range [...]int{0, -stride, stride} {
				e.tryStep(last.plus(move), at, stride, around[maxStride+move:])
			}
		}
	}
}

// tryStep tries one diagonal and stride, given the first few bytes that face the position.
func (e *encoder) tryStep(d diagonal, at, stride int, facing []byte) {
	data := e.window.Data[at:]
	// Either byte order leaves the same difference in the low bytes of two fields.
	if data[0]-facing[0] != data[stride]-facing[stride] && data[1]-facing[1] != data[stride+1]-facing[stride+1] {
		return
	}
	if data[0] == facing[0] && data[1] == facing[1] {
		e.try(d, at)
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
		if len(element) < 2 || !e.source.read(element, d, at+length) {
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
