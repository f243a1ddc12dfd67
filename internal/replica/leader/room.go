package leader

import (
	"context"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// checkRoomForSave refuses a stop that can wait, if the node's disk would take hardly any of what the app saves.
func (l *Leader) checkRoomForSave() error {
	if diskspace.Room(diskspace.Entry, l.cfg.Space.FreeBytes(), 0) < 0 {
		return fmt.Errorf("the app was not stopped, since what it saves could not commit: %w", diskspace.ErrDiskFull)
	}
	return nil
}

// CheckRoomForCut returns an error if some member's disk could not take a start's writes as one cut.
// Its blocks are on this node's disk already, or else a rehearsal's are, whose place they will take.
func (l *Leader) CheckRoomForCut(ctx context.Context, cutBytes int64) error {
	if !diskspace.IsLargeCut(cutBytes) {
		return nil
	}
	box, members := l.cfg.Sandbox, l.cfg.Group.Status().Nodes()
	for _, reply := range peer.CallAll[status.Report](ctx, box.Peers, members, status.Method, box.Service) {
		needed := diskspace.ForLargeCut(cutBytes, reply.Value.Group.HasCopy && reply.Node != box.Peers.Self())
		if reply.Err == nil && reply.Value.FreeBytes < needed {
			return fmt.Errorf("it wrote %d MiB before it was healthy, which must commit as a whole; for that %s needs "+
				"%d MiB of free disk, and has %d MiB (make room there, or migrate in smaller steps)",
				cutBytes>>20, reply.Node, needed>>20, reply.Value.FreeBytes>>20)
		}
	}
	return nil
}
