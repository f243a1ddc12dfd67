package capacity

// The planner must have no cause to undo what a node has done.

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

func TestACopyLeavesItsSiteForADiskOnlyIfThePlannerWouldNotPutItBack(t *testing.T) {
	d := demand(0, 0.5)
	for disk := 0.75; disk < 10; disk += 0.5 {
		in := situation(node("a", 0, disk), d, 0)
		_, leaves := firstAsk(&Shedder{}, in, 0)
		if staysAway := viewOf(node("a", 0, disk-0.5)).WouldFill("a", d); leaves != staysAway {
			t.Errorf("with %v GiB of 10 in use, it leaves: %v, and would stay away: %v", disk, leaves, staysAway)
		}
	}
	in := situation(node("a", 0, 7), d, 0)
	in.View["new"].Site = "a"
	if ask, _ := firstAsk(&Shedder{}, in, 0); ask.Ticket.Target != "new" {
		t.Errorf("beside an empty disk at its own site, it asks %+v", ask)
	}
}

func TestANodeMovesNothingOnlyToShortenADelay(t *testing.T) {
	m := Member{
		Service: "shop", Placement: Placement{Primary: "a", Backup: "b", Delay: 100 * time.Millisecond},
		Delay: func(_, _ id.Node) time.Duration { return 0 },
	}
	v := viewOf(node("a", 9, 0), node("b", 0, 0), node("c", 0, 0))
	if move, found := m.BestMove(0, v, "a", []id.Node{"b", "c"}); found {
		t.Errorf("an idle service is to move: %+v", move)
	}
}
