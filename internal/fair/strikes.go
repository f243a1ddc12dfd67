package fair

import (
	"sync"
	"time"
)

const (
	// A client is out from its maxStrikes-th strike, until strikesLast has passed without another.
	maxStrikes, strikesLast = 8, 5 * time.Minute
	// maxStruck bounds the clients that are remembered. Past it, all are forgiven.
	maxStruck = 1024
)

// Strikes remembers the clients that keep doing what costs them little and others much.
// The zero value is ready, and safe for concurrent use.
type Strikes struct {
	mu      sync.Mutex
	clients map[string]struck
}

type struck struct {
	count int
	last  time.Time
}

// Add counts a strike. A node's own requests name no client, and get none.
func (s *Strikes) Add(client string) {
	if client == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	count := s.count(client)
	if s.clients == nil || len(s.clients) >= maxStruck {
		s.clients = map[string]struck{}
	}
	s.clients[client] = struck{count + 1, time.Now()}
}

// Out reports whether a client has lately had too many.
func (s *Strikes) Out(client string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count(client) >= maxStrikes
}

func (s *Strikes) count(client string) int {
	if c, known := s.clients[client]; known && time.Since(c.last) < strikesLast {
		return c.count
	}
	return 0
}
