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
	var s parser
	if coded := r.Bytes(); len(coded) > 0 {
		s = newArithmeticSyntax(newReader(coded), w)
	} else {
		s = &syntax{bitCoder: bitCoder{reading: true, bytes: r.Bytes()}, window: w, recent: initialRecent()}
	}
	if r.Err() != nil || !s.blockNames() {
		return ErrMalformed
	}
	size := len(w.Blocks) * BlockSize
	w.Data = slices.Grow(w.Data[:0], size)[:size]

	source.window = w
	for at := 0; at < size && source.err == nil; {
		// The copies wait, so that the base can find many of their sources at once.
		copies := source.waiting[:0]
		for at < size && len(copies) < cap(copies) {
			c := &source.waiting[len(copies)]
			valid := s.next(&c.instruction, at)
			c.at = at + copy(w.Data[at:], r.Raw(c.literals))
			if !valid || r.Err() != nil {
				return ErrMalformed
			}
			if at = c.end(); c.length > 0 && !c.series {
				copies = copies[:len(copies)+1]
				source.expect(Block{c.from.file, (c.from.shift + int64(c.at)) / BlockSize})
			}
		}
		source.announce()
		for i := range copies {
			if c := &copies[i]; !execute(w.Data[:c.end()], c.at, &c.instruction, source) {
				return ErrMalformed
			}
		}
	}
	if source.err == nil && r.Finish() != nil {
		return ErrMalformed
	}
	return source.err
}

// A parser reads the coded part of a delta in one of the formats.
type parser interface {
	blockNames() bool
	next(in *instruction, at int) (valid bool)
}

// execute fills data from a position to its end, by an instruction's copy.
func execute(data []byte, at int, in *instruction, source *Source) bool {
	if in.step.stride == 0 {
		return fill(data, at, in.from, source)
	}
	if in.from.file != output { // no element is then made from an earlier one
		if !fill(data, at, in.from, source) {
			return false
		}
		for ; at+2 <= len(data); at += in.step.stride {
			in.step.apply(data[at:])
		}
		return at >= len(data)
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
