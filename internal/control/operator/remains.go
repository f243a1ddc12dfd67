package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// RemainsRequest asks a node what it has of some incarnations of one name.
type RemainsRequest struct {
	Sources  []id.Service
	LogsOnly bool
}

// Remains is what one node has of one incarnation.
type Remains struct {
	Node   id.Node
	Source id.Service
	// Copy is where its copy stands in the log, or zero if it has no sound one.
	Copy    group.Position
	Version id.Version
	// Release is that copy's, or zero if its node cannot tell.
	Release id.Release `json:",omitempty"`
	// DeadEnd is where a recovery has found that the logs' next entry does not fit the copy.
	DeadEnd group.Position
	// Log has the stretches of its log that could be read, and LogEnd is its last entry, readable or not.
	Log    []Stretch
	LogEnd group.Position
	// Unread names a directory with a log that may have more, but of which some sectors still cannot be read.
	Unread string `json:",omitempty"`
	// Configuration is the last that its log knows to be committed, or nil.
	Configuration *group.Configuration
	// Forked says that its member has stopped because there are two histories. The other may be out of reach.
	Forked bool
}

// Stretch is consecutive entries of a log.
type Stretch struct {
	After group.Position
	// Ends has the last entry of each term. It is never empty.
	Ends []group.Position
}

// End returns the last entry.
func (s Stretch) End() group.Position { return s.Ends[len(s.Ends)-1] }

// continues reports whether the stretch has entries that follow p.
func (s Stretch) continues(p group.Position) bool {
	if p.Index <= s.After.Index {
		return p == s.After
	}
	i := slices.IndexFunc(s.Ends, func(end group.Position) bool { return end.Index >= p.Index })
	return i >= 0 && s.Ends[i].Term == p.Term && p != s.End()
}

// Leg is the entries that one node's log adds to a copy.
type Leg struct {
	Node           id.Node
	Source         id.Service
	After, Through group.Position
}

// CompareEnds ranks logs as an election does. A deposed primary's may be the longest,
// and still lack what its successor committed.
func CompareEnds(a, b group.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// Route returns how far the logs of its own history can take a copy, and by which legs. Two logs of
// one history that share an entry agree on all before it, so one may take over wherever another leaves off.
func (r Remains) Route(all []Remains) (legs []Leg, reach group.Position) {
	if r.DeadEnd == r.Copy {
		return nil, r.Copy
	}
	all = r.ownHistory(all)
	var stops []group.Position
	for _, other := range all {
		for _, s := range other.Log {
			stops = append(stops, s.After, s.End())
		}
	}
	routes := map[group.Position][]Leg{r.Copy: nil}
	reach = r.Copy
	for next := []group.Position{r.Copy}; len(next) > 0; next = next[1:] {
		from := next[0]
		for _, other := range all {
			for _, s := range other.Log {
				if !s.continues(from) {
					continue
				}
				for _, to := range stops {
					if _, known := routes[to]; known || to.Index <= from.Index || to != s.End() && !s.continues(to) {
						continue
					}
					routes[to] = append(slices.Clone(routes[from]), Leg{other.Node, r.Source, from, to})
					if next = append(next, to); CompareEnds(to, reach) > 0 {
						reach = to
					}
				}
			}
		}
	}
	return routes[reach], reach
}

// ownHistory returns r, and the logs that are sure to be of its history. Where there are two, a log
// that is older than the fork may end in entries of either. If r is that old, all logs count as far as the fork.
func (r Remains) ownHistory(all []Remains) []Remains {
	all = slices.DeleteFunc(append([]Remains{r}, all...), func(other Remains) bool { return other.Source != r.Source || r.refutes(other) })
	if !anyForked(all) {
		return all
	}
	opposed := slices.DeleteFunc(slices.Clone(all), func(other Remains) bool { return !forked(r, other) })
	if fork := lastShared(all); len(opposed) == 0 && r.LogEnd.Index < fork.Index {
		for i, other := range all {
			if other.Node != r.Node {
				all[i].Log = through(other.Log, fork)
			}
		}
		return all
	}
	all = slices.DeleteFunc(all, func(other Remains) bool {
		sameSide := len(opposed) > 0 && !slices.ContainsFunc(opposed, func(o Remains) bool { return !forked(other, o) })
		return other.Node != r.Node && !sameSide
	})
	if slices.ContainsFunc(all, func(other Remains) bool { return other.Node != r.Node }) {
		return r.ownHistory(all) // its side may have forked again
	}
	return all
}

// lastShared returns the last entry from before the histories parted, or zero if their restarts do not show that.
// One of them began with a restart, before which its leader had only what was on the old disks.
func lastShared(all []Remains) group.Position {
	var ends []group.Position
	for _, a := range all {
		for _, b := range all {
			if !forked(a, b) {
				continue
			}
			x, y := a.Configuration.Lineage(), b.Configuration.Lineage()
			if restart, known := lineage.Parting(x, y); !known || lineage.Compare(x, y) != lineage.Forked {
				return group.Position{}
			} else if restart.Term != 0 {
				ends = append(ends, lastBefore(restart, all))
			}
		}
	}
	if len(ends) == 0 {
		return group.Position{}
	}
	return slices.MinFunc(ends, func(a, b group.Position) int { return cmp.Or(cmp.Compare(a.Index, b.Index), CompareEnds(a, b)) })
}

// lastBefore returns the entry that came before a restart's term. If no log shows that, it returns the configuration that did.
func lastBefore(restart lineage.Restart, all []Remains) group.Position {
	for _, r := range all {
		if !slices.Contains(r.Configuration.Lineage().Restarts.Last, restart) {
			continue
		}
		for _, s := range r.Log {
			ends := append([]group.Position{s.After}, s.Ends...)
			if i := slices.IndexFunc(ends, func(end group.Position) bool { return end.Term == restart.Term }); i > 0 {
				return ends[i-1]
			}
		}
	}
	return group.Position{Index: restart.FromIndex, Term: restart.FromTerm}
}

// through returns a log without the entries that are past the index or the term of last.
func through(log []Stretch, last group.Position) (kept []Stretch) {
	for _, s := range log {
		part, before := Stretch{After: s.After}, s.After
		for _, end := range s.Ends {
			if before.Index < last.Index && end.Term <= last.Term {
				part.Ends = append(part.Ends, group.Position{Index: min(end.Index, last.Index), Term: end.Term})
			}
			before = end
		}
		if len(part.Ends) > 0 {
			kept = append(kept, part)
		}
	}
	return kept
}

// refutes reports whether another log has left r's history before an entry that r knows to be committed. Its
// later term would otherwise win, if it is of a second group and has not yet saved a configuration that shows that.
func (r Remains) refutes(other Remains) bool {
	return r.Configuration != nil && other.Node != r.Node && slices.ContainsFunc(other.Log, func(s Stretch) bool {
		committed, before := r.Configuration.At, s.After
		for _, end := range s.Ends {
			if end.Term > committed.Term {
				return before.Index < committed.Index
			}
			before = end
		}
		return false
	})
}

// forked reports whether two nodes' logs of one incarnation are known to be of two histories,
// or there are known to be two and the logs are too many restarts apart to tell.
func forked(a, b Remains) bool {
	x, y := a.Configuration.Lineage(), b.Configuration.Lineage()
	unplaced := a.Configuration != nil && b.Configuration != nil && (lineage.Forgotten(x, y) || lineage.Forgotten(y, x))
	return a.Source == b.Source && (lineage.Compare(x, y) == lineage.Forked || a.Configuration.Contradicts(b.Configuration) || (a.Forked || b.Forked) && unplaced)
}

// anyForked reports whether any two of them are.
func anyForked(all []Remains) bool {
	return slices.ContainsFunc(all, func(a Remains) bool { return slices.ContainsFunc(all, func(b Remains) bool { return forked(a, b) }) })
}

// Survey asks the nodes for their remains. A node that is up and cannot say is an error, since it may have the most.
func Survey(ctx context.Context, peers *peer.Mesh, nodes []id.Node, request RemainsRequest) (all []Remains, err error) {
	for _, r := range peer.CallAll[[]Remains](ctx, peers, nodes, MethodRemains, request) {
		if r.Err != nil && (r.Node == peers.Self() || peers.Alive(r.Node)) {
			return nil, fmt.Errorf("%s cannot say what it holds (%w); try again, or stop it to go on without it", r.Node, r.Err)
		}
		all = append(all, r.Value...)
	}
	return all, nil
}
