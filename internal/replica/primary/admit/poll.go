package admit

import (
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
)

// A long poll is a request that waits inside the app for something to happen. It is parked: it
// then holds no slot in the app, and no cut waits for it. Its response is held like any other.
// A drain waits for one that is a write, since that may only be slow, and half done.
//
// A request that queues inside an overloaded app looks much the same, and to park all those
// would switch admission off. So the number of polls grows only while the app shows no such queue.
const (
	// pollAfter is how long a request must have gone unanswered to be taken for a poll.
	pollAfter = time.Second
	// pollCheckInterval is how often the running requests are looked at.
	pollCheckInterval = pollAfter / 4
	// maxPolls bounds those that are parked. More keep their slots. One client's share of it is 12,000.
	maxPolls = 15_000
)

// polls is the part of a [Controller] that follows long polls.
type polls struct {
	parked int
	// parkedWrites of those are writes.
	parkedWrites int
	pollPaths    map[string]*pollPath
	pollCheckAt  time.Duration
}

// pollPath is a path at which there are polls, or just were.
type pollPath struct {
	parked int
	since  time.Duration
	// expected more are parked as soon as they are admitted, until expectedUntil.
	expected      int
	expectedUntil time.Duration
}

// watchForPoll takes a request that has just been admitted.
func (c *Controller) watchForPoll(now time.Duration, t *Ticket) {
	if !t.MayPoll {
		return
	}
	if path := c.pollPaths[t.Path]; path != nil && path.expected > 0 && now < path.expectedUntil {
		path.expected--
		c.park(now, t)
	}
	c.pollCheckAt = min(c.pollCheckAt, now+pollCheckInterval)
}

// findPolls parks the running requests that have waited for long, and not in a queue.
func (c *Controller) findPolls(now time.Duration) {
	if now < c.pollCheckAt {
		return
	}
	c.pollCheckAt = Never
	var running []*lane.Ticket[*Ticket]
	for _, l := range c.lanes() {
		running = append(running, l.Running()...)
	}
	for _, slot := range running {
		t, l := slot.Request, c.laneOf(slot.Request)
		if !t.MayPoll {
			continue
		}
		c.pollCheckAt = now + pollCheckInterval
		quiet := l.QuietFor(now) >= pollAfter && !c.gate.Stalled
		blocksDrain := t.Write && c.gate.Draining // No other write would take its place.
		if now-slot.AdmittedAt < pollAfter || !quiet && !l.Overtaken(slot) && !blocksDrain {
			continue
		}
		// Once the app has finished nothing for longer than a stall or a cold start explains,
		// a crowd of polls may keep doubling.
		path := c.park(now, t)
		if path != nil && quiet && now-path.since >= pollAfter && !l.BacklogExpected(now) {
			path.expected, path.expectedUntil = max(path.expected, path.parked), now+pollAfter
		}
	}
	for text, path := range c.pollPaths {
		if path.parked == 0 && now >= path.expectedUntil {
			delete(c.pollPaths, text)
		}
	}
	c.forgetPollers(now)
}

// Park takes a running request for a long poll at once.
func (c *Controller) Park(now time.Duration, t *Ticket) {
	now = c.lock(now)
	defer c.mu.Unlock()
	c.park(now, t)
}

// park returns the poll's path, or nil if there is no room for it.
func (c *Controller) park(now time.Duration, t *Ticket) *pollPath {
	if c.parked >= maxPolls {
		return nil
	}
	c.laneOf(t).Withdraw(&t.slot)
	if t.Write {
		c.parkedWrites++
	}
	path := c.pollPaths[t.Path]
	if path == nil {
		path = &pollPath{since: now}
		c.pollPaths[t.Path] = path
	}
	t.parked, c.parked, path.parked = true, c.parked+1, path.parked+1
	c.beganPoll(t)
	t.Tell(now, Parked)
	return path
}

// endPoll takes a parked request that has left the app.
func (c *Controller) endPoll(now time.Duration, t *Ticket, answered bool) {
	c.endedPoll(t, answered)
	l, path := c.laneOf(t), c.pollPaths[t.Path]
	c.parked, path.parked = c.parked-1, path.parked-1
	if t.Write {
		c.parkedWrites--
	}
	if now >= path.expectedUntil {
		path.expected = 0
	}
	if now-t.slot.AdmittedAt >= pollAfter && !l.Overloaded(now) { // Its client will ask again.
		path.expected, path.expectedUntil = path.expected+1, now+pollAfter
	}
	l.FinishedParked(now, &t.slot)
	c.pollCheckAt = min(c.pollCheckAt, now+pollAfter)
}
