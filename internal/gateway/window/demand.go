package window

import "time"

const (
	period = 500 * time.Millisecond
	// Demand has risen once it has brought risenBy of the service's work beyond demandSlack times its best rate.
	demandSlack, risenBy = 1.1, 750 * time.Millisecond
	// The best rate falls by half in a minute. It counts only if it has been measured over provenAfter.
	bestDecay, provenAfter = 0.994, 2 * time.Second
	// The usual rate is averaged over usualPeriods.
	usualPeriods = 3
	// A backlog is an overload too once it is mostWork for the service, or has lasted for longestBacklog.
	mostWork, longestBacklog = MaxWait / 2, 3 * MaxWait
	// A backlog that takes less than leastDrain of the service's work is not shrinking.
	leastDrain = 0.05
	// A service whose rate passes its best by warming has yet to show what it can do.
	warming = 1.15
	// Work is being wasted once one request is abandoned for every answersPerAbandoned, and not just a few are.
	answersPerAbandoned, leastAbandoned = 20, 3
	// For failoverTime after an outage has begun, its retries are no sign that demand has risen.
	failoverTime = 3 * time.Second
	// An overload is over when nothing has been refused for overAfter.
	overAfter = 2 * time.Second
)

// demand tells an overload from a backlog. A backlog shrinks. Or it grows only because the service is slower than it
// lately was, which passes, while refusals would fail clients for nothing.
type demand struct {
	isTooHigh bool
	refusedAt time.Duration
	// isImpatient says that clients were leaving in the last period.
	isImpatient bool
	// perAnswer is the last period's arrivals for each answer.
	perAnswer float64

	// usual is a moving average of the rate of answers, and best about its highest recent value. Answers
	// have been coming for answeredFor.
	usual, best float64
	answeredFor time.Duration
	hasProof    bool
	// Until excusedUntil, the retries of an outage are expected.
	excusedUntil time.Duration
	// Until coldUntil, the service has only just come back, so its rate does not show how long a backlog will take.
	coldUntil time.Duration
	// excess is the work that has come beyond the best rate while the queue has not been shrinking.
	excess  time.Duration
	emptyAt time.Duration

	// The present period, and the end of the last.
	began             time.Duration
	arrivals, answers int
	// abandoned counts the requests whose clients left while they were in flight, and cancelled while they waited.
	abandoned, cancelled int
	lastWaiting          int
	lastRate             float64
}

// beginHolding notes that the window has been turned on.
func (d *demand) beginHolding(now time.Duration) {
	d.hasProof, d.excess, d.emptyAt = d.answeredFor >= provenAfter, 0, now
}

// trend is what a period says of the window's size.
type trend int

const (
	steady trend = iota
	// wasteful is a period in which clients have left requests that were in flight.
	wasteful
	// fallingBehind is one in which they have not, and the window has kept more out than it has made up for.
	fallingBehind
)

// judge ends the period if it is time. presentRate is that of answers, but for stalls.
func (d *demand) judge(now time.Duration, waiting int, presentRate float64) (t trend) {
	if waiting == 0 {
		d.emptyAt = now
	}
	elapsed := now - d.began
	if elapsed < period {
		return steady
	}
	rate, offered := float64(d.answers)/elapsed.Seconds(), float64(d.arrivals)/elapsed.Seconds()
	isWarming := rate >= warming*max(d.lastRate, d.best)
	d.usual += (rate - d.usual) / usualPeriods
	d.best = max(d.usual, bestDecay*d.best)
	// A request whose client has left will be back.
	isBehind := waiting > 0 && float64(d.lastWaiting-waiting-d.cancelled) <= leastDrain*float64(d.answers)
	isDeserted := d.abandoned >= leastSamples && 2*d.abandoned > d.answers
	switch {
	case !isBehind:
		d.excess /= 2
	case isDeserted || d.answers > 0 && !isWarming:
		t = fallingBehind
		d.weigh(now, offered, rate, float64(waiting)/max(presentRate, d.best/2, 1))
	}
	if d.abandoned >= leastAbandoned && d.abandoned*answersPerAbandoned > d.answers {
		t = wasteful
	}
	d.isImpatient = (d.abandoned+d.cancelled)*answersPerAbandoned > d.answers
	d.isTooHigh = d.isTooHigh && now-d.refusedAt < overAfter
	if d.answers > 0 {
		d.answeredFor += min(elapsed, provenAfter)
	} else if waiting > 0 && !isDeserted {
		d.coldUntil = now + failoverTime
	}
	d.perAnswer = float64(d.arrivals) / float64(max(d.answers, 1))
	d.began, d.lastWaiting, d.lastRate = now, waiting, rate
	d.arrivals, d.answers, d.abandoned, d.cancelled = 0, 0, 0, 0
	return t
}

// weigh takes a period in which the queue has not shrunk, and at whose end it holds so many seconds of work.
func (d *demand) weigh(now time.Duration, offered, rate, workSeconds float64) {
	lasted := now - d.emptyAt
	// A service that has only just begun may be cold. That is waited out, unless its clients do not wait.
	if now >= d.excusedUntil && (d.hasProof || d.isImpatient && lasted >= failoverTime) {
		d.excess = max(d.excess+time.Duration((offered/max(d.best, rate, 1)-demandSlack)*float64(period)), 0)
	}
	isTooLong := lasted >= provenAfter && now >= d.coldUntil && workSeconds > mostWork.Seconds()
	if d.excess >= risenBy || lasted >= longestBacklog || isTooLong {
		d.isTooHigh, d.refusedAt, d.excess, d.emptyAt = true, now, 0, now
	}
}
