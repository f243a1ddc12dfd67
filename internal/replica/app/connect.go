package app

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

// Connect opens a client's connection to a port in any of the containers.
// Its bytes come straight from the app, and are the caller's to hold (I2).
func (a *App) Connect(ctx context.Context, port int, client string) (stream.Conn, error) {
	dial := a.Dial
	isExposed := func(p spec.Port) bool { return p.Port == port && p.Expose != spec.ExposePrivate }
	if slices.ContainsFunc(a.spec.Ports, isExposed) { // No header can tell the app that the client is not its neighbour.
		dial = a.DialAsStranger
	}
	dialled, err := dial(ctx, port)
	if err != nil {
		return nil, err
	}
	tcp := socket.New(dialled.(*net.TCPConn))
	socket.LimitBuffers(tcp, stream.SocketBytes)
	tcp.Charge(client, tcp.Reset)
	end := a.WatchEnd(tcp)
	return &portConn{Conn: stream.AppSocket(tcp, end.Died), end: end, unread: &a.client.unread, client: client}, nil
}

// portConn keeps one client from filling the sockets that its app's tenant may have.
type portConn struct {
	stream.Conn
	end    *container.End
	unread *unread
	client string
	sent   deposit
}

func (c *portConn) Unwrap() stream.Conn { return c.Conn }

func (c *portConn) Close() error {
	defer c.end.Close()
	return c.Conn.Close()
}

func (c *portConn) Write(p []byte) (int, error) {
	if !c.unread.add(c.client, &c.sent, int64(len(p))) {
		return 0, errors.Join(ErrUnread, c.Close())
	}
	return c.Conn.Write(p)
}

// probePorts returns an error until all of the spec's `ports` are open.
func (a *App) probePorts(ctx context.Context) error {
	for _, port := range a.spec.Ports {
		if err := a.probeOnce(ctx, port.Port); err != nil {
			return err
		}
	}
	return nil
}

// probeOnce leaves a port alone once it has been open. Some servers bar an address that keeps hanging up on them.
func (a *App) probeOnce(ctx context.Context, port int) error {
	if _, wasOpen := a.opened.Load(port); wasOpen || port == 0 {
		return nil
	}
	dial := func(ctx context.Context) (net.Conn, error) { return a.Dial(ctx, port) }
	err := probePort(ctx, port, &client{dial: dial})
	if err == nil {
		a.opened.Store(port, true)
	}
	return err
}
