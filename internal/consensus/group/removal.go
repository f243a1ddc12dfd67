package group

// A member that missed its own removal would go on believing in its last leader, and
// answering from a copy that no longer changes. So every member that sees a node leave
// the configuration tells that node, until it replies that it has gone. A node that is
// down is told when it comes back, because one that was paused may have noticed nothing.
//
// Those members may restart or leave before they have told it. So a node that reports to its old
// leader is told in reply, and one that has nothing to report finds out from the catalog.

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
			// It will erase its log. With f = 0, a member that forgot this configuration in a crash could not recover without that.
			g.sendSynced(contact{node: d.node}, &removalNotice{configurationNotice{g.configuration}})
		}
	}
}

func (g *Group) onRemovalNotice(d *removalNotice) {
	if g.adopt(d.configuration); g.self == 0 {
		g.send(g.sender, &absence{})
	}
}

func (g *Group) onAbsence() {
	g.markAbsent(g.sender.node)
	g.toNotify = slices.DeleteFunc(g.toNotify, func(d *removedNode) bool { return d.node == g.sender.node })
}
