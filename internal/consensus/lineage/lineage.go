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
	"encoding/binary"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// MaxRestarts is how many a configuration lists in full.
	MaxRestarts = 32
	// MaxOutlines is how many before those it keeps an outline of.
	MaxOutlines  = 1000
	outlineBytes = 12
)

// Restart is a point at which members went on from their disks.
type Restart struct {
	// Nonce is random, and Term is that of the leader that committed it.
	Nonce uint64  `json:"nonce"`
	Term  id.Term `json:"term"`
	// FromIndex and FromTerm are where the configuration before it stands in the log.
	FromIndex id.Index `json:"from_index"`
	FromTerm  id.Term  `json:"from_term"`
}

// Digest tells a restart from another history's, but for a chance of one in four billion. That of the zero Restart is zero.
func (r Restart) Digest() uint32 {
	const odd = 0x9e3779b97f4a7c15
	return uint32((r.Nonce*odd + uint64(r.Term)) * odd >> 32)
}

// Restarts are those of one history. They are never modified once they are shared.
type Restarts struct {
	Count uint64 `json:"count"`
	// Last are the latest of them, oldest first.
	Last []Restart `json:"last"`
	// Outlines has the digest and the FromIndex of those that came just before, oldest first.
	Outlines []byte `json:"outlines,omitempty"`
}

// With returns the restarts with one more.
func (r Restarts) With(next Restart) Restarts {
	if len(r.Last) == MaxRestarts {
		kept := slices.Clone(r.Outlines[max(len(r.Outlines)-(MaxOutlines-1)*outlineBytes, 0):])
		r.Outlines = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(kept, r.Last[0].Digest()), uint64(r.Last[0].FromIndex))
		r.Last = r.Last[1:]
	}
	return Restarts{r.Count + 1, append(slices.Clone(r.Last), next), r.Outlines}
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

// Outline returns what is known of a restart, counting from one, even if it is no longer listed in full.
func (r Restarts) Outline(n uint64) (digest uint32, from id.Index, known bool) {
	if restart, listed := r.number(n); listed || n > r.Count {
		return restart.Digest(), restart.FromIndex, listed
	}
	back := r.Count - uint64(len(r.Last)) - n + 1
	if back > uint64(len(r.Outlines)/outlineBytes) {
		return 0, 0, false
	}
	outline := r.Outlines[uint64(len(r.Outlines))-back*outlineBytes:]
	return binary.LittleEndian.Uint32(outline), id.Index(binary.LittleEndian.Uint64(outline[4:])), true
}

// Valid reports whether restarts from a peer or a disk could have been made by [Restarts.With].
func (r Restarts) Valid() bool {
	return uint64(len(r.Last)) == min(r.Count, MaxRestarts) && len(r.Outlines)%outlineBytes == 0 &&
		uint64(len(r.Outlines)/outlineBytes) <= min(r.Count-uint64(len(r.Last)), MaxOutlines)
}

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

// Compare says how a stands to b. If it is [Earlier] or [Later], see also [TooOld] and [Forgotten].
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
	if shared, _, known := b.Restarts.Outline(a.Restarts.Count); known && shared != a.Restarts.Latest().Digest() {
		return false
	}
	if _, from, known := b.Restarts.Outline(a.Restarts.Count + 1); known && a.Index > from {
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

// TooOld reports whether b has had so many restarts since a that at most their outlines could show a fork between them.
func TooOld(a, b Lineage) bool {
	_, hasShared := b.Restarts.number(a.Restarts.Count)
	_, hasNext := b.Restarts.number(a.Restarts.Count + 1)
	return a.Restarts.Count < b.Restarts.Count && (!hasShared || !hasNext)
}

// Forgotten reports whether b has had so many restarts since a that a fork between them might not show at all.
func Forgotten(a, b Lineage) bool {
	_, _, hasShared := b.Restarts.Outline(a.Restarts.Count)
	_, _, hasNext := b.Restarts.Outline(a.Restarts.Count + 1)
	return a.Restarts.Count < b.Restarts.Count && (!hasShared || !hasNext)
}

// Parting returns the first of a's restarts that b lacks, or the zero Restart if it has none. It reports false if that is too long ago to tell.
func Parting(a, b Lineage) (_ Restart, known bool) {
	for n := min(a.Restarts.Count, b.Restarts.Count); ; n-- {
		ours, _, weKnow := a.Restarts.Outline(n)
		theirs, _, theyKnow := b.Restarts.Outline(n)
		switch {
		case !weKnow || !theyKnow:
			return Restart{}, false
		case ours == theirs && n == a.Restarts.Count:
			return Restart{}, true
		case ours == theirs:
			return a.Restarts.number(n + 1)
		}
	}
}
