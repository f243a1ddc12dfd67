package relay

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketBufferBytes keeps a sender's backlog in the sender, as a real link does.
	socketBufferBytes = 256 << 10
	// retryInterval is how often a connection that cannot open looks whether its
	// dialer has given up, and a listener that is out of descriptors tries again.
	retryInterval = 250 * time.Millisecond
)

// conn is a pair of sockets joined by a flow each way.
type conn struct {
	forgotten atomic.Bool // one end has restarted since it was opened
}

func tuneSocket(_, _ string, raw syscall.RawConn) error {
	var err error
	return errors.Join(raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	}), err)
}

// Listen returns an address at which other hosts reach target, a listener of the
// host called name. Connections from unknown addresses are closed.
func (n *Network) Listen(name, target string) (string, error) {
	to := n.hosts[name]
	if to == nil {
		return "", errors.New("the network has no host " + name)
	}
	config := net.ListenConfig{Control: tuneSocket, KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(n.ctx, "tcp4", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.running.Go(func() {
		for n.ctx.Err() == nil {
			client, err := listener.(*net.TCPListener).AcceptTCP()
			if err != nil {
				_ = n.clock.sleepUntil(n.ctx, time.Now().Add(retryInterval))
				continue
			}
			n.running.Go(func() { n.serve(client, to, target) })
		}
	})
	return listener.Addr().String(), nil
}

func (n *Network) serve(client *net.TCPConn, to *host, target string) {
	defer func() { _ = client.Close() }()
	source := client.RemoteAddr().(*net.TCPAddr).AddrPort()
	from := n.byIP[source.Addr()]
	if from == nil && n.identify != nil {
		from = n.hosts[n.identify(source, client.LocalAddr().(*net.TCPAddr).AddrPort())]
	}
	if from == nil {
		return
	}
	out, back := from.paths[to.Name], to.paths[from.Name]
	if !n.pooled && !n.handshake(client, out, back) {
		return
	}
	c := &conn{}
	defer n.track(c, from, to)()
	dialer := net.Dialer{Control: tuneSocket, KeepAlive: -1}
	dialed, err := dialer.DialContext(n.ctx, "tcp4", target)
	if err != nil {
		n.awaitOpen(client, back) // the host may have just lost power, and then refuses nothing
		return
	}
	n.join(c, client, dialed.(*net.TCPConn), out, back)
}

// handshake takes as long as crossing the given paths does. It reports false if
// the client gives up first.
func (n *Network) handshake(client *net.TCPConn, paths ...*path) bool {
	for _, p := range paths {
		if !n.awaitOpen(client, p) || n.clock.sleepUntil(n.ctx, time.Now().Add(p.delay(p.state.Load()))) != nil {
			return false
		}
	}
	return true
}

func (n *Network) awaitOpen(client *net.TCPConn, p *path) bool {
	for !p.state.Load().open() {
		ctx, cancel := context.WithTimeout(n.ctx, retryInterval)
		_, _ = p.await(ctx)
		cancel()
		if n.ctx.Err() != nil || hungUp(client) {
			return false
		}
	}
	return true
}

func hungUp(socket *net.TCPConn) bool {
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			events[0].Fd = int32(fd)
			_, _ = unix.Poll(events, 0)
		})
	}
	return err != nil || events[0].Revents != 0
}

// track records c at both its ends until the result is called.
func (n *Network) track(c *conn, a, b *host) (untrack func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	a.conns[c], b.conns[c] = struct{}{}, struct{}{}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(a.conns, c)
		delete(b.conns, c)
	}
}

// join relays until both directions have ended. Neither closes a socket by
// itself, because that would carry news across a path that may be cut.
func (n *Network) join(c *conn, client, server *net.TCPConn, out, back *path) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _, _ = client.Close(), server.Close() })
	var delivering sync.WaitGroup
	for _, f := range []*flow{newFlow(n.clock, c, out, client, server), newFlow(n.clock, c, back, server, client)} {
		n.running.Go(func() { f.collect(ctx) })
		delivering.Go(func() { f.deliver(ctx) })
	}
	delivering.Wait()
}
