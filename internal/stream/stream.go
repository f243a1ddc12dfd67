// Package stream carries what an app sends after the head of an answer that does not end
// promptly: a WebSocket, server-sent events or any other.
//
//   - An [Output] holds the app's bytes until a [Gate] lets them leave (I2).
//   - A [Set] bounds one service's streams, within the [Room] of its node.
//   - A [Link] takes a stream from one node to another, and a [Trunk] carries many links on one connection.
//   - [Join] passes bytes between two ends, such as a [Socket] and a Link, and never makes a broken one look whole.
//   - [Frames] finds the places at which a WebSocket can be closed.
//
// Bytes keep their order, and nothing is ever sent twice or reconnected. An Output, a Trunk and a Link outside
// one each own one goroutine, which reads their source and ends when they are closed.
package stream

import (
	"io"
	"sync"
)

// Conn is one end of a stream. One goroutine may read while another writes, and any may close it.
type Conn interface {
	// Read gives [io.EOF] only if the other end has finished. Any other error is an interruption.
	io.ReadWriteCloser
	// CloseWrite makes the other end read [io.EOF] after what was written.
	CloseWrite() error
}

// Wrapper is a [Conn] that is built on another. Through it, [Join] sees a failure that no read has come to yet,
// and what a reset would drop.
type Wrapper interface{ Unwrap() Conn }

// SocketBytes is what the kernel may hold for each direction of a stream's socket. Left to itself it would hold megabytes.
const SocketBytes = 256 << 10

const minBufferBytes, maxBufferBytes = 2 << 10, maxDataBytes

var largeBuffers = sync.Pool{New: func() any { return new([maxBufferBytes]byte) }}

// buffer is large only after a read that filled it, when more is likely to be waiting. So an idle stream takes little memory.
type buffer struct {
	small  [minBufferBytes]byte
	large  *[maxBufferBytes]byte
	filled bool
}

// read returns the next bytes of r, which are valid until the next call.
func (b *buffer) read(r io.Reader) ([]byte, error) {
	room := b.small[:]
	switch {
	case b.filled:
		if b.large == nil {
			b.large = largeBuffers.Get().(*[maxBufferBytes]byte)
		}
		room = b.large[:]
	case b.large != nil:
		largeBuffers.Put(b.large)
		b.large = nil
	}
	n, err := r.Read(room)
	b.filled = n == len(room)
	return room[:n], err
}

// Copy is [io.Copy] for a source that is idle for most of the time.
func Copy(to io.Writer, from io.Reader) error {
	for b := new(buffer); ; {
		data, err := b.read(from)
		if len(data) > 0 {
			if _, err := to.Write(data); err != nil {
				return err
			}
		}
		if err == io.EOF { //nolint:errorlint // an error that wraps it is about the end of something else
			return nil
		} else if err != nil {
			return err
		}
	}
}
