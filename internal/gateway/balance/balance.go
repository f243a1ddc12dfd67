// Package balance decides which member a gateway sends a read to.
//
// A read goes where its answer is expected soonest: the round trip, plus the wait that the member's measured capacity
// gives for the reads that it has now (capacity.go). Each read that is sent raises that wait, so a busy member loses
// only the share that it cannot serve in time. Four rules stand beside that one.
//
//   - A member that could not answer a read is left alone for a while, and then tried with one (standing.go).
//   - A member whose machine is short of CPU, or is stalled by its host, counts as further away (toll.go).
//   - While writes queue at the primary, it counts as further away (writes.go).
//   - A read that waits at a member which has slowed down is also sent to one that has room (hedge.go).
//
// No promise rests on these choices, since members decide what they may answer.
//
// The package is pure, and allocates nothing. Times are on any monotonic clock. Nothing is safe for concurrent use.
package balance

import (
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
)

// MinSaving is how much sooner than the primary a copy must be to be chosen.
const MinSaving = time.Millisecond

// Balancer is what a gateway has measured of one service as a whole. The zero value is ready.
type Balancer struct {
	writes writeQueue
	// wasted is the hedges that came second, less those that the reads since have paid for.
	wasted float64
}

// Target is what a gateway has measured of one member. The zero value is an idle member in good standing.
type Target struct {
	capacity
	standing
	toll
}

// Candidate is a member that could be sent a read.
type Candidate struct {
	*Target
	Trip time.Duration
	// Stall is how long its host's stalls are expected to delay a read.
	Stall   time.Duration
	Primary bool
}

// Read is what the balancer needs to know of one.
type Read struct {
	Need consistency.Need
	// BeforeCopy is how long the read must wait before any member but the primary can be sent it.
	BeforeCopy time.Duration
	// Patient marks a read that may wait for its version for longer than those that a copy has refused.
	Patient bool
	// NoPrimary says that there is no primary to turn to, so that any member is worth a try, and often.
	NoPrimary bool
	// Excess marks a read that a member has refused as overloaded.
	Excess bool
	// Hedge marks a read that still waits at another member.
	Hedge bool
	// Yield is the part of each member's toll that this read pays. Draw it evenly from between zero and one, once for
	// each read, so that a rising toll sends a growing share of the reads away.
	Yield float64
}

// Choice is where a read should go.
type Choice struct {
	// Index is that of the candidate.
	Index int
	// Saving is how much longer the primary would take than the trip to that candidate.
	Saving time.Duration
	// HasRival says that another candidate could take the read too.
	HasRival bool
}

// never is longer than any wait.
const never = time.Duration(1 << 62)

// Choose returns the candidate that is expected to answer soonest, or false if none may be sent the read.
// usual is the result of [Target.UsualAppTime] over all members.
func (b *Balancer) Choose(now, usual time.Duration, read Read, candidates []Candidate) (Choice, bool) {
	writes, eligible := b.writes.current(now), 0
	primary, viaPrimary := 0, never
	best, viaBest, waitAtBest := 0, never, time.Duration(0)
	for i, c := range candidates {
		wait, toll := c.wait(now, c.Trip, usual), c.tollFor(now, read)
		if !c.mayTake(now, read, wait, toll, writes) {
			continue
		}
		cost := c.Trip + wait + toll
		eligible++
		if c.Primary {
			primary, viaPrimary = i, cost+min(writes, MaxCourtesy)
		} else if cost < viaBest {
			best, viaBest, waitAtBest = i, cost, wait
		}
	}
	if eligible == 0 {
		return Choice{}, false
	}
	if viaPrimary <= read.BeforeCopy+viaBest+MinSaving-min(waitAtBest, toleratedAtCopy(writes)) {
		best = primary
	}
	return Choice{Index: best, Saving: viaPrimary - candidates[best].Trip, HasRival: eligible > 1}, true
}

// mayTake is given the wait and the toll of the candidate's reads, and the wait of the primary's writes.
func (c Candidate) mayTake(now time.Duration, read Read, wait, toll, writes time.Duration) bool {
	switch {
	case read.Hedge && wait+toll >= slowWait:
		return false // A duplicate would only add to its queue.
	case !c.Primary:
		return !c.rests(now, read)
	case read.Hedge:
		return writes < MaxCourtesy
	default:
		return !read.Excess || writes < farBehind && toll < refusalToll
	}
}
