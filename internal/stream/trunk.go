package stream

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/driftwell/driftwell/internal/fair"
)

// On a trunk, each record of a link follows the link's number. There are two more kinds of record.
const (
	// recordOpen begins a link. Only the end that made the transport sends it.
	recordOpen = recordBlocked + 1 + iota
	// recordClose says that the sender has forgotten the link.
	recordClose

	numberBytes = 8
	// A large record waits while maxBulkBytes are queued, and a small one only at maxQueuedBytes.
	// So a download delays the other links' messages by little.
	maxBulkBytes, maxQueuedBytes = 64 << 10, 1 << 20
	// Closing a link never waits, so it can add to a full queue. The trunk fails if that comes to stuckBytes.
	stuckBytes = 4 * maxQueuedBytes
	// trunkBufferBytes is what one read of the transport takes in.
	trunkBufferBytes = 16 << 10
)

var errTrunkEnded = errors.New("the connection to the node has ended")

// Trunk carries many [Link]s over one transport. Records that are sent together share a write, and one that finds the
// transport idle is written by its own goroutine. Each link has a window of its own, so none that stalls holds up
// another. A Trunk is safe for concurrent use.
type Trunk struct {
	transport io.ReadWriteCloser
	ctx       context.Context
	end       context.CancelFunc

	mu sync.Mutex
	// links is nil once the trunk has ended.
	links      map[uint64]*strand
	lastNumber uint64

	sending       sync.Mutex
	room          sync.Cond
	queued, spare []byte
	writing       bool
}

// strand is a link's part of a trunk, and so its transport. The trunk itself gives the link what arrives.
type strand struct {
	trunk  *Trunk
	number uint64
	link   *Link
	// interrupt, if set, ends the context of the link's handler.
	interrupt context.CancelFunc
}

func newTrunk(ctx context.Context, transport io.ReadWriteCloser) *Trunk {
	t := &Trunk{transport: transport, links: map[uint64]*strand{}}
	t.ctx, t.end = context.WithCancel(ctx)
	t.room.L = &t.sending
	context.AfterFunc(t.ctx, t.endLinks)
	return t
}

// NewTrunk takes over a transport, whose other end must be given to [ServeTrunk].
// The transport's Close must interrupt its Read and its Write.
func NewTrunk(transport io.ReadWriteCloser) *Trunk {
	t := newTrunk(context.Background(), transport)
	go t.receive(nil)
	return t
}

// TrunkServer is what [ServeTrunk] does with each link that the other end opens.
type TrunkServer struct {
	// Handle has a goroutine to itself. Its context ends if the link is interrupted, and its return closes the link.
	Handle func(ctx context.Context, link *Link)
	// Places, if set, bounds the links that are being handled, in the name of Holder. Any more are closed at once.
	Places *fair.Pool
	Holder fair.Holder
}

// ServeTrunk serves a transport until it fails or ctx ends. When it returns, the transport is closed
// and no longer in use, and the handlers have returned.
func ServeTrunk(ctx context.Context, transport io.ReadWriteCloser, server TrunkServer) {
	t := newTrunk(ctx, transport)
	var handlers sync.WaitGroup
	t.receive(func(s *strand) {
		if server.Places != nil && !server.Places.Take(server.Holder, 1) {
			_ = s.link.Close()
			return
		}
		var ctx context.Context
		ctx, s.interrupt = context.WithCancel(t.ctx)
		handlers.Go(func() {
			server.Handle(ctx, s.link)
			s.interrupt()
			if server.Places != nil {
				server.Places.Give(server.Holder, 1)
			}
			_ = s.link.Close()
		})
	})
	handlers.Wait()
	t.sending.Lock()
	defer t.sending.Unlock()
	for t.writing {
		t.room.Wait()
	}
}

// Open begins a link, without waiting for the other end.
func (t *Trunk) Open() (*Link, error) {
	t.mu.Lock()
	t.lastNumber++
	number := t.lastNumber
	t.mu.Unlock()
	s := t.add(number)
	if s == nil {
		return nil, errTrunkEnded
	}
	return s.link, s.link.send(recordOpen, 0, nil)
}

// Ended reports whether the trunk has failed or been closed.
func (t *Trunk) Ended() bool { return t.ctx.Err() != nil }

// Close interrupts all the links.
func (t *Trunk) Close() { t.end() }

// add returns nil if the trunk has ended, or the number is in use.
func (t *Trunk) add(number uint64) *strand {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links == nil || t.links[number] != nil {
		return nil
	}
	s := &strand{trunk: t, number: number}
	s.link = (&Link{transport: s, mayBeWidened: true}).init()
	t.links[number] = s
	return s
}

func (t *Trunk) find(number uint64) *strand {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.links[number]
}

// forget leaves alone a later strand to which the other end has given the same number.
func (t *Trunk) forget(s *strand) (wasKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if wasKnown = t.links[s.number] == s; wasKnown {
		delete(t.links, s.number)
	}
	return wasKnown
}

func (t *Trunk) endLinks() {
	_ = t.transport.Close() // nothing more is wanted of it
	t.mu.Lock()
	links := t.links
	t.links = nil
	t.mu.Unlock()
	for _, s := range links {
		s.link.fail(errLinkLost)
	}
	t.sending.Lock()
	defer t.sending.Unlock()
	t.room.Broadcast()
}

// receive reads the transport until it fails or breaks the protocol. opened is nil if the other end may open no link.
func (t *Trunk) receive(opened func(*strand)) {
	defer t.end()
	records, head := bufio.NewReaderSize(t.transport, trunkBufferBytes), make([]byte, numberBytes)
	for {
		if _, err := io.ReadFull(records, head); err != nil {
			return
		}
		number := binary.LittleEndian.Uint64(head)
		kind, count, data, err := readRecord(records, head[:recordHeadBytes])
		if err != nil {
			return
		}
		switch s := t.find(number); {
		case kind == recordOpen:
			if s = t.add(number); s == nil || opened == nil {
				return
			}
			opened(s)
		case s == nil: // This end has closed it.
		case kind == recordClose:
			t.forget(s)
			// A link that has finished both ways may still have bytes for its handler to pass on.
			s.link.fail(errLinkLost)
			if s.interrupt != nil && !s.link.isComplete() {
				s.interrupt()
			}
		case !s.link.take(kind, count, data):
			return
		}
	}
}

// Write sends one record.
func (s *strand) Write(record []byte) (int, error) {
	t, limit := s.trunk, maxQueuedBytes
	if len(record) > minBufferBytes {
		limit = maxBulkBytes
	}
	t.sending.Lock()
	defer t.sending.Unlock()
	for len(t.queued) >= limit && !t.Ended() {
		t.room.Wait()
	}
	if t.Ended() {
		return 0, errLinkLost
	}
	if t.enqueue(s.number, record) && t.writeQueued() {
		go t.writeAll()
	}
	return len(record), nil
}

// Close never waits.
func (s *strand) Close() error {
	t := s.trunk
	if !t.forget(s) {
		return nil
	}
	t.sending.Lock()
	defer t.sending.Unlock()
	if len(t.queued) >= stuckBytes {
		t.end()
	}
	if !t.Ended() && t.enqueue(s.number, []byte{recordClose, 0, 0, 0, 0}) {
		go t.writeAll()
	}
	return nil
}

// enqueue reports whether the caller, who holds t.sending, has become the one that writes.
func (t *Trunk) enqueue(number uint64, record []byte) (mustWrite bool) {
	t.queued = append(binary.LittleEndian.AppendUint64(t.queued, number), record...)
	mustWrite, t.writing = !t.writing, true
	return mustWrite
}

// writeQueued lets go of t.sending while it writes, and reports whether more has been queued meanwhile.
func (t *Trunk) writeQueued() (more bool) {
	batch := t.queued
	t.queued, t.spare = t.spare[:0], nil
	t.room.Broadcast()
	t.sending.Unlock()
	if _, err := t.transport.Write(batch); err != nil {
		t.end()
	}
	t.sending.Lock()
	if cap(batch) <= 2*maxBulkBytes {
		t.spare = batch
	}
	t.writing = len(t.queued) > 0 && !t.Ended()
	if !t.writing {
		t.room.Broadcast()
	}
	return t.writing
}

func (t *Trunk) writeAll() {
	t.sending.Lock()
	defer t.sending.Unlock()
	for more := true; more; {
		more = t.writeQueued()
	}
}
