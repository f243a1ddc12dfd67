package sim

// Former members that are restored with the catalog and most nodes cannot tell that from a power cut. So one seed is run
// twice, up to the moment of the snapshots. In one world the group goes on and moves away. In the other the power is
// cut, and only some nodes return. Each has one history, and is checked as usual. Then they are put together.

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// history is what one of two groups has committed.
type history struct {
	nodes         []*node
	configuration *group.Configuration
	last          group.Position
	// keepers have a copy, and a log that reaches the last entry.
	keepers []*node
	digest  uint64
}

// runFork makes two groups of one, and lets them meet. It demands that both stop, that
// neither loses a copy or an entry, and that an operator can go on from either.
func runFork(config Config) (Result, error) {
	config.GroupOnly, config.Migrates = true, true
	w, other := snapshotted(config), snapshotted(config)
	formers := w.moveAway()
	if w.err == nil {
		present := w.historyOf(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(formers, n) }), w)
		other.goOnWithOnly(formers)
		if other.err == nil {
			w.meet(other, present, w.historyOf(formers, other))
		}
		w.err = cmp.Or(w.err, other.err)
	}
	return w.outcome()
}

func snapshotted(config Config) *world {
	rng := rand.New(rand.NewPCG(config.Seed, 0))
	w := newWorld(config, rng, []int{0, 1, 1, 2}[rng.IntN(4)])
	w.form()
	w.shake(w.upTo(5 * time.Second))
	r := w.checker.configuration
	w.leave(slices.DeleteFunc(membersOf(r), func(node id.Node) bool { return r.On(node).Voter }), false)
	w.runFor(time.Second)
	for _, n := range w.nodes {
		n.shunned = false
	}
	if w.oneIn(3) {
		w.stopAllCleanly(nil) // so that the disks hold proofs
		w.runFor(200 * time.Millisecond)
	}
	return w
}

// shake lets some faults that harm no disk loose, and then waits until the group has committed writes and is at rest.
func (w *world) shake(d time.Duration) {
	w.storm, w.spareDisks = true, true
	for end := w.now + d; w.now < end && w.err == nil; w.runFor(w.upTo(2 * time.Second)) {
		pick(w, w.crash, w.crashAll, w.stopCleanly, w.stopAllCleanly, w.pause, w.isolate, w.loseCatalog)(w.anyNode())
	}
	w.storm = false
	w.runFor(10 * time.Second)
	w.heal()
	w.awaitWrites()
	w.clients = false
	w.runUntil("come to rest", func() bool {
		if !w.staffed() {
			return false
		}
		s := w.leader().group.Status()
		return s.Applied == s.Last && !slices.ContainsFunc(s.Members, func(m group.MemberStatus) bool { return m.Match < s.Last })
	})
	w.clients = true
}

// leave takes the group off some of its members, for good. With replace, others take their places.
func (w *world) leave(nodes []id.Node, replace bool) {
	for _, node := range nodes {
		w.byName[node].shunned = true
	}
	w.unmanaged = true
	overdue := w.now + patience/2
	w.runUntil("leave some nodes", func() bool {
		leader, n := w.leader(), w.anyNode()
		switch m := w.checker.configuration.On(n.name); {
		case leader == nil || !n.shunned && !replace:
		case n == leader && n.shunned:
			w.handOver(leader, w.anyNode().name, group.Swap{})
		case n.shunned:
			w.change(leader, group.Change{Op: group.Remove, Node: n.name})
		case m == nil && slices.ContainsFunc(w.checker.configuration.Members, func(m group.Member) bool { return m.Site == n.site && !w.byName[m.Node].shunned }):
		case m == nil:
			w.change(leader, group.Change{Op: group.Add, Node: n.name, Site: n.site, Kind: group.Full})
		case w.now > overdue && slices.ContainsFunc(w.checker.configuration.Members, func(o group.Member) bool {
			return o.Voter && o.Site == n.site && o.Node != n.name && !w.byName[o.Node].shunned
		}): // while two voters share a site, the group rightly lets no other go
			w.change(leader, group.Change{Op: group.Demote, Node: n.name})
		case m.Kind == group.Witness && w.now > overdue: // the last copies have nowhere else to go
			w.change(leader, group.Change{Op: group.Add, Node: n.name, Site: n.site, Kind: group.Full})
		default:
			w.change(leader, group.Change{Op: group.Promote, Node: n.name})
		}
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.shunned && !w.isFormer(n) })
	})
	w.unmanaged = false
}

// moveAway takes the group off all its present voters, and returns the nodes that are then outside it.
func (w *world) moveAway() []*node {
	old := w.checker.configuration
	w.heal()
	w.awaitWrites()
	w.leave(old.VoterNodes(), true)
	w.restartOften()
	w.shake(w.upTo(10 * time.Second))
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !w.isFormer(n) })
}

// goOnWithOnly cuts the power, and brings back only the namesakes of some nodes of another world. They list no others.
func (w *world) goOnWithOnly(back []*node) {
	w.rng = rand.New(rand.NewPCG(w.Seed, 1))
	for _, n := range w.nodes {
		n.powerOff()
		n.lost = !slices.ContainsFunc(back, func(b *node) bool { return b.name == n.name })
		n.shunned = n.lost
	}
	listed := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.lost })
	for _, n := range listed {
		n.disk.listed = listed
	}
	w.heal()
	w.restartOften()
	w.shake(w.upTo(20 * time.Second))
}

// restartOften may have the group restart until its configurations no longer list where it was before.
func (w *world) restartOften() {
	if !w.oneIn(8) {
		return
	}
	w.awaitWrites()
	w.note("many restarts", "")
	for range lineage.MaxRestarts + 3 {
		count := w.checker.configuration.Restarts.Count
		for _, n := range w.nodes {
			n.powerOff()
		}
		w.heal()
		w.runUntil("restart", func() bool { return w.checker.configuration.Restarts.Count > count })
	}
}

// historyOf describes what the namesakes of some nodes have done in a world, which is at rest.
func (w *world) historyOf(nodes []*node, in *world) history {
	c := &in.checker
	h := history{nodes: nodes, configuration: c.configuration, last: group.Position{Index: c.commit(), Term: c.terms[c.commit()]}, digest: c.digests[c.commit()]}
	for _, m := range c.configuration.Members {
		if m.Kind == group.Full {
			h.keepers = append(h.keepers, w.byName[m.Node])
		}
	}
	return h
}

// meet gives the second group's disks to their nodes, lets it start again by itself, and then wakes the present group.
func (w *world) meet(other *world, present, second history) {
	w.split, w.clients = true, false
	w.splitMembers = slices.Concat(membersOf(present.configuration), membersOf(second.configuration))
	for _, n := range present.nodes {
		n.paused = true
		if w.oneIn(3) {
			n.powerOff()
		}
		w.network.changed(n)
	}
	sound := w.catalog
	w.catalog = other.catalog
	for _, n := range second.nodes {
		n.powerOff()
		theirs := other.byName[n.name]
		if theirs.wal != nil && !theirs.check(theirs.wal.Sync()) {
			return
		}
		n.disk = theirs.disk.clone()
	}
	for _, n := range second.nodes {
		n.boot()
	}
	w.runFor(w.upTo(10 * time.Second))
	if w.oneIn(2) {
		w.catalog = sound
	}
	w.heal()
	w.every(time.Second, w.spreadNews)
	w.runUntil("stop on both sides", func() bool { return w.hasStopped(present) && w.hasStopped(second) })
	for range 3 {
		pick(w, w.crash, w.crashAll, w.stopCleanly, w.stopAllCleanly)(w.anyNode())
		w.runFor(10 * time.Second)
	}
	w.heal()
	for _, h := range []*history{&present, &second} {
		if !w.hasStopped(*h) {
			w.failf("the group %v has gone on after the fork", h.configuration)
			return
		}
		h.keepers = slices.DeleteFunc(h.keepers, h.hasOutrun)
		if len(h.keepers) <= w.f {
			w.failf("the group %v has only %d copies left", h.configuration, len(h.keepers))
		}
		for _, n := range h.keepers {
			if w.err == nil && !n.reaches(*h) {
				w.failf("the fork has cost %s its copy of the group %v", n.name, h.configuration)
			}
		}
	}
	if w.err == nil {
		w.note("fork", "both groups have stopped")
		w.chooseHistory(pick(w, present, second))
	}
}

// hasOutrun reports whether a node that was down gave its copy up for a newer one of the same history, before the groups met.
// That takes a floor beyond the end of its log, and so checkpoints at f+1 other sites.
func (h *history) hasOutrun(n *node) bool {
	return n.mark == nil && n.outrun && n.group.Summary().Configuration.Floor.Index > h.last.Index
}

// isOutrun reports whether the node knows of no fork, and its log begins beyond its copy.
func (n *node) isOutrun() bool {
	return !n.group.Summary().Forked && n.log().First() > markIndex(n.mark)+1
}

// spreadNews models what nodes tell the peers that they meet.
func (w *world) spreadNews() {
	from := w.anyNode()
	for _, to := range w.nodes {
		if !w.split || from == to || !w.network.works(from, to) {
			continue
		}
		if saved, forked := group.Saved(from.log().State()); forked {
			to.step(func(g *group.Group) { g.Forked(to.now()) })
		} else if saved != nil && !slices.Contains(saved.VoterNodes(), to.name) {
			to.hear(saved)
		}
	}
}

// hasStopped reports whether all of a history's members have, in a way that lets an operator recover the service.
func (w *world) hasStopped(h history) bool {
	return !slices.ContainsFunc(h.configuration.Members, func(m group.Member) bool {
		n := w.byName[m.Node]
		if n.group == nil {
			return true
		}
		s := n.group.Summary()
		return !s.Forked || !s.Stuck || s.Self != 0 || s.Admitted || n.leading != 0 || lineage.Compare(h.configuration.Lineage(), s.Configuration.Lineage()) == lineage.Forked
	})
}

// reaches applies the node's log to its copy, as a recovery does, and reports whether that gives all that a history had committed.
func (n *node) reaches(h history) bool {
	if n.mark == nil {
		return false
	}
	c := n.machine.(*chain)
	n.check(driver.Replay(n.log(), c.mark, n.log().Last(), c.apply))
	return markIndex(c.mark) >= h.last.Index && c.sum == h.digest
}

// tooOld takes an error, and reports whether it ends a member that the group has truly left that many restarts behind, or whose copy nothing can vouch for.
// While there are two groups, no member of either may end so.
func (n *node) tooOld(err error) bool {
	if !errors.Is(err, group.ErrTooOld) {
		return false
	}
	if n.w.split {
		return !slices.Contains(n.w.splitMembers, n.name)
	}
	present, own := n.w.checker.configuration, n.group.Summary().Configuration
	if n.hasGoneBackSinceLeaving() {
		n.w.note("gone back since leaving", "%s", n.name)
		return true
	}
	if n.isUnproved() {
		n.w.note("unproved", "%s", n.name)
		return true
	}
	return present.Restarts.Count >= own.Restarts.Count+lineage.MaxRestarts
}

// isUnproved reports whether the node's copy has no vote, and ends in the term or the elections of a restart that its
// log does not reach. Nothing then shows that the restart has kept that copy.
func (n *node) isUnproved() bool {
	c, s := &n.w.checker, n.group.Status()
	if !s.HasCopy || s.Configuration != nil && slices.Contains(s.Configuration.VoterNodes(), n.name) {
		return false
	}
	logged, _ := n.log().Term(s.Applied)
	return (s.LastTerm == 0 || logged != c.terms[s.Applied]) && slices.ContainsFunc(c.configuration.RestartsAt, func(at group.RestartPlace) bool {
		return c.terms[s.Applied] <= at.Term && s.Applied+at.Elections >= at.Index
	})
}
