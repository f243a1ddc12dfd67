// Package lane decides when a request may enter an app, and when it is refused.
//
// A [Lane] serves one kind of request, taking its clients in turn (package line). It answers two questions.
//
// How many may be inside the app? As many as raise its throughput, and no more.
// A request that waits here can still be cancelled, refused or sent to the next
// primary, and one that waits inside the app cannot. See limit.go.
//
// Is the queue a backlog or an overload? A backlog shrinks while the app works, and
// its requests may wait for up to [MaxWait]. An overload does not, and then no request
// waits for longer than [OverloadWait], so that those which are served still have clients.
// See package demand.
//
// The package is pure: it reads no clock and starts no goroutine. Times are on a clock that starts with the lane.
package lane

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/fair/demand"
	"github.com/driftwell/driftwell/internal/fair/line"
)

// Never is the time of something that is not due.
const Never = time.Duration(math.MaxInt64)

const (
	// MaxWait is how long a request may wait in a backlog. It must outlast a failover's.
	MaxWait = demand.MaxWait
	// In an overload, newcomers are refused while the oldest request has waited for more than targetWait,
	// in a share that grows with its wait. None waits for longer than OverloadWait, which must be
	// below most clients' patience.
	targetWait   = 50 * time.Millisecond
	OverloadWait = 250 * time.Millisecond
	// slowdownTimeInApp is how long requests may take in an app that is slow for a while.
	slowdownTimeInApp = time.Second
	// MaxWaiting bounds the queue.
	MaxWaiting = 32 << 10
	// maxOfClient leaves room in the app beside a client whose requests all hang there.
	maxOfClient = MaxRunning - usualLimit
)

// Ticket is one request's place, first in the queue and then in the app.
type Ticket[T any] struct {
	Request T
	Client  string
	// MayBeAwaited marks the one client for whose requests those inside the app may be waiting, as for a call back.
	MayBeAwaited bool
	// Arrived decides the order. AdmittedAt is set as the request leaves the queue for the app.
	Arrived, AdmittedAt time.Duration

	place line.Place[*Ticket[T]]
}

// Lane is a queue in front of an app. It is not safe for concurrent use.
type Lane[T any] struct {
	waiting *line.Line[*Ticket[T]]
	newest  *Ticket[T] // the last to be enqueued, if it still waits
	limit   limit[T]
	demand  demand.Judge
	flood   line.Flood
	// emptyAt is when a request last found no queue.
	emptyAt time.Duration
	// A backlog is expected until backlogUntil.
	backlogUntil time.Duration
	// refusalsDue adds up the share of each newcomer that is to be refused.
	refusalsDue float64
	// greediest had the most requests in the app when it was last given a place.
	greediest string
	// awaited is the client whose requests may be waited for, once it has sent one.
	awaited string
}

// New returns a lane for an app that must answer each request within deadline.
func New[T any](deadline time.Duration) *Lane[T] {
	return &Lane[T]{waiting: line.New[*Ticket[T]](), limit: newLimit[T](deadline)}
}

// Enqueue adds a request, and reports false if it is refused instead.
func (c *Lane[T]) Enqueue(now time.Duration, t *Ticket[T]) bool {
	c.judge(now)
	c.demand.Arrive()
	c.flood.Note(now, t.Client)
	if t.MayBeAwaited {
		c.awaited = t.Client
	}
	if c.waiting.Len() == 0 {
		c.emptyAt = now
	}
	if c.isFull(t.Client) || c.refusesEarly(now, t.Client) {
		c.demand.Refuse()
		return false
	}
	t.place, c.newest = line.Place[*Ticket[T]]{Request: t, Client: t.Client, Arrived: t.Arrived}, t
	c.waiting.Join(&t.place)
	return true
}

// isFull leaves the last of the room to clients whose queues are short.
func (c *Lane[T]) isFull(client string) bool {
	return c.waiting.Len() >= MaxWaiting || c.waiting.Len() >= MaxWaiting-MaxWaiting/16 && c.waiting.Crowds(client)
}

// refusesEarly spreads refusals evenly, which tells gateways to slow down before the queue is too long.
// It goes by the queue that the client would join, so a flood gets only its own requests refused.
func (c *Lane[T]) refusesEarly(now time.Duration, client string) bool {
	if !c.demand.IsTooHigh() || c.isOwedRoom(now, client) {
		return false
	}
	ahead := c.waiting.Ahead(client)
	if ahead == nil || now-ahead.Arrived <= targetWait {
		return false
	}
	c.refusalsDue += float64(now-ahead.Arrived-targetWait) / float64(2*OverloadWait)
	if c.refusalsDue < 1 {
		return false
	}
	c.refusalsDue = min(c.refusalsDue-1, 1)
	return true
}

// Dequeue takes back a request that is still waiting, because its client has left.
func (c *Lane[T]) Dequeue(t *Ticket[T]) {
	c.demand.Leave(false)
	c.remove(t)
}

func (c *Lane[T]) remove(t *Ticket[T]) {
	c.waiting.Leave(&t.place)
	c.noteGone(t)
}

// noteGone takes a request that has left the queue.
func (c *Lane[T]) noteGone(t *Ticket[T]) {
	if c.newest == t {
		c.newest = nil
	}
}

// Next returns a request that is now admitted or refused, or nil if there is none.
// Only if open is set are any admitted. The caller must later call
// [Lane.Finished] or [Lane.Withdraw] for each that is.
func (c *Lane[T]) Next(now time.Duration, open bool) (t *Ticket[T], admitted bool) {
	if c.waiting.Len() == 0 {
		return nil, false
	}
	c.judge(now)
	switch t = c.waiting.Next().Request; {
	case now >= c.refusalAt() && open && c.isOwedRoom(now, c.waiting.Oldest().Client):
		t = c.waiting.Oldest().Request
	case now >= c.refusalAt():
		t = c.waiting.Oldest().Request
		c.demand.Refuse()
		c.remove(t)
		return t, false
	case open && c.nextAwaited() != nil:
		t = c.nextAwaited()
	case !open, c.isHogged():
		return nil, false
	case c.limit.hasRoom(), c.hasRoomBesideGreediest(t.Client):
	case now < c.limit.probeAt():
		c.limit.round.reached = true
		return nil, false
	case c.newest != nil && c.waiting.Serving(c.newest.Client) <= c.waiting.Serving(t.Client):
		// Those at the head are likely to be of the kind that fills the app.
		t = c.newest
	}
	c.waiting.Serve(&t.place)
	c.noteGone(t)
	c.limit.admit(now, t)
	if c.waiting.Serving(t.Client) > c.waiting.Serving(c.greediest) {
		c.greediest = t.Client
	}
	return t, true
}

// hasRoomBesideGreediest leaves out a client that has more than the limit in the app. Its requests are likely to hang,
// so the places that they take would not come free in time for another's.
func (c *Lane[T]) hasRoomBesideGreediest(client string) bool {
	all, greedy := len(c.limit.running), c.waiting.Serving(c.greediest)
	isHanging := greedy > max(c.limit.allowed, usualLimit)
	return isHanging && client != c.greediest && all-greedy < c.limit.allowed && all < MaxRunning
}

// nextAwaited returns a request that may go beyond the limit, because one of those inside may be waiting for it.
func (c *Lane[T]) nextAwaited() *Ticket[T] {
	inside := len(c.limit.running)
	if c.awaited == "" || c.limit.hasRoom() || 2*c.waiting.Serving(c.awaited) >= inside || inside >= MaxRunning {
		return nil
	}
	if next := c.waiting.Ahead(c.awaited); next != nil && next.Client == c.awaited {
		return next.Request
	}
	return nil
}

// isOwedRoom reports whether a client would be refused only because another floods the app. Its request then goes
// beyond the limit instead.
func (c *Lane[T]) isOwedRoom(now time.Duration, client string) bool {
	others := len(c.limit.running) - c.waiting.Serving(c.flood.Client())
	return c.flood.IsBeside(now, client) && others < c.limit.allowed && len(c.limit.running) < MaxRunning
}

// isHogged reports whether the client whose turn it is has all that one may have inside the app.
func (c *Lane[T]) isHogged() bool {
	return len(c.limit.running) >= maxOfClient && c.waiting.Serving(c.waiting.Next().Client) >= maxOfClient
}

// NextAt returns when [Lane.Next] will have another request, if nothing else happens.
func (c *Lane[T]) NextAt(open bool) time.Duration {
	switch {
	case c.waiting.Len() == 0:
		return Never
	case open && !c.isHogged():
		return min(c.refusalAt(), c.limit.probeAt())
	}
	return c.refusalAt()
}

func (c *Lane[T]) refusalAt() time.Duration {
	if c.demand.IsTooHigh() {
		return c.waiting.Oldest().Arrived + OverloadWait
	}
	return c.waiting.Oldest().Arrived + MaxWait
}

func (c *Lane[T]) judge(now time.Duration) { c.demand.Update(now, c.waiting.Len()) }

// Finished notes that the app has answered a request.
func (c *Lane[T]) Finished(now time.Duration, t *Ticket[T]) {
	c.waiting.Done(&t.place)
	c.demand.Answer()
	c.limit.finished(now, t, c.bearableTime())
	// Gateways keep most of a backlog to themselves, so the queue here may be short, and only lasting.
	waited := now - min(c.WaitingSince(), now)
	isFarBehind := waited > slowdownTimeInApp || waited > 2*targetWait && now-c.emptyAt > slowdownTimeInApp
	if isFarBehind && c.isSlowdown() {
		c.limit.makeRoomFor(c.demand.Owed())
	}
}

// isSlowdown reports whether any queue is down to the app or its host, and not to the demand.
func (c *Lane[T]) isSlowdown() bool { return !c.demand.IsTooHigh() && !c.demand.IsRising() }

// bearableTime is how long requests may take in the app, before it is given fewer than the usual number.
// Outside an overload, throughput follows the demand and the host, so it does not show that fewer would do.
func (c *Lane[T]) bearableTime() time.Duration {
	switch {
	case c.demand.IsTooHigh():
		return 0
	case c.isSlowdown():
		return slowdownTimeInApp
	}
	return OverloadWait
}

// Withdraw ends an admitted request that says nothing of the app's speed.
func (c *Lane[T]) Withdraw(t *Ticket[T]) {
	c.waiting.Done(&t.place)
	c.demand.Answer()
	c.limit.remove(t)
}

// FinishedParked notes that the app has answered a request which had been withdrawn, since it was a long poll.
func (c *Lane[T]) FinishedParked(now time.Duration, t *Ticket[T]) { c.limit.passed(now, t) }

// Overtaken reports whether a request is an outlier: a much later one has been answered before it.
func (c *Lane[T]) Overtaken(t *Ticket[T]) bool { return t.AdmittedAt < c.limit.outliersBefore }

// QuietFor returns for how long the app has answered nothing.
func (c *Lane[T]) QuietFor(now time.Duration) time.Duration { return now - c.limit.finishedAt }

// MissedDeadline notes that the app is being restarted because it was too slow.
// The next run starts with one request at a time, or the same backlog would end it too.
func (c *Lane[T]) MissedDeadline() { c.limit.restart() }

// ExpectBacklog notes that the app has stood still and may be cold, so that
// for a while a queue that grows is no sign of an overload.
func (c *Lane[T]) ExpectBacklog(now time.Duration) {
	c.demand.Excuse(now)
	c.backlogUntil = now + demand.WarmUp
}

// Backlogged reports whether requests are queued while a backlog is expected.
func (c *Lane[T]) Backlogged(now time.Duration) bool {
	return c.waiting.Len() > 0 && c.BacklogExpected(now)
}

// BacklogExpected reports whether the last [Lane.ExpectBacklog] still holds.
func (c *Lane[T]) BacklogExpected(now time.Duration) bool { return now < c.backlogUntil }

// Overloaded reports whether requests arrive faster than the app can ever serve them.
func (c *Lane[T]) Overloaded(now time.Duration) bool {
	c.judge(now)
	return c.demand.IsTooHigh()
}

// ServiceTime returns a moving average of the time in the app.
func (c *Lane[T]) ServiceTime() time.Duration { return c.limit.usualTime }

// Waiting returns the length of the queue.
func (c *Lane[T]) Waiting() int { return c.waiting.Len() }

// WaitingSince returns when the oldest request in the queue arrived, or [Never].
func (c *Lane[T]) WaitingSince() time.Duration {
	if c.waiting.Len() == 0 {
		return Never
	}
	return c.waiting.Oldest().Arrived
}

// Running returns the requests that are inside the app, oldest first. It is valid until the next call.
func (c *Lane[T]) Running() []*Ticket[T] { return c.limit.running }
