package faults

import (
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/devcluster"
)

// Faults of the network. Clients still reach every node.
var (
	// Isolate cuts a node off from all others, and from the catalog.
	Isolate = Fault{Name: "isolate", harm: disables, sign: signUnreachable, strike: func(b *Blow) func() {
		return b.lay(func() { b.cluster.Must(b.cluster.Isolate(b.context(), b.node, false)) })
	}}
	// Mute leaves a node hearing the others, who do not hear it.
	Mute = Fault{Name: "mute", harm: disables, sign: signUnreachable, strike: func(b *Blow) func() {
		return b.lay(func() { b.cluster.Must(b.cluster.Isolate(b.context(), b.node, true)) })
	}}
	// Deafen is the other way round.
	Deafen = Fault{Name: "deafen", harm: disables, sign: signUnreachable, strike: func(b *Blow) func() {
		return b.lay(func() {
			for _, other := range b.others() {
				b.cluster.Must(b.cluster.Cut(b.context(), other, b.node, true))
			}
		})
	}}
	// CutLink parts a node from one other, in one direction or both. All the rest reach the two.
	CutLink = Fault{Name: "cut-link", harm: disables, sign: signUnreachable, strike: func(b *Blow) func() {
		other, oneWay := pick(b.Nemesis, b.others()), b.heads()
		b.notef("the link is to %s; one way: %t", other, oneWay)
		return b.lay(func() { b.cluster.Must(b.cluster.Cut(b.context(), b.node, other, oneWay)) })
	}}
	// SlowLinks adds delay and jitter to all of a node's links, and narrows them.
	SlowLinks = Fault{Name: "slow-links", harm: disables, strike: slowLinks}
)

// lay disturbs the network. A cluster heals only as a whole, so mending lays the other blows again.
func (b *Blow) lay(disturb func()) (mend func()) {
	b.disturb = disturb
	disturb()
	return func() {
		b.disturb = nil
		b.cluster.Must(b.cluster.Heal(b.context()))
		for _, other := range b.blows {
			if other.disturb != nil {
				other.disturb()
			}
		}
	}
}

func slowLinks(b *Blow) (mend func()) {
	slowness := devcluster.Slowness{
		Delay: 60*time.Millisecond + b.duration(100*time.Millisecond), Jitter: b.duration(100 * time.Millisecond),
		Mbit: pick(b.Nemesis, []float64{5, 20, 100}),
	}
	b.notef("the slowness is %+v", slowness)
	b.measure = func() bool {
		var nodes []admin.NodeStatus
		_ = b.cluster.TryJSON(&nodes, "nodes") // without an answer there is no proof yet
		for _, node := range nodes {
			if node.Up && node.RTTMillis >= float64(2*slowness.Delay.Milliseconds()) {
				return true
			}
		}
		return false
	}
	return b.lay(func() {
		for _, other := range b.others() {
			b.cluster.Must(b.cluster.Slow(b.context(), b.node, other, slowness))
		}
	})
}
