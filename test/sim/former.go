package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// migrate takes the next step of a journey without end: it adds a voter on a node
// outside the group, and then removes the member that has been there longest.
func (w *world) migrate(leader *node, r *group.Configuration) {
	oldest := slices.MinFunc(r.Members, func(a, b group.Member) int { return cmp.Compare(a.ID, b.ID) })
	learner := slices.IndexFunc(r.Members, func(m group.Member) bool { return !m.Voter && !m.Returning })
	switch n := w.anyNode(); {
	case learner >= 0:
		op := group.Promote
		if w.oneIn(15) { // it may be down, or at a site that has a voter
			op = group.Remove
		}
		w.change(leader, group.Change{Op: op, Node: r.Members[learner].Node})
	case len(r.VoterNodes()) <= 2*w.f+1 && n.shunned:
	case len(r.VoterNodes()) <= 2*w.f+1:
		w.change(leader, group.Change{Op: group.Add, Node: n.name, Site: n.site, Kind: group.Full})
	case oldest.Node == leader.name:
		w.handOver(leader, pick(w, r.Members...).Node, group.Swap{})
	default:
		w.change(leader, group.Change{Op: group.Remove, Node: oldest.Node})
	}
}

// travel lets the group migrate with hardly any faults, so that it has left whole sets of voters behind when they begin.
func (w *world) travel() {
	w.clients = false
	for range 3 {
		if w.oneIn(2) {
			w.stopAllCleanly(nil) // so that the disks hold proofs
			w.runFor(200 * time.Millisecond)
		}
		w.copyAllDisks()
		w.runFor(time.Duration(5+10*w.f) * time.Second)
	}
	w.clients = true
}

// copyAllDisks keeps every disk as it is at one moment, as snapshots of all machines would.
func (w *world) copyAllDisks() {
	if !w.storm {
		return
	}
	disks := map[*node]medium{}
	for _, n := range w.nodes {
		disks[n] = n.disk.clone()
	}
	w.history = append(w.history, disks)
}

// isFormer reports whether a node is outside the group, and the catalog or every member knows it.
// From then on its disk does not count among the f that may be harmed.
func (w *world) isFormer(n *node) bool {
	present := w.checker.configuration
	recorded := w.catalog.latest().Lineage().Index > w.checker.record(n).lastListed
	// A commit is on no disk at first. That is for the group to mind, once it has told the node that it may go.
	lasts := w.checker.record(n).removed || slices.ContainsFunc(present.Members, func(m group.Member) bool {
		saved := w.byName[m.Node].saved
		return saved != nil && saved.At.Index > w.checker.record(n).lastListed
	})
	return present.On(n.name) == nil && (recorded || lasts && !slices.ContainsFunc(present.Members, func(m group.Member) bool {
		g := w.byName[m.Node].group
		return g == nil || g.Summary().Configuration == nil || g.Summary().Configuration.On(n.name) != nil
	}))
}

// returnFormerMembers restarts all nodes outside the group at once, however many
// they are, on old or empty disks. They may be cut off from the group and the catalog.
func (w *world) returnFormerMembers(*node) {
	if !w.storm || w.spareDisks {
		return
	}
	formers := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !w.isFormer(n) })
	var moment map[*node]medium
	if len(w.history) > 0 {
		moment = pick(w, w.history...)
	}
	cutOff, d := w.oneIn(2), 2*w.outage()
	shortLists := w.Restores && w.oneIn(3)
	for _, n := range formers {
		n.powerOff()
		switch {
		case w.oneIn(6):
			n.disk = medium{Disk: crashdisk.New(w.rng.Uint64())}
		case moment != nil && !w.oneIn(6):
			n.disk = moment[n].clone()
		case len(n.old) > 0:
			n.disk = pick(w, n.old...).clone()
		}
		n.disk.former = true
		if shortLists {
			n.disk.listed = formers
		}
		w.note("former member", "%s returns, cut off: %t", n.name, cutOff)
		n.boot()
		for _, other := range w.nodes {
			if cutOff && !slices.Contains(formers, other) {
				w.cut(n, other, d)
				w.cut(other, n, d)
			}
		}
	}
	if w.oneIn(3) {
		w.loseCatalog(nil)
	} else if w.Restores && w.oneIn(3) {
		w.restoreCatalog(nil)
	}
	w.countFormerGroups(formers)
}

// countFormerGroups notes whether the nodes that have returned could, by their disks, be a group.
func (w *world) countFormerGroups(formers []*node) {
	for _, n := range formers {
		if n.group == nil || n.group.Summary().Configuration == nil || n.group.Summary().Removed {
			continue
		}
		voters := n.group.Summary().Configuration.VoterNodes()
		back := len(slices.DeleteFunc(slices.Clone(formers), func(f *node) bool { return !slices.Contains(voters, f.name) }))
		if back == len(voters) && back > 1 {
			w.Counts["former group"]++
		} else if 2*back > len(voters) {
			w.Counts["former quorum"]++
		}
	}
}
