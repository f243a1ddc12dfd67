package tunnel

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"github.com/driftwell/driftwell/internal/stream"
)

// Join passes each end's bytes to the other until both have finished, one is interrupted, or ctx ends.
// It then closes both.
func Join(ctx context.Context, a, b stream.Conn) {
	closeBoth := sync.OnceFunc(func() { _, _ = a.Close(), b.Close() })
	defer closeBoth()
	defer context.AfterFunc(ctx, closeBoth)()
	pass := func(to, from stream.Conn) {
		sink := &watchedWriter{Writer: to}
		switch err := stream.Copy(sink, from); {
		case err == nil:
			_ = to.CloseWrite() // If that end has gone, the other direction finds out.
		case !sink.failed: // An end that takes no more may have last words, such as why, still on their way.
			closeBoth()
		}
	}
	var back sync.WaitGroup
	back.Go(func() { pass(a, b) })
	pass(b, a)
	back.Wait()
}

type watchedWriter struct {
	io.Writer
	failed bool
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.failed = err != nil
	return n, err
}

// tcpConn is a [socket.Conn], or a type that embeds one.
type tcpConn interface {
	stream.Conn
	ResetAtClose(reset bool)
}

// Socket takes over a [socket.Conn], with or without TLS on top. Until CloseWrite, closing the connection
// resets it, and so does the death of this process. So its other end never takes a part for the whole.
func Socket(conn net.Conn) stream.Conn {
	s := &socketEnd{ReadWriter: conn}
	if s.secure, _ = conn.(*tls.Conn); s.secure != nil {
		conn = s.secure.NetConn()
	}
	s.tcp = conn.(tcpConn)
	s.tcp.ResetAtClose(true)
	return s
}

type socketEnd struct {
	io.ReadWriter
	tcp    tcpConn
	secure *tls.Conn
}

func (s *socketEnd) CloseWrite() error {
	if s.secure != nil {
		if err := s.secure.CloseWrite(); err != nil {
			_ = s.Close() // or the client would wait for an end that is not coming
			return err
		}
	}
	s.tcp.ResetAtClose(false)
	return s.tcp.CloseWrite()
}

func (s *socketEnd) Close() error { return s.tcp.Close() }
