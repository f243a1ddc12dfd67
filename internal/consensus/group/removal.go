package group

// A member that missed its own removal would go on believing in its last leader, and
// answering from a copy that no longer changes. So every member that sees a node leave
// the configuration tells that node, until it replies that it has gone. A node that is
// down is told when it comes back, because one that was paused may have noticed nothing.
//
// Those members may restart or leave before they have told it. So a node that reports to its old
// leader is told in reply, and one that has nothing to report finds out from the catalog.
//
// Whatever tells a member of its removal, it stops at once. But a commit is on nobody's disk at first, and
// voters that forgot it in a crash would need this member's log to recover. So it keeps its log and its copy
// until one of them has shown that the configuration is on its disk, as a notice of removal and a report do.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// maxRemovalNotices is about a minute's worth.
const maxRemovalNotices = 30

type removedNode struct {
	node   id.Node
	resend retry
	told   int
}

func (g *Group) noteRemoved(old, next *Configuration) {
	for _, m := range old.Members {
		if next.On(m.Node) == nil {
			g.toNotify = append(g.toNotify, &removedNode{node: m.Node})
		}
	}
	g.toNotify = g.toNotify[max(len(g.toNotify)-maxMembers, 0):]
}

func (g *Group) advanceRemovalNotices() {
	g.toNotify = slices.DeleteFunc(g.toNotify, func(d *removedNode) bool {
		return d.told == maxRemovalNotices || g.configuration.On(d.node) != nil
	})
	for _, d := range g.toNotify {
		if g.alive(d.node) && g.retryDue(&d.resend, g.options.Peers.RTT(d.node)) {
			d.told++
			g.sendSynced(contact{node: d.node}, &removalNotice{configurationNotice{g.configuration}})
		}
	}
}

func (g *Group) onRemovalNotice(d *removalNotice) {
	g.adoptDurable(d.configuration)
	if g.self == 0 {
		g.send(g.sender, &absence{})
	}
}

// adoptDurable is adopt for a configuration that is on its sender's disk.
func (g *Group) adoptDurable(r *Configuration) {
	g.adopt(r)
	if m := r.On(g.sender.node); g.leaving && g.err == nil && !g.forked && m != nil && m.Voter && r.At == g.configuration.At {
		g.acceptRemoval()
	}
}

func (g *Group) onAbsence() {
	g.markAbsent(g.sender.node)
	if g.configuration.On(g.sender.node) != nil {
		g.stopped[g.sender.node] = true
	}
	g.toNotify = slices.DeleteFunc(g.toNotify, func(d *removedNode) bool { return d.node == g.sender.node })
}
