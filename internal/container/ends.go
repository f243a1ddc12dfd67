package container

// The kernel closes a dead process's sockets just as the process would have. In many protocols the end of the
// connection is the end of the data, so whoever is at the other end would take a part for the whole.

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

// exitNotice is how long a script or a supervisor may take to follow its child, if that child's exit ends the app.
const exitNotice = 100 * time.Millisecond

// End tells whether the app meant to end one connection. It is safe for concurrent use.
type End struct {
	c            *Container
	theirs, ours *net.TCPAddr
	// isCall is set if the app made the connection.
	isCall bool
	// groups is empty if the kernel takes no notes for the container.
	groups       []uint64
	deathsBefore uint64
	// handlers stands in for those notes, or is nil.
	handlers *Handlers
}

// WatchEnd takes a new connection from [Container.Dial]. The caller must close the result.
func (c *Container) WatchEnd(conn net.Conn) *End {
	e := c.newEnd(conn)
	if len(e.groups) == 0 {
		e.handlers = c.WatchHandlers(conn, c.KilledWorkers(conn))
	}
	return e
}

// watchCall is [Container.WatchEnd] for a connection that the app has made to its relay.
func (c *Container) watchCall(conn net.Conn, wanted netip.AddrPort) (died func() bool) {
	e := c.newEnd(conn)
	e.isCall, e.ours = true, net.TCPAddrFromAddrPort(wanted) // The app's socket knows nothing of the diversion.
	return e.Died
}

func (c *Container) newEnd(conn net.Conn) *End {
	e := &End{c: c, theirs: conn.RemoteAddr().(*net.TCPAddr), ours: conn.LocalAddr().(*net.TCPAddr)}
	if c.openOwnNotes(); c.hangUps != nil {
		e.groups = c.ownNotes.groups()
	}
	if len(e.groups) == 0 || c.hangUps.bounded != nil {
		e.deathsBefore = c.Deaths()
	}
	return e
}

// Deaths returns how many processes have crashed, or been killed for their memory.
func (c *Container) Deaths() uint64 { return c.OutOfMemoryKills() + c.Crashes() }

// Died takes a connection whose end has just been read, and reports whether a death is why. It may wait a moment.
//
// A process may leave its connection to be closed as it exits with status 0, provided that the app lives on. An app
// that is being stopped may still finish its own calls, but whatever it says to its clients then is cut short.
func (e *End) Died() bool {
	c := e.c
	if c.Killed() || !e.isCall && c.Ending() {
		return true
	}
	switch c.closerOf(e.groups, e.theirs, e.ours) {
	case closerLived:
		return false
	case closerExited:
		return e.appEnds()
	case closerUnknown:
		return e.handlers != nil && e.handlers.Killed() || e.appEnds() || c.Deaths() > e.deathsBefore
	default:
		return true
	}
}

// appEnds reports whether the app, or its server for the connection, goes with a process that may just have exited.
func (e *End) appEnds() bool {
	select {
	case <-e.c.Done():
	case <-time.After(exitNotice):
	}
	return e.c.Ending() || !e.isCall && !e.isListening()
}

func (e *End) isListening() bool {
	// No connection comes from port 0, so the kernel answers with the socket that would accept one.
	_, err := e.c.socketInode(e.theirs, &net.TCPAddr{IP: e.theirs.IP})
	return !errors.Is(err, errNoSocket)
}

// Close ends the watch. It may be called again.
func (e *End) Close() {
	if e.handlers != nil {
		e.handlers.Close()
	}
}
