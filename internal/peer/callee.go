package peer

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// maxCalls bounds the calls being handled for one connection. More are not sent.
const maxCalls = 1 << 16

// callee is the answering end of a connection for calls. Each call has a goroutine to itself.
type callee struct {
	server *server
	from   id.Node
	writer frameWriter

	mu      sync.Mutex
	running map[uint64]*notify.LazyContext
}

// answerCalls returns when conn fails, and then cancels the calls that are left.
func (s *server) answerCalls(from id.Node, conn net.Conn) {
	c := &callee{server: s, from: from, running: map[uint64]*notify.LazyContext{}}
	// A handler has nothing left to do, so it may as well wait for room.
	c.writer = frameWriter{conn: conn, hasRoom: func() bool { return true }, fail: func() { _ = conn.SetReadDeadline(time.Now()) }}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if conn.SetDeadline(time.Time{}) != nil { // the handshake's
		return
	}
	for r := bufio.NewReaderSize(conn, frameBufferBytes); ; {
		f, err := receiveCallFrame(r)
		switch {
		case err != nil:
			return
		case f.kind == kindRequest:
			c.start(ctx, f)
		case f.kind == kindCancel:
			c.cancel(f.number)
		}
	}
}

func (c *callee) start(ctx context.Context, f callFrame) {
	starting := c.server.starting.Load() // first, or the handler could come in between
	c.server.mu.RLock()
	handle := c.server.callHandlers[f.method]
	c.server.mu.RUnlock()
	if handle == nil && starting {
		c.send(context.Background(), f, kindUnhandled, []byte("that node is still starting"))
		return
	}
	if handle == nil {
		c.send(context.Background(), f, kindUnhandled, []byte(ErrUnhandled.Error()+" "+f.method))
		return
	}
	ctx, ok := c.admit(ctx, f.number)
	if !ok {
		c.send(context.Background(), f, kindUnhandled, []byte("too many calls are in progress"))
		return
	}
	c.server.workers.Go(func() {
		defer c.finish(f.number)
		if reply, err := c.run(ctx, handle, f); err != nil {
			c.send(ctx, f, kindFailed, []byte(err.Error()))
		} else {
			c.send(ctx, f, kindReply, reply)
		}
	})
}

func (c *callee) run(ctx context.Context, handle callHandler, f callFrame) (reply []byte, err error) {
	defer c.server.survivePanic(f.method, &err)
	// The caller would drop the link, and all other calls with it.
	if reply, err = handle(ctx, c.from, f.data); err == nil && len(reply) > MaxMessageBytes {
		err = fmt.Errorf("a reply of %d bytes is too large", len(reply))
	}
	return reply, err
}

func (c *callee) admit(ctx context.Context, number uint64) (context.Context, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.running) == maxCalls {
		return nil, false
	}
	own := notify.WithLazyCancel(ctx)
	c.running[number] = own
	return own, true
}

func (c *callee) cancel(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.running[number]; call != nil {
		call.Cancel(nil)
	}
}

func (c *callee) finish(number uint64) {
	c.cancel(number)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.running, number)
}

// send drops a reply whose call is cancelled while it waits for room. Otherwise a link that had
// once fallen behind its callers' patience would carry nothing but replies that nobody waits for.
func (c *callee) send(ctx context.Context, request callFrame, kind callKind, data []byte) {
	// The backlog goes when the connection does, and a failure ends that at both ends.
	_ = callFrame{kind: kind, number: request.number, data: data}.sendTo(ctx, &c.writer, c.server, request)
}
