package exchange

// An answer for which a gateway has no room must not be lost, since its request has run. It stays in the member's
// spool, and is read from there as fast as its client takes it.

import (
	"io"
	"sync/atomic"
	"time"
)

// passing is the source of a body that is kept nowhere.
type passing struct {
	source  io.ReadCloser
	isTaken atomic.Bool
}

// passOn takes over source.
func passOn(source io.ReadCloser, size int64) *Body {
	return (&content{passing: &passing{source: source}, size: size}).hold()
}

// IsPassing reports whether only the body's first reader gets its bytes. Any other fails, and so does [Body.Bytes].
func (b *Body) IsPassing() bool { return b != nil && b.content.passing != nil }

func (p *passing) abandon() { _ = p.source.Close() }

func (p *passing) take(size int64) io.Reader {
	return &passingReader{passing: p, leftBytes: size, isFirst: !p.isTaken.Swap(true)}
}

type passingReader struct {
	*passing
	leftBytes int64
	isFirst   bool
}

func (r *passingReader) Read(p []byte) (int, error) {
	if !r.isFirst {
		return 0, ErrSpoolFull
	} else if r.leftBytes == 0 {
		return 0, io.EOF
	}
	defer time.AfterFunc(arrivalTimeout, r.abandon).Stop()
	n, err := r.source.Read(p[:min(int64(len(p)), r.leftBytes)])
	r.leftBytes -= int64(n)
	if r.leftBytes == 0 {
		return n, nil
	}
	return n, unexpected(err)
}
