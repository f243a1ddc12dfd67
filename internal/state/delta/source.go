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
	// Expect, if set, is told of blocks that the base is about to be asked for. Reset clears it.
	Expect   func([]Block)
	expected []Block
	waiting  [128]match // Decode's

	window *Window
	base   Base
	err    error  // the base's first; a block that it fails to read is junk
	paged  uint64 // the last file in which a match ended just where a block did

	// The search asks for a block many times for each copy, and a map is too slow.
	table   [1 << cacheBits]uint16 // one more than an index in cached
	cached  []cachedBlock
	buffers []*[BlockSize]byte // of those, and spare ones
}

type cachedBlock struct {
	name    Block
	data    *[BlockSize]byte
	doubted bool // until the base has filled it
}

// Reset makes the source read from a base, and forgets what it has read.
func (s *Source) Reset(base Base) {
	s.window, s.base, s.err, s.paged = nil, base, nil, 0
	s.Expect, s.expected = nil, s.expected[:0]
	s.forget()
}

// Doubt is Reset, except that the base is handed each block as it was read before. A base that can tell that
// those bytes are right need not read them again.
func (s *Source) Doubt(base Base) {
	s.window, s.base, s.err, s.paged = nil, base, nil, 0
	s.Expect = nil
	for i := range s.cached {
		s.cached[i].doubted = true
	}
}

func (s *Source) forget() {
	clear(s.table[:])
	s.cached = s.cached[:0]
}

func (s *Source) expect(b Block) {
	if n := len(s.expected); b.File != output && (n == 0 || s.expected[n-1] != b) {
		s.expected = append(s.expected, b)
	}
}

func (s *Source) announce() {
	if s.Expect != nil {
		s.Expect(s.expected)
	}
	s.expected = s.expected[:0]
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
func (s *Source) block(b Block) *[BlockSize]byte {
	slot := s.slot(b)
	if *slot == 0 {
		if len(s.cached) == cachedBlocks {
			s.forget()
			slot = s.slot(b)
		}
		if len(s.cached) == len(s.buffers) {
			s.buffers = append(s.buffers, new([BlockSize]byte))
		}
		s.cached = append(s.cached, cachedBlock{name: b, data: s.buffers[len(s.cached)], doubted: true})
		*slot = uint16(len(s.cached))
	}
	cached := &s.cached[*slot-1]
	if cached.doubted && s.err == nil {
		cached.doubted, s.err = false, s.base(b, cached.data[:])
	}
	return cached.data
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

// atHand is facing, but returns nothing if that would need reading.
func (s *Source) atHand(d diagonal, at int) []byte {
	offset := uint64(d.shift + int64(at))
	if d.file == output {
		if d.shift >= 0 || offset >= uint64(len(s.window.Data)) {
			return nil
		}
		return s.window.Data[offset:]
	}
	if slot := *s.slot(Block{d.file, int64(offset / BlockSize)}); slot != 0 {
		return s.cached[slot-1].data[offset%BlockSize:]
	}
	return nil
}

// worthReading reports whether a match should be followed to a position. In a file
// of pages, the block after or before is unrelated, and reading it is a waste.
func (s *Source) worthReading(d diagonal, at int) bool {
	return d.file != s.paged || s.atHand(d, at) != nil
}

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
	for at > start && s.worthReading(d, at-1) {
		n := min(at-start, int((d.shift+int64(at-1))&(BlockSize-1))+1)
		ours, theirs := s.window.Data[at-n:at], s.facing(d, at-n)
		for ; n > 0 && len(theirs) > 0 && ours[n-1] == theirs[n-1]; n-- {
			at, length = at-1, length+1
		}
		if n > 0 {
			break
		}
	}
	return length
}

func commonPrefix(a, b []byte) (n int) {
	const stride, leap = 32, 512 // long matches are the rule, and bytes.Equal uses vectors
	limit := min(len(a), len(b))
	for ; n+stride <= limit; n += stride {
		x, y := (*[stride]byte)(a[n:]), (*[stride]byte)(b[n:])
		if (load(x[:])^load(y[:]))|(load(x[8:])^load(y[8:]))|(load(x[16:])^load(y[16:]))|(load(x[24:])^load(y[24:])) != 0 {
			return n + bits.TrailingZeros32(^agreement(x, y))
		}
		for n%leap == 2*stride && n+stride+leap <= limit && bytes.Equal(a[n+stride:][:leap], b[n+stride:][:leap]) {
			n += leap
		}
	}
	for n+8 <= limit && load(a[n:]) == load(b[n:]) {
		n += 8
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// agreement sets bit i if a and b have the same byte i.
func agreement(a, b *[glanceBytes]byte) uint32 {
	return sameBytes(load(a[:]), load(b[:])) | sameBytes(load(a[8:]), load(b[8:]))<<8 |
		sameBytes(load(a[16:]), load(b[16:]))<<16 | sameBytes(load(a[24:]), load(b[24:]))<<24
}

// sameBytes sets bit i if x and y have the same byte i.
func sameBytes(x, y uint64) uint32 {
	const lowBits, gather = 0x7f * everyByte, 0x0002040810204081
	x ^= y
	return uint32(^(x&lowBits + lowBits | x | lowBits) * gather >> 56)
}
