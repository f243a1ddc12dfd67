package fusedev

import (
	"sync"
	"sync/atomic"
	"time"
)

// takenPollGap is how often a wait for requests looks at their count.
const takenPollGap = 50 * time.Microsecond

// taken counts the requests that have left the kernel's queue and are not answered yet. New ones go to
// one of two counts, so that the other can fall to zero however busy the mount is.
type taken struct {
	counts  [2]atomic.Int64
	turn    atomic.Uint32
	waiting sync.Mutex
}

// begin counts a request. The caller takes one from the count that it returns, once that is answered.
func (t *taken) begin() *atomic.Int64 {
	count := &t.counts[t.turn.Load()%2]
	count.Add(1)
	return count
}

// await returns when every request that was counted before the call is answered.
// It waits for both counts, since a request may have chosen its count long before it was added.
func (t *taken) await() {
	t.waiting.Lock()
	defer t.waiting.Unlock()
	for range t.counts {
		for closed := &t.counts[(t.turn.Add(1)-1)%2]; closed.Load() > 0; {
			time.Sleep(takenPollGap)
		}
	}
}

// AwaitWrites returns when every write that had left the kernel's queue by the time of the call is answered.
// A request that calls it must be one that [FileSystem.MayWait].
func (d *Device) AwaitWrites() { d.taken.await() }
