package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
)

// presence lasts from one [Mesh.Return] to the next [Mesh.Withdraw].
type presence struct {
	ctx context.Context
	end context.CancelCauseFunc
}

// Withdraw takes this node down for all its peers, and them for it, until [Mesh.Return]. It is
// for a node that could still answer heartbeats, but can do no useful work. To everything above
// this package it is a partition, except that both ends notice at once. It does not block.
func (m *Mesh) Withdraw(why error) {
	m.presence.Load().end(fmt.Errorf("this node has withdrawn: %w", why))
	m.server.inbound.acceptOnly(m.self)
}

// Return undoes [Mesh.Withdraw]. The two must alternate, and must not be called at once.
func (m *Mesh) Return() {
	ctx, end := context.WithCancelCause(m.ctx)
	m.presence.Store(&presence{ctx, end})
	m.server.inbound.acceptOnly("")
}

// withdrawnNotice takes the place of the first pong. It is shorter than one.
const withdrawnNotice = "withdrawn"

var errWithdrawn = errors.New("that node has withdrawn, as one does while its disk hangs")

func (in *inbound) hasWithdrawn() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.only != ""
}

// tellOfWithdrawal reads a ping first, since closing a connection with unread bytes would reset it.
func tellOfWithdrawal(conn net.Conn) {
	if _, err := io.ReadFull(conn, make([]byte, pingBytes)); err == nil { // The handshake's deadline still holds.
		_, _ = io.WriteString(conn, withdrawnNotice) // It is only an explanation.
	}
}
