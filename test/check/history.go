package check

import (
	"cmp"
	"slices"

	"github.com/driftwell/driftwell/test/load"
)

// latestShown is how many of a stall's bookings the apps show.
const latestShown = 3

// checkHistory judges the closing listing, on which the other checks rest.
func (c *checker) checkHistory() {
	final := c.record.Final
	for i := range final {
		b := &final[i]
		if i > 0 && b.Ticket != final[i-1].Ticket+1 {
			c.fail(OneHistory, nil, "ticket %d follows ticket %d", b.Ticket, final[i-1].Ticket)
		}
		if b.Request == 0 {
			continue
		}
		switch q := c.request(b.Request); {
		case q == nil:
			c.fail(OneHistory, nil, "ticket %d is from request %d, which was never sent", b.Ticket, b.Request)
		case q.kind() == load.Reuse:
			c.fail(KeyIsPrivate, &q[0], "a request with another's key ran, and made ticket %d", b.Ticket)
		case q.kind() != load.Write && q.kind() != load.Queued:
			c.fail(OneHistory, &q[0], "ticket %d is from a request that asked for no booking", b.Ticket)
		case c.effects[b.Request] != b:
			c.fail(AtMostOnce, &q[0], "one request made tickets %d and %d", c.effects[b.Request].Ticket, b.Ticket)
		}
	}
	for id, bookings := range c.byStall {
		for i := 1; i < len(bookings); i++ {
			if b, before := bookings[i], bookings[i-1]; b.Sequence != before.Sequence+1 {
				c.fail(OneHistory, nil, "in stall %d, sequence %d follows %d at ticket %d", id, b.Sequence, before.Sequence, b.Ticket)
			}
		}
	}
}

func byTicket(b *load.Booking, ticket int64) int { return cmp.Compare(b.Ticket, ticket) }

// booking returns the final history's booking with that ticket, or nil.
func (c *checker) booking(ticket int64) *load.Booking {
	i, found := slices.BinarySearchFunc(c.record.Final, ticket, func(b load.Booking, t int64) int { return byTicket(&b, t) })
	if !found {
		return nil
	}
	return &c.record.Final[i]
}

// checkEffects compares what each write was told with what became of it.
func (c *checker) checkEffects() {
	if len(c.record.Final) == 0 {
		return
	}
	c.successes(load.Write, func(a *load.Attempt) {
		if b := c.booking(a.Ticket); b == nil {
			c.fail(Saved, a, "acknowledged ticket %d is gone", a.Ticket)
		} else if b.Print != a.Print || b.Request != a.Request {
			c.fail(Saved, a, "acknowledged ticket %d ended up as another booking, from request %d", a.Ticket, b.Request)
		}
	})
	for _, q := range c.requests {
		if q.kind() != load.Write {
			continue
		}
		effect := c.effects[q[0].Request]
		if effect != nil && q.firstThatMayHaveRun() == nil {
			c.fail(RefusedIsVoid, &q[0], "every attempt was refused, yet the request made ticket %d", effect.Ticket)
		}
		if a := q.earliest(hasCode(codeAnswerGone)); a != nil && effect == nil && !c.options.AppMayFail {
			c.fail(Saved, a, "the request is said to have run, but made no booking")
		}
	}
}

// checkReads verifies that each read shows the final history up to its ticket,
// in every stall that it covers.
func (c *checker) checkReads() {
	final := c.record.Final
	if len(final) == 0 {
		return
	}
	past := past{counts: map[int64]int64{}, prints: map[[2]int64]uint32{}}
	c.successes(load.Read, func(a *load.Attempt) {
		if end := final[len(final)-1].Ticket; a.Ticket > end {
			c.fail(NeverRolledBack, a, "a read showed ticket %d, but the history ends at %d", a.Ticket, end)
			return
		}
		if a.Ticket < final[0].Ticket-1 {
			return // a stale view from before the run, of which the record knows too little
		}
		for _, shown := range a.Stalls {
			if !c.isPrefix(shown, a.Ticket, past) {
				c.fail(NeverRolledBack, a, "a read showed stall %d, with %d bookings, as it never was at ticket %d", shown.ID, shown.Count, a.Ticket)
				return
			}
		}
	})
}

// past is what reads have shown of the time before the run. The listing does not
// cover it, so all that can be asked is that they agree.
type past struct {
	counts map[int64]int64     // by stall, for those with no booking since
	prints map[[2]int64]uint32 // by stall and sequence
}

func agrees[K, V comparable](seen map[K]V, key K, value V) bool {
	first, ok := seen[key]
	if !ok {
		seen[key] = value
	}
	return !ok || first == value
}

func (c *checker) isPrefix(shown load.Stall, ticket int64, past past) bool {
	bookings := c.byStall[shown.ID]
	made, _ := slices.BinarySearchFunc(bookings, ticket+1, byTicket)
	if len(bookings) == 0 {
		if !agrees(past.counts, shown.ID, shown.Count) {
			return false
		}
	} else if shown.Count != bookings[0].Sequence-1+int64(made) {
		return false
	}
	for i, print := range shown.Latest {
		if i < made && bookings[made-1-i].Print != print {
			return false
		}
		if i >= made && !agrees(past.prints, [2]int64{shown.ID, shown.Count - int64(i)}, print) {
			return false
		}
	}
	return int64(len(shown.Latest)) == min(shown.Count, latestShown)
}

// checkConvergence looks for gateways that were left behind.
func (c *checker) checkConvergence() {
	for i := range c.record.Attempts {
		if a := &c.record.Attempts[i]; a.Kind == load.Read && a.Traits.Has(load.Overdue) {
			c.fail(Converges, a, "a gateway passes the health check, but never showed the closing write")
		}
	}
}
