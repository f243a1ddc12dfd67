package stream

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

const (
	// MaxNodeStreams is shared by the primaries on one node. It must stay well below what one node can open to another.
	MaxNodeStreams = 20_000
	// maxNodeHeldBytes bounds what is held for their clients and for their apps together.
	maxNodeHeldBytes = 512 << 20
	// backlogBytes is about what piles up behind a write that the app does not take: a link's window and the sockets' buffers.
	backlogBytes = WindowBytes + 3*SocketBytes
	// unchargedWriteTime is how long such a write may take if there is no memory for that.
	unchargedWriteTime = 250 * time.Millisecond
)

// Room is what the streams of all the primaries on one node share, fairly between tenants and their services.
type Room struct{ streams, memory *fair.Pool }

// NewRoom returns a Room that is all free.
func NewRoom() *Room { return &Room{fair.NewPool(MaxNodeStreams), fair.NewPool(maxNodeHeldBytes)} }

// Set is the open streams of one primary. When it is full, a new stream takes the place of one from
// the address that has the most. So a client that opens thousands loses its own. It is safe for concurrent use.
type Set struct {
	Gate Gate
	Room *Room
	// Holder returns whose share of the Room is used.
	Holder func() fair.Holder
	// Limit is the most that may be open.
	Limit int64

	clients fair.Crowd
	open    atomic.Int64
}

// Len returns the number of open streams.
func (s *Set) Len() int { return int(s.open.Load()) }

// Hold returns a patient [Output] that is charged to the Set's share of memory, and is not one of its streams.
func (s *Set) Hold(source io.ReadCloser) *Output {
	return NewOutput(s.Gate, source, Options{Patient: true, Memory: s.Room.memory, Holder: s.Holder()})
}

// Add takes over the app's end of a stream, and returns the end for its client. When ctx ends the app is
// hung up on, and the client is still given all that has passed the gate. patient is as in [Options].
func (s *Set) Add(ctx context.Context, app Conn, client string, patient bool) Conn {
	holder := s.Holder()
	c := &gatedConn{Conn: app, output: NewOutput(s.Gate, app, Options{Patient: patient, Memory: s.Room.memory, Holder: holder}), leave: func() {}}
	s.clients.ShedOver(s.Limit - 1)
	for !s.Room.streams.Take(holder, 1) {
		if !s.clients.Shed() {
			_ = c.output.Close()
			return c
		}
	}
	s.open.Add(1)
	unwatch := context.AfterFunc(ctx, func() { _ = app.Close() })
	giveBack := sync.OnceFunc(func() {
		unwatch()
		s.open.Add(-1)
		s.Room.streams.Give(holder, 1)
	})
	place := s.clients.Join(client, func() { _ = c.output.Close(); giveBack() })
	place.BeginStreaming()
	c.leave = func() { place.Leave(); giveBack() }
	context.AfterFunc(c.output.ctx, c.leave) // A client that is too slow may not close its end for long.
	return c
}

// gatedConn writes straight to the app, and reads from it through the gate.
type gatedConn struct {
	Conn
	output *Output
	leave  func()
}

func (c *gatedConn) Read(p []byte) (int, error) { return c.output.Read(p) }

// Write closes the stream if the app does not take p, and the service has no memory left for what waits behind it.
func (c *gatedConn) Write(p []byte) (int, error) {
	if o := c.output.options; o.Memory.Take(o.Holder, backlogBytes) {
		defer o.Memory.Give(o.Holder, backlogBytes)
	} else {
		defer time.AfterFunc(unchargedWriteTime, func() { _ = c.output.Close() }).Stop()
	}
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	defer c.leave()
	return c.output.Close()
}
