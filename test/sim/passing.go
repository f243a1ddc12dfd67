package sim

import (
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

// passVote takes the next step in passing a vote between the two nodes that share a site, and often cuts that site off.
func (w *world) passVote(leader *node, r *group.Configuration) {
	votes := func(n *node) bool { return r.On(n.name) != nil && r.On(n.name).Voter }
	from, to := w.nodes[0], w.nodes[len(w.nodes)-1]
	if !votes(from) || votes(to) && w.oneIn(2) {
		from, to = to, from
	}
	switch {
	case r.On(to.name) == nil:
		w.change(leader, group.Change{Op: group.Add, Node: to.name, Site: to.site, Kind: group.Full})
		return
	case votes(to):
		w.change(leader, group.Change{Op: group.Demote, Node: from.name})
	case from == leader || w.oneIn(3):
		w.handOver(leader, to.name, group.Swap{In: to.name, Out: from.name})
	default:
		w.change(leader, group.Change{Op: group.Promote, Node: to.name})
	}
	w.after(w.upTo(300*time.Millisecond), func() {
		if !w.storm || !w.oneIn(4) {
			return
		}
		w.note("site cut off", "%s", from.site)
		outage := w.outage()
		for _, other := range w.nodes[1 : len(w.nodes)-1] {
			for _, n := range []*node{from, to} {
				w.cut(n, other, outage)
				w.cut(other, n, outage)
			}
		}
	})
}
