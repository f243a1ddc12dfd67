// Package limp judges whether a node limps: it is alive, but its host stalls it or its links lose packets, so that
// its members would do better elsewhere.
//
// It looks only at what a move could cure. The time that requests take plays no part, so neither a slow app nor an
// overload makes a node limp. And a node is compared with its peers, so trouble that most of them share moves nothing.
// Whether a primary then leaves is a second question, which its [Toll] answers from what requests have waited.
//
// The package is pure. Times are read on any steady clock of the caller's. See journal/limping.md.
package limp

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// RecoverAfter is how long trouble must stay away to be over.
const RecoverAfter = time.Minute

// patience is how long a node bears trouble that has already made one, two or more others limp in turn. Such trouble
// probably follows the load, and would go on with it to any other node. But it may be a new fault.
var patience = [...]time.Duration{0, time.Minute, 10 * time.Minute, time.Hour}

// Signs is what a node tells another of its own health.
type Signs struct {
	Stalls, Losses Windows
	// LimpedAgo is how long ago it was last found to limp, or nil unless a primary then left it.
	LimpedAgo *time.Duration
	// Hops is through how many nodes that trouble had come to it.
	Hops int
}

// symptom is one kind of trouble.
type symptom struct {
	of func(Signs) Windows
	// limits has, for each window, the share of bad trials from which the node is in trouble.
	limits [len(windowSeconds)]float64
	format string
}

var symptoms = []symptom{
	{func(s Signs) Windows { return s.Stalls }, [...]float64{0.3, 0.2, 0.1}, "its host stalls it %.0f%% of the time"},
	{func(s Signs) Windows { return s.Losses }, [...]float64{0.04, 0.03, 0.02}, "its links lose %.0f%% of its packets"},
}

// shows reports whether the trouble has been there for most of a window, and has not ended.
func (s symptom) shows(own Signs, window int) bool {
	w, latest := s.of(own)[window], s.of(own)[0]
	lasting := 4*w.BadSeconds >= 3*windowSeconds[window]
	return lasting && w.share() >= s.limits[window] && latest.share() >= s.limits[window]
}

// Judge judges one node, the caller's own. The zero Judge is ready to use. It is not safe for concurrent use.
type Judge struct {
	seconds []Second
	own     Signs // sums them up
	peak    float64
	theft   theft
	// troubledSince is when the present spell of trouble began, and troubledUntil when it will be over.
	troubledSince, troubledUntil time.Duration
	// why is empty until the node is first found to limp. limpedAt is the last time that it was.
	why      string
	limpedAt time.Duration
	hops     int
	// fled says that a primary has left since that verdict. Otherwise no trouble can have followed one.
	fled bool
}

// Observe takes in a second, and reports whether the node is in trouble. If it is, ask some peers for their
// [Judge.Signs] and call [Judge.Compare].
func (j *Judge) Observe(now time.Duration, second Second) (troubled bool) {
	j.seconds = append(j.latest(windowSeconds[len(windowSeconds)-1]-1), second)
	j.own = j.sumUp("")
	j.notePeak()
	j.theft.add(second)
	for _, s := range symptoms {
		for window := range windowSeconds {
			troubled = troubled || s.shows(j.own, window)
		}
	}
	if troubled {
		if now >= j.troubledUntil {
			j.troubledSince = now
		}
		j.troubledUntil = now + RecoverAfter
	}
	return troubled
}

func (j *Judge) latest(n int) []Second { return j.seconds[max(0, len(j.seconds)-n):] }

// sumUp is given no asker for the node's own view.
func (j *Judge) sumUp(asker id.Site) (signs Signs) {
	for i, length := range windowSeconds {
		seconds := j.latest(length)
		signs.Stalls[i], signs.Losses[i] = windowOf(seconds, stalls), windowOf(seconds, ownLosses(seconds, asker))
	}
	return signs
}

// Signs describes this node to one at some site. The losses to that site are left out, being no fault of this node's.
func (j *Judge) Signs(now time.Duration, asker id.Site) Signs {
	signs := j.sumUp(asker)
	if j.fled {
		signs.LimpedAgo, signs.Hops = new(now-j.limpedAt), j.hops
	}
	return signs
}

// Compare finds that the node limps if most of the peers do clearly better. One that did not answer has zero Signs.
func (j *Judge) Compare(now time.Duration, peers []Signs) {
	for _, s := range symptoms {
		for window, mine := range s.of(j.own) {
			better, hops := 0, 0
			for _, peer := range peers {
				theirs := s.of(peer)
				if theirs[window].clearlyBetter(mine.Count) {
					better++
				}
				recovered := 2*theirs[0].BadSeconds < windowSeconds[0] || theirs[window].clearlyBetter(mine.Count)
				if recovered && j.beganAfter(now, peer) {
					hops = min(max(hops, peer.Hops+1), len(patience)-1)
				}
			}
			standsOut := s.shows(j.own, window) && 2*better > len(peers)
			if !standsOut || now-j.troubledSince < patience[hops] {
				continue
			}
			if j.Why(now) == "" {
				j.why, j.hops, j.fled = fmt.Sprintf(s.format, 100*mine.share()), hops, false
			}
			j.limpedAt = now
		}
	}
}

// NoteFlight is told that a primary is leaving because the node limps.
func (j *Judge) NoteFlight() { j.fled = true }

// beganAfter reports whether this node's trouble began at about the time that a peer last limped.
func (j *Judge) beganAfter(now time.Duration, peer Signs) bool {
	return peer.LimpedAgo != nil && (now-*peer.LimpedAgo-j.troubledSince).Abs() < RecoverAfter
}

// Why says why the node limps, in words that can follow "because". It is empty if the node does not.
func (j *Judge) Why(now time.Duration) string {
	if now-j.limpedAt >= RecoverAfter {
		return ""
	}
	return j.why
}
