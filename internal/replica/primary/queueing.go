package primary

import "time"

const (
	// trustedWrites is for how many writes an app that has answered quickly is expected to go on so.
	trustedWrites = 256
	// doubtWrites is what it costs that trust to let one more write into a queue that has stopped.
	doubtWrites = 16
)

// queueing tells writes that wait for each other inside the app from writes that
// are slow in themselves. More of the first kind gain nothing, and would leave no
// moment for a quiet cut: live readers would stand still, and their reads would
// fall on a primary that is already behind. More of the second kind must be let in,
// or a few slow writes would hold up all the others.
//
// An app whose writes queue answers the first after a pause quickly, and the rest
// in order. The zero value takes a new app for one of those.
type queueing struct {
	// idleAt is when a write last found the app with no other.
	idleAt     time.Time
	finishedAt time.Time
	// passedBefore is the time of admission before which a running write has been overtaken.
	passedBefore time.Time
	spentWrites  int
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
	q.finishedAt = now
}

// doubt notes that a write is let in behind a full queue.
func (q *queueing) doubt(queuedAt time.Time) {
	if q.explains(queuedAt) {
		q.spentWrites += doubtWrites
	}
}
