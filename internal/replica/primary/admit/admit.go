// Package admit decides when a request may enter the primary's app, and when it is refused.
//
// It is the first of a primary's four parts. Requests queue in five lanes, each of which finds out by itself how many
// the app can take (package lane). poll.go parks long polls, client.go keeps one client from costing the others their
// service, and gate.go has the conditions that package commit sets for writes. [Load] is all that it publishes.
//
// It is a state machine that reads no clock and starts no goroutine. It has its own lock, so a read enters the app
// without waiting for the commit pipeline. A write is told of a decision only within a call that takes a [Gate], or
// within [Controller.Park]. The pipeline makes those under its own lock, and so always knows which writes are running.
package admit

import (
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
)

// Never is the time of something that is not due.
const Never = lane.Never

// The reasons for a refusal.
var (
	ErrOverloaded = errors.New("the service has more requests than it can serve")
	// ErrManyPolls is the client's own doing, and says nothing of the service's load.
	ErrManyPolls = errors.New("this client has too many long polls waiting")
)

// Decision is what has become of a [Ticket].
type Decision int

const (
	// Admitted lets the request into the app. Its owner must report when it leaves.
	Admitted Decision = iota
	// Refused ends the request, for the reason in its Refusal.
	Refused
	// Parked says that an admitted request has been taken for a long poll, and holds no slot any longer.
	Parked
)

// Ticket is one arrival of a request.
type Ticket struct {
	Write bool
	// Key is a write's request ID.
	Key, Client, Path string
	// AnyCopy marks a read that a reader could serve. It gives way to writes in an overload.
	AnyCopy bool
	// MayBeAwaited marks a request from another service, which the app may have called and be waiting for.
	MayBeAwaited bool
	// MayPoll marks a request that may be taken for a long poll.
	MayPoll bool
	// SpareFiles is how many connections the app can take beside its open streams, and still have some left for others.
	SpareFiles int64
	// ForMany marks a write whose refusal would cost other clients too. Its client's polls do not count against it.
	ForMany bool
	// Alone marks a write that is to have a cut to itself, but for writes that are slow.
	// It may be set until [Controller.EnqueueWrite].
	Alone bool
	// Tell is given each decision. It may neither block nor call the Controller.
	Tell func(now time.Duration, decision Decision)
	// Refusal is set before [Refused] is told.
	Refusal error

	slot           lane.Ticket[*Ticket]
	queued, parked bool
	// apart is set if it is in one of the lanes for clients with many polls.
	apart bool
}

type queue = lane.Lane[*Ticket]

// Controller is the admission of one primary. Times are on a monotonic clock that starts with it.
type Controller struct {
	mu sync.Mutex
	// The requests of clients with many polls have lanes of their own, and so have writes that run alone.
	writes, reads, writesApart, readsApart, writesAlone *queue
	// gate is the last that was given.
	gate Gate
	// arrivals has the time of arrival of each key whose clients all left while it was
	// queued, and left has those keys in the order of their leaving. A retry queues as of that time.
	arrivals map[string]time.Duration
	left     []string
	refusals uint64
	// latest is the latest time that has been given.
	latest time.Duration

	polls
	clients
}

// New returns an idle Controller, for an app that must finish each request within requestTimeout.
func New(requestTimeout time.Duration) *Controller {
	newLane := func() *queue { return lane.New[*Ticket](requestTimeout) }
	return &Controller{
		writes: newLane(), reads: newLane(), writesApart: newLane(), readsApart: newLane(), writesAlone: newLane(),
		arrivals: map[string]time.Duration{},
		polls:    polls{pollPaths: map[string]*pollPath{}, pollCheckAt: Never},
		clients:  clients{pollers: map[string]*poller{}},
	}
}

// lock returns the time to go by. Callers read their clocks before they get the lock, so theirs may be out of order.
func (c *Controller) lock(now time.Duration) time.Duration {
	c.mu.Lock()
	c.latest = max(c.latest, now)
	return c.latest
}

// Arrive takes a new request. A read queues at once, and a write at [Controller.EnqueueWrite].
func (c *Controller) Arrive(now time.Duration, t *Ticket) {
	now = c.lock(now)
	defer c.mu.Unlock()
	t.slot = lane.Ticket[*Ticket]{Request: t, Client: t.Client, MayBeAwaited: t.MayBeAwaited, Arrived: now}
	c.noteClient(now, t)
	switch {
	case t.Write:
	case t.AnyCopy && c.writes.Overloaded(now):
		c.refuse(now, t, ErrOverloaded)
	default:
		c.joinLane(now, t)
		c.admitReads(now)
	}
}

// EnqueueWrite queues a write that has arrived, and whose key is new.
func (c *Controller) EnqueueWrite(now time.Duration, t *Ticket, gate Gate) {
	now = c.lock(now)
	defer c.mu.Unlock()
	if arrived, ok := c.arrivals[t.Key]; ok && now-arrived < lane.MaxWait {
		t.slot.Arrived = min(t.slot.Arrived, arrived)
	}
	delete(c.arrivals, t.Key)
	c.gate = gate
	c.joinLane(now, t)
	c.tick(now)
}

func (c *Controller) joinLane(now time.Duration, t *Ticket) {
	t.queued, t.apart = true, c.belongsApart(t)
	if err := c.objection(t); err != nil {
		c.refuse(now, t, err)
	} else if !c.laneOf(t).Enqueue(now, &t.slot) {
		c.refuse(now, t, t.noRoom())
	}
}

// Cancel ends a request that is queued, and reports whether it was.
func (c *Controller) Cancel(now time.Duration, t *Ticket) bool {
	now = c.lock(now)
	defer c.mu.Unlock()
	if !t.queued {
		return false
	}
	t.queued = false
	c.laneOf(t).Dequeue(&t.slot)
	if t.Write {
		c.keepArrival(now, t)
	}
	return true
}

func (c *Controller) keepArrival(now time.Duration, t *Ticket) {
	for len(c.left) > 0 && (len(c.left) >= lane.MaxWaiting || now-c.arrivals[c.left[0]] >= lane.MaxWait) {
		delete(c.arrivals, c.left[0])
		c.left = c.left[1:]
	}
	c.arrivals[t.Key], c.left = t.slot.Arrived, append(c.left, t.Key)
}

// Leave ends an admitted request's time in the app. Only one that was answered says something of the app's speed.
// A read's slot goes to the next at once, and a write's at the next [Controller.Tick].
func (c *Controller) Leave(now time.Duration, t *Ticket, answered bool) {
	now = c.lock(now)
	defer c.mu.Unlock()
	switch {
	case t.parked:
		c.endPoll(now, t, answered)
	case answered:
		c.laneOf(t).Finished(now, &t.slot)
	default:
		c.laneOf(t).Withdraw(&t.slot)
	}
	c.admitReads(now)
}

// Tick admits, refuses and parks the requests whose time has come.
func (c *Controller) Tick(now time.Duration, gate Gate) {
	now = c.lock(now)
	defer c.mu.Unlock()
	c.gate = gate
	c.tick(now)
}

func (c *Controller) tick(now time.Duration) {
	c.findPolls(now)
	for _, l := range c.lanes() {
		c.admit(now, l)
	}
}

// TickAt returns when Tick must be called, if nothing else happens first.
func (c *Controller) TickAt(now time.Duration, gate Gate) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gate = gate
	at := c.pollCheckAt
	for _, l := range c.lanes() {
		opensAt := c.opensAt(l)
		at = min(at, l.NextAt(now >= opensAt))
		if now < opensAt {
			at = min(at, opensAt)
		}
	}
	return at
}

// ReadsTickAt is [Controller.TickAt] for a caller that has only told of reads since it last asked.
func (c *Controller) ReadsTickAt() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(c.pollCheckAt, c.reads.NextAt(true), c.readsApart.NextAt(true))
}

func (c *Controller) admitReads(now time.Duration) {
	c.admit(now, c.reads)
	c.admit(now, c.readsApart)
}

func (c *Controller) admit(now time.Duration, l *queue) {
	for {
		slot, admitted := l.Next(now, now >= c.opensAt(l))
		if slot == nil {
			return
		}
		switch t := slot.Request; {
		case !admitted:
			c.refuse(now, t, t.noRoom())
		case !t.apart && c.belongsApart(t): // Its client has become known while it waited.
			l.Withdraw(slot)
			c.joinLane(now, t)
		default:
			t.queued = false
			if t.Alone { // The next gate will say so too.
				c.gate.Shut = true
			}
			t.Tell(now, Admitted)
			c.watchForPoll(now, t)
		}
	}
}

func (c *Controller) refuse(now time.Duration, t *Ticket, why error) {
	t.queued, t.Refusal = false, why
	c.refusals++
	t.Tell(now, Refused)
}

// AppStarted notes that a new run of the app is ready for requests.
func (c *Controller) AppStarted(now time.Duration) {
	now = c.lock(now)
	defer c.mu.Unlock()
	for _, l := range c.lanes() {
		l.ExpectBacklog(now)
	}
}

// DrainBegan notes that writes are about to queue for no fault of the app's.
func (c *Controller) DrainBegan(now time.Duration) {
	now = c.lock(now)
	defer c.mu.Unlock()
	c.writes.ExpectBacklog(now)
}

// MissedDeadline notes that the app is being restarted because a write took too long.
func (c *Controller) MissedDeadline(t *Ticket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.laneOf(t).MissedDeadline()
}

func (c *Controller) lanes() [5]*queue {
	return [...]*queue{c.writesAlone, c.writes, c.reads, c.writesApart, c.readsApart}
}

func (c *Controller) writeLanes() [3]*queue {
	return [...]*queue{c.writesAlone, c.writes, c.writesApart}
}

func (c *Controller) laneOf(t *Ticket) *queue {
	switch {
	case t.Alone:
		return c.writesAlone
	case t.Write && t.apart:
		return c.writesApart
	case t.Write:
		return c.writes
	case t.apart:
		return c.readsApart
	}
	return c.reads
}
