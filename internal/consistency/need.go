package consistency

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Policy is what a spec declares for one route.
type Policy struct {
	Level Level
	// Staleness is the bound of [BoundedStaleness]. Other levels ignore it.
	Staleness time.Duration
}

// Need is what a copy must satisfy to answer a request. The zero value allows
// any committed view.
type Need struct {
	// MinVersion is the oldest version that may answer.
	MinVersion id.Version
	// MaxStaleness, unless zero, is how long before the request's arrival the
	// view may last have been known to hold every acknowledged write.
	MaxStaleness time.Duration
	// Linearizable asks for a view that holds every write acknowledged before
	// the request arrived.
	Linearizable bool
}

// Need returns what a request needs of the copy that answers it. seen is the
// version of the client's token, or zero if it sent none.
func (p Policy) Need(write bool, seen id.Version) Need {
	switch {
	case write:
	case p.Level == Eventual, p.Level == Static:
		return Need{}
	case p.Level.HasSession():
		return Need{MinVersion: seen}
	case p.Level == BoundedStaleness && p.Staleness > 0:
		return Need{MaxStaleness: p.Staleness}
	}
	// Anything unrecognised ends here too, where it can only be slow.
	return Need{MinVersion: seen, Linearizable: true}
}

// Unconfirmed is the staleness of a view that was never known to be current.
const Unconfirmed time.Duration = math.MaxInt64

// MetBy reports whether a committed view may answer.
//
// staleness runs, on the copy's monotonic clock, from the moment that it asked
// for a commit index, which a quorum confirmed and the view has
// reached, to the request's arrival. It is negative if the copy asked after the
// request arrived.
func (n Need) MetBy(version id.Version, staleness time.Duration) bool {
	switch {
	case version < n.MinVersion:
		return false
	case n.Linearizable:
		return staleness <= 0
	default:
		return n.MaxStaleness == 0 || staleness <= n.MaxStaleness
	}
}
