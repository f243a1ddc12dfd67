package member

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
)

func TestACutIsDatedByItsArrivalUnlessItWasReplaced(t *testing.T) {
	var a arrivals
	kept, arrived, elected := group.Position{Index: 2, Term: 1}, time.Unix(1, 0), time.Unix(2, 0)
	a.note(kept, arrived)
	a.note(kept, elected)
	a.note(group.Position{Index: 3, Term: 1}, arrived)
	if !a.date(kept, elected).Equal(arrived) || !a.date(group.Position{Index: 3, Term: 2}, elected).Equal(elected) {
		t.Error("a cut has the wrong date")
	}
}

func TestCutsThatArriveTogetherHaveOneDate(t *testing.T) {
	var a arrivals
	a.note(group.Position{Index: 2, Term: 1}, time.Unix(1, 0))
	a.note(group.Position{Index: 4, Term: 1}, time.Unix(2, 0))
	entry := group.Position{Term: 1}
	for _, want := range []int64{1, 1, 2, 2, 9} {
		entry.Index++
		if got := a.date(entry, time.Unix(9, 0)).Unix(); got != want {
			t.Errorf("entry %d is dated %d, want %d", entry.Index, got, want)
		}
	}
}
