package queue

import (
	"maps"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
)

// maxClearings bounds a node's memory of requests that it did not hold, of which a tenant can name any number.
const maxClearings = 1 << 17

// clearings remembers when requests were cleared, for as long as a copy may still be on its way here.
// The zero value is ready, and safe for concurrent use.
type clearings struct {
	mu sync.Mutex
	at map[clearing]time.Duration
	// owed has those that this node held, until each of their other holders has confirmed the clearing.
	owed map[clearing]*owedClearing
	// log keeps those, from when the node has one.
	log *wal.Log
	cfg *Config
}

type clearing struct {
	service string
	request ID
}

// copyArrivesWithin allows for a holder that hears of the clearing last, and has just sent its copy.
func copyArrivesWithin(bytes int64) time.Duration { return 2*callTimeout + TravelTime(bytes) }

func (c *clearings) add(service string, requests []ID, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, request := range requests {
		if len(c.at) < maxClearings {
			c.put(clearing{service, request}, now)
		}
	}
}

// addHeld needs no bound, since the request has had room in the queue.
func (c *clearings) addHeld(service string, request ID, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(clearing{service, request}, now)
}

func (c *clearings) put(cleared clearing, now time.Duration) {
	if c.at == nil {
		c.at = map[clearing]time.Duration{}
	}
	c.at[cleared] = now
}

// covers reports whether a copy may have been sent before its request was cleared.
func (c *clearings) covers(service string, r record, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, ok := c.at[clearing{service, r.id}]
	return ok && now-at < copyArrivesWithin(sizeOf(r))
}

func (c *clearings) expire(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	const largestBytes = MaxBodyBytes + 1<<20 // with its head
	maps.DeleteFunc(c.at, func(_ clearing, at time.Duration) bool { return now-at >= copyArrivesWithin(largestBytes) })
	if len(c.at) == 0 {
		c.at = nil // A map never shrinks.
	}
}
