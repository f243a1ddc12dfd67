package sim

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

// outlast loses f members for good, amid changes of members and a bad network. It demands writes
// without them, and again after another member has restarted cleanly with its network late.
func (w *world) outlast() {
	w.awaitWrites()
	w.runUntil("repair its disks", func() bool {
		unrepaired := func(n *node) bool { return n.harmed && !w.isFormer(n) || w.hasCrashedUnseen(n) }
		return w.redundant() && !slices.ContainsFunc(w.nodes, unrepaired)
	})
	if w.err != nil {
		return
	}
	for range w.f {
		n := w.byName[pick(w, w.checker.configuration.Members...).Node]
		w.note("lost for good", "%s", n.name)
		n.powerOff()
		n.lost = true
	}
	w.faults, w.storm, w.spareDisks = []func(*node){w.pause, w.isolate, w.cutLinks, w.stallLink, w.loseMessages, w.suspect, w.loseCatalog}, true, true
	w.runFor(w.upTo(10 * time.Second))
	w.heal()
	w.awaitWritesWithoutTheLost()

	w.unmanaged = true
	w.runFor(10 * time.Second)
	if n := w.byName[pick(w, w.checker.configuration.Members...).Node]; !n.lost && w.err == nil {
		w.restartWithLateNetwork(n)
		w.awaitWritesWithoutTheLost()
		if w.Restarts && w.err == nil {
			w.runFor(10 * time.Second)
			w.restartAwkwardly(n)
			w.awaitWritesWithoutTheLost()
		}
	}
	for _, n := range w.nodes {
		n.lost = false
	}
	w.unmanaged = false
	w.heal()
}

// hasCrashedUnseen reports whether a voter has lost its ID, which its leader may not know yet. That is a fault beside the f that are to come.
func (w *world) hasCrashedUnseen(n *node) bool {
	m := w.checker.configuration.On(n.name)
	return m != nil && m.Voter && (n.group == nil || n.group.Summary().Self != m.ID)
}

func (w *world) awaitWritesWithoutTheLost() {
	committed := w.checker.commit()
	if w.runUntil("take writes while members are lost for good", func() bool { return w.checker.commit() > committed+10 }) {
		w.Counts["outlasted"]++
	}
}

func (w *world) restartWithLateNetwork(n *node) {
	w.note("late network", "%s", n.name)
	w.checker.leaving(n)
	n.whenLeft = func() {
		n.halt()
		late := w.outage()
		for _, other := range w.nodes {
			w.cut(n, other, late)
		}
		n.boot()
	}
	n.step(func(g *group.Group) { g.Leave(n.now()) })
	w.runFor(2 * time.Second)
}

// restartAwkwardly stops a node while its links are stalled or cut for some seconds. It then starts and stops without a network, and starts again.
func (w *world) restartAwkwardly(n *node) {
	w.note("awkward restart", "%s", n.name)
	setCuts := func(cut bool) {
		for _, other := range w.nodes {
			if other != n {
				w.network.setCut(n, other, cut)
			}
		}
	}
	stop := func() {
		if n.group != nil {
			w.checker.leaving(n)
			n.whenLeft = n.halt
			n.step(func(g *group.Group) { g.Leave(n.now()) })
			w.runUntil("stop", func() bool { return !n.up })
		}
	}
	for _, other := range w.nodes {
		if d := w.upTo(6 * time.Second); w.oneIn(2) {
			w.stall(other, n, d)
		} else {
			w.cut(n, other, d)
		}
	}
	stop()
	w.runFor(6 * time.Second)
	setCuts(true)
	n.boot()
	w.runFor(w.upTo(3 * time.Second))
	stop()
	setCuts(false)
	n.boot()
}

// addsToLoss reports whether a change would give up on one more voter, with none in its place, while others are lost for
// good. A leader that has yet to notice the loss may agree to that, and the group has then lost more than f.
func (w *world) addsToLoss(r *group.Configuration, c group.Change) bool {
	m := r.On(c.Node)
	return w.LosesForGood && (c.Op == group.Demote || c.Op == group.Remove) && m != nil && m.Voter && !w.byName[c.Node].lost &&
		len(r.VoterNodes()) <= 2*w.f+1 && slices.ContainsFunc(w.nodes, func(n *node) bool { return n.lost })
}
