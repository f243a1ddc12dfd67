package reconcile

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// Links remembers which nodes the members cannot reach, though the leader can. It should last for a whole
// term, even if the leader sleeps. The zero Links is ready to use, and is safe for concurrent use.
type Links struct {
	mu     sync.Mutex
	broken map[mover.Link]Breakage
}

// Breakage is what is known against a link.
type Breakage struct {
	// since is zero unless it was broken at the last look. lastingAt is when it was last seen to have been so for long.
	since, lastingAt time.Time
	// lasting says that this was at the last look.
	lasting bool
	// worthACopy says that it has been broken for as long as a group waits for a lost copy.
	worthACopy bool
}

// unreached returns the nodes that a node knows of and does not reach.
func unreached(from id.Node, r status.Report) (nodes []id.Node) {
	for node := range r.RTTs {
		if node != from && !slices.Contains(r.Alive, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// look takes in the reports of the members that have answered, and reports whether the mover should think again.
func (l *Links) look(now time.Time, reports map[id.Node]status.Report, alive func(id.Node) bool) (changed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	broken := map[mover.Link]Breakage{}
	for link, b := range l.broken {
		if !b.lastingAt.IsZero() && now.Sub(b.lastingAt) < avoidUnfitFor {
			broken[link] = Breakage{lastingAt: b.lastingAt}
		}
	}
	for from, report := range reports {
		for _, to := range unreached(from, report) {
			if !alive(to) {
				continue
			}
			link := mover.Link{From: from, To: to}
			b := l.broken[link]
			if b.since.IsZero() {
				b.since = now
			}
			b.lasting = now.Sub(b.since) >= mover.ReplaceVoterAfter
			if b.lasting {
				b.lastingAt = now
			}
			b.worthACopy = now.Sub(b.since) >= mover.ReplaceCopyAfter
			broken[link] = b
		}
	}
	changed = !maps.EqualFunc(l.broken, broken, func(a, b Breakage) bool {
		return a.lasting == b.lasting && a.worthACopy == b.worthACopy
	})
	l.broken = broken
	return changed
}

// known is [Facts.Broken].
func (l *Links) known() map[mover.Link]Breakage {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.broken // It is replaced, and never changed.
}

// brokenLinks is [mover.Group.Broken]. Only a lasting fault costs a voter its place, but any that is
// recent keeps another node from taking it. So no vote follows a link that comes and goes.
func (s *Surveyor) brokenLinks(now time.Time, f Facts, nodes []mover.Node) (links []mover.Link) {
	votes := func(node id.Node) bool {
		return slices.ContainsFunc(nodes, func(n mover.Node) bool { return n.Name == node && n.Voter })
	}
	for link, b := range f.Broken {
		if b.lasting || !votes(link.From) || !votes(link.To) {
			links = append(links, link)
		}
	}
	for _, n := range nodes {
		if !n.Voter && slices.Contains(f.Flapping, n.Name) { // It stays the last choice.
			links = append(links, mover.Link{From: f.Self, To: n.Name})
		}
		// A node is asked before it is given a copy.
		if r := s.reports[n.Name]; !n.Full && r.answered && now.Sub(r.askedAt) < reportMemory {
			for _, to := range unreached(n.Name, r.Report) {
				if to != f.Self { // It has answered this node.
					links = append(links, mover.Link{From: n.Name, To: to})
				}
			}
		}
	}
	return links
}

// markStranded has a backup replaced that has long reached too few sites to lead, if a copy elsewhere would do better.
// It takes one at a time, so that the end of one broken link is not replaced together with the other.
func markStranded(f Facts, g mover.Group) {
	if len(f.Broken) == 0 {
		return
	}
	// A new member counts as down until it first answers. The repair would be undone each time that it added one.
	marked := g.Nodes
	g.Nodes = slices.Clone(marked)
	for i, n := range g.Nodes {
		if n.Joining {
			g.Nodes[i].Down = 0
		}
	}
	for i, n := range g.Nodes {
		if isBackup := n.HasCopy && n.Name != g.Primary && !n.Draining; !isBackup {
			continue
		}
		up := func(o mover.Node) bool { return o.Down == 0 }
		reached := func(o mover.Node) bool { return up(o) && !f.Broken[mover.Link{From: n.Name, To: o.Name}].worthACopy }
		if stranded := g.HasSitesEnough(up) && !g.HasSitesEnough(reached); stranded && g.HasBetterLinked(n) {
			marked[i].Unfit, marked[i].Draining = "it reaches too few other nodes", true
			return
		}
	}
}
