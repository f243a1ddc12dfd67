package gateway

// This joins a route to package balance, which chooses among the members that may answer a read.

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/balance"
	"github.com/driftwell/driftwell/internal/id"
)

// usualMembers is how many candidates fit on the stack.
const usualMembers = 12

func (r *route) now() time.Duration { return time.Since(r.born) }

// isBalanced reports whether the balancer has a say in where the request goes.
func (c choice) isBalanced(primaryWorks bool) bool {
	if primaryWorks {
		return (c.anyCopy || c.indexable) && !c.forPrimary
	}
	return c.anyCopy
}

// lacksIndex reports whether the primary must name a version before a copy may be sent the read.
func (c choice) lacksIndex() bool { return c.need.Linearizable }

// selection is the balancer's choice, before anything has been sent.
type selection struct {
	balance.Choice
	balance.Candidate
	node       id.Node
	now, usual time.Duration
}

// choose asks the balancer. The caller holds r.mu.
func (r *route) choose(c choice, primaryWorks bool) (s selection, ok bool) {
	read := balance.Read{Need: c.need, NoPrimary: !primaryWorks, Excess: c.excess, Hedge: c.hedge, Yield: c.yield}
	nodes, candidates := make([]id.Node, 0, usualMembers), make([]balance.Candidate, 0, usualMembers)
	for node, m := range r.members {
		s.usual = m.reads.UsualAppTime(s.usual)
		next := balance.Candidate{Target: &m.reads, Trip: r.peers.RTT(node), Primary: primaryWorks && node == r.primary}
		next.Stall = r.stallAt(node)
		if next.Primary {
			read.Patient = c.allowance > next.Trip
			if c.lacksIndex() { // A copy at this site is as good as the primary, and spares it the work.
				read.BeforeCopy = max(next.Trip-sameSite-balance.MinSaving, 0)
			}
		}
		if isNew := c.allows(node) && !slices.Contains(c.passed, node); isNew && (next.Primary || r.mayAnswer(node, c)) {
			nodes, candidates = append(nodes, node), append(candidates, next)
		}
	}
	s.now = r.now()
	s.Choice, ok = r.balancer.Choose(s.now, s.usual, read, candidates)
	if ok {
		s.node, s.Candidate = nodes[s.Index], candidates[s.Index]
	}
	return s, ok
}

// mayAnswer reports whether a member other than the primary could be sent a read.
func (r *route) mayAnswer(node id.Node, c choice) bool {
	switch {
	case !r.peers.Alive(node):
		return false
	case c.lacksIndex():
		return r.relay == "" // A relay passes on no question for an index.
	default:
		return !c.indexable || slices.Contains(c.copies, node)
	}
}

// pickBalanced returns the member that is expected to answer a read soonest. The caller holds r.mu.
func (r *route) pickBalanced(c choice, primaryWorks bool) (t target, ok bool) {
	s, ok := r.choose(c, primaryWorks)
	switch {
	case !ok:
		return t, false
	case s.Primary:
		t = r.primaryTarget()
	case !c.lacksIndex():
		s.Try(s.now, c.need)
		t = target{node: s.node, nearby: true, maxWait: max(min(s.Saving, holdFor), c.allowance)}
	case c.hedge || !c.allows(r.primary):
		return t, false
	default: // The copy has become the better choice only since the read went without an index.
		t = r.primaryTarget()
		s.Candidate = balance.Candidate{Target: &r.members[r.primary].reads, Trip: r.peers.RTT(r.primary)}
	}
	s.Trip += c.allowance // A wait that the read has asked for is no sign of a slow member.
	t.ticket = s.Send(s.now, s.usual)
	if s.HasRival {
		t.hedgeAfter = t.ticket.HedgeAfter()
	}
	return t, true
}

// hasRoomElsewhere reports whether a request that a member has refused as overloaded may go to another.
func (r *route) hasRoomElsewhere(c choice) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	works := r.primaryWorks()
	if !c.isBalanced(works) {
		return false
	}
	_, ok := r.choose(c, works)
	return ok
}

// hasIdleReader reports whether some member is expected to answer any read promptly.
func (r *route) hasIdleReader(mustBeLive bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if mustBeLive && !r.hasLiveReaders {
		return false
	}
	anyRead := choice{need: consistency.Need{MinVersion: math.MaxUint64}, hedge: true, yield: 1}
	_, ok := r.choose(anyRead, r.primaryWorks())
	return ok
}

// ended tells the balancer how an attempt ended, even if its read has been answered elsewhere.
func (r *route) ended(ctx context.Context, need consistency.Need, o outcome) {
	ticket := o.target.ticket
	if !ticket.Valid() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := r.now(); {
	case o.err == nil:
		ticket.Answered(now, o.answer.Timing.Queue, o.answer.Timing.App, o.answer.Timing.Commit)
	case ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.DeadlineExceeded):
		ticket.Abandoned(now)
		return
	case exchange.IsOverloaded(o.err):
		ticket.Overloaded(now)
	default:
		ticket.Failed()
	}
	r.noteStanding(need, o)
	r.noteNearCopy(o)
}

// noteStanding notes whether a copy was able to answer a read. The caller holds r.mu.
func (r *route) noteStanding(need consistency.Need, o outcome) {
	refused, isRefusal := errors.AsType[*exchange.Refused](o.err)
	switch m := r.members[o.target.node]; {
	case m == nil, !o.target.nearby:
	case o.err == nil:
		m.reads.Served(r.now(), need, o.answer.Version)
	case !isRefusal:
		m.reads.Lapsed(r.now(), balance.Lapse{})
	case refused.Code == exchange.Overloaded, refused.Code == exchange.Endless, refused.Code == exchange.Missed:
		// Its reader works.
		m.reads.Served(r.now(), need, 0)
	default:
		behind := refused.Code == exchange.Behind
		passing := behind || refused.Code == exchange.Starting
		m.reads.Lapsed(r.now(), balance.Lapse{Passing: passing, Behind: behind, Reached: refused.Version})
	}
}

// noteAnswer takes in the answer that a client gets.
func (r *route) noteAnswer(from id.Node, write bool, answer *exchange.Answer, hedgedInVain bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.members[from]; m != nil {
		m.reads.NotePressure(r.now(), float64(answer.Pressure)/100)
	}
	if write {
		r.lastWrite.Store(max(r.lastWrite.Load(), uint64(answer.Version)))
		r.balancer.WriteAnswered(r.now(), answer.Timing.Queue)
	} else {
		r.balancer.Finished(hedgedInVain)
	}
}

func (r *route) noteRefusedWrite() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.balancer.WriteRefused(r.now())
}

// narrowChoice keeps a read from the member at which an attempt has failed. refused is nil unless it was refused.
func (d *delivery) narrowChoice(t target, refused *exchange.Refused) {
	var code exchange.Code
	if refused != nil {
		code = refused.Code
	}
	if t.ticket.Valid() {
		d.hedging.underWay--
	}
	c := &d.choice
	if code == exchange.Overloaded || d.hedging.underWay > 0 {
		c.passed, c.excess = append(c.passed, t.node), c.excess || code == exchange.Overloaded
		return
	}
	// Learning that this node is only a witness, or not ready, has cost the read nothing.
	wasFree := t.node == d.cfg.Self && (code == exchange.NoReader || code == exchange.Starting)
	c.passed, c.forPrimary = nil, c.forPrimary || t.nearby && !wasFree
}
