package primary

import (
	"sync"

	"github.com/driftwell/driftwell/internal/exchange"
)

// A write whose changes have no room, or cannot be saved, ends its Primary, and is undone with all that ran beside it. The holders of a queued
// write would send it again for ever. So one that has been undone is run alone, and one that is undone again is given up.

// maxSuspects bounds the memory. Holders keep counts of their own.
const maxSuspects = 1 << 14

// Suspects counts how often queued writes have been undone, for one Primary after another, and whichever
// holder delivered them. The zero value is ready, and safe for concurrent use. A nil one counts nothing.
type Suspects struct {
	mu     sync.Mutex
	undone map[string]int
}

// timesUndone also takes the word of the write's holder, who may have met another member's Primary.
func (s *Suspects) timesUndone(req *exchange.Request) (times int) {
	switch {
	case !req.Queued:
		return 0
	case exchange.GivenUp.In(req.Header):
		return 2
	case exchange.RunsAlone.In(req.Header):
		times = 1
	}
	if s == nil {
		return times
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(times, s.undone[req.Key])
}

// note takes the count of a key, which is zero once the ledger has its outcome.
func (s *Suspects) note(key string, timesUndone int) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.undone, key)
	if timesUndone == 0 {
		return
	}
	if s.undone == nil || len(s.undone) >= maxSuspects {
		s.undone = map[string]int{}
	}
	s.undone[key] = timesUndone
}
