package wire

import "slices"

// A Codec either writes or reads, so that one function describes both directions
// of an encoding and they cannot drift apart. Exactly one of its fields is set.
type Codec struct {
	W *Writer
	R *Reader
}

// Number codes an unsigned varint.
func Number[T ~uint64 | ~uint8 | ~int | ~int64](c Codec, p *T) {
	if c.R != nil {
		*p = T(c.R.Uint())
	} else {
		c.W.Uint(uint64(*p))
	}
}

// Signed codes a signed varint.
func Signed[T ~int64](c Codec, p *T) {
	if c.R != nil {
		*p = T(c.R.Int())
	} else {
		c.W.Int(int64(*p))
	}
}

// Text codes a string with its length.
func Text[T ~string](c Codec, p *T) {
	if c.R != nil {
		*p = T(c.R.Text())
	} else {
		c.W.Text(string(*p))
	}
}

// Flags codes a byte for each flag.
func (c Codec) Flags(flags ...*bool) {
	for _, p := range flags {
		if c.R != nil {
			*p = c.R.Bool()
		} else {
			c.W.Bool(*p)
		}
	}
}

// Bytes codes a byte string with its length.
func (c Codec) Bytes(p *[]byte) {
	if c.R != nil {
		*p = c.R.Bytes()
	} else {
		c.W.Bytes(*p)
	}
}

// List codes a count, and then has item code each element. An empty list is read as nil.
func List[T any](c Codec, p *[]T, item func(*T)) {
	if c.R != nil {
		n := c.R.Count()
		*p = slices.Grow([]T(nil), n)[:n]
	} else {
		c.W.Uint(uint64(len(*p)))
	}
	for i := range *p {
		item(&(*p)[i])
	}
}

// Encode returns what code writes.
func Encode(code func(Codec)) []byte {
	w := make(Writer, 0, 128)
	code(Codec{W: &w})
	return w
}

// Decode has code read data, and fails unless that is all of it.
func Decode(data []byte, code func(Codec)) error {
	r := NewReader(data)
	code(Codec{R: r})
	return r.Finish()
}
