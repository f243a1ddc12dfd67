package container

// The kernel closes a dead process's sockets just as the process would have. In many protocols the end of the
// connection is the end of the data, so whoever is at the other end would take a part for the whole.

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// exitNotice is how long an app that is ending may take to show that, after the end of a connection.
const exitNotice = 100 * time.Millisecond

// End tells whether the app meant to end one connection. It is safe for concurrent use.
type End struct {
	c            *Container
	theirs, ours *net.TCPAddr
	// isCall is set if the app made the connection.
	isCall bool
	// isFarewell is set for a call that it made as it was being stopped. It may exit as soon as it has closed that.
	isFarewell bool
	// groups is empty if the kernel takes no notes for the container.
	groups                    []uint64
	deathsBefore, exitsBefore uint64
	// handlers stands in for those notes, or is nil.
	handlers *Handlers
}

// WatchEnd takes a new connection from [Container.Dial]. The caller must close the result.
func (c *Container) WatchEnd(conn net.Conn) *End {
	e := c.newEnd(conn)
	e.exitsBefore, _ = c.Exits()
	if len(e.groups) == 0 {
		e.handlers = c.WatchHandlers(conn, c.KilledWorkers(conn))
	}
	return e
}

// watchCall is [Container.WatchEnd] for a connection that the app has made to its relay.
func (c *Container) watchCall(conn net.Conn, wanted netip.AddrPort) (died func() bool) {
	e := c.newEnd(conn)
	e.isCall, e.ours = true, net.TCPAddrFromAddrPort(wanted) // The app's socket knows nothing of the diversion.
	e.isFarewell = c.fate.stopping.Load()
	return e.Died
}

func (c *Container) newEnd(conn net.Conn) *End {
	e := &End{c: c, theirs: conn.RemoteAddr().(*net.TCPAddr), ours: conn.LocalAddr().(*net.TCPAddr)}
	c.openOwnNotes()
	if c.hangUps != nil {
		e.groups = c.ownNotes.groups()
	}
	if len(e.groups) == 0 || c.hangUps.bounded != nil {
		e.deathsBefore = c.Deaths()
	}
	return e
}

// noteCallsOf has the kernel take notes for a command's group too, if that has an ID of its own, until stop is called.
func (c *Container) noteCallsOf(command cgroup.Group) (stop func()) {
	// A command may have ended by the time that the relay takes its call.
	const maxPastCommands = 8
	id, hasID := command.ID()
	if !hasID || c.relay == nil {
		return func() {}
	}
	c.openOwnNotes()
	o := &c.ownNotes
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.table == nil {
		return func() {}
	}
	_ = c.hangUps.tables.Put(id, o.table) // Otherwise the shared table has to do.
	var known groupCount                  // By this the kernel tells the group from other nodes'.
	known.followExits(command)
	o.commands = append(o.commands, id)
	return func() {
		_ = c.hangUps.tables.Delete(id) // It fails only if there is no such entry.
		known.close()
		o.mu.Lock()
		defer o.mu.Unlock()
		o.commands = slices.DeleteFunc(o.commands, func(other uint64) bool { return other == id })
		o.pastCommands = append(o.pastCommands[max(len(o.pastCommands)+1-maxPastCommands, 0):], id)
	}
}

// Deaths returns how many processes have crashed, or been killed for their memory.
func (c *Container) Deaths() uint64 { return c.OutOfMemoryKills() + c.Crashes() }

// Died takes a connection whose end has just been read, and reports whether a death is why.
//
// It waits a moment even if the connection was closed in good order, since an interpreter does that on its way out.
func (e *End) Died() bool {
	c := e.c
	hasSaidFarewell := e.isFarewell && c.fate.obeys.Load()
	if c.Killed() && !hasSaidFarewell || !e.isCall && c.Ending() {
		return true
	}
	closer := c.closerOf(e.groups, e.theirs, e.ours)
	switch {
	case closer == closerKilled, closer == closerFailed, e.handlers != nil && e.handlers.Killed():
		return true
	case e.isFarewell:
		return closer != closerLived
	}
	select {
	case <-c.Done():
		return true
	case <-time.After(exitNotice):
	}
	if closer == closerUnknown && c.Deaths() > e.deathsBefore {
		return true
	}
	if mayFinishInGrace := e.isCall && closer == closerLived; mayFinishInGrace && c.fate.stopping.Load() {
		return c.exiting() || c.LostSidecar()
	}
	return c.Ending() || !e.isCall && e.hasLostServer(closer)
}

// hasLostServer spares a server that only stops listening while it has a client.
func (e *End) hasLostServer(closer closerFate) bool {
	exits, counted := e.c.Exits()
	mayHaveExited := closer != closerLived || !counted || exits > e.exitsBefore
	return mayHaveExited && !e.isListening()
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
