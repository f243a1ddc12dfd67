package sim

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// detection is how long a node is silent before its peers mark it down.
const detection = 600 * time.Millisecond

// link is one direction between two nodes. It keeps order, but may lose or stall.
type link struct {
	delay   time.Duration
	cut     bool
	clearAt time.Duration // when all that was sent will have arrived
	// What the node at the near end believes of the far one.
	alive   bool
	process int
}

type network struct {
	w           *world
	links       [][]link
	lossPercent int
	sent        int
}

func newNetwork(w *world) network {
	net := network{w: w, links: make([][]link, len(w.nodes))}
	longest := []time.Duration{time.Millisecond, 20 * time.Millisecond, 130 * time.Millisecond}[w.rng.IntN(3)]
	for a := range net.links {
		net.links[a] = make([]link, len(w.nodes))
		for b := range a {
			delay := 100*time.Microsecond + w.upTo(longest)
			net.links[a][b].delay, net.links[b][a].delay = delay, delay
		}
	}
	return net
}

func (net *network) link(from, to *node) *link { return &net.links[from.index][to.index] }

func (net *network) send(from *node, packets []group.Packet) {
	w := net.w
	for _, p := range packets {
		net.sent++
		w.Fingerprint = xxh3.HashSeed(p.Data, w.Fingerprint)
		to := w.byName[p.To]
		l := net.link(from, to)
		if l.cut || w.rng.IntN(100) < net.lossPercent {
			continue
		}
		l.clearAt = max(l.clearAt, w.now+l.delay+w.upTo(l.delay/10))
		w.after(l.clearAt-w.now, func() {
			if !l.cut {
				to.input(func() { to.receive(from, p.Data) })
			}
		})
	}
}

// setCut cuts or mends one direction.
func (net *network) setCut(from, to *node, cut bool) {
	if l := net.link(from, to); l.cut != cut {
		l.cut = cut
		net.reassess(from, to)
		net.reassess(to, from)
	}
}

// changed is called when a node's process starts, stops, pauses or resumes.
func (net *network) changed(n *node) {
	for _, other := range net.w.nodes {
		if other != n {
			net.reassess(other, n)
			net.reassess(n, other)
		}
	}
}

func (net *network) works(a, b *node) bool {
	return a.up && b.up && !a.paused && !b.paused && !net.link(a, b).cut && !net.link(b, a).cut
}

// reassess lets a node find out, in due course, what has become of a peer.
func (net *network) reassess(n, peer *node) {
	w, l := net.w, net.link(n, peer)
	works := net.works(n, peer)
	delay := 2*l.delay + w.upTo(100*time.Millisecond)
	if !works {
		delay = l.delay + detection - w.upTo(100*time.Millisecond)
	}
	w.after(delay, func() {
		if !n.up || n.paused || works != net.works(n, peer) || works == l.alive && (!works || l.process == peer.process) {
			return
		}
		l.alive, l.process = works, peer.process
		n.step(func(g *group.Group) { g.LivenessChanged(n.now(), peer.name) })
	})
}

// Alive implements [group.Peers].
func (n *node) Alive(peer id.Node) bool { return n.w.network.link(n, n.w.byName[peer]).alive }

// RTT implements [group.Peers].
func (n *node) RTT(peer id.Node) time.Duration {
	return 2 * n.w.network.link(n, n.w.byName[peer]).delay
}

// Receiving implements [group.Peers].
func (n *node) Receiving(peer id.Node) bool {
	l := n.w.network.link(n.w.byName[peer], n)
	return !l.cut && l.clearAt > n.w.now
}

// Distance is the round trip, since no load adds to a round trip here.
func (n *node) Distance(peer id.Node) time.Duration { return n.RTT(peer) }
