package reconcile

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// Otherwise it would plan the same copy again each time that the mover had abandoned it.
func TestThePlannerHearsThatANodeHasNoRoomForItsService(t *testing.T) {
	topology := telemetry.Topology{Free: map[id.Node]placement.Resources{"a": {DiskBytes: 1 << 30}}}
	for _, noRoom := range []bool{false, true} {
		n := ForPlanner(mover.Node{Name: "a", NoRoom: noRoom}, topology, 0)
		if fits := n.Free.DiskBytes >= diskspace.ForCopy(0); fits == noRoom || !n.Usable {
			t.Errorf("with NoRoom = %t, it is told %+v", noRoom, n)
		}
	}
}
