package peer

import (
	"cmp"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// distanceSpell is the least time for which a short round trip is remembered.
const distanceSpell = time.Minute

// distance keeps the least round trip of the present spell, and of the one before.
type distance struct {
	mu           sync.Mutex
	began        time.Time
	now, earlier time.Duration
}

func (d *distance) note(at time.Time, rtt time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if at.Sub(d.began) >= distanceSpell {
		d.began, d.now, d.earlier = at, rtt, cmp.Or(d.now, rtt)
	}
	d.now = min(d.now, rtt)
}

func (d *distance) least() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return min(d.now, d.earlier)
}

// Distance is like [Mesh.RTT], but looks back for a minute or two. So a spell of load at either end does not change it.
func (m *Mesh) Distance(node id.Node) time.Duration {
	if r := m.remote(node); r != nil {
		return r.distance.least()
	}
	return 0
}
