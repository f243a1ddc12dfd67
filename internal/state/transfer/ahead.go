package transfer

import (
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// Each miss that goes on from the last asks for aheadGrowth times as much, up to maxAheadBlocks.
	aheadGrowth, maxAheadBlocks = 4, 256
	// maxStreaks is how many files can be read through at once.
	maxStreaks = 16
)

// readAhead widens the requests of an app that reads a file from end to end, which would wait an ocean for each block.
// Scattered misses fetch nothing more. It is safe for concurrent use, and the zero value is ready.
type readAhead struct {
	mu sync.Mutex
	// streaks has the latest requests, and next is the place of the oldest.
	streaks [maxStreaks]volume.Extent
	next    int
}

// widen returns what to ask for after a miss.
func (r *readAhead) widen(miss volume.Extent) volume.Extent {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, last := range r.streaks {
		if last.Count > 0 && last.Inode == miss.Inode && last.First+last.Count == miss.First {
			miss.Count = max(miss.Count, min(aheadGrowth*last.Count, maxAheadBlocks))
			r.streaks[i] = miss
			return miss
		}
	}
	r.streaks[r.next], r.next = miss, (r.next+1)%maxStreaks
	return miss
}
