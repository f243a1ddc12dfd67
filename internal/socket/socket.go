// Package socket asks of a TCP connection what the net package cannot: whether a
// read or a write would wait, whether packets are being lost, and for another congestion
// control or a shorter queue.
//
// The package starts no goroutines.
package socket

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection. It hides the ReadFrom and WriteTo of a [net.TCPConn],
// so that a type that wraps it sees every byte.
type Conn struct {
	net.Conn
	tcp *net.TCPConn
	raw syscall.RawConn
}

// New takes over tcp.
func New(tcp *net.TCPConn) *Conn {
	raw, _ := tcp.SyscallConn() // fails only for the zero TCPConn
	return &Conn{tcp, tcp, raw}
}

// CloseWrite makes the other end read the end of the stream.
func (c *Conn) CloseWrite() error { return c.tcp.CloseWrite() }

// PreferSteadyDelay gives the connection Linux's usual congestion control, if the
// machine has chosen another and allows that. BBR all but stops sending for a round
// trip and 200 ms in every 10 s, which bulk can afford and a commit cannot.
func (c *Conn) PreferSteadyDelay() {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") // it works without
	})
}

// LimitUnsent makes a write wait while the kernel holds that many bytes which it has not yet sent.
// Bytes in flight are not limited, so a long link stays full.
func (c *Conn) LimitUnsent(bytes int) {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // it works without
	})
}

// OutOfOrder returns how many packets have arrived before an earlier one, which mostly means that
// it was lost. It is zero if the kernel does not say.
func (c *Conn) OutOfOrder() (packets uint64) {
	_ = c.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			packets = uint64(info.Rcv_ooopack)
		}
	})
	return packets
}

// Silent reports whether the connection is open and has nothing to read.
func (c *Conn) Silent() bool {
	events, err := c.poll(unix.POLLIN | unix.POLLRDHUP)
	return err == nil && events == 0
}

// HasRoom reports whether a small write would return at once.
func (c *Conn) HasRoom() bool {
	events, err := c.poll(unix.POLLOUT)
	return err == nil && events != 0
}

// WriteNow writes text without waiting, and reports whether there was room for all of it.
func (c *Conn) WriteNow(text []byte) (whole bool) {
	_ = c.raw.Control(func(fd uintptr) { // fails only if the connection is closed
		n, _ := unix.SendmsgN(int(fd), text, nil, nil, unix.MSG_NOSIGNAL)
		whole = n == len(text)
	})
	return whole
}

// poll returns which of the wanted events, and of the failures, the connection has now.
func (c *Conn) poll(wanted int16) (int16, error) {
	polled := []unix.PollFd{{Events: wanted}}
	errPoll := error(unix.EINTR)
	err := c.raw.Control(func(fd uintptr) {
		for polled[0].Fd = int32(fd); errors.Is(errPoll, unix.EINTR); {
			_, errPoll = unix.Poll(polled, 0)
		}
	})
	if err == nil && errPoll != nil {
		return unix.POLLERR, nil
	}
	return polled[0].Revents, err
}
