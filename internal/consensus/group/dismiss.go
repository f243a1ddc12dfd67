package group

// A removed member that missed the news would go on believing in its last leader,
// and answering from a copy that no longer moves. So every member that sees a node
// leave the roster tells it, until it says that it has gone. One that is down is
// told when it comes back, because a node that was paused may have noticed nothing.

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// maxDismissals is about a minute's worth.
const maxDismissals = 30

type dismissed struct {
	node   id.Node
	resend retry
	told   int
}

func (g *Group) noteDismissed(old, next *Roster) {
	for _, m := range old.Members {
		if next.On(m.Node) == nil {
			g.dismissed = append(g.dismissed, &dismissed{node: m.Node})
		}
	}
	g.dismissed = g.dismissed[max(len(g.dismissed)-maxMembers, 0):]
}

func (g *Group) tendDismissed() {
	g.dismissed = slices.DeleteFunc(g.dismissed, func(d *dismissed) bool {
		return d.told == maxDismissals || g.roster.On(d.node) != nil
	})
	for _, d := range g.dismissed {
		if g.alive(d.node) && g.retryDue(&d.resend, g.config.Peers.RTT(d.node)) {
			d.told++
			g.send(contact{node: d.node}, &dismissal{news{g.roster}})
		}
	}
}

func (g *Group) onDismissal(d *dismissal) {
	if g.adopt(d.roster); g.self == 0 {
		g.send(g.sender, &absence{})
	}
}

func (g *Group) onAbsence() {
	g.markAbsent(g.sender.node)
	g.dismissed = slices.DeleteFunc(g.dismissed, func(d *dismissed) bool { return d.node == g.sender.node })
}
