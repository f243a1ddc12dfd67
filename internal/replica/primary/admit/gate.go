package admit

import (
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

const (
	// longAfter is when a write counts as long, though it cannot be parked.
	longAfter = 2 * pollAfter
	// AlonePatience is how long a write that runs alone waits for a slow one, and then for a cut.
	AlonePatience = time.Second
)

// Gate is all that admission knows of the commit pipeline: the conditions on which a write may begin.
type Gate struct {
	// Shut keeps all writes out, for the sake of a cut, a drain or a write that runs alone.
	Shut bool
	// Draining and Stalled are two of the reasons. The second is that commits have fallen behind.
	Draining, Stalled bool
	// PausedUntil keeps writes out, unless they run alone, so that a cut may be quiet.
	PausedUntil time.Duration
	// Uncommitted says that a write has finished and is not committed yet. None may run alone until it is.
	Uncommitted bool
	// Room is how many writes may be in the app, so that the ledger can save all their responses.
	// LongRoom takes its place while one of them is long, since that may be waiting for one that is queued.
	Room, LongRoom int64
}

// opensAt returns when a lane's gate opens, if nothing else happens first.
func (c *Controller) opensAt(l *queue) time.Duration {
	if l == c.reads || l == c.readsApart {
		return 0
	}
	return max(c.roomAt(), c.turnAt(l))
}

// roomAt returns when there is room for one more write's response.
func (c *Controller) roomAt() time.Duration {
	running, first, _ := c.runningWrites()
	switch inApp := int64(running + c.parkedWrites); {
	case inApp >= c.gate.LongRoom:
	case inApp < c.gate.Room, c.parkedWrites > 0:
		return 0
	case running > 0:
		return first + longAfter
	}
	return Never
}

// turnAt is opensAt for a lane of writes, if there is room for their responses.
func (c *Controller) turnAt(l *queue) time.Duration {
	switch {
	case c.gate.Shut, l != c.writesAlone && c.writesAlone.Waiting() > 0:
		return Never
	case l != c.writesAlone:
		return c.gate.PausedUntil
	case c.gate.Uncommitted:
		return Never
	}
	if running, _, last := c.runningWrites(); running > 0 {
		return last + AlonePatience // All other writes are waiting too, so one that is slow is not waited for.
	}
	return 0
}

// runningWrites counts those that hold a slot, and returns when the first and the last of them were admitted.
func (c *Controller) runningWrites() (count int, first, last time.Duration) {
	first = Never
	for _, l := range c.writeLanes() {
		if running := l.Running(); len(running) > 0 {
			count += len(running)
			first, last = min(first, running[0].AdmittedAt), max(last, running[len(running)-1].AdmittedAt)
		}
	}
	return count, first, last
}

// crowdsLedger reports whether a client's long writes hold so much of the room that it must leave the rest to others.
func (c *Controller) crowdsLedger(client *poller) bool {
	if client == nil || client.parkedWrites == 0 || !c.several {
		return false
	}
	running, _, _ := c.runningWrites()
	spare := c.gate.LongRoom - int64(running+c.parkedWrites)
	return !fair.Allows(int64(client.parkedWrites), spare-1)
}
