package limp

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Count says how many of some trials went badly.
type Count struct{ Bad, All int64 }

// Plus returns the sum of two counts.
func (c Count) Plus(other Count) Count { return Count{c.Bad + other.Bad, c.All + other.All} }

// AtLeast returns c with at least a share of its trials counted as bad.
func (c Count) AtLeast(share float64) Count {
	return Count{max(c.Bad, int64(math.Round(share*float64(c.All)))), c.All}
}

func (c Count) share() float64 { return float64(c.Bad) / float64(max(c.All, 1)) }

// Second is what a node has measured of itself in one second.
type Second struct {
	// Stalls counts the times that it looked whether its host was running it.
	Stalls Count
	// Asked is the share of its processors' time that it wanted. Stolen is the share that it wanted and was not given.
	Asked, Stolen float64
	// Losses counts the packets that it sent to each other site.
	Losses map[id.Site]Count
}

// windowSeconds are the spans over which a node is judged. The milder the trouble, the longer it must last.
var windowSeconds = [...]int{5, 15, 60}

// Window sums up the latest seconds.
type Window struct {
	Count
	// BadSeconds is how many of them had any bad trial.
	BadSeconds int
}

// Windows has one [Window] for each span, the shortest first.
type Windows [len(windowSeconds)]Window

func windowOf(seconds []Second, count func(Second) Count) (w Window) {
	for _, second := range seconds {
		c := count(second)
		w.Count = w.Plus(c)
		if c.Bad > 0 {
			w.BadSeconds++
		}
	}
	w.Bad = max(w.Bad, 0) // A packet that was counted as lost before the window may have turned up in it.
	return w
}

func stalls(s Second) Count { return s.Stalls }

// ownLosses counts those losses of some seconds that may be the node's own fault. Its trouble would show on all of its
// links, so if some do much better than the rest, only those count. Otherwise all do, but for one site's. That is the
// asker's, or if there is none, the one to which the most packets were lost.
func ownLosses(seconds []Second, asker id.Site) func(Second) Count {
	var all Count
	bySite := map[id.Site]Count{}
	for _, second := range seconds {
		for site, c := range second.Losses {
			if site != asker {
				bySite[site], all = bySite[site].Plus(c), all.Plus(c)
			}
		}
	}
	var worst id.Site
	better := map[id.Site]bool{}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		c := bySite[site]
		if c.Bad > bySite[worst].Bad {
			worst = site
		}
		// Less evidence will do to spare this node than to blame the asker.
		rest := Count{all.Bad - c.Bad, all.All - c.All}
		if c.clearlyBetter(rest) || asker == "" && c.better(rest, leastEvidence/2) {
			better[site] = true
		}
	}
	return func(s Second) (sum Count) {
		for site, c := range s.Losses {
			if better[site] || len(better) == 0 && site != cmp.Or(asker, worst) {
				sum = sum.Plus(c)
			}
		}
		return sum
	}
}

const (
	// betterBy is how many times less trouble another node must have, to be worth a move.
	betterBy = 4
	// leastEvidence is the logarithm of the odds against chance that a difference must reach: about 20,000 to 1.
	leastEvidence = 10
)

// clearlyBetter reports whether c has much less trouble than worse, by more than luck could explain.
// An idle node sends so few packets that it often loses none, even on a bad link.
func (c Count) clearlyBetter(worse Count) bool { return c.better(worse, leastEvidence) }

func (c Count) better(worse Count, least float64) bool {
	common, evidence := c.Plus(worse).share(), 0.0
	for _, side := range []Count{c, worse} {
		if side.Bad > 0 {
			evidence += float64(side.Bad) * math.Log(side.share()/common)
		}
	}
	// Delays grow with the odds of a bad trial, and not with its chance.
	return betterBy*c.share()*(1-worse.share()) <= worse.share()*(1-c.share()) && evidence >= least
}
