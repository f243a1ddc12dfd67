package primary

import (
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/exchange"
)

// waits is a [limp.Waits] that is safe for concurrent use.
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
func (p *Primary) Waits() limp.Waits {
	w := &p.waits
	return limp.Waits{
		Requests: w.requests.Load(), Writes: w.writes.Load(),
		Queue: time.Duration(w.queue.Load()), Commit: time.Duration(w.commit.Load()),
	}
}
