package fair

import (
	"sync"
	"sync/atomic"
	"time"
)

// A byte that a service adds to the log is encoded, sent and synced by its nodes,
// outside any limit on its container, and each neighbour's commit waits behind it.
const (
	// floodBytesPerSecond is several times what a database at full speed ships.
	floodBytesPerSecond = 8 << 20
	// burstBytes lets an upload of the usual largest size through at full speed.
	burstBytes = 64 << 20
	// Neighbours are busy from this much work a second, all together.
	busyWorkPerSecond = 50
	lookInterval      = 250 * time.Millisecond
)

// Activity counts the work on one node for which somebody is waiting. The zero
// value is ready, and safe for concurrent use.
type Activity struct{ work atomic.Int64 }

// FloodLimit slows a service that floods the log, but only while its neighbours are
// busy. It is safe for concurrent use.
type FloodLimit struct {
	// Node must be set before use.
	Node *Activity
	own  atomic.Int64

	mu         sync.Mutex
	spentBytes float64 // and not yet earned back at spentAt
	spentAt    time.Time
	others     int64 // their work until lookedAt
	lookedAt   time.Time
	busy       bool
}

// Work counts one request or small commit of this service.
func (p *FloodLimit) Work() {
	p.own.Add(1)
	p.Node.work.Add(1)
}

// Delay counts bytes for the log, and returns how long they should wait.
func (p *FloodLimit) Delay(now time.Time, bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spentBytes = max(0, p.spentBytes-now.Sub(p.spentAt).Seconds()*floodBytesPerSecond) + float64(bytes)
	p.spentAt = now
	if since := now.Sub(p.lookedAt); since >= lookInterval {
		others := p.Node.work.Load() - p.own.Load()
		p.busy = float64(others-p.others) >= busyWorkPerSecond*since.Seconds()
		p.others, p.lookedAt = others, now
	}
	if !p.busy {
		p.spentBytes = min(p.spentBytes, burstBytes)
	}
	return time.Duration(max(0, p.spentBytes-burstBytes) / floodBytesPerSecond * float64(time.Second))
}
