// Package roster orders two configurations of a group that may be of different histories.
//
// Former members that are restored together with all that they can ask may form a second group.
// Both logs then grow, so an index does not say which is the present one. But the present group has
// given out later IDs, and retired those that the former members still vote with. The package is pure.
package roster

import (
	"cmp"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Roster is the member IDs of a committed configuration. The zero Roster is unknown, and equal to any other.
type Roster struct {
	// Next is the first ID that has not been given out.
	Next id.Member `json:"next"`
	// Voters is sorted.
	Voters []id.Member `json:"voters"`
	Others []id.Member `json:"others,omitempty"`
	// Nodes says who has each ID. Two groups go on from the same Next, and so give out the same IDs.
	Nodes map[id.Member]id.Node `json:"nodes,omitempty"`
}

// Has reports whether an ID is a member's.
func (r Roster) Has(member id.Member) bool {
	return slices.Contains(r.Voters, member) || slices.Contains(r.Others, member)
}

// SharesVoter reports whether some member votes in both.
func (r Roster) SharesVoter(other Roster) bool {
	return slices.ContainsFunc(r.Voters, func(voter id.Member) bool { return slices.Contains(other.Voters, voter) })
}

// isPast reports whether r has given out an ID that the other has not, or retired one that it still has.
func (r Roster) isPast(other Roster) bool {
	retired := func(member id.Member) bool { return member < r.Next && !r.Has(member) }
	return len(other.Voters) > 0 && len(r.Voters) > 0 &&
		(r.Next > other.Next || slices.ContainsFunc(other.Voters, retired) || slices.ContainsFunc(other.Others, retired))
}

// Forked reports whether they give one ID to two nodes, or each is past the other. Neither can happen in one history.
func Forked(a, b Roster) bool {
	for member, node := range a.Nodes {
		if other, ok := b.Nodes[member]; ok && other != node {
			return true
		}
	}
	return a.isPast(b) && b.isPast(a)
}

// Compare is positive if a is past b, and negative if b is past a. If both are, the greater
// is the one whose quorum joined later. Within one history it never contradicts the log's order.
func Compare(a, b Roster) int {
	switch aPast, bPast := a.isPast(b), b.isPast(a); {
	case aPast && bPast:
		return cmp.Or(cmp.Compare(a.Voters[len(a.Voters)/2], b.Voters[len(b.Voters)/2]), slices.Compare(a.Voters, b.Voters))
	case aPast:
		return 1
	case bPast:
		return -1
	}
	return 0
}

// Later reports whether the configuration a, at index i, supersedes b at index j.
func Later(a Roster, i id.Index, b Roster, j id.Index) bool {
	return cmp.Or(Compare(a, b), cmp.Compare(i, j)) > 0
}
