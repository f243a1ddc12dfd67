package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// frameBufferBytes is what one read of a connection takes in.
	frameBufferBytes = 16 << 10
	// packetOverheadBytes is about what the kernel charges a socket for a packet, beside its bytes.
	packetOverheadBytes = 1 << 10
	// maxPendingBytes is the backlog at which a frameWriter makes its callers wait.
	maxPendingBytes = 64 << 10
	// progressPoll is how often the sender of a large frame is told that the connection moves.
	progressPoll = time.Second
)

// receiveFrame reads one frame of a bare protocol, in which each follows its length.
func receiveFrame(r *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	} else if length > maxFrameBytes {
		return nil, fmt.Errorf("a frame of %d bytes is too large", length)
	}
	data := make([]byte, length)
	_, err = io.ReadFull(r, data)
	return data, err
}

func appendFrame(to, head, body []byte) []byte {
	to = binary.AppendUvarint(to, uint64(len(head)+len(body)))
	return append(append(to, head...), body...)
}

// frameWriter lets many goroutines send on one connection. A frame that finds it idle is
// written by its own goroutine, so that no other has to wake. Those that arrive
// meanwhile go together, on a goroutine that ends when there are no more.
type frameWriter struct {
	conn io.Writer
	// hasRoom reports whether a small write would return at once.
	hasRoom func() bool
	// roomBytes is what is left of the room that hasRoom last found. It belongs to whoever has set writing.
	roomBytes int
	// fail ends the connection, which is how senders hear of an error.
	fail func()
	// queuedBytes counts all that has got into pending, and writtenBytes all that has left.
	queuedBytes, writtenBytes atomic.Uint64

	mu             sync.Mutex
	pending, spare []byte
	writing        bool
	waiting        fair.Queue[*waiter] // empty unless pending is full
}

// waiter is a frame for which there was no room.
type waiter struct {
	head, body []byte
	taken      chan struct{}
	settled    bool // it has been taken, or given up
}

// send fails only if ctx ends first, and then nothing was sent. When there is a
// backlog, and only then, it asks whose frame this is, so that each gets its share.
func (w *frameWriter) send(ctx context.Context, head, body []byte, flow func() string) error {
	w.mu.Lock()
	if len(w.pending) >= maxPendingBytes {
		waiting := &waiter{head: bytes.Clone(head), body: body, taken: make(chan struct{})}
		w.waiting.Push(flow(), waiting, len(head)+len(body))
		w.mu.Unlock()
		return w.await(ctx, waiting)
	}
	w.queue(head, body)
	if w.writing {
		w.mu.Unlock()
		return nil
	}
	w.writing = true
	batch := w.take()
	w.mu.Unlock()
	if w.takeRoom(len(batch)) {
		batch = w.write(batch)
	}
	if batch != nil {
		w.roomBytes = 0
		go func() {
			for batch != nil {
				batch = w.write(batch)
			}
		}()
	}
	return nil
}

// takeRoom reports whether a write of that size would return at once. Asking costs a system call, so
// several small writes share the room that one of frameBufferBytes could have had.
func takeRoom(bytes int, roomBytes *int, hasRoom func() bool) bool {
	cost := bytes + packetOverheadBytes
	if cost > *roomBytes {
		if bytes > frameBufferBytes || !hasRoom() {
			return false
		}
		*roomBytes = frameBufferBytes + packetOverheadBytes
	}
	*roomBytes -= cost
	return true
}

func (w *frameWriter) takeRoom(bytes int) bool { return takeRoom(bytes, &w.roomBytes, w.hasRoom) }

// queue needs mu.
func (w *frameWriter) queue(head, body []byte) {
	before := len(w.pending)
	w.pending = appendFrame(w.pending, head, body)
	w.queuedBytes.Add(uint64(len(w.pending) - before))
}

// follow calls progress while the connection moves, until ctx ends or a frame has been written.
// That is the frame which is sent between now and the call of queued.
func (w *frameWriter) follow(ctx context.Context, progress func()) (queued func()) {
	var end atomic.Uint64
	end.Store(math.MaxUint64)
	go func() {
		for seen := w.writtenBytes.Load(); seen < end.Load() && notify.Sleep(ctx, progressPoll); {
			if written := w.writtenBytes.Load(); written > seen {
				seen = written
				progress()
			}
		}
	}()
	return func() { end.Store(w.queuedBytes.Load()) }
}

func (w *frameWriter) await(ctx context.Context, waiting *waiter) error {
	if notify.Await(ctx, waiting.taken) {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if waiting.settled {
		return nil
	}
	*waiting = waiter{settled: true}
	return ctx.Err()
}

// take empties pending, and fills it again with frames that wait. The caller holds mu.
func (w *frameWriter) take() (batch []byte) {
	batch, w.pending, w.spare = w.pending, w.spare[:0], nil
	for len(w.pending) < maxPendingBytes {
		next, ok := w.waiting.Pop()
		if !ok {
			break
		}
		if !next.settled {
			w.queue(next.head, next.body)
			next.settled = true
			close(next.taken)
		}
	}
	return batch
}

// write sends a batch and returns the next, or nil if the writer is now idle.
func (w *frameWriter) write(batch []byte) (next []byte) {
	for piece := range slices.Chunk(batch, maxPendingBytes) {
		if _, err := w.conn.Write(piece); err != nil {
			w.fail()
			break
		}
		w.writtenBytes.Add(uint64(len(piece)))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if cap(batch) <= maxPendingBytes {
		w.spare = batch
	}
	w.writing = len(w.pending) > 0
	if !w.writing {
		return nil
	}
	return w.take()
}
