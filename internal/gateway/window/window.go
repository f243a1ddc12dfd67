// Package window decides when a gateway sends a request on, and when it refuses one.
//
// Ordinarily every request is sent at once. When answers show that requests are queueing beyond the gateway, whether
// for the app, a processor or a link, only a window of them may be in flight: enough to keep the service busy, and few
// enough that they are answered while their clients still wait (limit.go). The rest wait here, where they cost least.
//
//   - Clients take turns (package line), and one that has less than an equal share of the window does not wait at all.
//     One that sends most of the requests gives way to all others, even to those of other gateways.
//   - A request that has waited for long joins the backlog, which gets the room that new requests leave. So after a
//     failover, waits are normal again as soon as the service is back, and not only when the backlog is gone. The
//     retry of a request that was left joins it at once (leavers.go).
//   - If demand has outgrown the service (package demand), there is no backlog. The excess is refused as it arrives.
//
// The package is pure: it reads no clock and starts no goroutine. Nothing in it is safe for concurrent use.
package window

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/fair/demand"
	"github.com/driftwell/driftwell/internal/fair/line"
)

// Never is the time of something that is not due.
const Never = time.Duration(math.MaxInt64)

const (
	// MaxWait is how long a request may wait in a backlog. From overdueAfter it goes before new requests.
	MaxWait, overdueAfter = demand.MaxWait, 8 * time.Second
	// A request joins the backlog after freshFor, or after briefWait if there is one already. In an overload it is
	// refused after freshFor instead, which must be below most clients' patience.
	freshFor, briefWait = 250 * time.Millisecond, 30 * time.Millisecond
	// In an overload the queue holds what the service answers in usualWait.
	usualWait = 50 * time.Millisecond
	// Beside a flood, others may have a delay of besideFlood, since it is the flood that has to give way.
	besideFlood = 250 * time.Millisecond
	// A request counts against the window for countedFor at most, so that long polls cannot fill it.
	countedFor = time.Second
	// A client that leaves after longestImpatience is likely to have been polling.
	longestImpatience = 10 * time.Second
	// After a member's refusal, nothing is sent until an answer shows that there is room, or for refusalPause.
	refusalPause = 50 * time.Millisecond
	// The leeway is one part in leewayShare of the time for which the queue has stood beyond leewayAfter, up to these.
	leewayShare, leewayAfter    = 4, time.Second
	impatientLeeway, mostLeeway = 100 * time.Millisecond, 1500 * time.Millisecond
	// A rise in demand does not explain why the service should answer less than explainedShare of its best.
	explainedShare = 0.35
	// Nor is that explanation renewed once an overload has lasted for longestExplained.
	longestExplained = 10 * time.Second
	// The answers of a service's first seconds, until knownAfter, do not show that it is quick.
	knownAfter = 2 * time.Second
	// A window is lifted once it has not been needed for calmAfter, or nothing has shown an overload for silentAfter.
	calmAfter, silentAfter = time.Second, 5 * time.Second
)

type stage int

const (
	outside stage = iota
	fresh
	backlogged
	counted
	uncounted
)

// Request is one request's place, first in the queue and then in flight. The zero value is ready for [Window.Enter].
type Request struct {
	// Tell is given the decision on a request that has had to wait. It may neither block nor call the Window.
	Tell func(admitted bool)
	// Hash is the same for a request and its retries, and seldom for others. See [Window.HasLeavers].
	Hash uint64

	place  line.Place[*Request]
	stage  stage
	sentAt time.Duration
}

// Window is the admission of one kind of request to one service. Times are on a clock that starts with it.
type Window struct {
	// line has the fresh requests that wait, and counts those in flight.
	line *line.Line[*Request]
	// backlog and sent are oldest first. They keep requests that have gone on to another stage, until those come first.
	backlog, sent       []*Request
	backlogged, counted int
	// inFlight also has those that count no longer.
	inFlight int

	limit   limit
	demand  demand.Judge
	flood   line.Flood
	leavers leavers
	trial   trial

	isOn bool
	onAt time.Duration
	// neededAt is when it last kept a request waiting or out, and provenAt when the last sign of a queue beyond it came.
	neededAt, provenAt time.Duration
	pausedUntil        time.Duration
	// bearableAt is when the demand was last not too high.
	bearableAt time.Duration
}

// New returns a window that is lifted.
func New() *Window {
	return &Window{line: line.New[*Request]()}
}

// IsOn reports whether requests may have to wait.
func (w *Window) IsOn() bool { return w.isOn }

// IsOverloaded reports whether the excess is being refused.
func (w *Window) IsOverloaded() bool { return w.isOn && w.demand.IsTooHigh() }

// IsFull reports whether a client's next request is to be refused. If the caller refuses it, it calls [Window.Refuse].
func (w *Window) IsFull(now time.Duration, client string) bool {
	w.advance(now)
	if !w.isRefusing() || w.hasRoom(now, client) {
		return false
	}
	isLong := float64(w.line.Len()) > w.limit.rate*usualWait.Seconds()
	return isLong && (w.flood.IsFrom(now, client) || !w.flood.Exists(now) && w.line.Crowds(client))
}

// Refuse counts a request that is refused as it arrives.
func (w *Window) Refuse(now time.Duration, client string) {
	w.flood.Note(now, client)
	w.demand.Arrive()
	w.demand.Refuse()
	w.neededAt = now
}

// IsBesideFlood reports whether another client is sending most of the requests.
func (w *Window) IsBesideFlood(now time.Duration, client string) bool {
	return w.flood.IsBeside(now, client)
}

// Excess returns how many requests have lately come for each that was answered.
func (w *Window) Excess() float64 { return w.demand.Offered() / max(w.limit.rate, 1) }

// Offered returns how many requests are coming in a second.
func (w *Window) Offered() float64 { return w.demand.Offered() }

// IsRising reports whether requests have begun to come faster than the service is known to answer them.
func (w *Window) IsRising() bool { return w.demand.IsRising() }

// NoteOverloadBeside says that the service's requests of another kind are being refused. Those may share an app with
// these, and would get none of it if these queued inside it unchecked.
func (w *Window) NoteOverloadBeside(now time.Duration) { w.limit.strictUntil = now + strictFor }

// Overrule declares an overload, without waiting for late answers to show it.
func (w *Window) Overrule(now time.Duration) {
	w.turnOn(now)
	w.demand.Overrule()
}

// Enter takes a new request, and reports whether it may be sent at once. If not, it is told later, unless it is
// cancelled. Each request that is sent must [Window.Leave].
func (w *Window) Enter(now time.Duration, r *Request, client string) bool {
	w.advance(now)
	w.flood.Note(now, client)
	w.demand.Arrive()
	r.place = line.Place[*Request]{Request: r, Client: client, Arrived: now}
	if w.leavers.has(now, r.Hash) && !w.IsOverloaded() && !w.takesBacklog(now, r) {
		w.backlogOne(r)
		return false
	}
	if w.hasRoom(now, client) {
		w.send(now, r)
		return true
	}
	w.join(now, r)
	return false
}

// Resend has a new Request stand for one that a member has refused. It goes first when there is room.
func (w *Window) Resend(now time.Duration, r, refused *Request) {
	r.place = line.Place[*Request]{Request: r, Client: refused.place.Client, Arrived: now}
	if w.line.Len() > 0 {
		r.place.Arrived = max(w.line.Oldest().Arrived-1, now-freshFor+2*refusalPause)
	}
	w.join(now, r)
}

// Pass sends a waiting request whatever the window.
func (w *Window) Pass(now time.Duration, r *Request) { w.send(now, r) }

// Cancel ends a request that is waiting, and reports whether it was.
func (w *Window) Cancel(r *Request) bool {
	wasWaiting := w.remove(r)
	if wasWaiting {
		w.demand.Leave(false)
	}
	return wasWaiting
}

func (w *Window) remove(r *Request) bool {
	switch r.stage {
	case fresh:
		w.line.Leave(&r.place)
	case backlogged:
		w.backlogged--
	default:
		return false
	}
	r.stage = outside
	return true
}

// Leave ends a request's flight. The caller then calls [Window.Tick].
func (w *Window) Leave(now time.Duration, r *Request, o Outcome) {
	if r.stage == counted {
		w.uncount(r)
	}
	r.stage = outside
	w.inFlight--
	if o.Fate == Abandoned && o.Took >= longestImpatience {
		o.Fate = Failed
	}
	switch o.Fate {
	case Answered:
		w.demand.Answer()
		w.pausedUntil = 0
	case Refused:
		w.Overrule(now)
		w.demand.Refuse()
		w.limit.noteRefusal(now, w.counted)
		w.pausedUntil = now + refusalPause
	case Abandoned:
		w.demand.Leave(true)
	case Failed:
	}
	// A host that others keep busy delays requests too, but side by side, and no window would help.
	o.IsUnderPressure = o.IsUnderPressure && (w.isOn || w.demand.IsBehind() || w.demand.IsSurging())
	if w.demand.IsBehind() {
		w.limit.noteBehind()
	}
	w.limit.isSurging = w.demand.IsSurging()
	if w.limit.note(now, o, w.counted, !w.isOn) && (w.isOn || w.inFlight >= w.limit.leastToHold(now)) {
		w.turnOn(now)
	}
}

func (w *Window) turnOn(now time.Duration) {
	if !w.isOn {
		w.limit.ceiling, w.onAt = 0, now
	}
	w.isOn, w.provenAt, w.neededAt = true, now, now
}

// Tick tells the waiting requests whose time has come.
func (w *Window) Tick(now time.Duration) {
	w.advance(now)
	for {
		switch oldest := w.oldestBacklogged(); {
		case oldest != nil && w.IsOverloaded() && w.hasRoomBesideFlood(now, oldest.place.Client):
			w.send(now, oldest)
			oldest.Tell(true)
		case oldest != nil && w.isOn && (w.isRefusing() || now-oldest.place.Arrived >= MaxWait):
			w.demand.Overrule()
			w.turnAway(now, oldest)
		case oldest != nil && w.takesBacklog(now, oldest):
			next := oldest
			if w.demand.IsImpatient() && now-oldest.place.Arrived < overdueAfter {
				next = w.newestBacklogged() // The oldest is about to be left, and its answer would be wasted.
			}
			w.send(now, next)
			next.Tell(true)
		case w.line.Len() > 0 && w.isOpen(now, w.allowedFor(now, w.line.Next().Client)):
			next := w.line.Next().Request
			w.send(now, next)
			next.Tell(true)
		case w.line.Len() > 0 && now >= w.staleAt():
			w.setBack(now, w.line.Oldest().Request)
		default:
			return
		}
	}
}

// TickAt returns when Tick must be called, if nothing else happens first.
func (w *Window) TickAt(now time.Duration) time.Duration {
	switch {
	case w.Waiting() == 0:
		return Never
	case w.line.Len() == 0:
		return now + refusalPause
	}
	return min(now+refusalPause, w.staleAt())
}

// InFlight returns how many requests have been sent, and have not left.
func (w *Window) InFlight() int { return w.inFlight }

// Waiting returns the length of the queue.
func (w *Window) Waiting() int { return w.line.Len() + w.backlogged }

// advance brings all up to date that time alone changes.
func (w *Window) advance(now time.Duration) {
	for len(w.sent) > 0 && (w.sent[0].stage != counted || now-w.sent[0].sentAt >= countedFor) {
		if w.sent[0].stage == counted {
			w.uncount(w.sent[0])
		}
		w.sent[0], w.sent = nil, w.sent[1:]
	}
	w.demand.Update(now, w.Waiting())
	w.advanceTrial(now)
	w.limit.leastRate = leastShare * w.demand.Best()
	if w.demand.IsWasteful() || w.IsOverloaded() {
		w.limit.strictUntil = now + strictFor
	}
	// Once requests are refused, their retries look like a rise too, and would explain a slower app for good.
	if !w.demand.IsTooHigh() {
		w.bearableAt = now
	}
	isStillSurging := w.demand.IsSurging() && now < min(w.limit.explainedUntil, w.bearableAt+longestExplained)
	isExplained := w.demand.IsRising() && !w.demand.IsTooHigh() || isStillSurging
	if isExplained && w.limit.rate >= explainedShare*w.demand.Best() {
		w.limit.explainedUntil = now + strictFor
	}
	if w.Waiting() > 0 {
		w.neededAt = now
	}
	if w.isOn && (now-w.neededAt >= calmAfter || now-max(w.provenAt, w.limit.queuedAt) >= silentAfter) {
		w.Lift()
	}
}

// Lift lets all requests go, at the next [Window.Tick].
func (w *Window) Lift() { w.isOn, w.leavers = false, nil }

// IsPilingUp reports whether much work is in flight, and a service that was answering promptly has just stopped.
// One that takes longer is left out, since each trip that a window adds would cost it much.
func (w *Window) IsPilingUp(now time.Duration) bool {
	silence := now - w.limit.answeredAt
	isKnownToBeQuick := w.limit.answeredAt >= knownAfter && w.limit.ownTime < longDelay
	isMuchWork := w.inFlight >= manyRequests/8 && time.Duration(w.inFlight)*w.limit.usualWork >= longDelay
	hasJustStopped := longDelay < silence && silence < silentAfter
	return !w.isOn && (w.inFlight >= manyRequests || isMuchWork) && isKnownToBeQuick && hasJustStopped
}

// ExpectBacklog turns the window on, so that the requests of an outage do not all reach the next primary at once.
func (w *Window) ExpectBacklog(now time.Duration) {
	w.turnOn(now)
	w.demand.Excuse(now)
	w.limit.strictUntil, w.limit.explainedUntil = now+strictFor, now+strictFor
}

func (w *Window) hasRoom(now time.Duration, client string) bool {
	if !w.isOn {
		return true
	}
	if w.IsBesideFlood(now, client) {
		return w.hasRoomBesideFlood(now, client)
	}
	allowed := w.allowedFor(now, client)
	if (w.line.Len() == 0 || w.counted == 0) && w.isOpen(now, allowed) {
		return true
	}
	return w.line.Serving(client) < w.counted && w.line.FitsShare(client, allowed)
}

func (w *Window) hasRoomBesideFlood(now time.Duration, client string) bool {
	return w.IsBesideFlood(now, client) && w.counted-w.line.Serving(w.flood.Client()) < w.allowedFor(now, client)
}

func (w *Window) isOpen(now time.Duration, allowed int) bool {
	return !w.isOn || w.counted < allowed && now >= w.pausedUntil
}

// allowedFor returns the size of the window for a client's fresh requests.
func (w *Window) allowedFor(now time.Duration, client string) int {
	delay := w.limit.freshDelay()
	if w.flood.IsFrom(now, client) {
		delay = w.limit.backlogDelay()
	} else if w.flood.Exists(now) {
		each := min(w.limit.ownTime, 2*besideFlood) + besideFlood
		if now-w.onAt >= strictFor/2 { // The flood's own queue has gone, so any inflation is the others' doing.
			each = min(each, w.limit.ownTime-w.limit.inflation+besideFlood)
		}
		return max(int(max(w.limit.rate, w.demand.Best())*each.Seconds()), manyRequests)
	}
	return w.limit.size(now, delay+w.leeway(), w.demand.IsTooHigh())
}

func (w *Window) takesBacklog(now time.Duration, oldest *Request) bool {
	if now-oldest.place.Arrived >= overdueAfter {
		return w.isOpen(now, w.allowedFor(now, oldest.place.Client))
	}
	return w.line.Len() == 0 && w.isOpen(now, w.limit.size(now, w.limit.backlogDelay()+w.leeway(), false))
}

// leeway is the further delay that is accepted while the queue does not shrink, in case it is the window that keeps the
// service from working. It may be a delay that no smaller window would shorten.
func (w *Window) leeway() time.Duration {
	most := mostLeeway
	if w.demand.IsWasteful() {
		most = 0
	} else if w.demand.IsImpatient() {
		most = impatientLeeway
	}
	return min(max(w.demand.Standing()-leewayAfter, 0)/leewayShare, most)
}

func (w *Window) oldestBacklogged() *Request {
	for len(w.backlog) > 0 && w.backlog[0].stage != backlogged {
		w.backlog[0], w.backlog = nil, w.backlog[1:]
	}
	if len(w.backlog) == 0 {
		return nil
	}
	return w.backlog[0]
}

// newestBacklogged needs a backlog.
func (w *Window) newestBacklogged() *Request {
	for last := len(w.backlog) - 1; w.backlog[last].stage != backlogged; last-- {
		w.backlog[last], w.backlog = nil, w.backlog[:last]
	}
	return w.backlog[len(w.backlog)-1]
}

// staleAt returns when the oldest fresh request is so no longer.
func (w *Window) staleAt() time.Duration {
	if w.backlogged > 0 {
		return w.line.Oldest().Arrived + briefWait
	}
	return w.line.Oldest().Arrived + freshFor
}

func (w *Window) join(now time.Duration, r *Request) {
	r.stage, w.neededAt = fresh, now
	w.line.Join(&r.place)
}

func (w *Window) setBack(now time.Duration, r *Request) {
	switch {
	case w.hasRoom(now, r.place.Client): // It has only waited behind a flood.
		w.send(now, r)
		r.Tell(true)
	case w.isRefusing():
		w.turnAway(now, r)
	default:
		w.line.Leave(&r.place)
		w.backlogOne(r)
	}
}

func (w *Window) backlogOne(r *Request) {
	r.stage, w.backlog = backlogged, append(w.backlog, r)
	w.backlogged++
}

func (w *Window) turnAway(now time.Duration, r *Request) {
	w.remove(r)
	w.demand.Refuse()
	r.Tell(false)
}

func (w *Window) send(now time.Duration, r *Request) {
	if r.stage == backlogged {
		w.backlogged--
	}
	w.line.Serve(&r.place)
	r.stage, r.sentAt, w.sent = counted, now, append(w.sent, r)
	w.counted++
	w.inFlight++
}

func (w *Window) uncount(r *Request) {
	w.line.Done(&r.place)
	r.stage = uncounted
	w.counted--
}
