package pipeline

import (
	"cmp"
	"maps"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// Two kinds of request cost their sender almost nothing, and everybody else much.
//
// A new long poll holds a place in the app for a second before it is known for one. So a client that
// has many queues apart from the others, for places of its own, and gets only a share of all polls.
//
// A write that hangs has the app restarted. So a client whose writes keep doing that is barred for a while.
// But they may have waited for a lock that another's long request held. If they all began beside one, only such writes are barred.
const (
	// manyPolls is more than a household or a small office has.
	manyPolls = 32
	// A hang is remembered for blamedFor, and a further one in that time bars its client for barredFor.
	blamedFor, barredFor = 20 * time.Minute, 5 * time.Minute
)

// clients is the part of a [Pipeline] that follows them.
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
	aside, asideWrites int
	// unanswered counts those that ended without an answer, and falls by one at each look for polls.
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

func (c *clients) noteClient(a *Attempt) {
	if client := a.Key.Client; client != "" { // A node's own requests have none.
		c.first = cmp.Or(c.first, client)
		c.several = c.several || client != c.first
	}
}

func (c *clients) belongsApart(a *Attempt) bool {
	client := c.pollers[a.Key.Client]
	return client != nil && c.several && a.MayPoll && client.aside+client.unanswered >= manyPolls
}

// noRoom returns why an attempt's lane has refused it. Gateways would throttle all clients for [ErrOverloaded].
func (a *Attempt) noRoom() error {
	if a.apart {
		return ErrManyPolls
	}
	return ErrOverloaded
}

// objection returns why an attempt may not join its lane, or nil.
func (p *Pipeline) objection(now time.Duration, a *Attempt) error {
	if p.barred(now, a) {
		return ErrBarred
	}
	client := p.pollers[a.Key.Client]
	if a.Write && (a.MayPoll || !a.Unbarrable) && p.crowdsLedger(client) {
		return ErrManyPolls
	}
	if client == nil || !a.MayPoll && a.Unbarrable || client.aside+client.unanswered < manyPolls {
		return nil
	}
	// Those that queue are counted too, since they take room at the gateways.
	coming := 1 + p.writesApart.Waiting() + p.readsApart.Waiting()
	files := p.aside + coming + len(p.writesApart.Running()) + len(p.readsApart.Running())
	// The answer to any write may be a stream, which would take a file too.
	if int64(files) > a.SpareFiles || a.MayPoll && !fair.Allows(int64(client.aside+coming), int64(maxPolls-p.aside-coming)) {
		return ErrManyPolls
	}
	return nil
}

func (c *clients) beganPoll(a *Attempt) {
	if c.pollers[a.Key.Client] == nil {
		c.pollers[a.Key.Client] = &poller{}
	}
	client := c.pollers[a.Key.Client]
	if client.aside++; a.Write {
		client.asideWrites++
	}
}

func (c *clients) endedPoll(a *Attempt, answered bool) {
	client := c.pollers[a.Key.Client]
	if a.Write {
		client.asideWrites--
	}
	if client.aside--; !answered {
		client.unanswered = min(client.unanswered+1, 2*manyPolls)
	}
}

func (p *Pipeline) forgetPollers(now time.Duration) {
	for name, client := range p.pollers {
		if client.unanswered > 0 {
			client.unanswered, p.pollCheckAt = client.unanswered-1, now+pollCheckInterval
		} else if client.aside == 0 {
			delete(p.pollers, name)
		}
	}
}

func (c *clients) blame(now time.Duration, a *Attempt) {
	maps.DeleteFunc(c.hangs, func(_ string, h hang) bool { return now-h.at >= blamedFor })
	last, repeated := c.hangs[a.Key.Client]
	c.hangs[a.Key.Client] = hang{
		at: now, path: a.Path, repeated: repeated, evasive: last.evasive || last.repeated && last.path != a.Path,
		unaided: last.unaided || !a.besidePoll && !a.afterNewRead, afterNewRead: last.afterNewRead || a.afterNewRead,
	}
}

func (p *Pipeline) barred(now time.Duration, a *Attempt) bool {
	h := p.hangs[a.Key.Client]
	return a.Write && !a.Unbarrable && h.repeated && now-h.at < barredFor && (h.evasive || h.path == a.Path) &&
		(h.unaided || p.othersPoll(a) || h.afterNewRead && p.othersRead(a))
}

// excuseWritesAfter notes that a read has turned out to be long, so that the writes since may be waiting for its lock.
func (p *Pipeline) excuseWritesAfter(read *Attempt) {
	for _, t := range p.writes.Running() {
		if a := t.Request; !a.besidePoll && a.Key.Client != read.Key.Client && t.AdmittedAt > read.ticket.AdmittedAt {
			a.afterNewRead = true
		}
	}
}

// othersRead reports whether another client than an attempt's has a read in the app, which may yet prove long.
func (p *Pipeline) othersRead(a *Attempt) bool {
	for _, lane := range [...]*lane{p.reads, p.readsApart} {
		for _, t := range lane.Running() {
			if t.Request.Key.Client != a.Key.Client {
				return true
			}
		}
	}
	return false
}

// othersPoll reports whether another client than an attempt's has a request set aside.
func (p *Pipeline) othersPoll(a *Attempt) bool {
	own := p.pollers[a.Key.Client]
	return p.aside > 0 && (own == nil || p.aside > own.aside)
}
