package reader

import (
	"time"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

const (
	// idleTimeout ends a container that gets no reads. A snapshot that has been
	// overtaken goes sooner, because it holds old blocks and will be too stale.
	idleTimeout         = time.Minute
	outdatedIdleTimeout = 5 * time.Second

	// How far behind a container may fall when no read needs anything newer.
	liveRefresh     = 20 * time.Millisecond
	snapshotRefresh = time.Second

	// restFactor is the rest after a start, as a multiple of the time it took, so
	// that a stream of writes cannot keep a core busy starting snapshots.
	restFactor = 3
	// The rest grows further with each container in a row that failed or answered nothing.
	minBackoff, maxBackoff = 100 * time.Millisecond, 30 * time.Second
	// provenAge is how long a container must last for earlier failures to be forgotten.
	provenAge = 30 * time.Second
	// provenAnswers make a snapshot worth its start, however soon it ends.
	provenAnswers = 20

	// A live reader gets another chance, since it may have met the primary's app
	// at a bad moment.
	minDemotion, maxDemotion = 10 * time.Second, time.Hour

	// Limits on how long new reads wait for a running one to finish.
	minDrain, maxDrain = 10 * time.Millisecond, 200 * time.Millisecond
	// stuckLimit is how long slow reads may keep a live reader from moving on
	// before it is left to them, and another takes its place.
	stuckLimit = 500 * time.Millisecond
)

// average is a moving average of a duration.
type average time.Duration

func (a *average) add(sample time.Duration, weight int) {
	*a += (average(sample) - *a) / average(weight)
}

// backoff doubles within bounds. The zero value is no wait.
type backoff time.Duration

func (b *backoff) grow(least, most time.Duration) time.Duration {
	*b = backoff(min(max(2*time.Duration(*b), least), most))
	return time.Duration(*b)
}

// pace is what a Reader has learned of how long things take, and of how soon
// they are worth doing again. It reads no clock.
type pace struct {
	start, advance, read average

	restUntil    time.Time // no container starts before
	thriftUntil  time.Time // nor before this, unless a read is waiting for it
	demotedUntil time.Time
	awaitsLocks  bool // the demotion ends once the primary's app holds a lock

	failures, waste, demotions backoff
}

// newPace begins with guesses for a small app.
func newPace() pace {
	return pace{start: average(150 * time.Millisecond), advance: average(500 * time.Microsecond)}
}

func (p *pace) started(now time.Time, took time.Duration) {
	p.start.add(took, 2)
	p.restUntil = now.Add(restFactor * took)
}

// replaced notes whether a container that gives way had been of any use.
func (p *pace) replaced(now time.Time, useful bool) {
	if useful {
		p.waste, p.thriftUntil = 0, time.Time{}
	} else {
		p.thriftUntil = now.Add(p.waste.grow(minBackoff, maxBackoff))
	}
}

// failed notes the untimely end of a container.
func (p *pace) failed(now time.Time, age time.Duration) {
	if age >= provenAge {
		p.failures = 0
		return
	}
	if until := now.Add(p.failures.grow(minBackoff, maxBackoff)); until.After(p.restUntil) {
		p.restUntil = until
	}
}

// tampered notes a snapshot that changed its files. Many apps do so on a timer, to
// flush a log or take a checkpoint. One that was of use cost no more than one that
// writes had overtaken, and is not held against the next.
func (p *pace) tampered(now time.Time, age time.Duration, answers int) {
	if answers >= provenAnswers || answers > 0 && !now.Before(p.restUntil) {
		p.failures = 0
		p.replaced(now, true)
		return
	}
	p.failed(now, age)
}

// demoted notes a live reader that wrote. With no locks held for the primary it
// was the files' first user, and was only doing a first user's duty.
func (p *pace) demoted(now time.Time, age time.Duration, held []locks.Lock) {
	if age >= maxDemotion {
		p.demotions = 0
	}
	p.demotedUntil, p.awaitsLocks = now.Add(p.demotions.grow(minDemotion, maxDemotion)), len(held) == 0
}

func (p *pace) noteLocks(held []locks.Lock) {
	if p.awaitsLocks && len(held) > 0 {
		p.demotedUntil, p.awaitsLocks, p.demotions = time.Time{}, false, 0
	}
}

// drainLimit is the age at which a running read counts as slow.
func (p *pace) drainLimit() time.Duration {
	return min(max(4*time.Duration(p.read), minDrain), maxDrain)
}

// noteRead lets no single slow read raise the limit much.
func (p *pace) noteRead(took time.Duration) { p.read.add(min(took, p.drainLimit()), 16) }
