package inprocess

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// network carries byte streams between machines in memory, with a delay, and can cut a link.
type network struct {
	mu        sync.Mutex
	changed   notify.Signal
	listeners map[string]*listener
	cut       map[[2]string]bool // by the machine that sends and the one that would receive
	delay     func(from, to string) time.Duration
	// bulkBytesPerSecond has, by the machine that sends and the one that receives, the rate of each connection's large writes.
	bulkBytesPerSecond map[[2]string]int
}

// port is one process's access to the network. It implements peer.Network.
type port struct {
	net     *network
	machine string
	// alive ends with the process. What it has sent still arrives, and then its connections are silent.
	alive context.Context
}

func (n *network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
}

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }

type listener struct {
	address
	port     port
	incoming chan net.Conn
	closed   context.Context
	close    context.CancelFunc
}

func (p port) Listen(addr string) (net.Listener, error) {
	l := &listener{address: address(addr), port: p, incoming: make(chan net.Conn)}
	l.closed, l.close = context.WithCancel(p.alive)
	p.net.update(func() { p.net.listeners[addr] = l })
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.incoming:
		return c, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.close(); return nil }
func (l *listener) Addr() net.Addr { return l.address }

func (p port) Dial(ctx context.Context, addr string) (net.Conn, error) {
	p.net.mu.Lock()
	l := p.net.listeners[addr]
	p.net.mu.Unlock()
	if l != nil && p.alive.Err() == nil && notify.Sleep(ctx, p.net.delay(p.machine, l.port.machine)) {
		near, far := &conn{port: p}, &conn{port: l.port}
		near.other, far.other = far, near
		select {
		case l.incoming <- far:
			return near, nil
		case <-l.closed.Done():
		case <-ctx.Done():
		}
	}
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

// segment is some bytes on their way, or without any, the end of the stream.
type segment struct {
	data    []byte
	arrives time.Time
}

// conn is one end of a stream. Writes block only on a narrow link. The network's mu guards its fields.
type conn struct {
	port     port
	other    *conn
	inbox    []segment
	arrived  notify.Signal
	deadline time.Time
	closed   bool
}

func (c *conn) Read(p []byte) (int, error) {
	for n := c.port.net; ; {
		arrived, changed := c.arrived.Wait(), n.changed.Wait()
		count, retryAt, err := c.tryRead(p)
		if count > 0 || err != nil || len(p) == 0 {
			return count, err
		}
		var retry <-chan time.Time
		if !retryAt.IsZero() {
			retry = time.After(time.Until(retryAt))
		}
		select {
		case <-arrived:
		case <-changed:
		case <-retry:
		case <-c.port.alive.Done():
		}
	}
}

func (c *conn) tryRead(p []byte) (count int, retryAt time.Time, err error) {
	n, now := c.port.net, time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case c.closed || c.port.alive.Err() != nil:
		return 0, now, net.ErrClosed
	case !c.deadline.IsZero() && !now.Before(c.deadline):
		return 0, now, os.ErrDeadlineExceeded
	case len(c.inbox) == 0 || n.cut[[2]string{c.other.port.machine, c.port.machine}]:
		return 0, c.deadline, nil
	}
	switch first := &c.inbox[0]; {
	case now.Before(first.arrives):
		return 0, first.arrives, nil
	case first.data == nil:
		return 0, now, io.EOF
	default:
		count = copy(p, first.data)
		first.data = first.data[count:]
		if len(first.data) == 0 {
			c.inbox = c.inbox[1:]
		}
		return count, now, nil
	}
}

func (c *conn) send(data []byte) error {
	n := c.port.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.closed || c.port.alive.Err() != nil {
		return net.ErrClosed
	}
	c.closed = data == nil
	c.other.inbox = append(c.other.inbox, segment{data, time.Now().Add(n.delay(c.port.machine, c.other.port.machine))})
	c.other.arrived.Broadcast()
	return nil
}

func (c *conn) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if len(p) > 1<<10 {
		c.port.net.mu.Lock()
		rate := c.port.net.bulkBytesPerSecond[[2]string{c.port.machine, c.other.port.machine}]
		c.port.net.mu.Unlock()
		if rate > 0 {
			notify.Sleep(c.port.alive, time.Duration(len(p))*time.Second/time.Duration(rate))
		}
	}
	if err := c.send(append([]byte(nil), p...)); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (c *conn) Close() error {
	defer c.arrived.Broadcast()
	return c.send(nil)
}

// Silent reports whether nothing is waiting to be read, not even the end of the stream.
func (c *conn) Silent() bool {
	c.port.net.mu.Lock()
	defer c.port.net.mu.Unlock()
	return len(c.inbox) == 0
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.port.net.mu.Lock()
	defer c.port.net.mu.Unlock()
	c.deadline = t
	c.arrived.Broadcast()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error  { return c.SetReadDeadline(t) }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
func (*conn) LocalAddr() net.Addr              { return address("192.0.2.1:1") }
func (*conn) RemoteAddr() net.Addr             { return address("192.0.2.2:1") }
