package crashdisk

import "maps"

const (
	pageBytes   = 4096
	sectorBytes = 512 // the unit that a power cut cannot tear
)

// A page never changes once it is stored, so contents can share it.
type page [pageBytes]byte

var zeroPage page

// content is the bytes of a sparse file. Bytes past its size are zero.
type content struct {
	size  int64
	pages map[int64]*page
}

func (c *content) clone() content { return content{c.size, maps.Clone(c.pages)} }

func (c *content) page(number int64) *page {
	if p := c.pages[number]; p != nil {
		return p
	}
	return &zeroPage
}

func (c *content) store(number int64, p *page) {
	if c.pages == nil {
		c.pages = make(map[int64]*page)
	}
	c.pages[number] = p
}

func (c *content) read(b []byte, offset int64) int {
	b = b[:max(0, min(int64(len(b)), c.size-offset))]
	for done := 0; done < len(b); {
		at := offset + int64(done)
		done += copy(b[done:], c.page(at / pageBytes)[at%pageBytes:])
	}
	return len(b)
}

func (c *content) write(b []byte, offset int64) {
	for len(b) > 0 {
		p := *c.page(offset / pageBytes)
		n := copy(p[offset%pageBytes:], b)
		c.store(offset/pageBytes, &p)
		b, offset = b[n:], offset+int64(n)
		c.size = max(c.size, offset)
	}
}

// missing counts the pages that filling a range would add.
func (c *content) missing(offset, length int64) (pages int64) {
	for n := offset / pageBytes; n*pageBytes < offset+length; n++ {
		if c.pages[n] == nil {
			pages++
		}
	}
	return pages
}

func (c *content) allocate(offset, length int64) {
	for n := offset / pageBytes; n*pageBytes < offset+length; n++ {
		c.store(n, c.page(n))
	}
	c.size = max(c.size, offset+length)
}

func (c *content) punch(offset, length int64) {
	end := offset + length
	for n, old := range c.pages {
		lo, hi := max(offset-n*pageBytes, 0), min(end-n*pageBytes, pageBytes)
		if hi-lo == pageBytes {
			delete(c.pages, n)
		} else if lo < hi {
			p := *old
			clear(p[lo:hi])
			c.pages[n] = &p
		}
	}
}

func (c *content) truncate(size int64) {
	if size < c.size {
		c.punch(size, c.size+pageBytes)
	}
	c.size = size
}

// A change is an operation on a file that is not yet durable. It asks survives
// about each of its atomic pieces; a nil survives keeps them all.
type change func(c *content, survives func() bool)

func atomic(apply func(*content)) change {
	return func(c *content, survives func() bool) {
		if survives == nil || survives() {
			apply(c)
		}
	}
}

func tearable(b []byte, offset int64) change {
	return func(c *content, survives func() bool) {
		if survives == nil {
			c.write(b, offset)
			return
		}
		for rest, at := b, offset; len(rest) > 0; {
			n := min(int64(len(rest)), sectorBytes-at%sectorBytes)
			if survives() {
				c.write(rest[:n], at)
			}
			rest, at = rest[n:], at+n
		}
		if survives() { // the size can reach the disk without the bytes
			c.size = max(c.size, offset+int64(len(b)))
		}
	}
}
