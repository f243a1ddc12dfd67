package peer

// Taking a peer down ends every call and copy that is in flight, so the timeout for that must
// outlast a bad link's silences. A link that has had none can tell of a failure sooner. Its peer
// is suspected at half the timeout, which ends nothing, and is withdrawn at the next sign of life.

import "github.com/driftwell/driftwell/internal/id"

const (
	// A link is steady once it has carried this many pongs without a silence, since the peer's
	// start or since the last silence. While heartbeats are quick, that takes 30 s or 10 minutes.
	pongsAfterStart   = 300
	pongsAfterSilence = 6000
	// silentBeats is the longest gap between signs of life that is no silence.
	silentBeats = 2
)

// Suspects reports whether node has been silent for half of [Config.DownAfter], on a link that was steady until then.
func (m *Mesh) Suspects(node id.Node) bool {
	r := m.remote(node)
	return r != nil && r.suspected.Load()
}

// OnSuspicion adds a function to be called after each change of [Mesh.Suspects], and when a node has lingered in vain.
// It must not block. Calls may overlap.
func (m *Mesh) OnSuspicion(fn func(id.Node)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.suspicionWatchers = append(m.suspicionWatchers, fn)
}

func (r *remote) steady() bool { return r.pongsUntilSteady.Load() <= 0 }

func (r *remote) setSuspected(suspected bool) {
	if r.suspected.Swap(suspected) == suspected {
		return
	}
	if suspected {
		r.mesh.log.Info("peer is suspected", "peer", r.node)
	}
	r.tellOfSuspicion()
}

func (r *remote) tellOfSuspicion() {
	r.mesh.mu.RLock()
	watchers := r.mesh.suspicionWatchers
	r.mesh.mu.RUnlock()
	for _, fn := range watchers {
		fn(r.node)
	}
}
