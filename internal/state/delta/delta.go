// Package delta describes new blocks of files by their differences from any
// older bytes that resemble them. It knows no file format.
//
// A store that logs pages or copies them on write puts each new page over
// unrelated bytes, so the page's previous version has to be found by content.
// Each block is sketched by a few anchors, an [Index] remembers where the anchors
// of the whole state are, and anchors that agree on a distance reveal a source,
// at any alignment. The block is then parsed into copies from those sources,
// from its own old place and from earlier output, with literal bytes in between.
//
// Only the encoder needs the index, and only as a hint: every copy is checked
// against the [Base], so an index that is empty, stale or wrong costs bytes and
// nothing else. [Decode] needs the same Base and no other state, and is safe on
// hostile input. Literal bytes are left for a general compressor.
//
// Logs and archives keep deltas, so syntax.go, prefix.go, the two arithmetic files and
// the type line must go on reading what they read now. The search can change freely.
//
// The package starts no goroutines and does no I/O but through a Base.
package delta

import (
	"errors"
	"math"
)

const (
	// BlockSize is the size of every block.
	BlockSize = 4096
	// MaxBlocks is the most that a Window may hold.
	MaxBlocks = 256
)

// Format is how a delta's instructions are coded. [Decode] reads both.
type Format int

const (
	// Prefix has fixed prefix codes.
	Prefix Format = iota
	// Arithmetic has an adaptive arithmetic code, which is about as short and several times as slow.
	// It is the only one that nodes of cluster version 2 read.
	Arithmetic
)

// ErrMalformed reports a delta that no encoder wrote.
var ErrMalformed = errors.New("malformed delta")

var errInvalidWindow = errors.New("window is too large, out of order or of the wrong length")

// Block names a block of a file. Files are numbered from one.
type Block struct {
	File   uint64
	Number int64
}

func (b Block) hash() uint64 { return (b.File<<32 + uint64(b.Number)) * goldenRatio }

// maxBlockNumber is the last block that a 64-bit offset reaches.
const maxBlockNumber = math.MaxInt64 / BlockSize

// A Base fills p with a block of the older state, or with zeros if there is none.
type Base func(b Block, p []byte) error

// Window is the new blocks that one delta describes.
type Window struct {
	Blocks []Block // in ascending order of file, then number
	Data   []byte  // BlockSize bytes for each
}

func (w *Window) block(i int) []byte { return w.Data[i*BlockSize:][:BlockSize] }

// follows reports whether block i comes straight after block i-1 in its file.
func (w *Window) follows(i int) bool {
	return i > 0 && i < len(w.Blocks) && w.Blocks[i] == Block{w.Blocks[i-1].File, w.Blocks[i-1].Number + 1}
}

// runEnd returns the end of the run of consecutive blocks that holds a position.
func (w *Window) runEnd(at int) int {
	i := at/BlockSize + 1
	for w.follows(i) {
		i++
	}
	return i * BlockSize
}

// inPlace returns the diagonal on which a position lies over its own old bytes.
func (w *Window) inPlace(at int) diagonal {
	b := w.Blocks[at/BlockSize]
	return diagonal{b.File, (b.Number - int64(at/BlockSize)) * BlockSize}
}

// output stands in for a file, to name the window's own earlier bytes.
const output = 0

// A diagonal lines the window up with a source: position p faces offset p+shift
// of the file. After a small edit a copy goes on along the same diagonal, or one
// close by, which takes far fewer bits to name than an address.
type diagonal struct {
	file  uint64
	shift int64
}

func (d diagonal) plus(n int) diagonal { return diagonal{d.file, d.shift + int64(n)} }

// An instruction is some literal bytes and then a copy.
type instruction struct {
	literals int
	length   int
	from     diagonal
	step     step
	// A series copies nothing. It gives big- or little-endian 16-bit fields, each as
	// its difference from the one before, which suits a new table of offsets.
	series bool
}

// A step adds one amount to a 16-bit field in each element of a copied array.
// That is what happens to a table of offsets when the things that it points at move.
type step struct {
	stride    int // zero for a plain copy
	amount    int16
	bigEndian bool
}

func (s step) field(b []byte) int16 {
	if s.bigEndian {
		return int16(b[0])<<8 | int16(b[1])
	}
	return int16(b[1])<<8 | int16(b[0])
}

func (s step) setField(b []byte, x int16) {
	b[0], b[1] = byte(x), byte(x>>8)
	if s.bigEndian {
		b[0], b[1] = b[1], b[0]
	}
}

func (s step) apply(b []byte) { s.setField(b, s.field(b)+s.amount) }
