//go:build linux

package socket

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tcpSocket is what a [Conn] needs of a [net.TCPConn].
type tcpSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(bytes int) error
}

// Adopt takes over a connected socket that does not block, even if it fails. The net package would duplicate the
// descriptor, or connect it again, and ask the kernel for what the caller knows.
func Adopt(fd int, local, remote *net.TCPAddr) (*Conn, error) {
	file := os.NewFile(uintptr(fd), "tcp")
	if err := file.SetDeadline(time.Time{}); err != nil { // The runtime's poller has not taken it.
		return nil, errors.Join(err, file.Close())
	}
	return newConn(&adopted{file, local, remote}), nil
}

type adopted struct {
	*os.File
	local, remote *net.TCPAddr
}

func (s *adopted) LocalAddr() net.Addr  { return s.local }
func (s *adopted) RemoteAddr() net.Addr { return s.remote }

func (s *adopted) Close() error {
	err := s.File.Close()
	if errors.Is(err, os.ErrClosed) {
		return net.ErrClosed
	}
	return err
}

func (s *adopted) CloseWrite() error {
	return s.control("shutdown", func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

func (s *adopted) SetLinger(seconds int) error {
	var linger unix.Linger
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return s.control("setsockopt", func(fd int) error {
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger)
	})
}

func (s *adopted) SetReadBuffer(bytes int) error {
	return s.control("setsockopt", func(fd int) error {
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bytes)
	})
}

func (s *adopted) control(name string, call func(fd int) error) (err error) {
	raw, _ := s.SyscallConn() // fails only for a nil file
	if raw.Control(func(fd uintptr) { err = call(int(fd)) }) != nil {
		return net.ErrClosed
	}
	return os.NewSyscallError(name, err)
}
