package port

import (
	"net"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/internal/socket"
)

// MaxClients leaves half of the node's descriptors for its logs, volumes, peers
// and apps. Without that, a crowd of clients would stop every member on the node.
func MaxClients() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur/2, 1<<20)), err
}

// limitedListener leaves connections past its limit in the kernel's queue.
// Unlike netutil's, its connections can still be half closed.
type limitedListener struct {
	*net.TCPListener
	open   chan struct{}
	closed chan struct{}
	close  func()
}

// LimitClients has a TCP listener keep no more than limit connections open.
func LimitClients(listener net.Listener, limit int) net.Listener {
	closed := make(chan struct{})
	return &limitedListener{listener.(*net.TCPListener), make(chan struct{}, limit), closed, sync.OnceFunc(func() { close(closed) })}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	select {
	case l.open <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	conn, err := l.AcceptTCP()
	if err != nil {
		<-l.open
		return nil, err
	}
	return &countedConn{socket.New(conn), sync.OnceFunc(func() { <-l.open })}, nil
}

func (l *limitedListener) Close() error {
	l.close()
	return l.TCPListener.Close()
}

type countedConn struct {
	*socket.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
