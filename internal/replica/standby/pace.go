package standby

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Each catch-up stores the hot blocks once more, and what has come since the last is left for a promotion to do.
// A promotion follows a request, in a planned move, or a silence of the old primary's. So only then are they frequent.
const (
	catchUpInterval, steadyInterval = 200 * time.Millisecond, time.Second
	// movesWithin is how soon after a request a planned move usually comes.
	movesWithin = 5 * time.Second
)

// catchUpPace decides when a standby catches up. It reads no clock.
type catchUpPace struct {
	caughtUpAt time.Time
	seen       id.Version
}

// isDue must be asked at least once in each catchUpInterval.
func (p *catchUpPace) isDue(now, askedAt time.Time, committed id.Version) bool {
	interval := steadyInterval
	if isSilent := committed == p.seen; isSilent || now.Sub(askedAt) < movesWithin {
		interval = catchUpInterval
	}
	p.seen = committed
	if now.Sub(p.caughtUpAt) < interval {
		return false
	}
	p.caughtUpAt = now
	return true
}
