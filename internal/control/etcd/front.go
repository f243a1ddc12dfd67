package etcd

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// behindFront is where etcd itself listens.
	behindFront = "127.0.0.1:0"
	acceptPause = 50 * time.Millisecond
)

// front holds one of a member's ports, and passes its connections on to etcd, which does their TLS.
// etcd takes no listener of ours. Left to itself it keeps any number of silent connections for ten seconds,
// and stops accepting its peers once it has run out of descriptors.
type front struct {
	listener net.Listener
	// At limit connections, a new one closes one from the address that has the most.
	limit    int64
	open     fair.Crowd
	stop     context.CancelFunc
	carrying sync.WaitGroup
}

func openFront(address string, limit int64) (*front, error) {
	listener, err := net.Listen("tcp", address)
	return &front{listener: listener, limit: limit, stop: func() {}}, err
}

// passTo begins to accept connections.
func (f *front) passTo(etcd net.Addr) {
	var ctx context.Context
	ctx, f.stop = context.WithCancel(context.Background())
	f.carrying.Go(func() {
		for {
			conn, err := f.listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				notify.Sleep(ctx, acceptPause)
				continue
			}
			client := socket.New(conn.(*net.TCPConn))
			kept, shed := context.WithCancel(ctx)
			f.open.ShedOver(f.limit - 1)
			place := f.open.Join(exchange.ClientAt(conn.RemoteAddr().String()), func() { client.Reset(); shed() })
			place.BeginStreaming() // A node's watch is silent for long.
			f.carrying.Go(func() {
				defer shed()
				defer place.Leave()
				carry(kept, client, etcd)
			})
		}
	})
}

func carry(ctx context.Context, client *socket.Conn, etcd net.Addr) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", etcd.String())
	if err != nil {
		client.Reset()
		return
	}
	_ = stream.Join(ctx, stream.Socket(client), stream.Socket(socket.New(server.(*net.TCPConn)))) // Both are told.
}

func (f *front) close() {
	_ = f.listener.Close()
	f.stop()
	f.carrying.Wait()
}
