package peer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/portable"
	"github.com/driftwell/driftwell/internal/socket"
)

const (
	// windowBytes lets one connection fill 1 Gbit/s at a round trip of 240 ms.
	windowBytes = 32 << 20
	// unsentBytes keeps the backlog out of the kernel, where it would be served
	// strictly in order, and in the process, where senders take turns.
	unsentBytes = 128 << 10
	// stalledAfter ends a connection that the heartbeats do not speak for: one
	// that a middlebox dropped alone, or one from a node that is not a peer.
	stalledAfter = 10 * time.Second
)

// The kernel gives up on an idle connection that has been silent for stalledAfter,
// as soon as one probe is out. So they begin early enough for several to be lost.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: stalledAfter / 2, Interval: time.Second}

// tcpNetwork is the real [Network]. source may be nil.
type tcpNetwork struct{ source net.Addr }

func (n tcpNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: n.source, Control: tuneSocket, KeepAliveConfig: keepAlive}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return socket.New(conn.(*net.TCPConn)), nil
}

func (tcpNetwork) Listen(addr string) (net.Listener, error) {
	cfg := net.ListenConfig{Control: tuneSocket, KeepAliveConfig: keepAlive}
	cfg.SetMultipathTCP(false) // its sockets lack some of the options below
	tcp, err := cfg.Listen(context.Background(), "tcp", addr)
	return listener{tcp}, err
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return socket.New(conn.(*net.TCPConn)), nil
}

// tuneSocket prepares a socket for long, fast links. Each option only improves
// on the kernel's default, so one that is refused is left out: without
// CAP_NET_ADMIN, for instance, the kernel goes on sizing the buffers.
func tuneSocket(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		set := func(level, option, value int) { _ = unix.SetsockoptInt(int(fd), level, option, value) }
		set(unix.SOL_SOCKET, portable.ForceSendBuffer, windowBytes)
		set(unix.SOL_SOCKET, portable.ForceReceiveBuffer, windowBytes)
		set(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		set(unix.IPPROTO_TCP, portable.UserTimeout, int(stalledAfter.Milliseconds()))
	})
}

// controlCongestion suits a connection to what its protocol carries. The packets of bulk are not counted,
// since it loses some whenever it fills a link.
func controlCongestion(conn net.Conn, protocol string, path *socket.Path) {
	if tcp, ok := conn.(*socket.Conn); ok && protocol == grpcProtocol {
		tcp.PreferThroughput(path)
	} else if ok {
		tcp.PreferSteadyDelay(path)
	}
}

// TakePacketCounts returns how many packets of heartbeats, messages and calls have gone to node since it was last
// called, and how many were lost. That is negative if more have turned up late, after they were counted as lost.
func (m *Mesh) TakePacketCounts(node id.Node) (sent, lost int64) {
	r := m.remote(node)
	if r == nil {
		return 0, 0
	}
	dialled, accepted := &r.dialer.path, &m.server.sender(node).path
	return dialled.Sent.Swap(0) + accepted.Sent.Swap(0), dialled.Lost.Swap(0) + accepted.Lost.Swap(0)
}

// Fills reports whether this node has lately had more to send to node than the link would take.
func (m *Mesh) Fills(node id.Node) bool {
	r := m.remote(node)
	return r != nil && (r.dialer.path.IsFull() || m.server.sender(node).path.IsFull())
}

// traffic counts the bytes of many connections.
type traffic struct {
	sent, received atomic.Uint64
}

type countedConn struct {
	net.Conn
	traffic *traffic
}

// HasRoom is [socket.Conn.HasRoom]. Other connections cannot tell.
func (c countedConn) HasRoom() bool {
	tcp, ok := c.Conn.(*socket.Conn)
	return ok && tcp.HasRoom()
}

// IsHeldUp is [socket.Conn.IsHeldUp]. Other connections cannot tell.
func (c countedConn) IsHeldUp() bool {
	tcp, ok := c.Conn.(*socket.Conn)
	return ok && tcp.IsHeldUp()
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.traffic.received.Add(uint64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.traffic.sent.Add(uint64(n))
	return n, err
}

// watchedConn tells its owner when gRPC is done with it.
type watchedConn struct {
	net.Conn
	onClose func()
	once    sync.Once
}

func (c *watchedConn) Close() error {
	c.once.Do(c.onClose)
	return c.Conn.Close()
}

// Losses returns a count that rises when packets from node are lost: those of its messages and calls,
// and of its replies to this node's calls. The streams that this node has opened are left out, so that
// one can tell whether it harms the rest. The count falls when a connection ends.
func (m *Mesh) Losses(node id.Node) (losses uint64) {
	conns := m.server.inbound.from(node)
	if s, err := m.sessionWith(node); err == nil {
		s.mu.Lock()
		for i := range s.calls {
			if c := s.calls[i].caller(); c != nil {
				conns = append(conns, c.socket)
			}
		}
		s.mu.Unlock()
	}
	for _, conn := range conns {
		if tcp, ok := conn.(*socket.Conn); ok {
			losses += tcp.OutOfOrder()
		}
	}
	return losses
}
