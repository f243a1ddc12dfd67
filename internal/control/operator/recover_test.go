package operator

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

func at(term id.Term, index id.Index) group.Position { return group.Position{Index: index, Term: term} }

func logOf(node id.Node, after group.Position, ends ...group.Position) Remains {
	return Remains{Node: node, Log: []Stretch{{after, ends}}, LogEnd: ends[len(ends)-1]}
}

func TestRecoveryPrefersALaterTermToALongerLog(t *testing.T) {
	deposed, current := logOf("deposed", at(1, 1), at(2, 900)), logOf("witness", at(1, 1), at(2, 400), at(3, 500))
	deposed.Copy = at(2, 300)
	if _, reach := deposed.Route([]Remains{deposed, current}); reach != current.LogEnd {
		t.Errorf("a deposed primary's uncommitted entries outrank its successor's committed ones: %v", reach)
	}

	// If the witness's log does not continue the copy, the operator must hear of what it holds.
	current = logOf("witness", at(3, 450), at(3, 500))
	all := []Remains{deposed, current}
	_, reach := deposed.Route(all)
	if warning := warn(Recovery{From: "deposed", Reach: reach}, deposed, all); !strings.Contains(warning, "witness has log entries from a later primary") {
		t.Errorf("the warning hides a known loss: %s", warning)
	}
}

func TestARouteGoesFromLogToLog(t *testing.T) {
	stale := Remains{Node: "a", Copy: at(1, 10)}
	all := []Remains{
		logOf("late", at(2, 40), at(2, 50), at(4, 60)),
		logOf("deposed", at(1, 1), at(1, 30), at(2, 45), at(3, 70)),
		logOf("beyond a gap", at(4, 61), at(4, 80)),
		logOf("other", at(1, 1), at(1, 30), at(5, 90)),
	}
	all[3].Source.Incarnation = 7
	legs, reach := stale.Route(all)
	want := []Leg{{Node: "deposed", After: at(1, 10), Through: at(2, 40)}, {Node: "late", After: at(2, 40), Through: at(4, 60)}}
	if !slices.Equal(legs, want) || reach != at(4, 60) {
		t.Errorf("the route is %v, to %v", legs, reach)
	}
}

// Two histories can have entries at the same positions, so those say nothing of which a log belongs to.
func TestARouteKeepsToOneSideOfAFork(t *testing.T) {
	side := func(node id.Node, end id.Index, nonce uint64) Remains {
		r := logOf(node, at(1, 1), at(2, end))
		r.Configuration = &group.Configuration{At: at(1, 1)}
		if nonce != 0 {
			r.Configuration.At, r.Configuration.Restarts = at(2, 2), lineage.Restarts{}.With(lineage.Restart{Nonce: nonce, Term: 2, FromIndex: 1, FromTerm: 1})
		}
		r.Copy = at(2, 5)
		return r
	}
	all := []Remains{side("chosen", 10, 1), side("its witness", 20, 1), side("undecided", 30, 0), side("other", 40, 2)}
	if _, reach := all[0].Route(all); reach != at(2, 20) {
		t.Errorf("the chosen copy reaches %v", reach)
	}
	if _, reach := all[2].Route(all); reach != at(2, 30) {
		t.Errorf("a copy from before the fork reaches %v", reach)
	}
}

// A member of a second group has its first entry, and has not yet saved the restart that would show the fork.
func TestARouteDoesNotLeaveWhatIsKnownToBeCommitted(t *testing.T) {
	chosen, second := logOf("chosen", at(1, 1), at(2, 100)), logOf("second", at(1, 1), at(2, 10), at(3, 11))
	chosen.Copy, chosen.Configuration, second.Configuration = at(2, 5), &group.Configuration{At: at(2, 50)}, &group.Configuration{At: at(2, 4)}
	if _, reach := chosen.Route([]Remains{chosen, second}); reach != chosen.LogEnd {
		t.Errorf("the copy is taken to %v", reach)
	}
	successor := logOf("successor", at(1, 1), at(2, 50), at(3, 60))
	if _, reach := chosen.Route([]Remains{chosen, successor}); reach != successor.LogEnd {
		t.Errorf("a later primary of its own history takes the copy to %v", reach)
	}
}

// Both histories have restarted from one configuration, so all before it is committed in both.
func TestACopyFromBeforeAForkIsTakenAsFarAsBothHistoriesAgree(t *testing.T) {
	fork, chosen := at(1, 20), logOf("chosen", at(1, 1), at(1, 10))
	chosen.Copy, chosen.Configuration = at(1, 5), &group.Configuration{At: at(1, 1)}
	side := func(node id.Node, nonce uint64) Remains {
		r, restart := logOf(node, at(1, 1), fork, at(2, 30)), lineage.Restart{Nonce: nonce, Term: 2, FromIndex: fork.Index, FromTerm: fork.Term}
		r.Configuration = &group.Configuration{At: at(2, 22), Restarts: lineage.Restarts{}.With(restart)}
		return r
	}
	if _, reach := chosen.Route([]Remains{chosen, side("one", 1), side("other", 2)}); reach.Index < fork.Index {
		t.Errorf("the copy stops short of the fork, at %v", reach)
	} else if reach != fork {
		t.Errorf("the copy is taken into a history that nobody chose, to %v", reach)
	}
}

// The old disks held writes beyond their last configuration. The present group has moved on, and restarted later.
func TestACopyFromBeforeAForkTakesAllThatTheOldDisksHeld(t *testing.T) {
	chosen, present, second := logOf("chosen", at(1, 1), at(1, 10)), logOf("present", at(1, 1), at(1, 20), at(2, 90), at(3, 99)), logOf("second", at(1, 1), at(1, 20), at(2, 40), at(3, 50))
	restarted := func(to, from group.Position) *group.Configuration {
		restart := lineage.Restart{Nonce: uint64(to.Index), Term: to.Term, FromIndex: from.Index, FromTerm: from.Term}
		return &group.Configuration{At: to, Restarts: lineage.Restarts{}.With(restart)}
	}
	chosen.Copy, chosen.Configuration = at(1, 5), &group.Configuration{At: at(1, 4)}
	present.Configuration, second.Configuration = restarted(at(3, 92), at(2, 60)), restarted(at(3, 42), at(1, 4))
	if _, reach := chosen.Route([]Remains{chosen, present, second}); reach != at(2, 40) {
		t.Errorf("the copy is taken to %v", reach)
	}
}

// The copy is on one side of the first fork, and from before the second.
func TestACopyBetweenTwoForksIsTakenOnlyAsFarAsTheSecond(t *testing.T) {
	side := func(node id.Node, from, end group.Position) Remains {
		r, restart := logOf(node, at(1, 1), from, end), lineage.Restart{Nonce: uint64(end.Index), Term: end.Term, FromIndex: from.Index, FromTerm: from.Term}
		r.Configuration = &group.Configuration{At: at(end.Term, from.Index+2), Restarts: lineage.Restarts{}.With(restart)}
		return r
	}
	fork, chosen := at(1, 20), logOf("chosen", at(1, 1), at(1, 10))
	chosen.Copy, chosen.Configuration = at(1, 5), &group.Configuration{At: at(1, 8)}
	all := []Remains{chosen, side("early", at(1, 6), at(2, 50)), side("one", fork, at(2, 30)), side("other", fork, at(2, 40))}
	all[1].Log = logOf("early", at(2, 45), at(2, 50)).Log // so that only its configuration shows where it has left
	if _, reach := chosen.Route(all); reach != fork {
		t.Errorf("the copy is taken to %v, and the two histories that it could be of part at %v", reach, fork)
	}
}

func TestAPlanNamesTheSecretsOfAStoreThatTheCopyMayLack(t *testing.T) {
	var record catalog.Service
	record.Release = 2
	for _, to := range []string{"", "s3://own"} {
		record.Spec.Archive.To = to
		for has := range id.Release(2) {
			text, err := undoneReleases(record, Remains{Release: has + 1}, 0, true)
			if want := to != "" && has == 0; err != nil || strings.Contains(text, spec.ArchiveKeySecret) != want {
				t.Errorf("a copy at release %d with the store %q gives %q, %v", has+1, to, text, err)
			}
		}
	}
}
