package lane

import (
	"math"
	"time"
)

const (
	// An app proves a rate by keeping up with it for proofTime. Half of the proof lapses in proofHalfLife.
	proofTime     = 2 * time.Second
	proofHalfLife = time.Minute
	// Demand has not risen while it stays within demandSlack times that rate, and comes at most burstTime early.
	demandSlack = 1.1
	burstTime   = 750 * time.Millisecond
	// A slowdown is an overload once it has queued this much work, or has lasted this long.
	slowdownWork = MaxWait / 2
	slowdownTime = 3 * MaxWait
	// slowdownTimeInApp is how long requests may take in the app meanwhile.
	slowdownTimeInApp = time.Second
	// For distrustTime after a refusal, gateways may be holding back the excess, so keeping up proves nothing.
	distrustTime = 20 * time.Second
)

// slowdown tells whether a queue grows because the app is slower than usual, and not because more is asked of it.
//
// A busy host or a cold cache passes, and the app then catches up with a load that it has carried before.
// An app that has yet to keep up with any load is given the same chance.
type slowdown struct {
	// proven is about the highest recent rate, in requests a second, of which the app has served everything.
	proven   float64
	hasProof bool
	trial    span // the next proof

	// excess is how many requests have lately come beyond the proven rate, as of excessAt.
	excess   float64
	excessAt time.Duration

	// behind began when the queue was last empty, and demandRose says that excess has outgrown a burst since.
	behind     span
	demandRose bool

	distrustedUntil time.Duration
}

// span counts the requests that have been served since some time.
type span struct {
	began  time.Duration
	served int
}

func (s span) rate(now time.Duration) float64 { return float64(s.served) / (now - s.began).Seconds() }

// arrive notes a request, before which so many were waiting.
func (s *slowdown) arrive(now time.Duration, waiting int) {
	if waiting == 0 {
		s.caughtUp(now)
	}
	burst := s.proven * burstTime.Seconds()
	s.excess = min(max(s.excess-demandSlack*s.proven*(now-s.excessAt).Seconds(), 0), burst) + 1
	s.excessAt = now
	s.demandRose = s.demandRose || s.hasProof && s.excess > burst
}

func (s *slowdown) caughtUp(now time.Duration) {
	s.behind, s.demandRose = span{began: now}, false
	if now < s.distrustedUntil {
		s.trial = span{began: now}
	} else if elapsed := now - s.trial.began; elapsed >= proofTime {
		left := math.Exp2(-float64(elapsed) / float64(proofHalfLife))
		s.proven, s.hasProof = max(s.trial.rate(now), left*s.proven), true
		s.trial = span{began: now}
	}
}

func (s *slowdown) serve() {
	s.trial.served++
	s.behind.served++
}

func (s *slowdown) refuse(now time.Duration) {
	s.proven, s.hasProof, s.demandRose, s.distrustedUntil = 0, true, true, now+distrustTime
}

// explains reports whether a queue of that length is likely to be served in time, though it grows.
func (s *slowdown) explains(now time.Duration, waiting int) bool {
	if s.demandRose || now-s.behind.began > slowdownTime {
		return false
	}
	// A rate that was measured just after a stall says little.
	return now-s.behind.began < proofTime || float64(waiting) < s.behind.rate(now)*slowdownWork.Seconds()
}
