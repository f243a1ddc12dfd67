package delta

import "math/bits"

// coder is a binary arithmetic coder. Like a [bitCoder]'s, its methods both write and read.
type coder struct {
	reading   bool
	low, high uint32
	value     uint32 // the next four bytes of input
	bytes     []byte // the output so far, or the input that remains
}

func newWriter(buffer []byte) coder { return coder{high: 1<<32 - 1, bytes: buffer} }

func newReader(input []byte) coder {
	c := coder{reading: true, high: 1<<32 - 1, bytes: input}
	for range 4 {
		c.shiftIn()
	}
	return c
}

// shiftIn reads zeros past the end, which spares the writer from flushing them.
func (c *coder) shiftIn() {
	c.value <<= 8
	if len(c.bytes) > 0 {
		c.value |= uint32(c.bytes[0])
		c.bytes = c.bytes[1:]
	}
}

func (c *coder) finish() []byte { return append(c.bytes, byte(c.low>>24)+1) }

// shift moves past the leading bytes on which low and high agree.
func (c *coder) shift() {
	for (c.low^c.high)>>24 == 0 {
		if c.reading {
			c.shiftIn()
		} else {
			c.bytes = append(c.bytes, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|0xff
	}
}

// plain codes the low width bits of x at a bit each.
func (c *coder) plain(x uint64, width int) (coded uint64) {
	for width > 0 {
		// Take as many at once as leaves the range fine enough to waste little.
		n := max(1, min(width, bits.Len32(c.high-c.low)-8))
		width -= n
		share := uint32((uint64(c.high-c.low) + 1) >> n)
		digit := uint32(x>>width) & (1<<n - 1)
		if c.reading {
			digit = min((c.value-c.low)/share, 1<<n-1)
		}
		c.low += digit * share
		c.high = c.low + share - 1
		c.shift()
		coded = coded<<n | uint64(digit)
	}
	return coded
}

// flag learns the odds of one decision. The zero value gives even odds.
type flag struct{ set, seen uint8 }

// halfShare[n] is the chance that half an observation is worth, after n of them.
var halfShare = func() (table [256]uint32) {
	for n := range table {
		table[n] = 1 << 15 / uint32(n+1)
	}
	return table
}()

func (f *flag) code(c *coder, bit bool) bool {
	chance := (2*uint32(f.set) + 1) * halfShare[f.seen] // of its being set, in 65,536
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(chance)>>16)
	if c.reading {
		bit = c.value <= middle
	}
	keepLow := -uint32(one(bit)) // a branch here would be mispredicted half the time
	c.low, c.high = c.low&keepLow|(middle+1)&^keepLow, middle&keepLow|c.high&^keepLow
	f.set += uint8(one(bit))
	f.seen++
	if f.seen > 100 { // forget, so as to follow a window that changes in kind
		f.set, f.seen = f.set/2, f.seen/2
	}
	if (c.low^c.high)>>24 == 0 {
		c.shift()
	}
	return bit
}

// choose codes one of len(tree) values, a power of two, and learns their odds.
func choose(c *coder, tree []flag, x int) int {
	node := 1
	for mask := len(tree) / 2; mask > 0; mask /= 2 {
		node = 2*node + int(one(tree[node].code(c, x&mask != 0)))
	}
	return node - len(tree)
}

// number learns the odds of an integer: its width, and the bits of a small one.
type number struct {
	narrow [16]flag
	wide   [64]flag
	small  [1 << (smallBits + 1)]flag
}

const smallBits = 7

func (n *number) code(c *coder, x uint64) uint64 {
	width := choose(c, n.narrow[:], min(bits.Len64(x), 15))
	if width == 15 {
		width = min(15+choose(c, n.wide[:], bits.Len64(x)-15), 64)
	}
	switch size := 1 << width / 2; {
	case width == 0:
		return 0
	case width <= smallBits:
		return uint64(size + choose(c, n.small[size:2*size], int(x)))
	}
	return 1<<(width-1) | c.plain(x, width-1)
}

func (n *number) signed(c *coder, x int64) int64 { return unzigzag(n.code(c, zigzag(x))) }
