package limp

// Strain says that a node is to blame, but not how much its clients suffer. So a primary measures that, and
// leaves only once staying has cost as much as leaving will. See journal/fleeing.md.

import (
	"slices"
	"time"
)

const (
	// flightPrice is the waiting that a move and the move back add, in seconds for each request a second.
	// So a primary bears 100 ms on every request for 10 s, or 500 ms for 2 s.
	flightPrice = 1.0
	// tollMemory is how long waiting counts. Trouble too mild to reach the price in that time is borne for good.
	tollMemory = time.Minute
	// Under leastRate requests a second, waits count for less, so that one slow request moves nothing.
	leastRate = 5
	// From overloadingStrain up, a host takes enough to cause an overload, and is blamed for its share of any wait.
	overloadingStrain = 0.3
)

// Waits has running totals of what requests have waited at one primary. The app's own time is left out.
type Waits struct {
	// Requests have waited Queue for their turn. The Writes among them have also waited Commit for a quorum.
	Requests, Writes int64
	Queue, Commit    time.Duration
}

// Toll is what a primary's clients have lately paid for its node's strain. The zero Toll has seen nothing.
type Toll struct {
	last   Waits
	lastAt time.Time
	spans  []tollSpan
}

// tollSpan is a second or more, in which the mean request waited so much too long.
type tollSpan struct {
	began        time.Time
	length, wait time.Duration
}

// Observe takes in the present totals, as often as the caller likes. commitTrip is the round trip to a quorum.
func (t *Toll) Observe(now time.Time, w Waits, commitTrip time.Duration, strain float64) {
	last, span := t.last, tollSpan{began: t.lastAt, length: now.Sub(t.lastAt)}
	if span.length < time.Second {
		return
	}
	t.last, t.lastAt = w, now
	// Totals that have fallen are a new primary's, after a deploy.
	if requests := float64(w.Requests - last.Requests); requests >= 0 && strain > 0 {
		wait := float64(w.Queue-last.Queue) / max(requests, 1)
		if writes := w.Writes - last.Writes; writes > 0 {
			wait += float64(max((w.Commit-last.Commit)/time.Duration(writes)-commitTrip, 0))
		}
		wait *= min(requests/(leastRate*span.length.Seconds()), 1)
		// What the strain cannot explain is an overload or a slow voter, and would follow the primary.
		span.wait = min(time.Duration(wait), PrimaryDelay(strain))
		if strain >= overloadingStrain {
			span.wait = max(span.wait, time.Duration(strain*wait))
		}
	}
	if span.wait > 0 || len(t.spans) > 0 {
		t.spans = append(t.spans, span)
	}
	for len(t.spans) > 0 && (t.spans[0].wait <= 0 || now.Sub(t.spans[0].began) > tollMemory) {
		t.spans = t.spans[1:]
	}
}

// PaysForFlight reports whether the clients would have been spared a flight's price by now, had the primary
// left at the best moment, for a node at which each request waits that much too long.
func (t *Toll) PaysForFlight(there time.Duration) bool { return t.pays(there, flightPrice) }

// PaysForMove is the same for a move that will not be undone. That costs half of a flight, or price if it is more.
func (t *Toll) PaysForMove(there time.Duration, price float64) bool {
	return t.pays(there, max(price, flightPrice/2))
}

func (t *Toll) pays(there time.Duration, price float64) bool {
	spared := 0.0
	for _, span := range slices.Backward(t.spans) {
		spared += (span.wait - there).Seconds() * span.length.Seconds()
		if spared <= 0 { // Lately, staying has been no worse.
			return false
		}
		if spared >= price {
			return true
		}
	}
	return false
}
