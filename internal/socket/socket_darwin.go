package socket

// The command on macOS uses a Conn only for `proxy`, and needs none of a node's tuning.

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection.
type Conn struct{ *net.TCPConn }

// New takes over tcp.
func New(tcp *net.TCPConn) *Conn { return &Conn{tcp} }

// ResetAtClose says whether closing the connection resets it.
func (c *Conn) ResetAtClose(reset bool) {
	seconds := -1
	if reset {
		seconds = 0
	}
	_ = c.SetLinger(seconds) // It fails only for a connection that has ended.
}

// Undelivered returns how many written bytes the other end has yet to acknowledge.
func (c *Conn) Undelivered() (bytes int) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE) })
	}
	return bytes
}

// Path learns nothing.
type Path struct{ Sent, Lost atomic.Int64 }

func (*Path) TendRecoveries(time.Duration)            {}
func (*Path) IsFull() bool                            { return false }
func (*Path) TakeProgress() (arrived, delivered bool) { return false, false }

func (*Conn) PreferThroughput(*Path)  {}
func (*Conn) PreferSteadyDelay(*Path) {}
func (*Conn) IsHeldUp() bool          { return false }
func (*Conn) HasRoom() bool           { return false }
func (*Conn) OutOfOrder() uint64      { return 0 }
func (*Conn) AwaitRoom()              {}
func (*Conn) HasReadEnd() bool        { return false }
func (*Conn) HasFailed() bool         { return false }
