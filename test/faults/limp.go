package faults

import (
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
)

// signLimping does not wait for the verdict, which is put off if another node has just limped.
const signLimping = `msg="the node is being stalled, or is losing packets" node=NODE\b`

const signFoundToLimp = `node=NODE event=node-limping`

// Calm is how long no node must have limped, if the verdict that f waits for is not to be put off.
func (f Fault) Calm() time.Duration {
	if f.sign == signFoundToLimp {
		return limp.RecoverAfter + 10*time.Second
	}
	return 0
}

// InACalmCluster returns f for after its [Fault.Calm], when a limp has bitten only with the verdict.
func (f Fault) InACalmCluster() Fault {
	if f.sign == signLimping {
		f.sign = signFoundToLimp
	}
	return f
}

// Faults that leave a node alive, and much worse than the others.
var (
	// LossyLinks drops packets to and from a node. The topology must have loss_percent.
	LossyLinks = Fault{Name: "lossy-links", harm: disables, sign: signLimping, strike: func(b *Blow) func() {
		return b.lay(func() { b.cluster.Must(b.cluster.Lose(b.context(), b.node, 15)) })
	}}
	// NoisyHost withholds a node's processors for most of the time, but never for long.
	NoisyHost = Fault{Name: "noisy-host", harm: disables, sign: signLimping, strike: func(b *Blow) func() {
		b.cluster.Must(b.cluster.Noise(b.context(), b.node, 70))
		return func() { b.cluster.Must(b.cluster.Noise(b.context(), b.node, 0)) }
	}}
)

// Limps lists those. They take seconds to bite, and so have storms of their own and are not in [All].
var Limps = []Fault{LossyLinks, NoisyHost}
