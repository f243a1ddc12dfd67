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
