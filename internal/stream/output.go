package stream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	// maxHeldBytes is how far the app may get ahead of a client before its bytes are left unread.
	maxHeldBytes = 4 << 20
	// The client must then take catchUpBytes within catchUpTime. An app that sends to its
	// clients in turn is blocked by one full socket, and the others would wait for as long.
	catchUpBytes, catchUpTime = 256 << 10, 2 * time.Second
	// chunkBytes is the memory that a chunk takes beside its data.
	chunkBytes = 96
)

// ErrSlowClient ends a stream whose client has fallen too far behind.
var ErrSlowClient = errors.New("the client does not keep up with the stream")

// Gate says when bytes from the primary's container may leave.
type Gate interface {
	// Hold covers all that was read from the container before the call. It never blocks.
	Hold() Hold
}

// Hold is a wait at a [Gate].
type Hold interface {
	// Wait returns nil once all that the bytes could show is committed. After an error they must be dropped.
	Wait(ctx context.Context) error
}

// EndWatcher is a source that must know when its end, and so all that it has given, is waiting at the [Gate].
type EndWatcher interface{ EndHeld() }

// Options are an [Output]'s. The zero value is valid.
type Options struct {
	// Patient makes the source wait for a slow client for as long as it takes.
	Patient bool
	// Memory, if set, is charged for the bytes that are held, in the name of Holder.
	Memory *fair.Pool
	Holder fair.Holder
}

// Output is a source's bytes, and its end, as they pass a gate. It reads ahead,
// so that a message waits for its own cut only, and not first for that of the one before.
type Output struct {
	gate    Gate
	source  io.ReadCloser
	options Options
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// arrived and taken each hold a token when the queue has grown or shrunk.
	arrived, taken chan struct{}
	// current has passed the gate. Only Read uses it.
	current chunk

	mu        sync.Mutex
	queue     []chunk
	heldBytes int64
	// passedBytes have left the queue.
	passedBytes int64
	// gateTime adds up Read's waits at the gate, which are not the client's doing. atGate is set during one.
	gateTime time.Duration
	atGate   bool
}

// chunk is the outcome of one read of the source.
type chunk struct {
	data    []byte
	err     error
	hold    Hold
	charged bool
}

func (c chunk) size() int64 { return int64(len(c.data)) + chunkBytes }

// NewOutput takes over source, whose Close must interrupt its Read. The caller must close the Output.
func NewOutput(gate Gate, source io.ReadCloser, options Options) *Output {
	o := &Output{gate: gate, source: source, options: options, arrived: make(chan struct{}, 1), taken: make(chan struct{}, 1)}
	o.ctx, o.cancel = context.WithCancelCause(context.Background())
	go o.fill()
	return o
}

func (o *Output) fill() {
	defer threads.JoinBurst()()
	for b := new(buffer); o.ctx.Err() == nil; {
		data, err := b.read(o.source)
		heldBytes, full := o.push(chunk{data: bytes.Clone(data), err: err, hold: o.gate.Hold()})
		if err != nil {
			if watcher, ok := o.source.(EndWatcher); ok {
				watcher.EndHeld()
			}
			return
		}
		if full && !o.awaitClient(max(heldBytes-catchUpBytes, 0)) {
			o.end(ErrSlowClient)
		}
	}
}

// push takes a chunk even if there is no memory for it, so that every stream can go on, one chunk at a time.
func (o *Output) push(c chunk) (heldBytes int64, full bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ctx.Err() != nil {
		return 0, false
	}
	memory := o.options.Memory
	c.charged = memory != nil && memory.Take(o.options.Holder, c.size())
	o.queue, o.heldBytes = append(o.queue, c), o.heldBytes+c.size()
	notify.Wake(o.arrived)
	limitBytes := int64(maxHeldBytes)
	if o.options.Patient && o.atGate {
		// It is the commit that holds this download back, so it may read further ahead, as far as its client has earned.
		limitBytes = min(max(o.passedBytes, maxHeldBytes), MaxWindowBytes)
	}
	return o.heldBytes, o.heldBytes >= limitBytes || memory != nil && !c.charged
}

// awaitClient reports whether the queue has shrunk to goalBytes in time.
func (o *Output) awaitClient(goalBytes int64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for began, excused := time.Now(), o.gateTime; o.heldBytes > goalBytes; {
		left := catchUpTime + o.gateTime - excused - time.Since(began)
		if o.atGate || o.options.Patient {
			left = catchUpTime
		} else if left <= 0 {
			return false
		}
		o.mu.Unlock()
		select {
		case <-o.taken:
		case <-time.After(left):
		}
		o.mu.Lock()
	}
	return true
}

// Read returns the next bytes that have passed the gate. Only one goroutine may call it.
func (o *Output) Read(p []byte) (int, error) {
	for len(o.current.data) == 0 {
		if o.current.err != nil {
			return 0, o.current.err
		}
		o.current = o.next()
	}
	n := copy(p, o.current.data)
	o.current.data = o.current.data[n:]
	if len(o.current.data) == 0 {
		o.current.data = nil // or an idle stream would keep its last chunk
	}
	return n, nil
}

// next returns the oldest chunk once it may leave, or one with only an error.
func (o *Output) next() chunk {
	c, ok := o.pop()
	for ; !ok; c, ok = o.pop() {
		if !notify.Await(o.ctx, o.arrived) {
			return chunk{err: context.Cause(o.ctx)}
		}
	}
	began := time.Now()
	err := cmp.Or(c.hold.Wait(o.ctx), context.Cause(o.ctx))
	o.mu.Lock()
	o.atGate, o.gateTime = false, o.gateTime+time.Since(began)
	o.mu.Unlock()
	if errors.Is(err, io.EOF) { // Only the source may finish a stream, whatever ended the primary.
		err = errors.New(err.Error())
	}
	if err != nil {
		o.end(err)
		return chunk{err: err}
	}
	return c
}

func (o *Output) pop() (c chunk, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.atGate = len(o.queue) > 0
	if o.atGate {
		c = o.shift()
	}
	return c, o.atGate
}

// shift takes the oldest chunk from the queue. The caller holds o.mu.
func (o *Output) shift() chunk {
	c := o.queue[0]
	o.queue[0], o.queue = chunk{}, o.queue[1:]
	o.passedBytes += c.size()
	o.heldBytes -= c.size()
	if c.charged {
		o.options.Memory.Give(o.options.Holder, c.size())
	}
	notify.Wake(o.taken)
	return c
}

func (o *Output) end(why error) {
	o.cancel(why)
	_ = o.source.Close() // nothing more is wanted of it
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.queue) > 0 {
		o.shift()
	}
}

// Close closes the source, and drops all that is held.
func (o *Output) Close() error {
	o.end(net.ErrClosed)
	return nil
}
