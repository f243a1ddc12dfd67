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
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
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
	turn, _ := h.turns.LoadOrStore(port, make(chan struct{}, 1))
	return turn.(chan struct{})
}

// dial returns a connection that has a place in the listener's queue. It makes its socket in a call of within,
// and tries again later if that returns errNoRoom.
func (h *handshakes) dial(
	ctx context.Context, within func(func() error) error, from netip.Addr, to netip.AddrPort,
) (conn net.Conn, err error) {
	turn := h.turnAt(to.Port())
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	unplaced := 0
	for wait := firstHandshakeWait; ; wait = min(2*wait, maxHandshakeWait) {
		// The dialer's own connect then only reports how the handshake has ended. Loopback needs no keep-alive probes.
		dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) (err error) {
			held := raw.Control(func(fd uintptr) { err = shakeHands(int(fd), from, to, wait) })
			return errors.Join(held, err)
		}}
		err = within(func() (err error) {
			conn, err = dialer.DialContext(ctx, "tcp", to.String())
			if err == nil && h.hasBeenFull.Load() && unplaced < maxUnplaced && lacksPlace(conn) {
				unplaced++
				return errors.Join(errIgnored, conn.Close())
			}
			return err
		})
		if errors.Is(err, errNoRoom) {
			if !notify.Sleep(ctx, wait) {
				return nil, ctx.Err()
			}
		} else if errors.Is(err, errIgnored) {
			h.hasBeenFull.Store(true)
		} else {
			return conn, err
		}
	}
}

// lacksPlace reports whether the far end, in the calling thread's network, still awaits the handshake's last packet.
func lacksPlace(conn net.Conn) bool {
	far, err := lookUpSocket(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	return err == nil && far[diagStateOffset] == unix.BPF_TCP_SYN_RECV
}

// shakeHands returns nil once the listener has accepted or refused.
func shakeHands(fd int, from netip.Addr, to netip.AddrPort, wait time.Duration) error {
	// These allow an address that no interface has, and leave the choice of a port to connect,
	// which alone can share one between connections.
	err := errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1),
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		unix.Bind(fd, socketAddress(from, 0)),
	)
	if err != nil {
		return err
	}
	if err := unix.Connect(fd, socketAddress(to.Addr(), to.Port())); !errors.Is(err, unix.EINPROGRESS) {
		return err
	}
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(wait.Milliseconds()))
	if ready == 0 || errors.Is(err, unix.EINTR) {
		return errIgnored
	}
	return err
}

func socketAddress(ip netip.Addr, port uint16) unix.Sockaddr {
	if ip.Is4() {
		return &unix.SockaddrInet4{Addr: ip.As4(), Port: int(port)}
	}
	return &unix.SockaddrInet6{Addr: ip.As16(), Port: int(port)}
}
