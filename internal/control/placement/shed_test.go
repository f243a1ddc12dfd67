package placement_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

func TestAPrimaryReturnsToItsUsersOnlyOnceTheirNodeHasRoom(t *testing.T) {
	w, demand := newWorld(t, "a2", "a1"), map[id.Site]placement.Demand{"a1": {Writes: 200}}
	w.node("a1").Toll = 15 * time.Millisecond
	w.expect(demand, "", "")
	w.node("a1").Toll = 2 * time.Millisecond
	w.expect(demand, placement.Move, "a1")
}

func TestATollKeepsNoPrimaryOnAnotherContinent(t *testing.T) {
	w := newWorld(t, "a1", "a2", "b1")
	w.node("b1").Toll, w.node("b2").Toll = 60*time.Millisecond, 60*time.Millisecond
	w.expect(strongCrowd, placement.Move, "b1")
}

func TestAfterARepairOnlyACopyMustWait(t *testing.T) {
	const rest = 10 * time.Minute
	now := time.Unix(1e9, 0)
	lately, ahead := now.Add(-time.Minute), now.Add(time.Hour)
	for name, c := range map[string]struct {
		memory        placement.Memory
		move, copying time.Duration
	}{
		"nothing":               {},
		"a repair":              {placement.Memory{CopyBegan: lately}, 0, 9 * time.Minute},
		"a planned copy":        {placement.Memory{LastCopy: lately}, 0, 9 * time.Minute},
		"a shedding":            {placement.Memory{LastShed: lately}, 9 * time.Minute, 9 * time.Minute},
		"a clock that is ahead": {placement.Memory{LastShed: ahead}, rest, rest},
		"an operator's move":    {placement.Memory{Orders: placement.Orders{}.Moved(now, "a1")}, rest, rest},
	} {
		if move, copying := c.memory.Rests(now, rest); move != c.move || copying != c.copying {
			t.Errorf("after %s, a move waits %v and a copy %v", name, move, copying)
		}
	}
}

// Planners that each fled a crowded backup would all make a copy at the same node.
func TestATollIsNoReasonForACopy(t *testing.T) {
	w, demand := newWorld(t, "a1", "a2"), map[id.Site]placement.Demand{"a1": {Writes: 200}}
	w.Network = placement.NewNetwork([]id.Site{"a1", "a2", "b1"}, func(_, _ id.Site) time.Duration {
		return time.Millisecond
	})
	w.node("a2").Toll = 60 * time.Millisecond
	w.expect(demand, "", "")
}

// It would be copied to the target, wait there for a gap in vain, and hold up the node's next choice meanwhile.
func TestAServiceWithNoGapIsNotShed(t *testing.T) {
	for restart, want := range map[placement.Restart]bool{
		{Streams: 1}: true, {ReadsLong: true}: false, {WritesLong: true}: false, {StreamsWrite: true}: false,
	} {
		if restart.MayShed(true) != want {
			t.Errorf("with %+v, that it may be shed is %t", restart, !want)
		}
	}
}
