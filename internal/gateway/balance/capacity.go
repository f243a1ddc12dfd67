package balance

import "time"

const (
	// noise is the part of a read's delay that an idle member may have too.
	noise = 3 * time.Millisecond
	// sampleWeight is one read's part in the moving averages of a wait.
	sampleWeight = 1.0 / 8
	// appSamples is over how many reads the app's own time is averaged.
	appSamples = 256
	// appSpread is how many times its usual time the app may take before the rest counts as a wait.
	appSpread = 2
	// Once a member has been left alone for idleAfter, its wait is taken to fall by one part in drainShare of the time
	// that passes. So one that has lost all of its reads gets some back, and the sooner the less it was behind.
	idleAfter, drainShare = 50 * time.Millisecond, 4
	// A member is silent once so many reads in a row have no answer. Fewer may just be slow ones.
	silentReads = 4
	// probeEvery is how often a silent member is sent a read all the same, since those that it has may be long polls.
	probeEvery = 250 * time.Millisecond
	// overloadedWait is what a refusal for overload counts as. It is the longest wait in an overloaded member's queue.
	overloadedWait = 250 * time.Millisecond
)

// capacity measures how quickly a member gets through this gateway's reads.
//
// If reads waited for 20 ms when 40 were in flight, each read in flight costs the next half a millisecond. That holds
// whatever slows the member: its queue, other gateways' reads, a shortage of CPU, or the link.
type capacity struct {
	inFlight int
	// waited and crowd are moving averages of a read's wait, and of how many others were in flight when it was sent.
	waited, crowd float64
	lastWait      time.Duration
	sampledAt     time.Duration

	// appTime is the average of the app's own time, over appCount reads.
	appTime  time.Duration
	appCount int

	// unanswered counts the reads that were sent since the last reply. The first was sent at silentSince.
	unanswered          int
	silentSince, sentAt time.Duration
}

// Ticket is a read in flight. End it with exactly one of its methods Answered, Overloaded, Abandoned and Failed.
type Ticket struct {
	target       *Target
	sent         time.Duration
	trip, usual  time.Duration
	othersFlying int
}

// UsualAppTime returns how long the app takes for a read where it is quickest, given the result for the other members.
// Begin with zero.
func (c *capacity) UsualAppTime(atOthers time.Duration) time.Duration {
	if c.appTime > 0 && (atOthers == 0 || c.appTime < atOthers) {
		return c.appTime
	}
	return atOthers
}

// Send counts a read as in flight to the candidate.
func (c Candidate) Send(now, usual time.Duration) Ticket {
	t := Ticket{target: c.Target, sent: now, trip: c.Trip, usual: usual, othersFlying: c.inFlight}
	wasIdle := c.inFlight == 0 && now-c.sentAt >= probeEvery
	if c.unanswered == 0 || wasIdle {
		c.unanswered, c.silentSince = 0, now
	}
	c.waited = c.drained(now)
	c.inFlight, c.unanswered, c.sentAt = c.inFlight+1, c.unanswered+1, now
	return t
}

// Valid reports whether the ticket came from [Candidate.Send].
func (t Ticket) Valid() bool { return t.target != nil }

// Answered ends a read, given the times that its member says it spent in a queue, in the app and held for a quorum.
func (t Ticket) Answered(now, queue, app, held time.Duration) {
	c := &t.target.capacity
	wait := max(now-t.sent-t.trip-app-held, queue)
	if t.usual > 0 {
		wait += max(app-appSpread*t.usual, 0)
	}
	// One slow read may be a costly one, or have needed a newer version. Two in a row show a queue.
	c.sample(now, t, min(wait, c.lastWait))
	c.lastWait, c.unanswered = wait, 0
	c.appCount = min(c.appCount+1, appSamples)
	c.appTime += (app - c.appTime) / time.Duration(c.appCount)
}

// Overloaded ends a read that the member had no room for.
func (t Ticket) Overloaded(now time.Duration) {
	t.target.sample(now, t, overloadedWait)
	t.target.unanswered = 0
}

// Abandoned ends a read that nobody waits for any longer. It would have taken at least as long as it has.
func (t Ticket) Abandoned(now time.Duration) {
	c := &t.target.capacity
	if wait := min(t.lateness(now), c.silence(now, t.trip, t.usual)); float64(wait) > c.waited {
		c.sample(now, t, wait)
	} else {
		c.inFlight--
	}
}

// Failed ends a read in a way that says nothing of the member's speed.
func (t Ticket) Failed() {
	t.target.inFlight--
	t.target.unanswered = 0
}

func (t Ticket) lateness(now time.Duration) time.Duration {
	return now - t.sent - t.trip - appSpread*t.usual
}

func (c *capacity) sample(now time.Duration, t Ticket, wait time.Duration) {
	c.waited += sampleWeight * (float64(max(wait-noise, 0)) - c.waited)
	c.crowd += sampleWeight * (float64(t.othersFlying) - c.crowd)
	c.inFlight, c.sampledAt = c.inFlight-1, now
}

// drained returns what is left of c.waited.
func (c *capacity) drained(now time.Duration) float64 {
	idle := max(now-max(c.sampledAt, c.sentAt)-idleAfter, 0)
	return max(c.waited-float64(idle)/drainShare, 0)
}

// wait returns how much longer than at an idle member a read that is sent now is expected to take.
func (c *capacity) wait(now, trip, usual time.Duration) time.Duration {
	probeIsDue := c.inFlight == 0 || now-c.sentAt >= probeEvery
	if c.unanswered < silentReads || probeIsDue {
		return c.queueWait(now)
	}
	// A stop of unknown length is expected to last as long again as it has so far.
	return max(c.queueWait(now), c.silence(now, trip, usual))
}

func (c *capacity) queueWait(now time.Duration) time.Duration {
	return time.Duration(c.drained(now) * float64(c.inFlight+1) / (c.crowd + 1))
}

// silence returns for how long a reply, to any read, has been overdue.
func (c *capacity) silence(now, trip, usual time.Duration) time.Duration {
	if c.unanswered == 0 {
		return 0
	}
	return now - c.silentSince - trip - appSpread*usual - noise
}
