package sim

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
)

// gatewayRead is a linearizable read that its gateway confirms.
type gatewayRead struct {
	w *world
	// elected and shown are the checker's when the read arrived.
	elected      id.Term
	shown        id.Index
	claims       []claim
	endorsements []endorse.Endorsement
}

// claim is a leader's, with the entry that its answer would hold.
type claim struct {
	*endorse.Claim
	commit id.Index
}

func (w *world) beginGatewayRead() *gatewayRead {
	return &gatewayRead{w: w, elected: w.checker.elected, shown: w.checker.shown}
}

// readAtGateway is a read at a gateway that reaches every node, whatever is cut between them. Its messages take any
// time, in any order. It asks all nodes for both things, so that it confirms whatever any gateway could.
func (w *world) readAtGateway() {
	if w.split || !w.clients {
		return
	}
	read := w.beginGatewayRead()
	longest := pick(w, time.Microsecond, 5*time.Millisecond, 300*time.Millisecond, 5*time.Second)
	for _, n := range w.nodes {
		for _, ask := range []func(*node){read.askForClaim, read.askForEndorsement} {
			w.after(w.upTo(longest), func() {
				n.input(func() {
					if n.group != nil {
						ask(n)
						read.confirm()
					}
				})
			})
		}
	}
}

func (r *gatewayRead) askForClaim(n *node) {
	c := n.group.Claim()
	if c == nil {
		return
	}
	r.claims = append(r.claims, claim{c, n.group.Status().Commit})
	if c.Term < r.elected {
		r.w.Counts["claim of a deposed leader"]++
	}
}

func (r *gatewayRead) askForEndorsement(n *node) {
	r.endorsements = append(r.endorsements, n.group.Endorsement())
}

// confirm holds I9 for the claims that the gateway would now accept, and reports whether there are any.
func (r *gatewayRead) confirm() (confirmed bool) {
	r.claims = slices.DeleteFunc(r.claims, func(c claim) bool {
		if r.w.split || !c.ConfirmedBy(r.endorsements) {
			return false
		}
		r.accept(c, "gateway")
		confirmed = true
		return true
	})
	return confirmed
}

// accept holds I9 for a claim that a gateway, or leases, have confirmed.
func (r *gatewayRead) accept(c claim, by string) {
	w := r.w
	switch {
	case c.Term < r.elected:
		w.failf("I9: the %s confirmed a read in term %d that began after the election of term %d", by, c.Term, r.elected)
	case c.commit < r.shown:
		w.failf("I9: the %s confirmed a read at entry %d that began after a copy had applied %d", by, c.commit, r.shown)
	}
	w.Counts[by+" confirmed"]++
	if len(c.Configurations) > 1 {
		w.Counts[by+" confirmed amid a change"]++
	}
}

// deafenLeader loses what is sent to a leader for a while, and has its followers suspect it meanwhile.
func (w *world) deafenLeader(*node) {
	leader := w.leader()
	if leader == nil {
		return
	}
	w.note("deafen", "%s", leader.name)
	for _, n := range w.nodes {
		if n != leader {
			w.network.setCut(n, leader, true)
			w.after(w.upTo(1500*time.Millisecond), func() { w.network.setCut(n, leader, false) })
		}
	}
	w.after(w.upTo(200*time.Millisecond), func() { w.suspect(leader) })
}
