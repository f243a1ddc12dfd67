// Package lineage says whether two configurations of a group are of one history, and if so which is the later.
//
// Former members that are restored together with all that they can ask form a second group. Both logs
// then grow, and nothing in them says which is the present one: the two histories may be mirror images.
// So this package only finds out that there are two. A group that restarts commits a [Restart] before
// anything else. The second group's is one that the present group lacks, and it began from a configuration
// that the present group has passed. So neither precedes the other, whatever either does afterwards.
//
// The package is pure.
package lineage

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// MaxRestarts is how many a configuration lists.
const MaxRestarts = 32

// Restart is a point at which members went on from their disks.
type Restart struct {
	// Nonce is random, and Term is that of the leader that committed it.
	Nonce uint64  `json:"nonce"`
	Term  id.Term `json:"term"`
	// FromIndex and FromTerm are where the configuration before it stands in the log.
	FromIndex id.Index `json:"from_index"`
	FromTerm  id.Term  `json:"from_term"`
}

// Restarts are those of one history. They are never modified once they are shared.
type Restarts struct {
	Count uint64 `json:"count"`
	// Last are the latest of them, oldest first.
	Last []Restart `json:"last"`
}

// With returns the restarts with one more.
func (r Restarts) With(next Restart) Restarts {
	kept := r.Last[max(len(r.Last)+1-MaxRestarts, 0):]
	return Restarts{r.Count + 1, append(slices.Clone(kept), next)}
}

// Latest is the zero Restart if there has been none.
func (r Restarts) Latest() Restart {
	latest, _ := r.number(r.Count)
	return latest
}

// number returns a restart, counting from one, if it is still listed. The zero Restart comes before the first.
func (r Restarts) number(n uint64) (_ Restart, listed bool) {
	if n > r.Count || r.Count-n >= uint64(len(r.Last)) {
		return Restart{}, n == 0
	}
	return r.Last[uint64(len(r.Last))-1-(r.Count-n)], true
}

// Valid reports whether restarts from a peer or a disk could have been made by [Restarts.With].
func (r Restarts) Valid() bool { return uint64(len(r.Last)) == min(r.Count, MaxRestarts) }

// Lineage is a committed configuration's place in its history. The zero Lineage precedes all others.
type Lineage struct {
	Index    id.Index
	Term     id.Term
	Restarts Restarts
}

// Order is how one configuration stands to another.
type Order uint8

// The orders.
const (
	Same Order = iota
	Earlier
	Later
	Forked // they are of two histories
)

// Compare says how a stands to b. If it is [Earlier] or [Later], see also [TooOld].
func Compare(a, b Lineage) Order {
	switch before, after := precedes(a, b), precedes(b, a); {
	case before && after:
		return Same
	case before:
		return Earlier
	case after:
		return Later
	}
	return Forked
}

// precedes reports whether b may be a, or may have come from it.
func precedes(a, b Lineage) bool {
	if a.Restarts.Count > b.Restarts.Count {
		return false
	}
	if shared, listed := b.Restarts.number(a.Restarts.Count); listed && shared != a.Restarts.Latest() {
		return false
	}
	index, term := b.Index, b.Term
	if a.Restarts.Count < b.Restarts.Count && len(b.Restarts.Last) > 0 {
		next, listed := b.Restarts.number(a.Restarts.Count + 1)
		if !listed {
			next = b.Restarts.Last[0]
		}
		index, term = next.FromIndex, next.FromTerm
	}
	// Terms never fall along a log, and an index has one entry.
	return a.Index < index && a.Term <= term || a.Index == index && a.Term == term
}

// TooOld reports whether b has had so many restarts since a that a fork between them might not show.
func TooOld(a, b Lineage) bool {
	_, hasShared := b.Restarts.number(a.Restarts.Count)
	_, hasNext := b.Restarts.number(a.Restarts.Count + 1)
	return a.Restarts.Count < b.Restarts.Count && (!hasShared || !hasNext)
}
