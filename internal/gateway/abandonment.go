package gateway

import (
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	// A backlog is not draining if this share of requests lose their clients, for hopelessAfter, while others are answered late.
	hopelessShare = 0.4
	hopelessAfter = 2 * time.Second
)

// abandonment notices an overload that no member sees, because the requests wait in a busy node's scheduler
// or for their commits, and their clients leave before any queue grows.
type abandonment struct {
	// share is a moving average of the requests whose clients left.
	share float64
	// since is when the first late answer came, with that share high.
	since time.Time
}

// prevails takes one request's outcome, and reports whether there is such an overload. Clients that leave are not
// enough, since they also do so in an outage or a long poll. Answers must be coming, and late through no fault of the app's.
func (a *abandonment) prevails(answer *exchange.Answer, p *problem) bool {
	const weight = 0.01
	if a.share *= 1 - weight; answer == nil && (p.Code == codeClientLeft || p.Code == codeOutcomeUnknown) {
		a.share += weight
	}
	switch {
	case a.share < hopelessShare/2:
		a.since = time.Time{}
	case answer == nil || a.share < hopelessShare || answer.Timing.Queue+answer.Timing.Commit < 2*longQueue:
	case a.since.IsZero():
		a.since = time.Now()
	default:
		return time.Since(a.since) > hopelessAfter
	}
	return false
}
