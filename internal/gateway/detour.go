package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// The first detour is taken after detourAfter, by when most failovers are over, and one more in each detourInterval.
const detourAfter, detourInterval = 2 * time.Second, 200 * time.Millisecond

// A detour is a probe of a member that this node cannot reach, through a node that is no member. If that
// finds the primary, other requests go the same way.
type detour struct {
	// others returns the cluster's other nodes.
	others func() []id.Node
	// dueAt is zero while the primary works.
	dueAt time.Time
}

// pickDetour chooses at random, since nothing shows which of the other nodes' links work.
func (r *route) pickDetour(c choice) (target, bool) {
	d := &r.detour
	if d.dueAt.IsZero() {
		d.dueAt = time.Now().Add(detourAfter)
	}
	if d.others == nil || time.Now().Before(d.dueAt) {
		return target{}, false
	}
	d.dueAt = time.Now().Add(detourInterval)
	var members, relays []id.Node
	for _, node := range d.others() {
		switch isMember, answers := r.members[node] != nil, r.peers.Answers(node); {
		case isMember && !answers && c.allows(node):
			members = append(members, node)
		case !isMember && answers:
			relays = append(relays, node)
		}
	}
	if len(members) == 0 || len(relays) == 0 {
		return target{}, false
	}
	member, relay := members[rand.IntN(len(members))], relays[rand.IntN(len(relays))]
	return target{node: member, via: relay, probe: true, maxWait: holdFor}, true
}

func (cfg *Config) otherNodes() (nodes []id.Node) {
	for node := range cfg.Directory.Sites() {
		if node != cfg.Self {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
