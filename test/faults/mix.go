package faults

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
)

const (
	maxBlowsPerStorm = 8
	// longCalm outlasts the group's patience with a lost voter, so that some storms meet its replacement.
	longCalm = 15 * time.Second
)

// Storm strikes a random mixture of overlapping faults, mends some on the way,
// and then settles. Whenever at most f nodes are harmed, it may demand writes.
// It returns how many faults it struck, not counting operations.
func (n *Nemesis) Storm(faults []Fault) (struck int) {
	n.cluster.T.Helper()
	return n.storm(n.service.AwaitRedundant(), faults)
}

// StormAfter is [Nemesis.Storm], begun when a first fault has bitten and still lasts.
func (n *Nemesis) StormAfter(first Fault, faults []Fault) (struck int) {
	n.cluster.T.Helper()
	status := n.service.AwaitRedundant()
	n.Strike(first, n.aim(&status)).AwaitBite()
	if n.survivable() {
		n.awaitWrites()
	}
	return 1 + n.storm(status, faults)
}

func (n *Nemesis) storm(status status.Service, faults []Fault) (struck int) {
	n.cluster.T.Helper()
	for range 1 + n.random.IntN(maxBlowsPerStorm) {
		fault, node := pick(n, faults), n.aim(&status)
		if !n.allows(fault, node) {
			continue
		}
		n.Strike(fault, node)
		if !fault.Operation {
			struck++
		}
		n.upTo(pick(n, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, time.Second, 2 * time.Second, 3 * time.Second}))
		switch draw := n.random.IntN(30); {
		case draw < 10:
			pick(n, n.blows).Mend()
			n.upTo(time.Second)
		case draw == 10:
			n.upTo(longCalm)
		}
		if n.heads() && n.survivable() {
			n.awaitWrites()
		}
	}
	n.Settle()
	return struck
}

// aim picks a node, with a liking for the primary and its fellow members.
func (n *Nemesis) aim(reported *status.Service) string {
	// Asking takes seconds while nodes are silent, so a storm that has gone too far keeps its old view.
	var now status.Service
	if n.survivable() && n.cluster.TryJSON(&now, "status", n.service.Name) == nil && now.Primary.Node != "" {
		*reported = now
	}
	member, node := pick(n, reported.Members).Node, pick(n, n.cluster.Nodes()).Name
	return pick(n, []string{string(reported.Primary.Node), string(reported.Primary.Node), string(member), string(member), node})
}

// allows reports whether the fault can strike that node now, within the promises.
func (n *Nemesis) allows(fault Fault, node string) bool {
	if destroyed := n.harmed(destroys); fault.harm == destroys && !destroyed[node] && len(destroyed) >= n.f {
		return false
	}
	return !fault.occupies || !slices.ContainsFunc(n.blows, func(b *Blow) bool {
		return b.mend != nil && (b.fault.everywhere || b.fault.occupies && b.node == node)
	})
}
