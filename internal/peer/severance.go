package peer

import (
	"maps"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// severanceWindow is how close together a restore breaks a node's sessions, as the node sees it.
const severanceWindow = 1500 * time.Millisecond

// Severance notices that a node has lost its sessions with most of its peers at once, as it does when its machine is
// restored with its memory. A pause or a partition looks the same. It is safe for concurrent use.
type Severance struct {
	mu     sync.Mutex
	alive  map[id.Node]bool
	lostAt map[id.Node]time.Duration
}

// Note takes a change of a peer's liveness, and reports whether that completes a severance.
func (s *Severance) Note(now time.Duration, node id.Node, alive bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.alive == nil {
		s.alive, s.lostAt = map[id.Node]bool{}, map[id.Node]time.Duration{}
	}
	if alive {
		s.alive[node] = true
		return false
	}
	delete(s.alive, node)
	s.lostAt[node] = now
	maps.DeleteFunc(s.lostAt, func(_ id.Node, at time.Duration) bool { return now-at > severanceWindow })
	kept := 0
	for peer := range s.alive {
		if _, lost := s.lostAt[peer]; !lost {
			kept++
		}
	}
	severed := len(s.lostAt) > kept
	if severed {
		clear(s.lostAt)
	}
	return severed
}
