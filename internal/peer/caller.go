package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/wire"
)

// callsProtocol is bare TLS, on which each frame follows its length. gRPC would
// hand every forwarded request and answer through four more goroutines.
const callsProtocol = "driftwell-calls/1"

// callKind says what a frame is.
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

// appendHead encodes all but the data, which follows it.
func (f callFrame) appendHead(w wire.Writer) []byte {
	w.Byte(byte(f.kind))
	w.Uint(f.number)
	w.Text(f.method)
	return w
}

// sendTo sends f as part of the call that request began.
func (f callFrame) sendTo(ctx context.Context, w *frameWriter, s *server, request callFrame) error {
	var head [64]byte
	return w.send(ctx, f.appendHead(head[:0]), f.data, func() string { return s.flowOf(request) })
}

func receiveCallFrame(r *bufio.Reader) (callFrame, error) {
	data, err := receiveFrame(r)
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

// caller is the calling end of a connection for calls. It owns a goroutine that
// receives, and ends with the connection.
type caller struct {
	session *session
	socket  net.Conn
	writer  frameWriter
	numbers atomic.Uint64
	ended   chan struct{} // closed once err is set and no reply will come
	err     error
	losses  losses // as of the last [caller.takeLosses]

	mu      sync.Mutex
	waiting map[uint64]chan callFrame
}

// startCaller takes over conn, for no longer than the session lasts.
func startCaller(s *session, conn *tls.Conn) *caller {
	greeted := conn.NetConn().(*greetedConn)
	c := &caller{session: s, socket: greeted.Conn, ended: make(chan struct{}), waiting: map[uint64]chan callFrame{}}
	ctx, end := context.WithCancel(s.ctx)
	c.writer = frameWriter{conn: conn, hasRoom: greeted.HasRoom, fail: end}
	// Only the socket is closed: a polite goodbye would wait for a dead peer.
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	go func() {
		defer end()
		c.err = s.broken(c.receive(bufio.NewReaderSize(conn, frameBufferBytes)))
		close(c.ended)
	}()
	return c
}

func (c *caller) receive(r *bufio.Reader) error {
	for {
		f, err := receiveCallFrame(r)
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

func (c *caller) idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) == 0
}

func (c *caller) enqueue(ctx context.Context, f callFrame) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if notify.Closed(c.ended) {
		return c.err
	}
	if len(f.data) > frameBufferBytes {
		if progress := notify.Progress(ctx); progress != nil {
			defer c.writer.follow(ctx, progress)()
		}
	}
	return f.sendTo(ctx, &c.writer, c.session.remote.mesh.server, f)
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
		if method, ok := strings.CutPrefix(string(f.data), ErrUnhandled.Error()); ok {
			return nil, notSent(node, fmt.Errorf("%w%s", ErrUnhandled, method))
		}
		return nil, notSent(node, errors.New(string(f.data)))
	default:
		return nil, &RemoteError{Node: node, Message: string(f.data)}
	}
}
