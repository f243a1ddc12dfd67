//go:build linux

// Package socket reads and writes TCP connections without involving Go's scheduler.
//
// The net package treats every read and write as a call that may block. In a process that
// is often idle, that wakes the runtime's monitor thread, which then runs every 20 µs for as long
// as there is work. This took a sixth of a gateway's CPU, and the call cannot block, because the
// socket is non-blocking. A [Conn] makes it directly, and waits in the runtime's poller as
// usual when the socket is not ready.
//
// A Conn also offers what the net package lacks: it says whether a read or a write would wait and
// whether packets are being lost, and can ask for another congestion control or a shorter queue.
// [KeepWithinPool] bounds the kernel's memory for the connections that strangers and tenants can fill.
//
// The package starts no goroutines.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxCallBytes keeps each call short, since the garbage collector cannot interrupt one.
const maxCallBytes = 256 << 10

// Conn is a TCP connection with the deadlines and errors of a [net.TCPConn]. It hides ReadFrom
// and WriteTo, so that a type that wraps it sees every byte.
type Conn struct {
	net.Conn
	tcp           *net.TCPConn
	raw           syscall.RawConn
	reads, writes transfer
	broken        breakage
	hasReadEnd    atomic.Bool
	onClose       atomic.Pointer[func()]
	tending       atomic.Pointer[tending]
}

// transfer is the state of one direction. It outlasts a call so that none allocates.
type transfer struct {
	mu    sync.Mutex
	buf   []byte
	done  int
	errno syscall.Errno
	// waitsSince is set while a write waits for room.
	waitsSince time.Time
	// step reports false if it must be called again once the socket is ready.
	step func(fd uintptr) bool
}

// New takes over tcp.
func New(tcp *net.TCPConn) *Conn {
	c := &Conn{Conn: tcp, tcp: tcp}
	c.raw, _ = tcp.SyscallConn() // fails only for the zero TCPConn
	c.reads.step, c.writes.step = c.receive, c.send
	return c
}

func (c *Conn) receive(fd uintptr) bool {
	t := &c.reads
	t.done, t.errno = read(fd, t.buf[:min(len(t.buf), maxCallBytes)])
	if t.done == 0 && t.errno == 0 {
		t.errno = c.broken.cause()
	}
	return t.errno != unix.EAGAIN
}

func (c *Conn) send(fd uintptr) bool {
	t := &c.writes
	for t.errno = 0; t.errno == 0 && t.done < len(t.buf); {
		var n int
		n, t.errno = c.broken.write(fd, t.buf[t.done:min(len(t.buf), t.done+maxCallBytes)])
		t.done += n
	}
	c.noteWait(t.errno == unix.EAGAIN)
	return t.errno != unix.EAGAIN
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := c.run(&c.reads, "read", p, c.raw.Read)
	if n == 0 && err == nil {
		c.hasReadEnd.Store(true)
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.tend()
	return c.run(&c.writes, "write", p, c.raw.Write)
}

func (c *Conn) run(t *transfer, op string, p []byte, drive func(func(uintptr) bool) error) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buf, t.done = p, 0
	err := drive(t.step)
	t.buf = nil
	if err == nil && t.errno == 0 {
		return t.done, nil
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		err = failed.Err
	} else if err == nil {
		err = os.NewSyscallError(op, t.errno)
	}
	return t.done, &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// Acknowledge has the kernel acknowledge at once what has arrived, which it would otherwise put off for 40 ms.
func (c *Conn) Acknowledge() {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // it works without
	})
}

// CloseWrite makes the other end read the end of the stream.
func (c *Conn) CloseWrite() error { return c.tcp.CloseWrite() }

// LimitUnsent makes a write wait while the kernel holds that many bytes which it has not yet sent.
// Bytes in flight are not limited, so a long link stays full.
func (c *Conn) LimitUnsent(bytes int) {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // it works without
	})
}

// LimitBuffers keeps what the kernel holds for conn to about that many bytes in each direction, beside those in flight.
// It does nothing unless conn is a [Conn] or wraps one.
func LimitBuffers(conn net.Conn, bytes int) {
	if c := Under(conn); c != nil {
		c.LimitUnsent(bytes / 4)
		_ = c.tcp.SetReadBuffer(bytes / 2) // The kernel doubles it. This fails only for a closed connection.
	}
}

// Under returns the [Conn] that conn is or wraps, or nil.
func Under(conn net.Conn) *Conn {
	switch c := conn.(type) {
	case interface{ self() *Conn }:
		return c.self()
	case interface{ NetConn() net.Conn }:
		return Under(c.NetConn())
	}
	return nil
}

func (c *Conn) self() *Conn { return c }

// OutOfOrder returns how many packets have arrived before an earlier one, which mostly means that
// it was lost. It is zero if the kernel does not say.
func (c *Conn) OutOfOrder() (packets uint64) { return uint64(c.info().Rcv_ooopack) }

// Resent returns how many of the packets that were sent have been lost. It is zero if the kernel does not say.
func (c *Conn) Resent() (packets uint64) {
	info := c.info()
	return uint64(max(int32(info.Total_retrans-info.Dsack_dups), 0)) // One that has arrived twice was only late.
}

func (c *Conn) info() (info unix.TCPInfo) {
	_ = c.raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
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

// TryWrite writes as much of text as it can without waiting. A failure is left for [Conn.Write] to report.
func (c *Conn) TryWrite(text []byte) (written int) {
	if len(text) > 0 {
		_ = c.raw.Control(func(fd uintptr) { written, _ = c.broken.write(fd, text[:min(len(text), maxCallBytes)]) })
	}
	return written
}

// WriteNow writes text without waiting, and reports whether there was room for all of it.
func (c *Conn) WriteNow(text []byte) (whole bool) { return c.TryWrite(text) == len(text) }

// poll returns which of the wanted events, and of the failures, the connection has now.
func (c *Conn) poll(wanted int16) (events int16, err error) {
	err = c.raw.Control(func(fd uintptr) { events = ready(fd, wanted) })
	return events, err
}
