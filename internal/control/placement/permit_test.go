package placement_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/placement"
)

func TestWhoGetsAPermit(t *testing.T) {
	type permits = []placement.Permit
	asked := placement.Permit{Node: "b-1", From: "a", To: "b", Gain: 5, Bytes: 60, FreeBytes: 100}
	repair := asked
	repair.Urgent = true
	opener := asked
	opener.Opens = true
	leaving := permits{{Node: "c-1", From: "a", To: "c"}, {Node: "d-1", From: "a", To: "d"}, {Node: "e-1", From: "a", To: "e"}}
	onLink := func(gain float64, queued bool) placement.Permit {
		return placement.Permit{Node: "a-1", From: "b", To: "a", Gain: gain, Queued: queued}
	}
	for name, c := range map[string]struct {
		asked  placement.Permit
		others permits
		want   placement.Verdict
	}{
		"the link is in use":            {asked, permits{onLink(1, false)}, placement.NextInLine},
		"two copies leave the site":     {asked, leaving[:2], placement.NextInLine},
		"but this one opens a region":   {opener, leaving[:2], placement.Granted},
		"and three leave already":       {opener, leaving, placement.NextInLine},
		"a busier service waits for it": {asked, permits{onLink(9, true)}, placement.Refused},
		"a quieter one does":            {asked, permits{onLink(1, true)}, placement.Granted},
		"a repair passes the line":      {repair, permits{onLink(1, false), onLink(9, true)}, placement.Granted},
		"the node's room is reserved":   {asked, permits{{Node: "b-1", From: "c", To: "b", Bytes: 41}}, placement.NextInLine},
		"for a repair too":              {repair, permits{{Node: "b-1", From: "c", To: "b", Bytes: 41}}, placement.Refused},
		"there is room for both":        {asked, permits{{Node: "b-1", From: "c", To: "b", Bytes: 40}}, placement.Granted},
		"another node's is reserved":    {asked, permits{{Node: "b-2", From: "c", To: "b", Bytes: 41}}, placement.Granted},
	} {
		if got := c.asked.Judge(c.others); got != c.want {
			t.Errorf("when %s the verdict is %v, want %v", name, got, c.want)
		}
	}
}
