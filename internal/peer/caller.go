package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/wire"
)

// All calls on a link share one gRPC stream, because opening a stream for each
// costs more than all the rest of forwarding a request.
const callsPath = "/peer/calls"

// callKind says what a frame of that stream is.
type callKind byte

const (
	kindRequest   callKind = iota + 1 // to the server
	kindCancel                        // to the server
	kindReply                         // the handler's result
	kindFailed                        // the handler's error
	kindUnhandled                     // why no handler ran
)

type callFrame struct {
	kind   callKind
	number uint64
	method string
	data   []byte
}

func (f callFrame) encode() []byte {
	w := make(wire.Writer, 0, 16+len(f.method)+len(f.data))
	w.Byte(byte(f.kind))
	w.Uint(f.number)
	w.Text(f.method)
	w.Raw(f.data)
	return w
}

func receiveCallFrame(stream frames) (callFrame, error) {
	data, err := receive(stream)
	if err != nil {
		return callFrame{}, err
	}
	return decodeCallFrame(data)
}

func decodeCallFrame(data []byte) (callFrame, error) {
	r := wire.NewReader(data)
	f := callFrame{kind: callKind(r.Byte()), number: r.Uint(), method: r.Text()}
	f.data = r.Raw(r.Len())
	return f, r.Finish()
}

// caller is the calling end of a link's calls. It owns a goroutine that sends and
// one that receives, which end with the link.
type caller struct {
	session *session
	// outgoing has no buffer, so a call that gives up waiting was not sent.
	outgoing chan []byte
	numbers  atomic.Uint64
	ended    chan struct{} // closed once err is set and no reply will come
	err      error

	mu      sync.Mutex
	waiting map[uint64]chan callFrame
}

func startCaller(s *session, l *link) (*caller, error) {
	stream, err := l.open(l.ctx, callsPath)
	if err != nil {
		l.close()
		return nil, err
	}
	c := &caller{session: s, outgoing: make(chan []byte), ended: make(chan struct{}), waiting: map[uint64]chan callFrame{}}
	go c.send(stream)
	go func() {
		c.err = s.broken(c.receive(stream))
		l.close()
		close(c.ended)
	}()
	return c, nil
}

func (c *caller) send(stream frames) {
	for {
		select {
		case frame := <-c.outgoing:
			if stream.SendMsg(frame) != nil {
				return // receive learns the reason
			}
		case <-c.ended:
			return
		}
	}
}

func (c *caller) receive(stream frames) error {
	for {
		f, err := receiveCallFrame(stream)
		if err != nil {
			return err
		}
		if reply := c.forget(f.number); reply != nil {
			reply <- f
		}
	}
}

func (c *caller) expect() (number uint64, reply chan callFrame) {
	number, reply = c.numbers.Add(1), make(chan callFrame, 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting[number] = reply
	return number, reply
}

func (c *caller) forget(number uint64) chan callFrame {
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := c.waiting[number]
	delete(c.waiting, number)
	return reply
}

func (c *caller) enqueue(ctx context.Context, f callFrame) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case c.outgoing <- f.encode():
		return nil
	case <-c.ended:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *caller) call(ctx context.Context, method string, req []byte) ([]byte, error) {
	node := c.session.remote.node
	number, reply := c.expect()
	defer c.forget(number)
	if err := c.enqueue(ctx, callFrame{kind: kindRequest, number: number, method: method, data: req}); err != nil {
		return nil, notSent(node, err)
	}
	var f callFrame
	select {
	case f = <-reply:
	case <-ctx.Done():
		// It fails only with the link, which cancels the handler too.
		go func() { _ = c.enqueue(c.session.ctx, callFrame{kind: kindCancel, number: number}) }()
		return nil, fmt.Errorf("wait for node %s: %w", node, ctx.Err())
	case <-c.ended:
		if len(reply) == 0 {
			return nil, c.err
		}
		f = <-reply
	}
	switch f.kind {
	case kindReply:
		return f.data, nil
	case kindUnhandled:
		return nil, notSent(node, errors.New(string(f.data)))
	default:
		return nil, &RemoteError{Node: node, Message: string(f.data)}
	}
}
