// Package demand tells an overload from a backlog, for a queue at a gateway or in front of an app.
//
// A backlog passes: it follows a stall, a burst, a cold start or a busy host, and refusals would fail clients for
// nothing. An overload does not, and its excess should be refused at once. A queue is an overload in two cases.
//
//   - Demand has risen: for half a second, requests have come faster than the service has lately answered them at its
//     best. A burst counts only for as long as it lasts, whatever its size.
//   - The service has become slower for good: the queue has not shrunk for seconds, and is too long to be served in
//     time, or its clients keep leaving it.
//
// An overload is over as soon as demand has fallen again, however lately a request was refused.
//
// The package is pure, and nothing in it is safe for concurrent use. Times are on a monotonic clock that starts with
// the queue.
package demand

import (
	"math"
	"time"
)

const (
	// MaxWait is how long a request may wait in a backlog. It must outlast a failover's.
	MaxWait = 10 * time.Second
	// WarmUp is how long a service that has just started or stood still may be slower than its load.
	WarmUp = 4 * time.Second
)

const (
	// Rates are compared at each interval, and the queue's length at each period.
	interval, period = 100 * time.Millisecond, 500 * time.Millisecond
	// In an overload an interval also needs leastAnswers, so that a slow service's does not end by chance.
	leastAnswers = 6
	// The present rate is averaged over presentMemory, and the usual one over usualMemory.
	presentMemory, usualMemory = 400 * time.Millisecond, 1500 * time.Millisecond
	// The best rate is the highest usual one, of which half lapses in bestHalfLife.
	bestHalfLife = time.Minute
	// Demand has risen once it has been beyond slack times the best rate for risenAfter. It is rising from risingAfter.
	slack, risingAfter, risenAfter = 1.1, 300 * time.Millisecond, 500 * time.Millisecond
	// An interval counts in full if its excess is fullExcess of what was expected, and chanceExcess requests.
	fullExcess, chanceExcess = 0.4, 2
	// A service whose rate has grown by warming in an interval has yet to show what it can do.
	warming = 1.1
	// A service's best rate says nothing until it has been answering for provenAfter.
	provenAfter = 2 * time.Second
	// A queue stands unless leastDrain of the service's work goes towards shortening it.
	leastDrain = 0.05
	// One that has stood for leastStanding is an overload if it holds mostWork, and after longestStanding in any case.
	leastStanding, mostWork, longestStanding = 2 * time.Second, MaxWait / 2, 3 * MaxWait
	// For waryFor after an overload, leastStanding is enough, and any standing if clients are leaving.
	waryFor = 20 * time.Second
	// Clients are impatient if one leaves for every answersPerLeaver, and not just a few do.
	answersPerLeaver, leastLeavers = 20, 3
)

// counts are the requests of some time. Of those that left, abandoned had already been sent on.
type counts struct {
	began                                       time.Duration
	arrived, answered, refused, left, abandoned int
}

// Judge follows one queue. The zero value knows nothing of its service, and is ready.
type Judge struct {
	isTooHigh bool
	// These are in requests a second. All but offered count answers.
	offered, present, usual, best float64
	// risen is for how long requests have lately come faster than the best rate, and behind than their answers.
	risen, behind time.Duration
	// standing is for how long the queue has lately not been shrinking.
	standing                time.Duration
	excusedUntil, waryUntil time.Duration
	// isProven is set once the service has warmed up and caught up. Until then its best rate says little.
	isProven bool

	thisInterval, thisPeriod, lastPeriod counts
	// wasEmpty is of the present interval, and lastWaiting is of the last period's end.
	wasEmpty    bool
	lastWaiting int
}

// Arrive counts a request, whatever becomes of it.
func (j *Judge) Arrive() { j.thisInterval.arrived++ }

// Answer counts one that has been served.
func (j *Judge) Answer() { j.thisInterval.answered++ }

// Refuse counts one that has been refused.
func (j *Judge) Refuse() { j.thisInterval.refused++ }

// Leave counts one whose client has left, and will be back. wasSent says that work on it has been wasted.
func (j *Judge) Leave(wasSent bool) {
	j.thisInterval.left++
	if wasSent {
		j.thisInterval.abandoned++
	}
}

// Excuse notes that the service has stood still and may be cold, so that for a while no queue is an overload.
func (j *Judge) Excuse(now time.Duration) {
	j.isTooHigh, j.risen, j.standing, j.excusedUntil = false, 0, 0, now+WarmUp
	j.isProven, j.waryUntil = false, 0
}

// Overrule declares an overload on other evidence. It ends like any other.
func (j *Judge) Overrule() { j.isTooHigh, j.risen, j.standing = true, risenAfter, 0 }

// Acquit ends an overload on other evidence.
func (j *Judge) Acquit() { j.isTooHigh, j.risen, j.waryUntil = false, 0, 0 }

// IsTooHigh reports whether there is an overload.
func (j *Judge) IsTooHigh() bool { return j.isTooHigh }

// IsRising reports whether requests have begun to come faster than the service is known to answer them.
func (j *Judge) IsRising() bool { return j.risen >= risingAfter }

// IsSurging reports whether far more requests are coming than that, if only for a moment.
func (j *Judge) IsSurging() bool { return j.offered > (slack+fullExcess)*max(j.best, j.present) }

// IsBehind reports whether answers keep coming more slowly than requests. A delay that has only become longer does not
// cause that, and a queue that grows does, wherever it is.
func (j *Judge) IsBehind() bool { return j.behind >= risingAfter }

// IsImpatient reports whether clients were leaving in the last period.
func (j *Judge) IsImpatient() bool { return j.lastPeriod.isMany(j.lastPeriod.left) }

// IsWasteful reports whether they were leaving requests that had been sent on.
func (j *Judge) IsWasteful() bool { return j.lastPeriod.isMany(j.lastPeriod.abandoned) }

func (c counts) isMany(leavers int) bool {
	return leavers >= leastLeavers && leavers*answersPerLeaver > c.answered
}

// Standing returns for how long the queue has not been shrinking, though the service works.
func (j *Judge) Standing() time.Duration { return j.standing }

// Offered returns the present rate of requests, in a second.
func (j *Judge) Offered() float64 { return j.offered }

// Best returns about the highest rate at which the service has lately answered.
func (j *Judge) Best() float64 { return j.best }

// Owed returns the rate that the service should be given room for while it is slow. That is its best, once it has one.
func (j *Judge) Owed() float64 {
	if j.isProven || j.IsImpatient() {
		return j.best
	}
	return max(j.best, j.offered)
}

// Update takes the length of the queue. Call it before each event.
func (j *Judge) Update(now time.Duration, waiting int) {
	j.wasEmpty = j.wasEmpty || waiting == 0
	elapsed := now - j.thisInterval.began
	if elapsed < interval || j.isTooHigh && j.thisInterval.answered < leastAnswers && elapsed < 2*period {
		return
	}
	j.endInterval(now, waiting)
	c, p := j.thisInterval, &j.thisPeriod
	p.arrived, p.answered = p.arrived+c.arrived, p.answered+c.answered
	p.left, p.abandoned = p.left+c.left, p.abandoned+c.abandoned
	j.thisInterval, j.wasEmpty = counts{began: now}, false
	if now-p.began >= period {
		j.endPeriod(now, waiting)
		j.thisPeriod, j.lastPeriod, j.lastWaiting = counts{began: now}, *p, waiting
	}
}

func (j *Judge) endInterval(now time.Duration, waiting int) {
	c, before := j.thisInterval, j.present
	elapsed := now - c.began
	average := func(mean *float64, count int, memory time.Duration) {
		*mean += (float64(count)/elapsed.Seconds() - *mean) * min(float64(elapsed)/float64(min(memory, now)), 1)
	}
	average(&j.offered, c.arrived, presentMemory)
	average(&j.present, c.answered, presentMemory)
	average(&j.usual, c.answered, usualMemory)
	j.best = max(j.usual, j.best*math.Exp2(-float64(elapsed)/float64(bestHalfLife)))

	if c.answered > 0 {
		j.behind = within(j.behind + c.excess(elapsed, float64(c.answered)*(1+leastDrain)))
	}
	carried := max(j.best, j.present) * elapsed.Seconds()
	isWarming := j.present > warming*max(before, j.best) && c.answered >= 2*leastAnswers
	if !j.isProven && j.wasEmpty && now >= max(j.excusedUntil, provenAfter) { // It has caught up with what it is asked.
		j.isProven, j.best = true, max(j.best, min(j.offered, (slack+fullExcess)*j.best))
	}
	switch {
	case j.isTooHigh && j.wasEmpty && c.refused == 0:
		j.risen -= elapsed
	case j.isTooHigh:
		j.risen += c.excess(elapsed, carried)
	case isWarming || !j.isProven:
		j.risen += min(c.excess(elapsed, slack*carried), 0)
	default: // Clients that wait for each answer send more whenever the service is quicker, which is no rise.
		j.risen += c.excess(elapsed, slack*max(carried, float64(c.answered)))
	}
	if elapsed > 2*period && waiting == 0 {
		j.risen = 0
	}
	j.risen = within(j.risen)
	hasQueue := waiting > 0 && c.answered > 0
	j.isTooHigh = j.isTooHigh && j.risen > 0 || j.risen == risenAfter && hasQueue
	if j.isTooHigh {
		j.waryUntil = now + waryFor
	}
}

func within(d time.Duration) time.Duration { return min(max(d, 0), risenAfter) }

// excess returns for how much of an interval more requests came than were expected, or below zero if fewer came.
// It leaves out those that make up for one that was left.
func (c counts) excess(elapsed time.Duration, expected float64) time.Duration {
	share := (float64(c.arrived-c.left) - expected) / (fullExcess*expected + chanceExcess)
	if share > 0 {
		return time.Duration(min(share, 1) * float64(interval))
	}
	return time.Duration(max(share, -1) * float64(elapsed))
}

func (j *Judge) endPeriod(now time.Duration, waiting int) {
	c := j.thisPeriod
	isDeserted := c.isMany(c.left) && 2*c.left > c.answered
	isShrinking := float64(j.lastWaiting-waiting) > leastDrain*float64(c.answered)
	switch {
	case j.isTooHigh:
		j.standing = 0
	case c.answered == 0 && !c.isMany(c.abandoned):
		if j.standing == 0 && c.arrived >= leastAnswers { // The service stands still, or is being woken.
			j.risen, j.isProven, j.excusedUntil = 0, false, max(j.excusedUntil, now+provenAfter)
		}
	case waiting == 0:
		j.standing = 0
	case isShrinking:
		j.standing = max(j.standing-period/2, 0)
	default:
		j.standing += period
	}
	isTooLong := float64(waiting) > max(j.present, j.best/2)*mostWork.Seconds()
	isHarmful := isDeserted || isTooLong || now < j.waryUntil
	// One that stood while the service was cold may be shrinking by the time that it is judged.
	isHopeless := j.standing >= leastStanding && isHarmful && !isShrinking || j.standing >= longestStanding
	switch {
	case now < j.excusedUntil:
	case isHopeless:
		j.Overrule()
		j.best = j.usual
	case j.standing > 0 && now < j.waryUntil && c.isMany(c.left): // An overload's last retries would start a storm.
		j.Overrule()
	}
}
