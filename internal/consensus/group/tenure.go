package group

// A voter speaks for other members' disks: it holds their proofs (proof.go) and recognises their runs (memo.go). That
// is worth something only because every recovery asks it, and because no ID is retired without one of any f voters.
// So it counts for as long as it has voted without a break, under one ID, and whoever else comes and goes.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// keepsVote reports whether a node's member votes in this configuration, in a later one, and in all between them.
func (r *Configuration) keepsVote(node id.Node, later *Configuration) bool {
	was, is := r.On(node), later.On(node)
	return was != nil && is != nil && was.ID == is.ID && was.Voter && is.Voter && is.VotesSince <= r.At.Index
}

// changesVote reports whether a node's member gains or loses a vote on the way to a later configuration.
func (r *Configuration) changesVote(node id.Node, later *Configuration) bool {
	votes := func(m *Member) bool { return m != nil && m.Voter }
	return (votes(r.On(node)) || votes(later.On(node))) && !r.keepsVote(node, later)
}

// votesSteadily reports whether a node's member votes, whatever becomes of the pending changes.
func (g *Group) votesSteadily(node id.Node) bool {
	m := g.configuration.On(node)
	return m != nil && m.Voter && !g.voteIsChanging(node)
}

func (g *Group) voteIsChanging(node id.Node) bool {
	changes := func(next *Configuration) bool { return g.configuration.changesVote(node, next) }
	return slices.ContainsFunc(g.pending, changes)
}

// keepsID reports whether a member stays one, whatever becomes of the pending changes.
func (g *Group) keepsID(member id.Member) bool {
	return !slices.ContainsFunc(g.pending, func(next *Configuration) bool { return next.member(member) == nil })
}

// speaksFor reports whether this member may keep a proof or a run of another, which may be nil.
func (g *Group) speaksFor(m *Member) bool {
	return m != nil && g.votesSteadily(g.options.Self) && g.keepsID(m.ID)
}

// steadyReport returns a voter's report in this round. It returns nil if there is none, or if the voter has had a
// break in its vote that it does not know of.
func (g *Group) steadyReport(node id.Node, in *Configuration) *report {
	if r := g.rejoin.reports[node]; r != nil && r.configuration.keepsVote(node, in) {
		return r
	}
	return nil
}

// endTenures drops the proofs, runs and claims that would not hold under a later configuration. It need not commit.
func (g *Group) endTenures(next *Configuration) {
	old := g.configuration
	if old == nil {
		return
	}
	if old.changesVote(g.options.Self, next) {
		g.forgetOthers()
	}
	for i := range old.Members {
		if m := &old.Members[i]; next.member(m.ID) == nil {
			g.forgetRun(m)
			g.proofs = slices.DeleteFunc(g.proofs, func(p proof) bool { return p.node == m.Node })
		}
	}
	leaves := func(holder id.Node) bool { return !old.keepsVote(holder, next) }
	hadClaimInMemo := g.memory.claim.boot != 0
	for _, c := range []*claim{&g.claim, &g.memory.claim, &g.rejoin.claim} {
		if next.member(c.member) == nil || slices.ContainsFunc(c.holders, leaves) {
			*c = claim{}
		}
	}
	if hadClaimInMemo {
		g.storeMemo()
	}
	if d := g.stopping; d != nil && !d.done {
		d.claim.holders = slices.DeleteFunc(d.claim.holders, leaves)
	}
}
