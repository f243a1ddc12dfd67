package member

import (
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

// maxArrivals bounds the messages that are remembered. The entries of others may be dated when they are applied.
const maxArrivals = 1024

// arrivals remembers when a follower got the entries that it has yet to apply. If their leader dies, it learns only
// after the election that they have committed, which is long after their clients did. It is safe for concurrent use.
type arrivals struct {
	mu      sync.Mutex
	waiting []arrival // oldest first
}

type arrival struct {
	group.Position
	at time.Time
}

// note records that an entry has arrived, with all before it.
func (a *arrivals) note(entry group.Position, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n := len(a.waiting); n == 0 || n < maxArrivals && a.waiting[n-1].Index < entry.Index {
		a.waiting = append(a.waiting, arrival{entry, now})
	}
}

// date returns when a committed entry arrived, or else now.
func (a *arrivals) date(entry group.Position, now time.Time) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.waiting) > 0 && a.waiting[0].Index < entry.Index {
		a.waiting = a.waiting[1:]
	}
	if len(a.waiting) > 0 && a.waiting[0].Term == entry.Term {
		return a.waiting[0].at
	}
	return now
}
