package group

// A leader knows that it has not been replaced only from its voters. It numbers its asks, and a voter that is still in its
// term sends the number back. Once a quorum has, no other leader can have been elected before that number was drawn (I9).
// Clocks only space the asks out, so one that stops or jumps can delay a read, but never confirm it.

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// askSpacing is how long the next ask waits for each that a voter has yet to answer. So a voter that is 10 ms
	// away is asked about every 2 ms and one across an ocean every 10 ms, however many reads there are.
	askSpacing = 500 * time.Microsecond
	// maxUnanswered is where that wait stops growing, at repeatAfter.
	maxUnanswered = 240
	// repeatAfter is how long an answer may be overdue before its ask is taken for lost.
	repeatAfter = maxUnanswered * askSpacing
)

// Ask numbers a request for confirmation. Numbers rise within a run, from 1.
type Ask uint64

// Confirmation is what a leader knows of its right to answer reads (I9). The zero value confirms nothing.
type Confirmation struct {
	Term id.Term // zero unless this member leads
	// Next is the first ask that has yet to be drawn, and so the first that can confirm a read which arrives now.
	Next Ask
	// Granted is the latest ask after which a quorum was still in Term.
	Granted Ask
}

// Confirms reports whether this member has been the one leader, in a term, at some moment since an ask was drawn.
func (c Confirmation) Confirms(term id.Term, ask Ask) bool {
	return c.Term == term && term != 0 && c.Granted >= ask
}

// promise is a member's word that it will neither vote nor stand. Leases rely on it: see package endorse.
type promise struct {
	to    id.Member // zero if an earlier run may have given it
	term  id.Term
	until time.Duration
}

// asking is how far a leader has got with one member.
type asking struct {
	granted    Ask
	unanswered []Ask // oldest first
	sentAt     time.Duration
}

// Confirmation returns how far this member's lead has been confirmed.
func (g *Group) Confirmation() Confirmation {
	if g.err != nil || g.lead == nil {
		return Confirmation{}
	}
	return Confirmation{Term: g.term, Next: g.lastAsk + 1, Granted: g.lead.granted}
}

// WantConfirmation draws the next ask. A leader sends it, or a later one, until a quorum has answered, and then stops.
func (g *Group) WantConfirmation(now time.Duration) {
	g.run(now, func() {
		if g.lead != nil {
			g.drawAsk()
		}
	})
}

func (g *Group) drawAsk() Ask {
	g.lastAsk++
	g.lead.wanted = g.lastAsk
	g.lead.followers[g.self].asking.granted = g.lastAsk
	return g.lastAsk
}

func (g *Group) advanceConfirmation() {
	l := g.lead
	if l.granted < l.wanted && g.established() {
		granted := g.grantedBy(g.configuration)
		for _, r := range g.pending {
			granted = min(granted, g.grantedBy(r))
		}
		l.granted = max(l.granted, granted)
	}
	if l.granted == l.wanted {
		return
	}
	for i := range g.configuration.Members {
		m := &g.configuration.Members[i]
		// One that is about to vote must have granted before its promotion.
		votes := m.Voter || slices.ContainsFunc(g.pending, func(r *Configuration) bool { return r.isVoter(m.ID) })
		if a := &l.followers[m.ID].asking; votes && a.granted < l.wanted && g.live(m) {
			g.advanceAsk(m, a)
		}
	}
}

// grantedBy returns the latest ask that a quorum of a configuration has granted.
func (g *Group) grantedBy(r *Configuration) Ask {
	grants := make([]Ask, 0, 8)
	for _, m := range r.Members {
		if m.Voter {
			grants = append(grants, g.lead.followers[m.ID].asking.granted)
		}
	}
	slices.Sort(grants)
	return grants[len(grants)-r.quorum()]
}

// advanceAsk does not wait for the answer to the last ask, which would cost a read up to two round trips.
func (g *Group) advanceAsk(m *Member, a *asking) {
	wanted, overdue := g.lead.wanted, g.options.Peers.RTT(m.Node)+repeatAfter
	wait := time.Duration(len(a.unanswered)) * askSpacing
	if n := len(a.unanswered); n > 0 && a.unanswered[n-1] == wanted {
		wait = overdue
	}
	if !g.due(a.sentAt + wait) {
		return
	}
	if len(a.unanswered) == maxUnanswered {
		a.unanswered = slices.Delete(a.unanswered, 0, 1)
	}
	a.unanswered, a.sentAt = append(a.unanswered, wanted), g.now
	g.send(m.contact(), &confirmAsk{wanted})
	g.due(g.now + overdue)
}

func (g *Group) onConfirmAsk(b *confirmAsk) {
	if g.leader == g.sender {
		g.promiseLeader(g.now)
		g.send(g.sender, &confirmGrant{b.ask})
	}
}

func (g *Group) promiseLeader(now time.Duration) {
	g.promise = promise{to: g.leader.id, term: g.term, until: now + endorse.PromiseDuration}
}

func (g *Group) onConfirmGrant(b *confirmGrant) {
	if g.lead == nil || b.ask > g.lead.wanted {
		return
	}
	if f := g.lead.followers[g.sender.id]; f != nil {
		a := &f.asking
		a.granted = max(a.granted, b.ask)
		a.unanswered = slices.DeleteFunc(a.unanswered, func(ask Ask) bool { return ask <= a.granted })
	}
}
