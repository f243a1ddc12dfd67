package container

// A listener whose queue is full ignores a new connection, and the kernel tries again only after seconds. Worse, two
// handshakes that overlap can both be offered the queue's last place. The loser then counts as connected at our end,
// though the app cannot see it, and nothing shows whether the app has what is sent on it. So handshakes take turns.
// The app's own connections take none. So once a queue has been full, the kernel is also asked about the far end.

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
)

// A handshake over loopback takes microseconds. One that gets no reply in this time, which doubles, is begun again.
const firstHandshakeWait, maxHandshakeWait = time.Millisecond, 64 * time.Millisecond

// maxUnplaced spares a listener that gives a connection its place only with its first bytes.
const maxUnplaced = 8

var (
	errIgnored = errors.New("the listener has ignored a connection")
	errNoRoom  = errors.New("the container may have no more connections for now")
)

// handshakes makes each port's connections one at a time, in the order of the calls. The zero value is ready.
type handshakes struct {
	// turns has a channel for each port. One listener may serve all of a port's addresses.
	turns       sync.Map
	hasBeenFull atomic.Bool
}

func (h *handshakes) turnAt(port uint16) chan struct{} {
	turn, exists := h.turns.Load(port)
	if !exists {
		turn, _ = h.turns.LoadOrStore(port, make(chan struct{}, 1))
	}
	return turn.(chan struct{})
}

// dial returns a connection that has a place in the listener's queue. It makes its socket in a call of within,
// and tries again later if that returns errNoRoom.
func (h *handshakes) dial(
	ctx context.Context, within func(func() error) error, from netip.Addr, to netip.AddrPort,
) (*socket.Conn, error) {
	fd, err := h.connectInTurn(ctx, within, from, to)
	if err != nil {
		return nil, err
	}
	return socket.Adopt(fd, localAddress(fd), net.TCPAddrFromAddrPort(to))
}

func (h *handshakes) connectInTurn(
	ctx context.Context, within func(func() error) error, from netip.Addr, to netip.AddrPort,
) (fd int, err error) {
	turn := h.turnAt(to.Port())
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	unplaced := 0
	for wait := firstHandshakeWait; ctx.Err() == nil; wait = min(2*wait, maxHandshakeWait) {
		err = within(func() (err error) {
			fd, err = connect(from, to, wait)
			if err == nil && h.hasBeenFull.Load() && unplaced < maxUnplaced && lacksPlace(fd, to) {
				unplaced++
				return errors.Join(errIgnored, unix.Close(fd))
			}
			return err
		})
		if errors.Is(err, errNoRoom) {
			notify.Sleep(ctx, wait)
		} else if errors.Is(err, errIgnored) {
			h.hasBeenFull.Store(true)
		} else {
			return fd, err
		}
	}
	return 0, ctx.Err()
}

// lacksPlace reports whether the far end, in the calling thread's network, still awaits the handshake's last packet.
func lacksPlace(fd int, to netip.AddrPort) bool {
	far, err := lookUpSocket(net.TCPAddrFromAddrPort(to), localAddress(fd))
	return err == nil && far[diagStateOffset] == unix.BPF_TCP_SYN_RECV
}

// connect returns a socket that does not block. Loopback needs no keep-alive probes.
func connect(from netip.Addr, to netip.AddrPort, wait time.Duration) (fd int, err error) {
	family := unix.AF_INET6
	if to.Addr().Is4() {
		family = unix.AF_INET
	}
	if fd, err = unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	if err := shakeHands(fd, from, to, wait); err != nil {
		_ = unix.Close(fd) // Nothing was sent.
		return 0, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: err}
	}
	return fd, nil
}

func shakeHands(fd int, from netip.Addr, to netip.AddrPort, wait time.Duration) error {
	// The first two allow an address that no interface has, and leave the choice of a port to connect,
	// which alone can share one between connections.
	err := errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1),
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1),
		unix.Bind(fd, socketAddress(from, 0)),
	)
	if err != nil {
		return err
	}
	if err := unix.Connect(fd, socketAddress(to.Addr(), to.Port())); !errors.Is(err, unix.EINPROGRESS) {
		return os.NewSyscallError("connect", err)
	}
	polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}
	ready, err := unix.Poll(polled, int(wait.Milliseconds()))
	if ready == 0 || errors.Is(err, unix.EINTR) {
		return errIgnored
	} else if err != nil || polled[0].Revents == unix.POLLOUT {
		return err
	}
	return os.NewSyscallError("connect", unix.Connect(fd, socketAddress(to.Addr(), to.Port()))) // It says what went wrong.
}

func localAddress(fd int) *net.TCPAddr {
	address, _ := unix.Getsockname(fd) // fails only for a bad descriptor
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return &net.TCPAddr{IP: a.Addr[:], Port: a.Port}
	case *unix.SockaddrInet6:
		return &net.TCPAddr{IP: a.Addr[:], Port: a.Port}
	}
	return new(net.TCPAddr)
}

func socketAddress(ip netip.Addr, port uint16) unix.Sockaddr {
	if ip.Is4() {
		return &unix.SockaddrInet4{Addr: ip.As4(), Port: int(port)}
	}
	return &unix.SockaddrInet6{Addr: ip.As16(), Port: int(port)}
}
