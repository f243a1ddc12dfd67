package primary

import (
	"math"
	"time"
)

const (
	// trustedWrites is for how many writes an app that has answered quickly is expected to go on so.
	trustedWrites = 256
	// doubtWrites is what it costs that trust to let one more write into a queue that has stopped.
	doubtWrites = 16

	// However slow an app is, it is given no more writes than it has lately got through
	// in a third of their deadline, or else minQueuedWrites, if the deadline leaves each
	// of those leastWriteTime. One that passes its deadline gets the app killed, and
	// leaves all the others in doubt.
	deadlineShare   = 3
	minQueuedWrites = 2 * maxPromptWrites
	leastWriteTime  = 400 * time.Millisecond
	rateSpan        = time.Second
	// An app that has that many, and has finished none for stallTime, is given one more.
	// It is longer for one that has missed a deadline within waryFor.
	stallTime, waryStallTime = 10 * patience, time.Second
	waryFor                  = time.Minute
)

// queueing tells writes that wait for each other inside the app from writes that
// are slow in themselves. More of the first kind gain nothing, and would leave no
// moment for a quiet cut: live readers would stand still, and their reads would
// fall on a primary that is already behind. More of the second kind must be let in,
// or a few slow writes would hold up all the others.
//
// An app whose writes queue answers the first after a pause quickly, and the rest
// in order. A new app is taken for one of those.
type queueing struct {
	// deadline is how long the app may take over a write.
	deadline time.Duration

	// idleAt is when a write last found the app with no other.
	idleAt     time.Time
	finishedAt time.Time
	// passedBefore is the time of admission before which a running write has been overtaken.
	passedBefore time.Time
	spentWrites  int
	// lately counts the finished writes, each fading with its age at finishedAt.
	lately float64
	// withheld is how much of its least room the app has yet to earn back, since it missed a deadline.
	withheld int
	missedAt time.Time
}

// explains reports whether a write that is still running may only be waiting its turn.
func (q *queueing) explains(admittedAt time.Time) bool {
	return q.spentWrites < trustedWrites && admittedAt.After(q.passedBefore)
}

func (q *queueing) finished(admittedAt, now time.Time) {
	if q.spentWrites++; now.Sub(q.idleAt) < patience {
		q.spentWrites = 0
	}
	// Writes that were let in together reach the app in any order.
	if passed := admittedAt.Add(-patience); passed.After(q.passedBefore) {
		q.passedBefore = passed
	}
	if q.withheld > 0 && now.Sub(admittedAt) < q.deadline/deadlineShare {
		q.withheld--
	}
	q.lately, q.finishedAt = q.latelyAt(now)+1, now
}

func (q *queueing) latelyAt(now time.Time) float64 {
	return q.lately * math.Exp(-now.Sub(q.finishedAt).Seconds()/rateSpan.Seconds())
}

// room returns how many writes the app can be expected to finish well within
// their deadline, and after how long with none finished it may have one more.
func (q *queueing) room(now time.Time) (writes int, stall time.Duration) {
	if now.Sub(q.missedAt) >= waryFor { // its writes may just be long
		q.withheld = 0
	}
	writes = max(q.leastRoom()-q.withheld, int(q.latelyAt(now)*q.deadline.Seconds()/rateSpan.Seconds()/deadlineShare))
	if q.withheld > 0 {
		return writes, waryStallTime
	}
	return writes, stallTime
}

func (q *queueing) leastRoom() int {
	return max(1, min(minQueuedWrites, int(q.deadline/leastWriteTime)))
}

// missed notes a write that the app did not finish. The next run starts from one at a
// time, or the same backlog would kill it too. Dying is no way of getting through writes.
func (q *queueing) missed(now time.Time) {
	q.withheld, q.lately, q.missedAt = q.leastRoom()-1, 0, now
}

// doubt notes that a write is let in behind a full queue.
func (q *queueing) doubt(queuedAt time.Time) {
	if q.explains(queuedAt) {
		q.spentWrites += doubtWrites
	}
}
