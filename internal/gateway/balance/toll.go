package balance

import "time"

const (
	// easyQueue is the run queue of a machine whose processors are about four fifths busy. It costs a read nothing.
	easyQueue = 1
	// The toll is unitToll times the square of the rest. That first moves reads to a near copy. It moves them across an
	// ocean once the processors are about nine tenths busy.
	unitToll = 20 * time.Millisecond
	// primaryTolls is how many times a copy's toll the primary charges. If both are full, the copy gets the reads.
	primaryTolls = 2
	// maxStallToll keeps stalls alone from sending reads across an ocean.
	maxStallToll = 25 * time.Millisecond
	// refusalToll is about what a refusal costs a client. For a higher toll, the primary takes no copy's excess.
	refusalToll = time.Second
	// pressureLife is for how long a report holds. A member that has lost all of its reads then gets one again.
	pressureLife = time.Second
)

// toll sends reads away from a machine that is short of CPU. Such a machine may still answer them promptly, since a
// read takes few turns on a processor. A commit takes many, and no other machine can do that work, so it is the writes
// that would wait. See journal/starved-machines.md.
type toll struct{ highest, reportedAt time.Duration }

// NotePressure takes the mean run queue, for each processor, that the member's latest answer reported.
func (t *toll) NotePressure(now time.Duration, runQueue float64) {
	excess := max(runQueue-easyQueue, 0)
	t.highest, t.reportedAt = time.Duration(excess*excess*float64(unitToll)), now
}

// tollFor returns how much further away than it is the candidate counts for a read.
func (c Candidate) tollFor(now time.Duration, read Read) time.Duration {
	toll := min(c.Stall, maxStallToll)
	if now-c.reportedAt <= pressureLife {
		toll += time.Duration(read.Yield * float64(c.highest))
	}
	if c.Primary {
		return primaryTolls * toll
	}
	return toll
}
