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
type Room struct {
	streams, memory *fair.Pool
	descriptors     int64
}

// NewRoom returns a Room that is all free, at a node that has so many file descriptors for its apps' connections.
// Streams leave an eighth of those for requests.
func NewRoom(descriptors int64) *Room {
	return &Room{fair.NewPool(min(MaxNodeStreams, descriptors/8*7)), fair.NewPool(maxNodeHeldBytes), descriptors}
}

// MaxStreamsAndPolls returns how many of those one service may have, and still have descriptors for other requests.
func (r *Room) MaxStreamsAndPolls() int64 { return r.descriptors / 4 * 3 }

// Set is the open streams of one primary. When it is full, a new stream takes the place of one from
// the address that has the most. So a client that opens thousands loses its own. It is safe for concurrent use.
type Set struct {
	Gate Gate
	Room *Room
	// Holder returns whose share of the Room is used.
	Holder func() fair.Holder
	// Limit is the most that may be open.
	Limit int64

	clients                         fair.Crowd
	streams, downloads, connections atomic.Int64
}

// Len returns the number of open streams, without the connections.
func (s *Set) Len() int { return int(s.streams.Load()) + s.Downloads() }

// Downloads returns how many of those are patient.
func (s *Set) Downloads() int { return int(s.downloads.Load()) }

// Connections returns the number of open connections to ports.
func (s *Set) Connections() int { return int(s.connections.Load()) }

// Hold returns a patient [Output] that is charged to the Set's share of memory, and is not one of its streams.
func (s *Set) Hold(source io.ReadCloser) *Output { return s.HoldAt(s.Gate, source) }

// HoldAt is [Set.Hold] with another gate.
func (s *Set) HoldAt(gate Gate, source io.ReadCloser) *Output {
	return NewOutput(gate, source, Options{Patient: true, Memory: s.Room.memory, Holder: s.Holder()})
}

// Add takes over the app's end of a stream, and returns the end for its client. When ctx ends the app is
// hung up on, and the client is still given all that has passed the gate. patient is as in [Options].
func (s *Set) Add(ctx context.Context, app Conn, client string, patient bool) Conn {
	output := NewOutput(s.Gate, app, Options{Patient: patient, Memory: s.Room.memory, Holder: s.Holder()})
	if patient {
		return s.add(ctx, app, output, client, &s.downloads)
	}
	return s.add(ctx, app, output, client, &s.streams)
}

// AddConnection is [Set.Add] for a connection to a port, whose app may wait for a slow client as it would anywhere.
// It has a gate of its own.
func (s *Set) AddConnection(ctx context.Context, app Conn, client string, gate Gate) Conn {
	output := NewOutput(gate, app, Options{Patient: true, Memory: s.Room.memory, Holder: s.Holder()})
	return s.add(ctx, app, output, client, &s.connections)
}

// add gives a stream its place.
func (s *Set) add(ctx context.Context, app Conn, output *Output, client string, count *atomic.Int64) Conn {
	holder := s.Holder()
	c := &gatedConn{Conn: app, output: output, memory: s.Room.memory, holder: holder, leave: func() {}}
	s.clients.ShedOver(s.Limit - 1)
	for !s.Room.streams.Take(holder, 1) {
		if !s.clients.Shed() {
			_ = c.output.Close()
			return c
		}
	}
	count.Add(1)
	unwatch := context.AfterFunc(ctx, func() { _ = app.Close() })
	giveBack := sync.OnceFunc(func() {
		unwatch()
		count.Add(-1)
		s.Room.streams.Give(holder, 1)
	})
	place := s.clients.Join(client, func() { _ = c.output.Close(); giveBack() })
	place.BeginStreaming()
	c.leave = func() { place.Leave(); giveBack() }
	context.AfterFunc(output.ctx, c.leave) // A client that is too slow may not close its end for long.
	return c
}

// gatedConn writes straight to the app, and reads from it through the gate.
type gatedConn struct {
	Conn
	output io.ReadCloser
	memory *fair.Pool
	holder fair.Holder
	leave  func()
}

func (c *gatedConn) Unwrap() Conn               { return c.Conn }
func (c *gatedConn) Read(p []byte) (int, error) { return c.output.Read(p) }

// Write closes the stream if the app does not take p, and the service has no memory left for what waits behind it.
func (c *gatedConn) Write(p []byte) (int, error) {
	if c.memory.Take(c.holder, backlogBytes) {
		defer c.memory.Give(c.holder, backlogBytes)
	} else {
		defer time.AfterFunc(unchargedWriteTime, func() { _ = c.output.Close() }).Stop()
	}
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	defer c.leave()
	return c.output.Close()
}
