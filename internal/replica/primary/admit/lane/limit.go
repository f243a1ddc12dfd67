package lane

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// usualLimit is the limit of an app of which nothing is known, and of one that gets
	// through that many requests in harmlessTime, for which a lower one would gain nothing.
	usualLimit   = 32
	harmlessTime = 40 * time.Millisecond
	minLimit     = 2
	// MaxRunning bounds the requests inside the app, whether or not they count towards the limit.
	MaxRunning = 1024
	// slowestGuess is how long each request is taken to need, before any has been seen.
	slowestGuess = 400 * time.Millisecond
	// An app that is full and finishes nothing is given one more request after a time between these.
	minProbeGap, maxProbeGap = 200 * time.Millisecond, 2 * time.Second

	// A round lasts for interval at least. The gap between responses is averaged over leastSamples.
	interval, leastSamples = 100 * time.Millisecond, 6
	// A round has this many responses, the limit changes by this factor, and it rests for this many rounds.
	roundAnswers = 128
	step         = 1.5
	restRounds   = 8
)

// limit finds how many requests an app can usefully work on at once, by experiment.
//
// While requests wait for it, the limit changes after each round. If the app's throughput
// changes with it, requests run side by side, and the limit rises. If not, they only queue
// inside the app, and the limit falls. Once it has been both too low and too high, it rests in between.
//
// A request that a much later one has overtaken, such as a long poll, is an outlier.
// It does not count towards the limit, so that it cannot keep others out.
type limit[T any] struct {
	allowed  int
	deadline time.Duration
	// parallel is set once more requests have been seen to raise throughput. Until then the limit falls in larger steps.
	parallel bool
	// fellTooFar is set from a fall that cost throughput until the next rest, which lasts for rest more rounds.
	fellTooFar bool
	rest       int
	// bestTime is about the least mean time in the app of any recent round.
	bestTime time.Duration
	// idleTime is about the least mean time in the app, in rounds in which no request had to wait for it.
	idleTime time.Duration

	running []*Ticket[T] // oldest first
	// Requests that were admitted before outliersBefore are outliers.
	outliersBefore time.Duration
	// usualTime and usualGap are moving averages of the time in the app, and between responses.
	usualTime, usualGap time.Duration
	answers             int
	// busySince is when the app last finished a request or was given its only one.
	busySince time.Duration
	// finishedAt is when it last finished any, counted or not.
	finishedAt time.Duration

	round, lastRound round
}

// round measures the app under one limit.
type round struct {
	// settling is how many responses are still to be ignored, because their requests ran under the last limit.
	settling int
	answers  int
	// busy is the time that the app took for those responses, and work is the time
	// that each request spent in the app meanwhile, added up.
	busy, work time.Duration
	fastest    time.Duration
	// reached is set once a request has had to wait for room.
	reached bool
	// seemsParallel says that its throughput changed with the limit, and the time in the app did not rise.
	seemsParallel bool
}

func (r round) meanTime() time.Duration { return r.work / time.Duration(r.answers) }
func (r round) throughput() float64     { return float64(r.answers) / r.busy.Seconds() }
func (r round) concurrency() float64    { return float64(r.work) / float64(r.busy) }

// complete reports whether a round has measured enough. A slow app is judged on fewer responses.
// Those of an app that runs many at once come in waves, and a round must span two.
func (r round) complete(allowed int) bool {
	waves := 1 + min(float64(allowed)/(2*usualLimit), 1)
	return float64(r.answers) >= waves*float64(allowed) && r.busy >= interval && (r.answers >= roundAnswers || r.busy >= 5*interval)
}

func newLimit[T any](deadline time.Duration) limit[T] {
	allowed := min(max(int(deadline/slowestGuess), minLimit), usualLimit)
	return limit[T]{allowed: allowed, deadline: deadline}
}

func (l *limit[T]) counted() int {
	return len(l.running) - sort.Search(len(l.running), func(i int) bool { return l.running[i].AdmittedAt >= l.outliersBefore })
}

func (l *limit[T]) hasRoom() bool { return len(l.running) < MaxRunning && l.counted() < l.allowed }

// probeAt returns when one request may go beyond the limit, to see whether it can pass the others.
func (l *limit[T]) probeAt() time.Duration {
	if len(l.running) == 0 || len(l.running) >= MaxRunning {
		return Never
	}
	return max(l.busySince, l.running[len(l.running)-1].AdmittedAt) + min(max(2*l.usualGap, minProbeGap), maxProbeGap)
}

func (l *limit[T]) admit(now time.Duration, t *Ticket[T]) {
	if l.counted() == 0 {
		l.busySince = now
	}
	t.AdmittedAt, l.running = now, append(l.running, t)
}

func (l *limit[T]) remove(t *Ticket[T]) {
	i := slices.Index(l.running, t)
	l.running = slices.Delete(l.running, i, i+1)
}

// overtakenBy is how much later than an outlier the request that overtakes it was admitted.
func (l *limit[T]) overtakenBy() time.Duration { return 4*l.usualTime + interval }

// passed notes a response, whether or not its request counted.
func (l *limit[T]) passed(now time.Duration, t *Ticket[T]) {
	l.finishedAt, l.outliersBefore = now, max(l.outliersBefore, t.AdmittedAt-l.overtakenBy())
}

func (l *limit[T]) finished(now time.Duration, t *Ticket[T], bearableTime time.Duration) {
	gap, beside, overtaken := now-l.busySince, l.counted(), l.overtakenBy()
	l.remove(t)
	l.passed(now, t)
	l.answers, l.busySince = min(l.answers+1, roundAnswers), now
	l.usualTime += (min(now-t.AdmittedAt, 2*overtaken) - l.usualTime) / time.Duration(l.answers)
	l.usualGap += (gap - l.usualGap) / leastSamples

	r := &l.round
	r.fastest = min(cmp.Or(r.fastest, Never), now-t.AdmittedAt+1)
	if r.settling > 0 {
		r.settling--
		return
	}
	r.answers, r.busy, r.work = r.answers+1, r.busy+gap, r.work+gap*time.Duration(max(beside, 1))
	if r.complete(l.allowed) {
		before := l.allowed
		l.adjust(bearableTime)
		l.round, l.lastRound = (round{}), l.round
		if l.allowed != before {
			l.round.settling = before
		}
	}
}

// adjust sets the limit for the next round.
func (l *limit[T]) adjust(bearableTime time.Duration) {
	r, next := l.round, float64(l.allowed)
	gain, fell := r.gainOver(l.lastRound)
	least := max(min(r.throughput()*harmlessTime.Seconds(), usualLimit), minLimit)
	meanTime := r.meanTime()
	l.bestTime = min(cmp.Or(l.bestTime, meanTime), meanTime)
	l.parallel = l.parallel || gain > 0.8
	switch gains := gain >= 0.3; {
	case meanTime > l.deadline/3:
		next = min(next, r.concurrency()/2)
	case !r.reached:
		next, l.bestTime = min(next, max(2*r.concurrency(), usualLimit)), meanTime
		l.idleTime = min(meanTime, cmp.Or(l.idleTime+l.idleTime/restRounds, meanTime))
	case meanTime < l.idleTime+l.idleTime/4: // Nothing queues inside the app, whatever an experiment has seemed to show.
		next, l.rest = step*next, 0
	case l.rest > 0:
		l.rest--
	case gains && fell:
		next, l.fellTooFar, l.bestTime = step*next, true, min(meanTime, 2*l.bestTime)
	case !gains || meanTime > 2*l.bestTime: // The second keeps chance gains from adding up.
		next /= step
		if !gains && (fell || meanTime > 2*l.bestTime) && !l.parallel {
			next = max(next/step/step, min(next, r.throughput()*OverloadWait.Seconds()))
		}
		if next <= least || l.fellTooFar {
			l.rest, l.fellTooFar, l.bestTime = restRounds, false, meanTime
		}
	case gain > 0.8:
		next *= 2
	default:
		next *= step
	}
	if l.idleTime > 0 && meanTime > l.idleTime+l.idleTime/2 {
		next = l.besideQueue(next, gain)
	}
	if meanTime < min(bearableTime, l.deadline/3) {
		least = max(least, float64(min(l.allowed, usualLimit)))
		if next < float64(l.allowed) && least >= float64(l.allowed) { // It may not fall, so it must be able to try a rise.
			l.bestTime = meanTime
		}
	}
	l.allowed = int(math.Round(min(max(next, least), MaxRunning)))
}

// besideQueue takes the next limit after a round that was much slower than the idle app. Unless the app itself has
// become slower, requests queue inside it, and a large step would only lengthen that.
func (l *limit[T]) besideQueue(next, gain float64) float64 {
	took := l.round.meanTime()
	l.round.seemsParallel = gain > 0.8 && took < l.lastRound.meanTime()*6/5
	if l.round.seemsParallel && l.lastRound.seemsParallel { // So small a step often seems to gain by chance.
		l.idleTime = took
		return next
	}
	return min(next, float64(l.allowed)*6/5)
}

// makeRoomFor raises the limit to what a rate needs while requests take as long as they now do. Experiments cannot find
// that on a starved host, whose speed changes by more than theirs. The app gets no more than it can soon finish.
func (l *limit[T]) makeRoomFor(rate float64) {
	needed := int(step * rate * l.usualTime.Seconds())
	finishedSoon := int(min(slowdownTimeInApp, l.deadline/10) / max(l.usualGap, 1))
	l.allowed = max(l.allowed, min(needed, finishedSoon, 8*usualLimit))
}

// gainOver estimates how throughput depends on the number of requests in the app, where one
// means in proportion and zero not at all. It also reports whether that number has fallen.
func (r round) gainOver(last round) (gain float64, fell bool) {
	change := math.Log(r.concurrency() / last.concurrency())
	switch {
	case last.answers > 0 && math.Abs(change) > 0.1:
		return math.Log(r.throughput()/last.throughput()) / change, change < 0
	case r.meanTime() > 4*max(min(r.fastest, cmp.Or(last.fastest, Never)), interval):
		return 0, false // There is nothing to compare, but long times beside short ones suggest a queue.
	}
	return 0.5, false
}

func (l *limit[T]) restart() {
	l.allowed, l.usualGap, l.rest = 1, maxProbeGap/4, 0
	l.round, l.lastRound = round{}, round{}
}
