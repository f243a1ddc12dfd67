package reader

import (
	"time"

	"github.com/driftwell/driftwell/internal/notify"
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
	// maxRest bounds that, since the old snapshot answers meanwhile, and a start may only have been waiting for a hung disk.
	maxRest = 10 * time.Second
	// The rest grows further with each container in a row that failed or answered nothing.
	minBackoff, maxBackoff = 100 * time.Millisecond, 30 * time.Second
	// provenAge is how long a container must last for earlier failures to be forgotten.
	provenAge = 30 * time.Second
	// provenAnswers make a snapshot worth its start, however soon it ends.
	provenAnswers = 20

	// A demoted live reader is tried again, since it may have met the primary's app at a bad moment.
	minDemotion, maxDemotion = 10 * time.Second, time.Hour

	// A read is slow once it has run for slowFactor times the average, and for at least minSlowRead.
	slowFactor, minSlowRead = 4, 10 * time.Millisecond
	// stuckLimit is the least time for which slow reads may keep a live reader from advancing
	// before it is left to them, and another takes its place.
	stuckLimit = 500 * time.Millisecond
)

// average is a moving average of a duration.
type average time.Duration

func (a *average) add(sample time.Duration, weight int) {
	*a += (average(sample) - *a) / average(weight)
}

// schedule says how long starts, advances and reads have been taking, and when
// the next container may start. It reads no clock.
type schedule struct {
	start, advance, read average

	restUntil    time.Time // no container starts before this,
	unusedUntil  time.Time // nor before this unless a read is waiting, because the last went unused
	demotedUntil time.Time
	tried        bool // a container has been started
	awaitsLocks  bool // the demotion ends once the primary's app holds a lock

	failures, unused, demotions notify.Backoff
}

// newSchedule begins with guesses for a small app.
func newSchedule() schedule {
	return schedule{start: average(150 * time.Millisecond), advance: average(500 * time.Microsecond)}
}

func (s *schedule) started(now time.Time, took time.Duration) {
	s.start.add(took, 2)
	s.restUntil = now.Add(restAfter(took))
}

func restAfter(start time.Duration) time.Duration { return min(restFactor*start, maxRest) }

// replaced notes whether a container that is being replaced was given any read.
func (s *schedule) replaced(now time.Time, used bool) {
	if used {
		s.unused, s.unusedUntil = 0, time.Time{}
	} else {
		s.unusedUntil = now.Add(s.unused.Next(minBackoff, maxBackoff))
	}
}

// failed notes that a container of some age has failed.
func (s *schedule) failed(now time.Time, age time.Duration) {
	if age >= provenAge {
		s.failures.Reset()
		return
	}
	if until := now.Add(s.failures.Next(minBackoff, maxBackoff)); until.After(s.restUntil) {
		s.restUntil = until
	}
}

// tampered notes a snapshot that changed its files. Many apps do so on a timer, to flush
// a log or take a checkpoint. If it had answered reads first, it cost no more than a
// snapshot that was replaced for being old, so it does not count as a failure.
func (s *schedule) tampered(now time.Time, age time.Duration, answers int) {
	if answers >= provenAnswers || answers > 0 && !now.Before(s.restUntil) {
		s.failures.Reset()
		s.replaced(now, true)
		return
	}
	s.failed(now, age)
}

// demoted notes a live reader that changed its files. If the primary held no locks, the
// reader took itself for the files' first user and recovered them, which the next need not do.
func (s *schedule) demoted(now time.Time, age time.Duration, held []locks.Lock) {
	if age >= maxDemotion {
		s.demotions.Reset()
	}
	s.demotedUntil, s.awaitsLocks = now.Add(s.demotions.Next(minDemotion, maxDemotion)), len(held) == 0
}

func (s *schedule) noteLocks(held []locks.Lock) {
	if s.awaitsLocks && len(held) > 0 {
		s.demotedUntil, s.awaitsLocks, s.demotions = time.Time{}, false, 0
	}
}

// slowRead is the age at which a running read is no longer waited for. It has no upper
// bound: if load makes all reads slow, a reader must still wait for them, or it would never advance.
func (s *schedule) slowRead() time.Duration {
	return max(slowFactor*time.Duration(s.read), minSlowRead)
}

// stuckFor is how long a live reader may stand still before it is replaced. If load makes
// all its reads slow, it is given longer, since a cold container would only add to that load.
func (s *schedule) stuckFor() time.Duration { return max(stuckLimit, slowFactor*s.slowRead()) }

// noteRead lets no single slow read raise the average much.
func (s *schedule) noteRead(took time.Duration) { s.read.add(min(took, s.slowRead()), 16) }
