package delta

import (
	"encoding/binary"
	"math/bits"
)

const (
	maxWordBits = 9

	// A number below smallNumbers is a symbol. A larger one has a symbol for its width, and then its bits.
	// All widths from wideBits on share the last symbol.
	smallNumberBits = 4
	smallNumbers    = 1 << smallNumberBits
	wideBits        = 25
	numberSymbols   = smallNumbers + wideBits - smallNumberBits
)

// A prefixCode gives each of a few symbols a word of bits, as a canonical Huffman code does.
type prefixCode struct {
	words   [numberSymbols]struct{ bits, length uint16 }
	symbols [1 << maxWordBits]struct{ symbol, length uint8 } // by the next bits of input
}

// newPrefixCode takes the length of each symbol's word, as a digit. The words must use up all patterns of bits.
func newPrefixCode(lengths string) *prefixCode {
	code, next := new(prefixCode), uint16(0)
	for length := uint8(1); length <= maxWordBits; length, next = length+1, 2*next {
		for symbol := range len(lengths) {
			if lengths[symbol]-'0' != length {
				continue
			}
			word := bits.Reverse16(next) >> (16 - length)
			code.words[symbol].bits, code.words[symbol].length = word, uint16(length)
			for i := int(word); i < len(code.symbols); i += 1 << length {
				code.symbols[i].symbol, code.symbols[i].length = uint8(symbol), length
			}
			next++
		}
	}
	return code
}

// bitCoder packs fields into bytes, lowest bit first.
//
// Each method both writes and reads: it takes the value to write, which it
// ignores when reading, and returns the value coded. So a syntax is stated
// once, and the two directions cannot drift apart.
type bitCoder struct {
	reading  bool
	bytes    []byte // all the input, or the whole bytes of output
	position uint   // in bits
	partial  uint64 // the bits of output that do not fill a byte yet
}

// maxPutBits is the most that put takes, and the least that peek gives.
const maxPutBits = 56

func (c *bitCoder) put(x uint64, width uint) {
	filled := c.position%8 + width
	c.partial |= x << (c.position % 8)
	c.bytes = binary.LittleEndian.AppendUint64(c.bytes, c.partial)[:len(c.bytes)+int(filled/8)]
	c.partial >>= filled &^ 7
	c.position += width
}

// peek reads zeros past the end.
func (c *bitCoder) peek() uint64 {
	if i := c.position / 8; i+8 <= uint(len(c.bytes)) {
		return load(c.bytes[i:]) >> (c.position % 8)
	}
	var last [8]byte
	copy(last[:], c.bytes[min(c.position/8, uint(len(c.bytes))):])
	return load(last[:]) >> (c.position % 8)
}

func (c *bitCoder) finish() []byte {
	c.put(0, -c.position%8)
	return c.bytes
}

// plain codes the low width bits of x.
func (c *bitCoder) plain(x uint64, width uint) uint64 {
	if width > maxPutBits {
		low := c.plain(x, maxPutBits)
		return low | c.plain(x>>maxPutBits, width-maxPutBits)<<maxPutBits
	}
	mask := uint64(1)<<width - 1
	if c.reading {
		x = c.peek()
		c.position += width
	} else {
		c.put(x&mask, width)
	}
	return x & mask
}

// number codes any number. With a code of few symbols, it codes those below smallNumbers.
func (c *bitCoder) number(code *prefixCode, x uint64) uint64 {
	const firstWidth = smallNumbers - smallNumberBits - 1 // the symbol that a width of zero would have
	if c.reading {
		next := c.peek()
		found := code.symbols[next%(1<<maxWordBits)]
		c.position += uint(found.length)
		if found.symbol == numberSymbols-1 {
			return c.wide(0)
		}
		extraBits, top := uint(0), uint64(found.symbol)
		if found.symbol >= smallNumbers {
			extraBits = uint(found.symbol) - firstWidth - 1
			top = 1 << (extraBits % 64)
		}
		c.position += extraBits
		return top | next>>(found.length%64)&(1<<(extraBits%64)-1)
	}
	width := uint(bits.Len64(x))
	if width >= wideBits {
		word := code.words[numberSymbols-1]
		c.put(uint64(word.bits), uint(word.length))
		return c.wide(x)
	}
	symbol, extraBits := uint(x), uint(0)
	if x >= smallNumbers {
		symbol, extraBits = firstWidth+width, width-1
	}
	word := code.words[symbol]
	c.put(uint64(word.bits)|x&(1<<(extraBits%64)-1)<<(word.length%64), uint(word.length)+extraBits)
	return x
}

// wide codes a number other than zero.
func (c *bitCoder) wide(x uint64) uint64 {
	extraBits := uint(c.plain(uint64(bits.Len64(x)-1), 6))
	return 1<<extraBits | c.plain(x, extraBits)
}

func zigzag(x int64) uint64   { return uint64(x<<1 ^ x>>63) }
func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

func (c *bitCoder) signed(code *prefixCode, x int64) int64 {
	return unzigzag(c.number(code, zigzag(x)))
}

func (c *bitCoder) flag(set bool) bool { return c.plain(one(set), 1) != 0 }

func one(bit bool) uint64 {
	if bit {
		return 1
	}
	return 0
}
