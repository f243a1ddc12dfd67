package primary

import (
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

// Waits has running totals. Requests have waited Queue for their turn, and the Writes among them Commit for a quorum.
type Waits struct {
	Requests, Writes int64
	Queue, Commit    time.Duration
}

// waits is a [Waits] that is safe for concurrent use.
type waits struct{ requests, writes, queue, commit atomic.Int64 }

// longestWait keeps a few requests that are slow by nature, such as large uploads, from speaking for the rest.
const longestWait = time.Second

func (w *waits) add(write bool, timing exchange.Timing) {
	w.requests.Add(1)
	w.queue.Add(int64(min(max(timing.Queue, 0), longestWait)))
	if write {
		w.writes.Add(1)
		w.commit.Add(int64(min(timing.Commit, longestWait)))
	}
}

// Waits returns what the requests that the Primary has answered waited here.
func (p *Primary) Waits() Waits {
	w := &p.waits
	return Waits{
		Requests: w.requests.Load(), Writes: w.writes.Load(),
		Queue: time.Duration(w.queue.Load()), Commit: time.Duration(w.commit.Load()),
	}
}
