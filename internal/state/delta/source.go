package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
)

const cachedBlocks = 256

// source gives the bytes that face a window's position on a diagonal, and keeps
// the blocks of the base that it has read lately.
type source struct {
	window *Window
	base   Base
	err    error // the base's first; a block that it fails to read is junk

	slots  map[Block]int
	names  [cachedBlocks]Block
	blocks [cachedBlocks][]byte
	hints  [64]uint8 // slots by a hash of their names, to spare the map
}

var sources = sync.Pool{New: func() any { return &source{slots: map[Block]int{}} }}

func openSource(w *Window, base Base) *source {
	s := sources.Get().(*source)
	s.window, s.base, s.err = w, base, nil
	return s
}

func (s *source) close() {
	s.window, s.base = nil, nil
	s.forget()
	sources.Put(s)
}

func (s *source) forget() {
	clear(s.names[:len(s.slots)])
	clear(s.slots)
}

// block returns a block of the base. It is valid until the next call.
func (s *source) block(b Block) []byte {
	hint := &s.hints[(uint64(b.Number)+b.File*23)%uint64(len(s.hints))]
	if s.names[*hint] != b {
		*hint = uint8(s.load(b))
	}
	return s.blocks[*hint]
}

func (s *source) load(b Block) (slot int) {
	if slot, ok := s.slots[b]; ok {
		return slot
	}
	if len(s.slots) == cachedBlocks {
		s.forget()
	}
	slot = len(s.slots)
	if s.blocks[slot] == nil {
		s.blocks[slot] = make([]byte, BlockSize)
	}
	if s.err == nil {
		s.err = s.base(b, s.blocks[slot])
	}
	s.slots[b], s.names[slot] = slot, b
	return slot
}

// facing returns some of the bytes from the one that faces a position, or none
// if there is no such byte. They are valid until the next call.
func (s *source) facing(d diagonal, at int) []byte {
	switch offset := d.shift + int64(at); {
	case offset < 0:
		return nil
	case d.file != output:
		return s.block(Block{d.file, offset / BlockSize})[offset%BlockSize:]
	case d.shift < 0:
		return s.window.Data[offset:]
	}
	return nil
}

// read copies the bytes that face a position, and reports whether there are any.
func (s *source) read(p []byte, d diagonal, at int) bool {
	for done := 0; done < len(p); {
		n := copy(p[done:], s.facing(d, at+done))
		if n == 0 {
			return false
		}
		done += n
	}
	return true
}

// match counts the window's bytes in [at, end) that agree with a diagonal, up to
// the first that does not.
func (s *source) match(d diagonal, at, end int) (length int) {
	for at+length < end {
		b := s.facing(d, at+length)
		n := commonPrefix(s.window.Data[at+length:end], b)
		if length += n; n == 0 || n < len(b) {
			break
		}
	}
	return length
}

// matchBack counts the bytes in [start, at) that agree, going backwards.
func (s *source) matchBack(d diagonal, start, at int) (length int) {
	for ; at > start; at-- {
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
		if diff := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); diff != 0 {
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
