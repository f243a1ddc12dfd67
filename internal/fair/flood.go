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
func (l *FloodLimit) Work() {
	l.own.Add(1)
	l.Node.work.Add(1)
}

// Delay counts bytes for the log, and returns how long they should wait.
func (l *FloodLimit) Delay(now time.Time, bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spentBytes = max(0, l.spentBytes-now.Sub(l.spentAt).Seconds()*floodBytesPerSecond) + float64(bytes)
	l.spentAt = now
	if since := now.Sub(l.lookedAt); since >= lookInterval {
		others := l.Node.work.Load() - l.own.Load()
		l.busy = float64(others-l.others) >= busyWorkPerSecond*since.Seconds()
		l.others, l.lookedAt = others, now
	}
	if !l.busy {
		l.spentBytes = min(l.spentBytes, burstBytes)
	}
	return time.Duration(max(0, l.spentBytes-burstBytes) / floodBytesPerSecond * float64(time.Second))
}
