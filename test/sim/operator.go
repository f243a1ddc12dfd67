package sim

import (
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// leader returns the leader of the highest term, or nil.
func (w *world) leader() *node {
	var best *node
	for _, n := range w.nodes {
		if n.group != nil && n.group.Summary().Leader == n.name &&
			(best == nil || n.group.Summary().Term > best.group.Summary().Term) {
			best = n
		}
	}
	return best
}

func (w *world) anyNode() *node { return w.nodes[w.rng.IntN(len(w.nodes))] }

// operate plays a placement planner. During the storm it asks for anything at
// all, and relies on the group to refuse what is unsafe.
func (w *world) operate() {
	leader := w.leader()
	if leader == nil || leader.paused || w.split || w.unmanaged {
		return
	}
	configuration := leader.group.Summary().Configuration
	if !w.storm || w.oneIn(20) {
		w.hints = nil
		for _, m := range configuration.Members {
			w.hints = append(w.hints, m.Node)
		}
	}
	if w.reconciler != nil {
		w.reconciler.step(leader)
		return
	}
	if w.Migrates && w.storm {
		w.migrate(leader, configuration)
		return
	}
	if w.PassesVotes && w.storm && w.oneIn(2) {
		w.passVote(leader, configuration)
		return
	}
	n := w.anyNode()
	c := group.Change{Node: n.name, Site: n.site, Kind: []group.Kind{group.Full, group.Witness}[w.rng.IntN(2)]}
	switch {
	case w.storm && w.oneIn(25):
		w.handOver(leader, n.name, pick(w, group.Swap{}, group.Swap{In: pick(w, n, w.anyNode()).name, Out: w.anyNode().name}))
		return
	case w.storm && w.oneIn(3):
		c.Op = []group.Op{group.Add, group.Promote, group.Promote, group.Demote, group.Remove}[w.rng.IntN(5)]
	case !w.repair(configuration, &c):
		return
	}
	if !w.addsToLoss(configuration, c) {
		w.change(leader, c)
	}
}

func (w *world) handOver(leader *node, to id.Node, swap group.Swap) {
	leader.step(func(g *group.Group) {
		_, err := g.Handover(leader.now(), to, swap)
		w.expectRefusal(err)
	})
}

func (w *world) change(leader *node, c group.Change) (refused bool) {
	leader.step(func(g *group.Group) {
		before := g.Status().Last
		_, err := g.Change(leader.now(), c)
		refused = err != nil
		w.expectRefusal(err)
		if g.Status().Last != before {
			w.note("change", "%s proposes %+v", leader.name, c)
		}
	})
	return refused
}

func (w *world) expectRefusal(err error) {
	if err != nil && !errors.Is(err, group.ErrRefused) {
		w.failf("the leader answered a request with: %w", err)
	}
}

// countVoters counts a configuration's voters, and the sites that have a full one.
func countVoters(r *group.Configuration) (voters, fullSites int) {
	var sites []string
	for _, m := range r.Members {
		if m.Voter {
			voters++
		}
		if m.Voter && m.Kind == group.Full && !slices.Contains(sites, string(m.Site)) {
			sites = append(sites, string(m.Site))
		}
	}
	return voters, len(sites)
}

// repair completes c if its node can bring the configuration nearer to 2f+1 voters, f+1
// of them full.
func (w *world) repair(r *group.Configuration, c *group.Change) bool {
	voters, fullSites := countVoters(r)
	switch m := r.On(c.Node); {
	case m == nil:
		c.Op = group.Add
		return voters < 2*w.f+1 && !w.byName[c.Node].shunned
	case !m.Voter && voters < 2*w.f+1:
		c.Op = group.Promote
	case m.Voter && voters > 2*w.f+1:
		c.Op = group.Demote
	case m.Voter && fullSites <= w.f:
		c.Op, c.Kind = group.Add, group.Full
	case m.Returning && voters >= 2*w.f+1 && !w.storm:
		c.Op = group.Demote
	default:
		return false
	}
	return true
}

// staffed reports whether the group has its full redundancy, with no member
// waiting to be let back in.
func (w *world) staffed() bool {
	leader := w.leader()
	if leader == nil || leader.leading == 0 {
		return false
	}
	status := leader.group.Status()
	voters, fullSites := countVoters(status.Configuration)
	return voters == 2*w.f+1 && fullSites > w.f && !slices.ContainsFunc(status.Members, func(m group.MemberStatus) bool {
		return m.Returning || !m.Up || !m.CaughtUp || m.Kind == group.Full && !m.HasCopy
	})
}

// redundant is what a service's status says: the group is staffed, and all its voters know that.
func (w *world) redundant() bool {
	uninformed := func(m group.MemberStatus) bool { return m.Voter && m.Uninformed }
	return w.staffed() && !slices.ContainsFunc(w.leader().group.Status().Members, uninformed)
}

// converged reports whether all members agree, and all other nodes know that
// they are not members.
func (w *world) converged() bool {
	if !w.staffed() || !w.reconciler.atRest() {
		return false
	}
	want := w.leader().group.Status()
	return want.Commit == want.Last && !slices.ContainsFunc(w.nodes, func(n *node) bool {
		m := want.Configuration.On(n.name)
		if n.group == nil || m == nil {
			return m != nil || n.group != nil && !n.group.Summary().Removed
		}
		s := n.group.Status()
		return s.Self != m.ID || !s.Admitted || s.Leader != want.Leader || s.Problem != "" ||
			s.Commit != want.Commit || m.Kind == group.Full && (s.Applied != want.Commit || n.disk.rotten)
	})
}

func (w *world) asleep() bool {
	return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.group != nil && n.group.Deadline() != group.Never })
}
