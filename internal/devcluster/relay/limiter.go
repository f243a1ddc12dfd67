package relay

import (
	"sync"
	"time"
)

const (
	// turn is how long one flow may hold a link while others wait.
	turn = time.Millisecond
	// credit is how much idle time a link makes up for, so that a flow that is
	// woken late still gets the full rate.
	credit = 4 * time.Millisecond
	// maxQueue is how long a packet may wait for a link. One that would wait longer is dropped, as by a router.
	maxQueue = 100 * time.Millisecond
)

// limiter shares out one direction of a link. It reads no clock. A nil limiter has no limit.
//
// Busy flows take turns: each books the link for one piece and waits until that
// has been sent. A flow that is using less than its even share goes ahead of
// them, as under fair queueing, so a commit is not stuck behind a bulk copy.
type limiter struct {
	bytesPerSecond float64

	mu      sync.Mutex
	free    time.Time // when all that is booked will have been sent
	waiting int
}

// share is when a flow would have finished, had it been sent at its even share.
type share struct{ finish time.Time }

func newLimiter(mbit float64) *limiter {
	if mbit <= 0 {
		return nil
	}
	return &limiter{bytesPerSecond: mbit * 1e6 / 8}
}

func (l *limiter) pieceBytes() int {
	if l == nil {
		return maxPieceBytes
	}
	return int(max(min(l.bytesPerSecond*turn.Seconds(), maxPieceBytes), segmentBytes))
}

func (l *limiter) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / l.bytesPerSecond * float64(time.Second))
}

// reserve books the link and returns when the bytes will have been sent. If they
// were queued, the flow must wait until then and call leave.
func (l *limiter) reserve(s *share, bytes int, now time.Time) (sent time.Time, queued bool) {
	if l == nil {
		return now, false
	}
	cost, whole := l.timeFor(bytes), l.timeFor(l.pieceBytes())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, now.Add(-credit)).Add(cost)
	s.finish = later(s.finish, now).Add(cost * time.Duration(l.waiting+1))
	switch {
	case !l.free.After(now):
		s.finish = now
		return now, false
	case s.finish.Sub(now) < whole && l.free.Sub(now) <= whole*time.Duration(l.waiting+2):
		return s.finish, false
	}
	s.finish = l.free
	l.waiting++
	return l.free, true
}

// enqueue books the link for a packet, behind all others, and returns when it will have been sent.
func (l *limiter) enqueue(bytes int, now time.Time) (sent time.Time, fits bool) {
	if l == nil {
		return now, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free.Sub(now) > maxQueue {
		return now, false
	}
	l.free = later(l.free, now.Add(-credit)).Add(l.timeFor(bytes))
	return later(l.free, now), true
}

func (l *limiter) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting--
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
