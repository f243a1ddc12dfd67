package peer

// A process ends only if another under its name has answered a ping that was sent because it asked, on a new connection.
// Both then ran at once. So nothing that is late from the process before a restart can end the one after it.

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	// twinTimeout allows for a handshake and a ping between continents.
	twinTimeout = 2 * time.Second
	// twinPing is the ping that looks for a twin.
	twinPing   = 0
	twinMethod = "peer.twin"
)

// HasTwinAt reports whether another process answers at addr under this node's name, as
// one does if a machine's disk has been copied. It is no proof that there is none.
// If there is one this process must end, and from then on the other cannot find it.
func (m *Mesh) HasTwinAt(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	conn, reached := m.dialAfresh(ctx, m.self, addr)
	return reached && m.seekTwin(func() bool { return answersAsAnother(conn, m.boot) })
}

// HasTwinFrom is [Mesh.HasTwinAt] as seen from another node, which addr may lead elsewhere.
// A node that has another address for this one finds none.
func (m *Mesh) HasTwinFrom(ctx context.Context, node id.Node, addr string) bool {
	ask := func(dial bool) bool {
		ctx, cancel := context.WithTimeout(ctx, 2*twinTimeout)
		defer cancel()
		yes, err := CallJSON[bool](ctx, m, node, twinMethod, twinQuestion{Boot: m.boot, Addr: addr, Dial: dial})
		return err == nil && yes
	}
	return ask(false) && m.seekTwin(func() bool { return ask(true) })
}

// seekTwin answers no [twinPing] while find runs, nor ever again if it is true. So of two that seek each other, at most one succeeds.
func (m *Mesh) seekTwin(find func() bool) bool {
	m.askingTwin.Add(1)
	found := find()
	if !found {
		m.askingTwin.Add(-1)
	}
	return found
}

// twinQuestion asks whether Addr leads to another process than Boot. Without Dial it asks only whether that is worth finding out.
type twinQuestion struct {
	Boot uint64
	Addr string
	Dial bool
}

func (m *Mesh) answerTwinQuestion(ctx context.Context, from id.Node, q twinQuestion) (bool, error) {
	r := m.remote(from)
	if r == nil || r.dialer.addr != q.Addr { // An old address may lead to one that is itself to give way.
		return false, nil
	}
	rival := r.session.Load() != nil && r.boot.Load() != q.Boot
	if !q.Dial {
		return rival || r.rivalled.Swap(false), nil
	}
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	conn, reached := m.dialAfresh(ctx, from, q.Addr)
	found := reached && answersAsAnother(conn, q.Boot)
	// The session may be older than a change in where the address leads, so its own process is told too.
	// But not sooner, since it answers no rival's question while it asks its own.
	if rival && !found {
		r.rivalled.Store(true)
	}
	return found, nil
}

// dialAfresh makes a new connection, which lasts until ctx ends.
func (m *Mesh) dialAfresh(ctx context.Context, node id.Node, addr string) (conn io.ReadWriter, ok bool) {
	d := dialer{addr: addr, network: m.network, gate: m.gate, tls: m.credentials.ClientTLS(pki.Node, string(node))}
	h := d.dial(ctx, heartbeatProtocol, maxStagger)
	if h.err != nil {
		return nil, false
	}
	context.AfterFunc(ctx, func() { _ = h.conn.NetConn().Close() })
	return h.conn, true
}

// answersAsAnother reports whether the process at the other end answers, and is not the one with that boot number.
func answersAsAnother(conn io.ReadWriter, boot uint64) bool {
	if _, err := conn.Write(binary.BigEndian.AppendUint64(nil, twinPing)); err != nil {
		return false
	}
	pong := make([]byte, pongBytes)
	_, err := io.ReadFull(conn, pong)
	return err == nil && binary.BigEndian.Uint64(pong) == twinPing && binary.BigEndian.Uint64(pong[pingBytes:]) != boot
}
