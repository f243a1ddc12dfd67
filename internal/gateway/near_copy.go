package gateway

// The planner must hear only of the reads that a copy could really serve. Otherwise it would make copies that serve
// nothing, and would not move the primary to the clients that need it.

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	// farPrimary is the round trip from which a copy could save enough to be worth finding out about.
	farPrimary = 20 * time.Millisecond
	// copyRemembered is for how long a nearer copy is taken to be there after it was last heard from.
	copyRemembered = 30 * time.Second
)

// nearCopy is when a copy that is nearer than the primary was last offered a read. It is safe for concurrent use.
type nearCopy struct{ until atomic.Int64 }

// noteNearCopy takes the end of an attempt.
func (r *route) noteNearCopy(o outcome) {
	refused, isRefusal := errors.AsType[*exchange.Refused](o.err)
	hasCopy := o.err == nil || isRefusal && (refused.Code == exchange.Behind || refused.Code == exchange.Starting)
	if o.target.nearby && hasCopy && o.target.maxWait >= farPrimary {
		r.nearCopy.until.Store(int64(r.now() + copyRemembered))
	}
}

func (r *route) hasNearCopy() bool { return int64(r.now()) < r.nearCopy.until.Load() }

// couldCopyServe says how a read is counted.
func (d *delivery) couldCopyServe() bool {
	// Snapshots may be unable to keep up with the writes, or to answer at all.
	return d.choice.anyCopy && (!d.usesSnapshots() || d.last.nearby || !d.route.hasNearCopy())
}
