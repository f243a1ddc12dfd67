package admit

import (
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// A new long poll costs its sender almost nothing, and holds a slot in the app for a second before it is known for one.
// So a client that has many queues apart from the others, for slots of its own, and gets only a share of all polls.
//
// manyPolls is more than a household or a small office has.
const manyPolls = 32

// clients is the part of a [Controller] that follows them.
type clients struct {
	// several is set once a request has come from another client than the first. Until then
	// there is nobody to protect, and the one address may be a load balancer's.
	several bool
	// last sent the latest request, and another client the one at otherAt.
	last            string
	lastAt, otherAt time.Duration

	pollers map[string]*poller
}

// poller is a client that has long polls, or lately had.
type poller struct {
	parked, parkedWrites int
	// unanswered counts those that ended without a response, and falls by one at each look for polls.
	// Without it, a client that hung up on its polls would never have many.
	unanswered int
}

func (c *clients) noteClient(now time.Duration, t *Ticket) {
	if t.Client == "" { // A node's own requests have none.
		return
	}
	if c.last != "" && t.Client != c.last {
		c.several, c.otherAt = true, c.lastAt
	}
	c.last, c.lastAt = t.Client, now
}

// HasOthersSince reports whether any client but one has sent a request since a time.
func (c *Controller) HasOthersSince(since time.Duration, client string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.several && (c.otherAt >= since || c.last != client && c.lastAt >= since)
}

func (c *clients) belongsApart(t *Ticket) bool {
	client := c.pollers[t.Client]
	return client != nil && c.several && t.MayPoll && client.parked+client.unanswered >= manyPolls
}

// noRoom returns why a request's lane has refused it. Gateways would throttle all clients for [ErrOverloaded].
func (t *Ticket) noRoom() error {
	if t.apart {
		return ErrManyPolls
	}
	return ErrOverloaded
}

// objection returns why a request may not join its lane, or nil.
func (c *Controller) objection(t *Ticket) error {
	client := c.pollers[t.Client]
	if t.Write && (t.MayPoll || !t.ForMany) && c.crowdsLedger(client) {
		return ErrManyPolls
	}
	if client == nil || !t.MayPoll && t.ForMany || client.parked+client.unanswered < manyPolls {
		return nil
	}
	// Those that queue are counted too, since they take room at the gateways.
	coming := 1 + c.writesApart.Waiting() + c.readsApart.Waiting()
	files := c.parked + coming + len(c.writesApart.Running()) + len(c.readsApart.Running())
	// The response to any write may be a stream, which would take a file too.
	hasShare := fair.Allows(int64(client.parked+coming), int64(maxPolls-c.parked-coming))
	if int64(files) > t.SpareFiles || t.MayPoll && !hasShare {
		return ErrManyPolls
	}
	return nil
}

func (c *clients) beganPoll(t *Ticket) {
	if c.pollers[t.Client] == nil {
		c.pollers[t.Client] = &poller{}
	}
	client := c.pollers[t.Client]
	client.parked++
	if t.Write {
		client.parkedWrites++
	}
}

func (c *clients) endedPoll(t *Ticket, answered bool) {
	client := c.pollers[t.Client]
	if t.Write {
		client.parkedWrites--
	}
	client.parked--
	if !answered {
		client.unanswered = min(client.unanswered+1, 2*manyPolls)
	}
}

func (c *Controller) forgetPollers(now time.Duration) {
	for name, client := range c.pollers {
		if client.unanswered > 0 {
			client.unanswered, c.pollCheckAt = client.unanswered-1, now+pollCheckInterval
		} else if client.parked == 0 {
			delete(c.pollers, name)
		}
	}
}
