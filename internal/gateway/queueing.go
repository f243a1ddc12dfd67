package gateway

import "time"

const (
	// queueingWindow is long enough that one stall, such as a database's checkpoint, sends no read away.
	queueingWindow = 500 * time.Millisecond
	// maxSampleWeight keeps one slow request from counting for much at a quiet service.
	maxSampleWeight = 1.0 / 16
	// maxCourtesy is the most that a read's trip is lengthened in order to leave the primary's CPU to its queued writes.
	maxCourtesy = 50 * time.Millisecond
)

// queueing is a moving average of how long requests have waited in a member's queue.
type queueing struct {
	average time.Duration
	sampled time.Time
}

func (q *queueing) add(wait time.Duration) {
	weight := min(float64(time.Since(q.sampled))/float64(queueingWindow), maxSampleWeight)
	average := q.current()
	q.average, q.sampled = average+time.Duration(weight*float64(wait-average)), time.Now()
}

// current is zero once the samples are old, since all requests may have been sent elsewhere.
func (q *queueing) current() time.Duration {
	if time.Since(q.sampled) > 2*queueingWindow {
		return 0
	}
	return q.average
}

// primaryQueues has one average for all of the primary's requests, and one for its writes alone. Reads that
// are answered promptly on its node can take the CPU that the writes need, and one average would hide that.
type primaryQueues struct{ all, writes queueing }

// noteQueueing takes in how long a member kept a request waiting.
func (r *route) noteQueueing(t target, write bool, wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch m := r.members[t.node]; {
	case !t.nearby:
		if r.queues.all.add(wait); write {
			r.queues.writes.add(wait)
		}
	case m != nil:
		m.queueing.add(wait)
	}
}

// extraQueueing returns how much longer the primary's queues are than a copy's. Reads count it as
// part of the primary's distance, so a busy primary is sent fewer. The caller holds r.mu.
func (r *route) extraQueueing(than *member) time.Duration {
	all, writes := r.queues.all.current(), r.queues.writes.current()
	if writes > maxCourtesy { // A primary that is this far behind takes no copy's excess.
		return max(all, maxCourtesy)
	}
	return max(max(all, writes)-than.queueing.current(), 0)
}
