package peer

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// trunkProtocol is bare TLS, whose bytes are all its user's.
const trunkProtocol = "driftwell-trunk/1"

// HandleTrunks sets the one function that serves the connections of [Mesh.DialTrunk]. Each is closed when it returns.
func (m *Mesh) HandleTrunks(fn func(io.ReadWriteCloser)) { m.server.onTrunk.Store(&fn) }

// DialTrunk makes a connection of its own to a node, which lasts until Close or until the node goes down.
// No goroutine stands between it and its socket, so it suits small messages better than a [Stream] does.
func (m *Mesh) DialTrunk(to id.Node) (io.ReadWriteCloser, error) {
	s, err := m.sessionWith(to)
	if err != nil {
		return nil, err
	}
	h := s.handshake(trunkProtocol)
	if h.err != nil {
		return nil, notSent(to, h.err)
	}
	ctx, end := context.WithCancel(s.ctx)
	// Only the socket is closed: a polite goodbye would wait for a dead peer.
	context.AfterFunc(ctx, func() { _ = h.conn.NetConn().Close() })
	return &dialledTrunk{ReadWriter: h.conn, remote: s.remote, end: end}, nil
}

type dialledTrunk struct {
	io.ReadWriter
	remote *remote
	end    context.CancelFunc
}

func (t *dialledTrunk) Write(p []byte) (int, error) {
	t.remote.interest.markActive()
	return t.ReadWriter.Write(p)
}

func (t *dialledTrunk) Close() error {
	t.end()
	return nil
}

func (s *server) answerTrunk(_ id.Node, conn net.Conn) {
	if fn := s.onTrunk.Load(); fn != nil && conn.SetDeadline(time.Time{}) == nil { // the handshake's
		(*fn)(acceptedTrunk{conn})
	}
}

type acceptedTrunk struct{ net.Conn }

// Close only interrupts. The socket is closed when the handler returns.
func (t acceptedTrunk) Close() error { return t.SetDeadline(time.Unix(1, 0)) }
