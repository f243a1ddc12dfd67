package stream

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
)

var (
	errNoCloseNotify = errors.New("the connection ended without TLS's close_notify")
	errSenderDied    = errors.New("the connection ended because the app did")
)

// tcpConn is a [socket.Conn], or a type that embeds one.
type tcpConn interface {
	Conn
	ResetAtClose(reset bool)
	AwaitRoom()
	HasReadEnd() bool
	HasFailed() bool
	Undelivered() int
}

// Socket takes over a [socket.Conn], with or without TLS on top. Until CloseWrite, closing the connection
// resets it, and so does the death of this process. So its other end never takes a part for the whole.
// With TLS, only close_notify finishes what is read.
func Socket(conn net.Conn) Conn { return AppSocket(conn, func() bool { return false }) }

// AppSocket is [Socket] for a connection with a container. The kernel closes a dead process's sockets as the
// process itself would, so died is asked, as the end is read, whether that is what has happened.
func AppSocket(conn net.Conn, died func() bool) Conn {
	s := &socketEnd{conn: conn, died: died}
	s.secure, _ = conn.(*tls.Conn)
	if s.secure != nil {
		conn = s.secure.NetConn()
	}
	s.tcp = conn.(tcpConn)
	s.tcp.ResetAtClose(true)
	return s
}

type socketEnd struct {
	conn   io.ReadWriter
	tcp    tcpConn
	secure *tls.Conn
	died   func() bool
	// readFailed is for a [Join] whose reads are behind an [Output]'s.
	readFailed atomic.Bool
}

func (s *socketEnd) Read(p []byte) (int, error) {
	n, err := s.conn.Read(p)
	switch {
	case err == nil:
		return n, nil
	case !errors.Is(err, io.EOF):
	case s.secure != nil && s.tcp.HasReadEnd(): // TLS reads no further than close_notify.
		err = errNoCloseNotify
	case s.died():
		err = errSenderDied
	default:
		return n, io.EOF
	}
	s.readFailed.Store(true)
	return n, err
}

func (s *socketEnd) Write(p []byte) (int, error) { return s.conn.Write(p) }

func (s *socketEnd) CloseWrite() error {
	if s.secure != nil {
		s.tcp.AwaitRoom() // TLS would wait for only five seconds.
		if err := s.secure.CloseWrite(); err != nil {
			return err
		}
	}
	s.tcp.ResetAtClose(false)
	return s.tcp.CloseWrite()
}

func (s *socketEnd) Close() error      { return s.tcp.Close() }
func (s *socketEnd) interrupted() bool { return s.readFailed.Load() || s.tcp.HasFailed() }
func (s *socketEnd) undelivered() int  { return s.tcp.Undelivered() }

func (s *socketEnd) hadFinished() bool {
	tcp, canTell := s.tcp.(interface{ FailedAfterItsEnd() bool })
	return canTell && !s.readFailed.Load() && tcp.FailedAfterItsEnd()
}
