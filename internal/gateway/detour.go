package gateway

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// The first detour is taken after detourAfter, by when most failovers are over, and one more in each detourInterval.
const detourAfter, detourInterval = 2 * time.Second, 200 * time.Millisecond

// A detour is a probe of a member that this node cannot reach, through a node that is no member. If that
// finds the primary, other requests go the same way.
type detour struct {
	// others returns the site of each of the cluster's other nodes.
	others func() map[id.Node]id.Site
	// spec says at which of those the service's data may be.
	spec *spec.Spec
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
	for node, site := range d.others() {
		switch isMember, answers := r.members[node] != nil, r.peers.Answers(node); {
		case isMember && !answers && c.allows(node):
			members = append(members, node)
		case !isMember && answers && d.spec.AllowsSite(site):
			relays = append(relays, node)
		}
	}
	if len(members) == 0 || len(relays) == 0 {
		return target{}, false
	}
	member, relay := members[rand.IntN(len(members))], relays[rand.IntN(len(relays))]
	return target{node: member, via: relay, probe: true, maxWait: holdFor}, true
}

func (cfg *Config) otherNodes() map[id.Node]id.Site {
	sites := maps.Clone(cfg.Directory.Sites())
	delete(sites, cfg.Self)
	return sites
}
