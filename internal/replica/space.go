package replica

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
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
