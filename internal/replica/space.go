package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

const (
	// frugalLogBytes is the log kept by a member that fell asleep with nobody away.
	// Each entry takes memory, and no member has any to catch up on.
	frugalLogBytes = 256 << 10
	// The log to keep is changed only by more than one part in retainSteps.
	retainSteps = 64
	// nudgeInterval spaces out the wake-ups of a steward whose disk is full.
	nudgeInterval = 50 * time.Millisecond
	// spareReserveBytes is more than a node writes between two looks at its disk.
	spareReserveBytes = 1 << 30
)

// roomForWrite is [diskspace.Budget.ForWrite] for the primary. A full disk wakes the steward,
// which may find another with more room.
func (s *stay) roomForWrite(req *exchange.Request, stateBytes int64) error {
	if req.Method == http.MethodDelete {
		return s.room.ForDelete()
	}
	const copies = 2 // in the state and in the log
	err := s.room.ForWrite(copies*req.Body.Len() + diskspace.HeadroomBytes(stateBytes))
	if last := s.nudgedAt.Load(); errors.Is(err, diskspace.ErrDiskFull) && (last == nil || time.Since(*last) >= nudgeInterval) {
		s.nudgedAt.Store(new(time.Now()))
		s.member.changed.Broadcast()
	}
	return err
}

// tendRoom fits the member to what is now free. One that cannot keep up for want
// of room leaves, so that the group knows, and can replace it.
func (s *stay) tendRoom(freeBytes int64) {
	wanted := s.room.RetainBytes(freeBytes)
	if s.frugal {
		wanted = min(wanted, frugalLogBytes)
	}
	if max(wanted-s.retainedBytes, s.retainedBytes-wanted) > wanted/retainSteps {
		s.retainedBytes = wanted
		s.driver.Retain(wanted)
	}
	if s.room.Exhausted() {
		s.fail(diskspace.ErrDiskFull)
	}
}

// extendLog lets the log grow as far as every member's disk allows while a lost copy cannot be
// replaced, and afterwards until the log has been truncated. The caller holds mu.
func (s *steward) extendLog(ctx context.Context, g mover.Group) {
	space, known := s.tenure.stay.room, s.cannotRepair
	if s.cannotRepair = g.CannotRepair(); !s.cannotRepair && !space.PastUsualLimit() {
		space.LimitLogTo(0)
		return
	}
	if s.cannotRepair && !known {
		s.member.record("copy-irreplaceable", "a full copy is lost, and no other node can take one; "+
			"writes go on until the log fills a member's disk, so bring the copy back or add a node with room")
	}
	capacity := int64(math.MaxInt64 / 2)
	for _, n := range g.Nodes {
		if n.Member && n.Down == 0 {
			r := s.surveyor.ask(ctx, n.Name)
			if !r.Running {
				return // the last extension stands
			}
			capacity = min(capacity, diskspace.LogCapacity(r.LogBytes, r.FreeBytes))
		}
	}
	space.LimitLogTo(capacity)
}

// checkRoomForCut returns an error if some member's disk could not take a release's first cut.
// The rehearsal's blocks are still on this node's disk, and the cut's will take their place.
func (r *releaser) checkRoomForCut(ctx context.Context, cutBytes int64) error {
	if !diskspace.IsLargeCut(cutBytes) {
		return nil
	}
	members := r.tenure.stay.group().Status().Nodes()
	for _, reply := range peer.CallAll[status.Report](ctx, r.host.Peers, members, status.Method, r.member.id) {
		needed := diskspace.ForLargeCut(cutBytes, reply.Value.Group.HasCopy && reply.Node != r.host.Self)
		if reply.Err == nil && reply.Value.FreeBytes < needed {
			return fmt.Errorf("it wrote %d MiB before it was healthy, which must commit as a whole; for that %s needs %d MiB of free disk, and has %d MiB "+
				"(make room there, or use --skip-rehearsal if the data compresses well)", cutBytes>>20, reply.Node, needed>>20, reply.Value.FreeBytes>>20)
		}
	}
	return nil
}

// sweepSpares erases the spares that cannot be of use, and as many others as it
// takes to have wantedBytes free.
func (h *Host) sweepSpares(wantedBytes int64) {
	err := h.spares.Sweep(func(service id.Service) bool {
		record, known := h.Catalog.Service(service.Name)
		return known && (isOver(service, record) || !record.Spec.AllowsSite(h.Site)) || h.freeBytes() < wantedBytes ||
			slices.ContainsFunc(h.Catalog.Nodes(), func(n catalog.Node) bool { return n.Name == h.Self && n.Draining })
	})
	if err != nil {
		h.Logger.Warn("erasing copies that were dropped", "error", err)
	}
}

// roomFor returns the disk that a copy of a service could have on this node.
func (h *Host) roomFor(service id.Service) int64 {
	return h.freeBytes() + disk.UsedBytes(h.spares.Dir) + disk.UsedBytes(h.volumeDir(service))
}

// freeBytes is zero for a disk that cannot even be asked.
func (h *Host) freeBytes() int64 {
	free, _ := disk.OS{}.Free(h.Dir)
	return free
}
