// Package wire is the compact binary encoding of Driftwell's hot paths: log
// entries, records on disk and forwarded requests. Integers are varints and
// byte strings carry their length.
//
// A [Reader] is safe on hostile input. It never panics, never allocates more
// than the input's size, and keeps its first error so that a caller checks once.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed encoding")

// Writer accumulates an encoding. The zero value is empty and ready to use.
type Writer []byte

// Byte appends one byte.
func (w *Writer) Byte(b byte) { *w = append(*w, b) }

// Bool appends one byte, 0 or 1.
func (w *Writer) Bool(b bool) {
	if b {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint appends an unsigned varint.
func (w *Writer) Uint(x uint64) { *w = binary.AppendUvarint(*w, x) }

// Int appends a signed varint.
func (w *Writer) Int(x int64) { *w = binary.AppendVarint(*w, x) }

// Fixed64 appends eight bytes, which suits hashes better than a varint.
func (w *Writer) Fixed64(x uint64) { *w = binary.LittleEndian.AppendUint64(*w, x) }

// Raw appends b without its length.
func (w *Writer) Raw(b []byte) { *w = append(*w, b...) }

// Bytes appends b with its length.
func (w *Writer) Bytes(b []byte) {
	w.Uint(uint64(len(b)))
	w.Raw(b)
}

// Text appends s with its length.
func (w *Writer) Text(s string) {
	w.Uint(uint64(len(s)))
	*w = append(*w, s...)
}

// Reader decodes what a [Writer] wrote. After an error it returns zero values.
// The slices that it returns share memory with its input.
type Reader struct {
	rest    []byte
	err     error
	lastTag Tag // of the last tagged field that was read or passed over
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Len returns the number of bytes not yet read.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Fail marks the input as malformed, for a value that the caller finds invalid.
func (r *Reader) Fail() { r.rest, r.err = nil, ErrMalformed }

// Finish returns the first error, counting unread input as one.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.err
}

// Raw reads n bytes.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Raw(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Bool reads one byte that must be 0 or 1.
func (r *Reader) Bool() bool {
	b := r.Byte()
	if b > 1 {
		r.Fail()
	}
	return b == 1
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	x, n := binary.Uvarint(r.rest)
	return advance(r, x, n)
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	x, n := binary.Varint(r.rest)
	return advance(r, x, n)
}

func advance[T int64 | uint64](r *Reader, x T, n int) T {
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return x
}

// Fixed64 reads eight bytes.
func (r *Reader) Fixed64() uint64 {
	if b := r.Raw(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Count reads the length of a list whose items take a byte or more each, so
// that the result is safe to allocate for.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads a byte string with its length.
func (r *Reader) Bytes() []byte { return r.Raw(r.Count()) }

// Text reads a string with its length.
func (r *Reader) Text() string { return string(r.Bytes()) }
