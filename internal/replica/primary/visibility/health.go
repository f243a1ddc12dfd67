package visibility

import "time"

// A write may have given up half way, or lost a helper, and still have succeeded. So live readers are shown its cut
// only if `health` has succeeded since. The gate stays shut meanwhile, for up to HealthPatience. What that takes
// beyond quickHealth may be one part in HealthShare of the time, which can be saved up for HealthSavings.
const (
	HealthPatience, quickHealth = time.Second, 5 * time.Millisecond
	HealthShare, HealthSavings  = 10, time.Second
	// afterHealth is how soon a cut follows. A lock that `health` took would otherwise excuse the next job that
	// holds none, however late.
	afterHealth = 50 * time.Millisecond
)

// asked is how far `health` has been asked about cuts.
type asked struct {
	// begun and changes are the counts at the last cut that needs no asking about.
	begun   int
	changes uint64
	// slow says that the last response was not quick. The next is not asked for before nextAt.
	slow   bool
	nextAt time.Duration
}

// planHealth hides a quiet cut that has new changes of a write or a command, until `health` has been asked.
// Those that `health` itself makes must not count.
func (j *Judge) planHealth(now time.Duration, c *Cut, next *Actions) {
	isForLiveReaders := c.Verdict.Quiet && !c.Verdict.Hold && !c.seen.LockHeld
	if !isForLiveReaders || !j.cfg.HasHealth {
		return
	}
	if j.asked.begun == j.begun || j.asked.changes == c.seen.Changes {
		j.asked.begun, j.asked.changes = j.begun, c.seen.Changes
		return
	}
	c.Verdict.Quiet = false
	// A slow response is left to a later cut, for which no write need be waiting.
	putsOff := now < j.asked.nextAt || j.asked.slow && !j.IsHiding()
	if putsOff && !c.seen.Draining {
		next.WantsCut, next.CutAt = true, max(j.asked.nextAt, now)
	} else {
		next.AskHealth = true
	}
}

// Health is what came of asking the app about a cut.
type Health struct {
	Began, Ended time.Duration
	Healthy      bool
	// Unchanged says that no file has changed since the cut. Otherwise `health` may have waited while the app undid a
	// half, and speaks only of the next cut.
	Unchanged bool
}

// HealthAnswered follows [Actions.AskHealth].
func (j *Judge) HealthAnswered(c *Cut, h Health) Actions {
	excess := max(h.Ended-h.Began-quickHealth, 0)
	// Drains ask out of turn, and must not run up a debt.
	from := min(max(j.asked.nextAt, h.Began-HealthSavings), h.Began)
	j.asked = asked{begun: c.begun, changes: c.seen.Changes, slow: excess > 0, nextAt: from + HealthShare*excess}
	if !h.Healthy {
		return Actions{WatchRecovery: j.demandHealth(c.run, ErrNoHealth)}
	}
	c.Verdict.Quiet = h.Unchanged
	return Actions{WantsCut: true, CutAt: h.Ended + afterHealth}
}

// demandHealth keeps cuts from live readers until `health` has succeeded.
// If the spec has none it holds them for the run's life, for the reason given.
func (j *Judge) demandHealth(r *Run, withoutHealth error) (watchRecovery bool) {
	if !j.cfg.HasHealth {
		r.doubtForLife(withoutHealth)
		return false
	}
	r.failures++
	return r.failures == 1
}

// Failures returns what to pass to [Run.Recovered], if the app is found healthy after this call.
func (r *Run) Failures() int { return r.failures }

// Recovered reports whether the run has been healthy since its last failure. If so, the caller must ask for a cut.
func (r *Run) Recovered(failuresBefore int) bool {
	r.failures -= failuresBefore
	return r.failures == 0
}
