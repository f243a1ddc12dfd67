package delta

import (
	"slices"

	"github.com/driftwell/driftwell/internal/wire"
)

// Decode fills w from a delta, reusing its memory. It returns [ErrMalformed] or
// an error of the base's. With the wrong base it returns wrong bytes and no
// error, so callers need a checksum of their own.
func Decode(w *Window, delta []byte, source *Source) error {
	r := wire.NewReader(delta)
	var s syntax
	s.start(newReader(r.Bytes()), w)
	if r.Err() != nil || !s.blockNames() {
		return ErrMalformed
	}
	size := len(w.Blocks) * BlockSize
	w.Data = slices.Grow(w.Data[:0], size)[:size]

	source.window = w
	for at := 0; at < size && source.err == nil; {
		in, valid := s.instruction(instruction{}, at)
		at += copy(w.Data[at:], r.Raw(in.literals))
		if !valid || r.Err() != nil || !in.series && !execute(w.Data[:at+in.length], at, in, source) {
			return ErrMalformed
		}
		at += in.length
	}
	if source.err == nil && r.Finish() != nil {
		return ErrMalformed
	}
	return source.err
}

// execute fills data from a position to its end, by an instruction's copy.
func execute(data []byte, at int, in instruction, source *Source) bool {
	if in.step.stride == 0 {
		return fill(data, at, in.from, source)
	}
	for ; at+2 <= len(data); at += in.step.stride {
		if !fill(data[:at+2], at, in.from, source) {
			return false
		}
		in.step.apply(data[at:])
		if !fill(data[:min(at+in.step.stride, len(data))], at+2, in.from, source) {
			return false
		}
	}
	return at >= len(data)
}

func fill(data []byte, at int, from diagonal, source *Source) bool {
	for at < len(data) {
		b := source.facing(from, at)
		if len(b) == 0 {
			return false
		}
		if from.file == output { // a copy that overlaps itself repeats, so it can double
			b = b[:-from.shift]
			from.shift *= 2
		}
		at += copy(data[at:], b)
	}
	return true
}
