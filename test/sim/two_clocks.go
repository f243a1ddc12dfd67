package sim

import (
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/endorse"
)

// timekeeper is a machine that times a lease. While it is stopped it takes no step, and its clock stands still.
type timekeeper struct {
	w     *world
	lease endorse.Lease
	rate  float64

	stopped         bool
	stoppedAt, lost time.Duration
	backlog         []func()
}

// timekeepers are a node's own machine, and the second one at its site.
type timekeepers struct{ own, second *timekeeper }

func (n *node) timekeepers() timekeepers {
	if n.keepers.own == nil {
		n.keepers.own = &timekeeper{w: n.w, rate: n.rate, lease: endorse.Lease{Host: "first"}}
		n.keepers.second = &timekeeper{w: n.w, rate: 1 - maxDrift, lease: endorse.Lease{Host: "second"}}
	}
	return n.keepers
}

func (k *timekeeper) now() time.Duration { return time.Duration(float64(k.w.now-k.lost) * k.rate) }

func (k *timekeeper) input(do func()) {
	if k.stopped {
		k.backlog = append(k.backlog, do)
	} else {
		do()
	}
}

func (k *timekeeper) stop() { k.stopped, k.stoppedAt = true, k.w.now }

func (k *timekeeper) resume() {
	backlog := k.backlog
	k.stopped, k.lost, k.backlog = false, k.lost+k.w.now-k.stoppedAt, nil
	for _, do := range backlog {
		do()
	}
}

// check also renews the lease if that is due. It asks every node, whatever is cut. Each message takes delay.
func (k *timekeeper) check(c *endorse.Claim, delay func() time.Duration) endorse.Check {
	if renewal, isDue := k.lease.Renew(k.now()); isDue {
		for _, n := range k.w.nodes {
			promise := func(g *group.Group) {
				e := g.Promise(n.now(), c.Lead)
				k.w.after(delay(), func() { k.input(func() { k.lease.Promised(k.now(), renewal, e) }) })
			}
			k.w.after(delay(), func() { n.input(func() { n.step(promise) }) })
		}
	}
	return k.lease.Check(k.now(), c)
}

// readByLeases brings a read to every node. Each that takes itself for the leader checks both leases.
func (w *world) readByLeases() {
	if w.split || !w.clients {
		return
	}
	longest := pick(w, time.Microsecond, 5*time.Millisecond, 100*time.Millisecond, time.Second)
	delay := func() time.Duration { return w.upTo(longest) }
	read := w.beginGatewayRead()
	for _, n := range w.nodes {
		n.input(func() { read.checkLeases(n, delay) })
	}
}

func (r *gatewayRead) checkLeases(n *node, delay func() time.Duration) {
	if n.group == nil || n.group.Claim() == nil {
		return
	}
	w, keepers := r.w, n.timekeepers()
	c := claim{n.group.Claim(), n.group.Status().Commit}
	own := keepers.own.check(c.Claim, delay)
	judge := func() {
		second := keepers.second.check(c.Claim, delay)
		if !w.split && endorse.Leased(own, second) {
			r.accept(c, "leases")
		} else if c.Term < r.elected && (own.Holds || second.Holds) {
			w.Counts["one lease of a deposed leader"]++
		}
	}
	w.after(delay(), func() { keepers.second.input(judge) })
}

// stopOneClock cuts the leader off, and stops one of its two machines. In any one run that is always the same one.
func (w *world) stopOneClock(*node) {
	n := w.leader()
	if n == nil || n.paused {
		return
	}
	k, outage := n.timekeepers().second, w.outage()
	if w.Seed%2 == 0 {
		k = n.timekeepers().own
	}
	if k.stopped {
		return
	}
	w.note("stop a clock", "%s of %s for %v", k.lease.Host, n.name, outage)
	for _, other := range w.nodes {
		w.cut(other, n, outage+time.Second)
	}
	k.stop()
	w.after(outage, k.resume)
	if k == n.keepers.own {
		n.paused = true
		w.network.changed(n)
		w.after(outage+time.Microsecond, n.resume)
	}
	w.suspect(n)
}
