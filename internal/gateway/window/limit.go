package window

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A round lasts for roundTime and leastSamples, or for longestRound. It keeps mostSamples delays.
	roundTime, longestRound   = 100 * time.Millisecond, time.Second
	leastSamples, mostSamples = 8, 32
	// There is a queue beyond the gateway once three answers in four have had a longDelay, for two rounds in a row.
	longDelay = 150 * time.Millisecond
	// targetDelay is the queue that a window allows there, so that the service never waits for work.
	targetDelay = 80 * time.Millisecond
	// A backlog may fill only one part in backlogShare of that.
	backlogShare = 3
	// Fewer than manyRequests in flight seldom harm anybody, and a window is at least half as large. Once there is
	// evidence of harm, it may be as small as fewRequests.
	manyRequests, fewRequests = 64, 2
	// Clients that leave show a queue only if no answer has been prompt for abandonedAfter. They may be polling.
	abandonedAfter = 3 * time.Second
	// strictFor follows a time in which clients have left or were refused. It outlasts their retries.
	strictFor = 5 * time.Second
	// The least rate is leastShare of the best that the service has lately shown.
	leastShare = 0.7
	// memory is the time over which the rate is averaged.
	memory = 400 * time.Millisecond
	// The ceiling falls by perRefusal and rises by perAnswer, so it is steady when one request in twelve is refused.
	perRefusal, perAnswer = 0.5, 0.04
	// A request that does not queue is guessed to take firstBesideApp outside the app.
	firstBesideApp = 20 * time.Millisecond
	// The usual work falls over quickRounds, and rises over slowRounds.
	quickRounds, slowRounds = 4, 128
)

// Fate is what became of a request that was sent.
type Fate int

const (
	// Failed says nothing of the load.
	Failed Fate = iota
	// Answered is by the app.
	Answered
	// Refused is by a member, as overloaded.
	Refused
	// Abandoned is by its client, while the service had a working primary.
	Abandoned
)

// Outcome is the record of load that one request brings back.
type Outcome struct {
	Fate Fate
	// Took is the time of its last attempt, of which Queue was a wait in a member's queue. No smaller window would
	// have shortened Fixed, which is the distance and the commit. The rest is its work: the app, and whatever else.
	Took, Fixed, Queue time.Duration
	// App is the part of that work which was the app's.
	App time.Duration
	// IsUnderPressure says that the member's node or the gateway's is short of CPU.
	IsUnderPressure bool
	// IsCrowding says that the gateway's node is far behind, and that this window is among the cause.
	IsCrowding bool
}

// limit sizes the window by Little's law: the rate of answers, times what each may take.
//
// While the delay is below its target, the window so comes out larger than what is in flight, and above it smaller.
type limit struct {
	// rate is in answers a second, and ownTime is the mean time of a request outside any member's queue.
	rate    float64
	ownTime time.Duration
	// leastRate is taken for the rate if that is less. A delay may come from the retries of those that the window keeps
	// out, and would otherwise close it.
	leastRate float64
	// Requests also queue unseen: inside the app, for a processor, or on a link. usualWork is what their work takes
	// without that, and inflation is the rest. It counts as delay only while there is other evidence of a queue, since
	// it may as well come from a further quorum or a slow server that the app calls.
	usualWork, inflation time.Duration
	// unqueuedWork is a guess at the usual work from the app's time. It is zero once a node has had CPU to spare.
	unqueuedWork time.Duration
	// Until explainedUntil, an outage's backlog or a rise in demand explains the inflation.
	explainedUntil time.Duration
	// Until strictUntil, clients that have left or were refused are such evidence.
	strictUntil time.Duration
	// stuck is how many requests in flight the answers do not account for, such as polls that their clients will leave.
	stuck float64

	lateRounds            int
	hadAnswers            bool
	answeredAt, promptAt  time.Duration
	isCrowding, isSurging bool
	// queuedAt is when a round last showed any queue. Without one, a window that is full holds only long polls.
	queuedAt time.Duration
	// ceiling, unless it is zero, is about what members have shown that they take without refusing.
	ceiling   float64
	refusedAt time.Duration

	round round
}

type round struct {
	began, sampledAt time.Duration
	// busy leaves out most of any long gap between samples, so that a stall does not lower the rate.
	busy             time.Duration
	answers, samples int
	isUnderPressure  bool
	// These are sums over the answers.
	own, work, app, inflation, delay time.Duration
	inFlight                         int
	delays                           [mostSamples]time.Duration
}

// note takes an outcome, beside which so many requests count as in flight.
// It reports whether that completes the proof of a queue.
func (l *limit) note(now time.Duration, o Outcome, inFlight int, isCalm bool) bool {
	r, delay := &l.round, o.Took
	switch {
	case o.Fate == Answered:
		delay = l.noteAnswer(now, o, inFlight)
	case o.Fate != Abandoned, o.Took < longDelay, now-l.promptAt < abandonedAfter:
		return false
	}
	r.delays[r.samples%mostSamples], l.isCrowding = delay, o.IsCrowding
	r.samples, r.busy, r.sampledAt = r.samples+1, r.busy+min(now-r.sampledAt, 2*roundTime), now
	if r.busy < roundTime || r.samples < leastSamples && now-r.began < longestRound {
		return false
	}
	l.endRound(now, isCalm)
	l.round = round{began: now, sampledAt: now}
	return l.lateRounds >= 2
}

// noteAnswer returns the answer's delay, inflation included.
func (l *limit) noteAnswer(now time.Duration, o Outcome, inFlight int) time.Duration {
	r, delay, own := &l.round, min(o.Queue, countedFor), min(o.Took-o.Queue, countedFor)
	work := max(own-o.Fixed, 1)
	if o.App >= countedFor { // A long poll waits for news, and not in a queue.
		work = max(min(o.Took-o.Queue-o.App, countedFor)-o.Fixed, 1)
	}
	r.answers, r.inFlight = r.answers+1, r.inFlight+inFlight
	r.own, r.work, r.delay = r.own+own, r.work+work, r.delay+delay
	r.app += min(o.App, work)
	r.isUnderPressure = r.isUnderPressure || o.IsUnderPressure
	if l.usualWork > 0 && (o.IsUnderPressure || now < l.strictUntil) {
		r.inflation += work - l.usualWork
		delay += max(work-l.usualWork, 0)
	}
	if l.ceiling > 0 && l.ceiling <= 2*float64(inFlight+1) { // One that is not reached earns nothing.
		l.ceiling += perAnswer
		if now-l.refusedAt > calmAfter/2 {
			l.ceiling += perRefusal
		}
	}
	l.answeredAt = now
	if delay < longDelay {
		l.promptAt = now
	}
	return delay
}

// noteRefusal takes a member's, beside which so many requests count as in flight.
func (l *limit) noteRefusal(now time.Duration, inFlight int) {
	l.ceiling = max(cmp.Or(l.ceiling, float64(inFlight+1))-perRefusal, fewRequests)
	l.refusedAt = now
}

func (l *limit) endRound(now time.Duration, isCalm bool) {
	r := &l.round
	delays := r.delays[:min(r.samples, mostSamples)]
	slices.Sort(delays)
	quartile := delays[len(delays)/4]
	l.lateRounds++
	if l.isSurging && quartile >= longDelay/3 { // By the time that answers are late, seconds of work would have been sent.
		l.lateRounds++
	} else if quartile < longDelay {
		l.lateRounds = 0
	}
	rate, weight := float64(r.answers)/r.busy.Seconds(), min(float64(r.busy)/float64(memory), 1)
	hasRoom := delays[len(delays)*3/4] < l.backlogDelay()
	if !hasRoom {
		l.queuedAt = now
	} else if rate > l.rate { // The service may be able to do far more.
		weight = 1
	}
	l.rate += weight * (rate - l.rate)
	l.stuck, l.hadAnswers = l.stuck/2, r.answers > 0
	if r.answers == 0 {
		return
	}
	n := time.Duration(r.answers)
	l.ownTime += (r.own/n - l.ownTime) / 2
	l.inflation += (max(r.inflation/n, 0) - l.inflation) / 2
	if hasRoom {
		l.stuck = max(float64(r.inFlight)/float64(r.answers)-l.rate*((r.own+r.delay)/n).Seconds(), 0)
	}
	l.learnUsualWork(r.work/n, isCalm)
}

func (l *limit) learnUsualWork(work time.Duration, isCalm bool) {
	// At the least rate the window shrinks no further. Unless CPU is short, it is the app that has become slower.
	isSmallest := l.round.inFlight <= fewRequests*l.round.answers || l.rate < l.leastRate && !l.round.isUnderPressure
	mayRise := l.round.began >= l.explainedUntil
	switch {
	case l.usualWork == 0:
		l.usualWork, l.unqueuedWork = work, l.round.app/time.Duration(l.round.answers)+firstBesideApp
	case work < l.usualWork, isSmallest && !isCalm && mayRise: // No smaller window would shorten it.
		l.usualWork += (work - l.usualWork) / quickRounds
	case isCalm && mayRise:
		l.usualWork += (work - l.usualWork) / slowRounds
	}
	if !l.round.isUnderPressure {
		l.unqueuedWork = 0
	}
}

// noteBehind says that answers keep coming more slowly than requests. If the node has been short of CPU since the first
// of them, as in a crowd's wake, the usual work was learnt from answers that had queued.
func (l *limit) noteBehind() {
	if l.unqueuedWork > 0 {
		l.usualWork, l.unqueuedWork = min(l.usualWork, l.unqueuedWork), 0
	}
}

// freshDelay grows with the distance and the app's own time, or a window would need many such trips to grow.
func (l *limit) freshDelay() time.Duration { return max(targetDelay, (l.ownTime-l.inflation)/4) }

func (l *limit) backlogDelay() time.Duration { return l.freshDelay() / backlogShare }

// size returns the window for a delay.
// The square root of that queue is added, so that gateways with small shares gain on the others.
func (l *limit) size(now, delay time.Duration, isOverloaded bool) int {
	least := manyRequests / 2
	if isOverloaded || l.leastToHold(now) < manyRequests {
		least = fewRequests
	}
	each := l.ownTime - l.inflation + delay
	rate := max(l.rate, l.leastRate)
	size := l.stuck + rate*max(each, delay).Seconds()
	return int(min(max(size+1+math.Sqrt(rate*delay.Seconds()), float64(least)), cmp.Or(l.ceiling, math.Inf(1))))
}

// leastToHold returns how many requests must be in flight for a delay to turn the window on.
func (l *limit) leastToHold(now time.Duration) int {
	switch {
	case l.isCrowding:
		return fewRequests
	case now < l.strictUntil && l.hadAnswers:
		return manyRequests / 8
	}
	return manyRequests
}
