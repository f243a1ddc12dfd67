package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/load"
)

// A sighting is proof that a ticket had been committed by some time.
type sighting struct {
	at      time.Duration
	ticket  int64
	witness *load.Attempt
}

// A frontier is the sightings that raised the highest ticket seen, in order of time.
type frontier []sighting

func newFrontier(sightings []sighting) (f frontier) {
	slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	for _, s := range sightings {
		if len(f) == 0 || s.ticket > f[len(f)-1].ticket {
			f = append(f, s)
		}
	}
	return f
}

// before returns the highest ticket that had been sighted strictly before t.
func (f frontier) before(t time.Duration) sighting {
	i, _ := slices.BinarySearchFunc(f, t, func(s sighting, t time.Duration) int { return cmp.Compare(s.at, t) })
	if i == 0 {
		return sighting{}
	}
	return f[i-1]
}

// checkRealTime holds the ticket order against the clock.
//
// Put each write at its ticket, and each read just after the ticket that it shows.
// checkReads has found that order legal. It is a linearization if it also never puts an
// operation before one that ended before it began, which is what is checked here.
func (c *checker) checkRealTime() {
	var sightings []sighting
	sight := func(a *load.Attempt) { sightings = append(sightings, sighting{a.Done, a.Ticket, a}) }
	c.successes(load.Write, sight)
	c.successes(load.Read, sight)
	shown := newFrontier(sightings)

	c.checkWriteOrder(shown)
	c.successes(load.Read, func(a *load.Attempt) {
		if s := shown.before(a.Sent); c.promises(Linearizable) && a.Ticket < s.ticket {
			c.fail(Linearizable, a, "a read missed what %v had shown before it began", s.witness)
		}
		if s := shown.before(a.Sent - c.options.Staleness); c.promises(BoundedStaleness) && a.Ticket < s.ticket {
			c.fail(BoundedStaleness, a, "a read missed what %v had shown %v before it began", s.witness, a.Sent-s.at)
		}
	})
}

// checkWriteOrder applies at every level, since no level shows what is not committed.
func (c *checker) checkWriteOrder(shown frontier) {
	// A 409 shows no ticket, but says that whatever the request did is over.
	var conflicts []sighting
	for _, q := range c.requests {
		a := q.earliest(func(a *load.Attempt) bool { return a.Code != "" && a.Status == http.StatusConflict })
		if a != nil && c.effects[a.Request] != nil {
			conflicts = append(conflicts, sighting{a.Done, c.effects[a.Request].Ticket, a})
		}
	}
	over := newFrontier(conflicts)

	for _, q := range c.requests {
		if q.kind() != load.Write {
			continue
		}
		a, effect := q.firstThatMayHaveRun(), c.effects[q[0].Request]
		if a == nil || effect == nil {
			continue
		}
		switch s := shown.before(a.Sent); {
		case effect.Ticket > s.ticket:
		case effect.Ticket > shown.before(q[0].Sent).ticket:
			c.fail(RefusedIsVoid, a, "ticket %d must be from a refused attempt: %v came before any other was sent", effect.Ticket, s.witness)
		default:
			c.fail(WriteOrder, a, "a write made ticket %d, though %v came before it was sent", effect.Ticket, s.witness)
		}
		if s := over.before(a.Sent); effect.Ticket < s.ticket {
			c.fail(DoubtIsFinal, s.witness, "a request made ticket %d after its 409: it follows the later %v", s.ticket, a)
		}
	}
}

// checkSessions follows each client, which makes one attempt at a time and always
// carries the token of the last answer, wherever it goes.
func (c *checker) checkSessions() {
	var attempts []*load.Attempt
	for i := range c.record.Attempts {
		if a := &c.record.Attempts[i]; a.Traits.Has(load.InSession) && a.Succeeded() {
			attempts = append(attempts, a)
		}
	}
	slices.SortFunc(attempts, func(a, b *load.Attempt) int { return cmp.Compare(a.Sent, b.Sent) })

	type session struct{ wrote, read *load.Attempt } // those with the highest tickets so far
	sessions := map[uint32]session{}
	for _, a := range attempts {
		s := sessions[a.Client]
		if a.Kind == load.Write {
			c.checkFollows(MonotonicWrites, a, s.wrote, 1)
			c.checkFollows(WritesFollowReads, a, s.read, 1)
			s.wrote = newer(s.wrote, a)
		} else {
			c.checkFollows(ReadYourWrites, a, s.wrote, 0)
			c.checkFollows(MonotonicReads, a, s.read, 0)
			s.read = newer(s.read, a)
		}
		sessions[a.Client] = s
	}
}

// checkFollows demands that a's ticket be at least margin beyond that of an earlier attempt.
func (c *checker) checkFollows(rule Rule, a, earlier *load.Attempt, margin int64) {
	if earlier != nil && a.Ticket < earlier.Ticket+margin && c.promises(rule) {
		c.fail(rule, a, "a client went back from its own %v", earlier)
	}
}

func newer(a, b *load.Attempt) *load.Attempt {
	if a == nil || b.Ticket > a.Ticket {
		return b
	}
	return a
}
