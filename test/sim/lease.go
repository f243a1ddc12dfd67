package sim

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// leaseDuration is for how long the voters' promises would let a leader answer reads by itself, from an ask that a
// quorum has granted.
const leaseDuration = 480 * time.Millisecond

// lease is what such a leader would make of the grants that a node has had. Its followers must keep that safe.
type lease struct {
	group.Confirmation
	voters []id.Node
	// drawn and until are by the node's clock.
	drawn map[group.Ask]time.Duration
	until time.Duration
}

// follow takes note of one step of a node.
func (l *lease) follow(n *node, configuration *group.Configuration) {
	now := n.group.Confirmation()
	if now.Term == 0 {
		*l = lease{}
		return
	}
	if now.Term != l.Term {
		*l = lease{Confirmation: now, drawn: map[group.Ask]time.Duration{}}
	}
	if voters := configuration.VoterNodes(); !slices.Equal(voters, l.voters) {
		l.voters, l.until = voters, 0
	}
	for ask := l.Next; ask < now.Next; ask++ {
		l.drawn[ask] = n.now()
	}
	if at, known := l.drawn[now.Granted]; known && now.Granted > l.Granted {
		l.until = at + leaseDuration
	}
	l.Confirmation = now
}

// checkLeases holds that nobody is elected during a lease, not even that of a paused node.
func (c *checker) checkLeases() {
	for _, holder := range c.w.nodes {
		if l := &c.record(holder).lease; holder.group != nil && holder.now() < l.until && l.Term < c.elected {
			c.w.failf("I9: %s holds a lease in term %d after the election of term %d", holder.name, l.Term, c.elected)
		}
	}
}
