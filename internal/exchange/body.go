package exchange

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/fair"
)

// Body is the whole body of a request or an answer, which any number of readers
// may read at once. A nil *Body is empty. A large one from another node may
// still be arriving. Its readers then wait for the rest, and fail if that never comes.
// One for which the node has no room [Body.IsPassing].
type Body struct {
	content *content
	closed  atomic.Bool
}

// content is what a Body and those retained from it share.
type content struct {
	data    []byte     // if in memory
	file    *spoolFile // if on disk
	arrival *arrival   // if the file may not be whole yet
	passing *passing   // if it is kept nowhere
	size    int64
	charged *fair.Pool // what size counts against, if anything
	owner   fair.Holder
	holders atomic.Int32
	// ahead is set while another node holds the body for a request that has yet to be sent.
	ahead atomic.Pointer[aheadStream]
}

// NewBody returns a Body of data, which must not change afterwards. It counts
// against no budget.
func NewBody(data []byte) *Body {
	if len(data) == 0 {
		return nil
	}
	return (&content{data: data, size: int64(len(data))}).hold()
}

func (c *content) hold() *Body {
	c.holders.Add(1)
	return &Body{content: c}
}

// Len returns the size in bytes.
func (b *Body) Len() int64 {
	if b == nil {
		return 0
	}
	return b.content.size
}

// fitsCall reports whether the body may travel between nodes inside a call, which copies it in memory.
// One that the spool has put on disk may not, however short, or such copies would have no bound.
func (b *Body) fitsCall() bool {
	return b == nil || b.content.data != nil && b.content.size <= smallBytes
}

// NewReader returns a reader from the first byte, valid until Close.
func (b *Body) NewReader() io.Reader {
	switch {
	case b == nil:
		return bytes.NewReader(nil)
	case b.IsPassing():
		return b.content.passing.take(b.content.size)
	case b.content.file == nil:
		return bytes.NewReader(b.content.data)
	case b.content.arrival != nil:
		return &arrivingReader{content: b.content}
	default:
		return io.NewSectionReader(b.content.file, 0, b.content.size)
	}
}

// Bytes returns the whole body, so check Len first. The result must not be
// changed, and stays valid after Close.
func (b *Body) Bytes() ([]byte, error) {
	if b == nil {
		return nil, nil
	}
	if b.IsPassing() {
		return nil, ErrSpoolFull
	}
	if b.content.file == nil {
		return b.content.data, nil
	}
	if a := b.content.arrival; a != nil {
		if _, err := a.await(b.content.size); err != nil {
			return nil, err
		}
	}
	data := make([]byte, b.content.size)
	if _, err := b.content.file.ReadAt(data, 0); err != nil {
		return nil, fmt.Errorf("read spooled body: %w", err)
	}
	return data, nil
}

// Retain returns a Body of the same bytes that lasts until its own Close. b
// must still be open.
func (b *Body) Retain() *Body {
	if b == nil {
		return nil
	}
	return b.content.hold()
}

// Close gives the body's room back to its spool. A second Close does nothing.
func (b *Body) Close() {
	if b == nil || b.closed.Swap(true) || b.content.holders.Add(-1) > 0 {
		return
	}
	if ahead := b.content.ahead.Swap(nil); ahead != nil {
		ahead.end()
	}
	if b.content.arrival != nil {
		b.content.arrival.abandon()
	}
	if b.IsPassing() {
		b.content.passing.abandon()
	}
	if b.content.file != nil {
		_ = b.content.file.Close() // nobody wants its bytes any more
	}
	if b.content.charged != nil {
		b.content.charged.Give(b.content.owner, b.content.size)
	}
}
