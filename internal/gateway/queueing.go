package gateway

import "time"

const (
	// queueingWindow is long enough that one stall, such as a database's checkpoint, sends no read away.
	queueingWindow = 500 * time.Millisecond
	// maxSampleWeight keeps one slow request from counting for much at a quiet service.
	maxSampleWeight = 1.0 / 16
)

// queueing is a moving average of how long requests have waited in the primary's queue.
// Reads count it as part of the primary's distance, so a busy primary is sent fewer.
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

// noteQueueing takes in how long the primary kept a request waiting.
func (r *route) noteQueueing(wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queueing.add(wait)
}
