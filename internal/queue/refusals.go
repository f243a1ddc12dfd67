package queue

import (
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// refusals keeps the requests for which the primary has no room out of the others' way. The cause may be a request's
// size or its client's share, so only such requests pause. Together with all that their clients have yet to deliver,
// they get at most every other turn.
type refusals struct {
	// again are those that were refused, and untried the others of the same clients.
	again, untried line
	clients        map[string]bool
	// resumeAt is when the next of again is due.
	resumeAt time.Duration
	backoff  notify.Backoff
	// hadTurn is set if the latest delivery was from here.
	hadTurn bool
}

// add takes a request that was refused.
func (r *refusals) add(e *entry, began, now time.Duration) {
	if r.clients == nil {
		r.clients = map[string]bool{}
	}
	r.clients[e.client], e.scheduled, e.wasRefused = true, true, true
	r.again.entries = append(r.again.entries, e)
	if began >= r.resumeAt {
		r.resumeAt = now + r.backoff.Next(minPause, maxPause)
	}
}

// holdsBack takes a request if its client has had another refused, and reports whether it did.
func (r *refusals) holdsBack(e *entry) bool {
	if r.clients[e.client] {
		r.untried.entries = append(r.untried.entries, e)
	}
	return r.clients[e.client]
}

// due returns the line whose first request is to be delivered now, or nil.
func (r *refusals) due(now time.Duration, othersWait bool) *line {
	switch again, untried := r.again.hasNext(), r.untried.hasNext(); {
	case !again && !untried:
		r.clients = nil
	case othersWait && r.hadTurn:
	case again && now >= r.resumeAt:
		return &r.again
	case untried:
		return &r.untried
	}
	return nil
}

func (r *refusals) noteTurn(l *line) { r.hadTurn = l == &r.again || l == &r.untried }

// done notes that the primary has taken a request. If that had been refused, there may be room for the rest.
func (r *refusals) done(e *entry) {
	if e.wasRefused {
		r.resumeAt = 0
		r.backoff.Reset()
	}
}
