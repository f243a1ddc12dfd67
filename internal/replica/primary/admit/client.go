package admit

import (
	"cmp"
	"maps"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// Two kinds of request cost their sender almost nothing, and everybody else much.
//
// A new long poll holds a slot in the app for a second before it is known for one. So a client that
// has many queues apart from the others, for slots of its own, and gets only a share of all polls.
//
// A write that hangs has the app restarted. So a client whose writes keep doing that is barred for a while.
// But they may have waited for a lock that another's long request held. If they all began beside one,
// only such writes are barred.
const (
	// manyPolls is more than a household or a small office has.
	manyPolls = 32
	// A hang is remembered for blamedFor, and a further one in that time bars its client for barredFor.
	blamedFor, barredFor = 20 * time.Minute, 5 * time.Minute
)

// clients is the part of a [Controller] that follows them.
type clients struct {
	// several is set once a request has come from another client than the first. Until then
	// there is nobody to protect, and the one address may be a load balancer's.
	several bool
	first   string

	pollers map[string]*poller
	// hangs gains at most one entry for each restart of the app.
	hangs map[string]hang
}

// poller is a client that has long polls, or lately had.
type poller struct {
	parked, parkedWrites int
	// unanswered counts those that ended without a response, and falls by one at each look for polls.
	// Without it, a client that hung up on its polls would never have many.
	unanswered int
}

// hang is a client's latest write for which the app was restarted.
type hang struct {
	at   time.Duration
	path string
	// repeated bars the client's writes to that path, and evasive all its writes.
	repeated, evasive bool
	// unaided is set once one has hung that began beside no other client's long request.
	unaided bool
	// afterNewRead is set once one has hung that began beside a read which only then turned out to be long.
	afterNewRead bool
}

func (c *clients) noteClient(t *Ticket) {
	if client := t.Client; client != "" { // A node's own requests have none.
		c.first = cmp.Or(c.first, client)
		c.several = c.several || client != c.first
	}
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
func (c *Controller) objection(now time.Duration, t *Ticket) error {
	if c.barred(now, t) {
		return ErrBarred
	}
	client := c.pollers[t.Client]
	if t.Write && (t.MayPoll || !t.Unbarrable) && c.crowdsLedger(client) {
		return ErrManyPolls
	}
	if client == nil || !t.MayPoll && t.Unbarrable || client.parked+client.unanswered < manyPolls {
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

func (c *clients) blame(now time.Duration, t *Ticket) {
	maps.DeleteFunc(c.hangs, func(_ string, h hang) bool { return now-h.at >= blamedFor })
	last, repeated := c.hangs[t.Client]
	c.hangs[t.Client] = hang{
		at: now, path: t.Path, repeated: repeated, evasive: last.evasive || last.repeated && last.path != t.Path,
		unaided: last.unaided || !t.besidePoll && !t.afterNewRead, afterNewRead: last.afterNewRead || t.afterNewRead,
	}
}

func (c *Controller) barred(now time.Duration, t *Ticket) bool {
	h := c.hangs[t.Client]
	return t.Write && !t.Unbarrable && h.repeated && now-h.at < barredFor && (h.evasive || h.path == t.Path) &&
		(h.unaided || c.othersPoll(t) || h.afterNewRead && c.othersRead(t))
}

// excuseWritesAfter notes that a read has turned out to be long, so that the writes since may be waiting for its lock.
func (c *Controller) excuseWritesAfter(read *Ticket) {
	for _, slot := range c.writes.Running() {
		if t := slot.Request; !t.besidePoll && t.Client != read.Client && slot.AdmittedAt > read.slot.AdmittedAt {
			t.afterNewRead = true
		}
	}
}

// othersRead reports whether another client than a request's has a read in the app, which may yet prove long.
func (c *Controller) othersRead(t *Ticket) bool {
	for _, l := range [...]*queue{c.reads, c.readsApart} {
		for _, slot := range l.Running() {
			if slot.Request.Client != t.Client {
				return true
			}
		}
	}
	return false
}

// othersPoll reports whether another client than a request's has a request parked.
func (c *Controller) othersPoll(t *Ticket) bool {
	own := c.pollers[t.Client]
	return c.parked > 0 && (own == nil || c.parked > own.parked)
}
