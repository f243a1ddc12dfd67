package delta

import (
	"bytes"
	"math/bits"
)

const (
	cacheBits    = 10
	cachedBlocks = 1 << cacheBits / 2
)

// Source reads a base for one goroutine, and keeps up to 2 MiB of it. It can be
// used again after Reset, which saves most of its cost.
type Source struct {
	window *Window
	base   Base
	err    error  // the base's first; a block that it fails to read is junk
	paged  uint64 // the last file in which a match ended just where a block did

	// The search asks for a block for nearly every byte, and a map is too slow.
	table  [1 << cacheBits]uint16 // one more than an index in cached
	cached []cachedBlock
	// The base has filled the first few buffers. The others cost no cache misses until it needs them.
	buffers []*[BlockSize]byte
	filled  int
}

type cachedBlock struct {
	name Block
	data []byte
}

// Reset makes the source read from a base, and forgets what it has read.
func (s *Source) Reset(base Base) {
	s.window, s.base, s.err, s.paged = nil, base, nil, 0
	s.forget()
}

func (s *Source) forget() {
	clear(s.table[:])
	clear(s.cached)
	s.cached, s.filled = s.cached[:0], 0
}

// slot returns where a block is in the table, or else where it belongs.
func (s *Source) slot(b Block) *uint16 {
	for i := b.hash() >> (64 - cacheBits); ; i++ {
		if slot := &s.table[i%uint64(len(s.table))]; *slot == 0 || s.cached[*slot-1].name == b {
			return slot
		}
	}
}

// block returns a block of the base. It is valid until the next call.
func (s *Source) block(b Block) []byte {
	if slot := s.slot(b); *slot != 0 {
		return s.cached[*slot-1].data
	}
	if len(s.cached) == cachedBlocks {
		s.forget()
	}
	data := s.read(b)
	s.cached = append(s.cached, cachedBlock{b, data})
	*s.slot(b) = uint16(len(s.cached))
	return data
}

func (s *Source) read(b Block) []byte {
	if s.filled == len(s.buffers) {
		s.buffers = append(s.buffers, new([BlockSize]byte))
	}
	buffer := s.buffers[s.filled][:]
	if s.err != nil {
		return buffer
	}
	var data []byte
	if data, s.err = s.base(b, buffer); s.err != nil {
		return buffer
	}
	if &data[0] == &buffer[0] {
		s.filled++
	}
	return data
}

// facing returns some of the bytes from the one that faces a position, or none
// if there is no such byte. They are valid until the next call.
func (s *Source) facing(d diagonal, at int) []byte {
	switch offset := d.shift + int64(at); {
	case offset < 0:
		return nil
	case d.file != output:
		return s.block(Block{d.file, offset / BlockSize})[offset%BlockSize:]
	case d.shift < 0 && offset < int64(len(s.window.Data)):
		return s.window.Data[offset:]
	}
	return nil
}

// has reports whether facing would need no reading.
func (s *Source) has(d diagonal, at int) bool {
	return d.file == output || *s.slot(Block{d.file, (d.shift + int64(at)) / BlockSize}) != 0
}

// peek copies those of the bytes facing a position that need no reading.
func (s *Source) peek(p []byte, d diagonal, at int) {
	for done := 0; done < len(p); {
		n := BlockSize - int((d.shift+int64(at+done))&(BlockSize-1))
		if s.has(d, at+done) {
			n = max(1, copy(p[done:], s.facing(d, at+done)))
		}
		done += n
	}
}

// worthReading reports whether a match should be followed to a position. In a file
// of pages, the block after or before is unrelated, and reading it is a waste.
func (s *Source) worthReading(d diagonal, at int) bool { return d.file != s.paged || s.has(d, at) }

// match counts the window's bytes in [at, end) that agree with a diagonal, up to
// the first that does not.
func (s *Source) match(d diagonal, at, end int) (length int) {
	for {
		b := s.facing(d, at+length)
		n := commonPrefix(s.window.Data[at+length:end], b)
		if n == 0 && length > 0 {
			s.paged = d.file
		}
		if length += n; n == 0 || n < len(b) || at+length == end || !s.worthReading(d, at+length) {
			return length
		}
	}
}

// matchBack counts the bytes in [start, at) that agree, going backwards.
func (s *Source) matchBack(d diagonal, start, at int) (length int) {
	for ; at > start && s.worthReading(d, at-1); at-- {
		if b := s.facing(d, at-1); len(b) == 0 || b[0] != s.window.Data[at-1] {
			break
		}
		length++
	}
	return length
}

func commonPrefix(a, b []byte) (n int) {
	const leap = 256 // long matches are the rule, and bytes.Equal uses vectors
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if diff := load(a[n:]) ^ load(b[n:]); diff != 0 {
			return n + bits.TrailingZeros64(diff)/8
		}
		for n%leap == 32 && n+8+leap <= limit && bytes.Equal(a[n:n+leap+8], b[n:n+leap+8]) {
			n += leap
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}
