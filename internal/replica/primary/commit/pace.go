package commit

import "time"

// A response waits for all that was written before it. So an app that makes a large file faster than the link can carry
// it would hold up every read for as long as the usual bounds allow, which is seconds. Its writing is therefore paced:
// the state may grow only by what the quorum takes in a moment. Rewriting is not paced, since little of that need be
// sent. See journal/pacing.md.
const (
	// Pacing begins once a cut would add pacedBytes to the state, and ends paceMemory after the last that added much.
	pacedBytes, paceMemory = 4 << 20, 5 * time.Second
	// The allowance is what commits in paceTime and two round trips. Each cut may have half, so that two can overlap.
	paceTime     = 100 * time.Millisecond
	minAllowance = 1 << 20
)

// pacer is the part of a [Pipeline] that measures how fast the state may grow.
type pacer struct {
	// allowance is how much growth may be on its way, or zero for any. It was last needed at pacedAt.
	allowance int64
	pacedAt   time.Duration
	// These add up the growth of all cuts that have been sealed, and of those that have committed.
	sealedGrowth, committedGrowth int64
	// quickest is the least time that a cut has taken to commit, or zero.
	quickest time.Duration
}

// NoteGrowth says by how much the state has grown since the last cut, and asks for the next if that is too much.
func (p *Pipeline) NoteGrowth(now time.Duration, bytes int64) {
	p.beginPacing(now, bytes)
	if p.allowance > 0 && bytes >= p.allowance/2 {
		p.WantCut(now)
	}
}

// Allowance returns how many bytes the app may write ahead of a cut, or zero if it is not being paced.
func (p *Pipeline) Allowance(now time.Duration) int64 {
	if now-p.pacedAt > paceMemory || !p.mayPace() {
		p.allowance = 0
	}
	return p.allowance / 2
}

// mayPace is false for an app that is starting or stopping. No read waits for it, and its time is limited.
func (p *Pipeline) mayPace() bool { return !p.isStarting && p.drains == 0 }

func (p *Pipeline) beginPacing(now time.Duration, growth int64) {
	if p.Allowance(now) == 0 && growth >= pacedBytes && p.mayPace() {
		p.allowance, p.pacedAt = minAllowance, now
	}
}

func (p *Pipeline) paceSeal(c *cut, growth int64) {
	p.beginPacing(c.sealedAt, growth)
	c.growth, c.growthBefore = growth, p.committedGrowth
	p.sealedGrowth += growth
}

func (p *pacer) paceCommit(now time.Duration, c *cut) {
	p.committedGrowth += c.growth
	took := max(now-c.sealedAt, time.Microsecond)
	if !c.empty && (p.quickest == 0 || took < p.quickest) {
		p.quickest = took
	}
	if p.allowance > 0 && c.growth >= minAllowance/2 {
		rate := float64(p.committedGrowth-c.growthBefore) / took.Seconds()
		window, least := paceTime+2*p.quickest, int64(minAllowance)
		if took < window { // The app may have had no more to write.
			least = p.allowance
		}
		p.allowance, p.pacedAt = max(int64(rate*window.Seconds()), least), now
	}
}

func (p *Pipeline) isAheadOfPace() bool {
	return p.allowance > 0 && p.mayPace() && p.sealedGrowth-p.committedGrowth >= p.allowance
}
