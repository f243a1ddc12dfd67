package replica

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// Stats returns the figures of this node's members.
func (h *Host) Stats() []status.MemberStats {
	var all []status.MemberStats
	for _, m := range h.allMembers() {
		if r := m.report(); r.Role != "" {
			all = append(all, r.MemberStats)
		}
	}
	return all
}

func (h *Host) report(_ context.Context, service id.Service) (r status.Report, err error) {
	if m := h.member(service); m != nil {
		r = m.report()
	} else {
		r.LastVoters = h.inquiries.LastVoters(service)
	}
	r.CopyNeedsBytes = diskspace.ForCopy(r.StateBytes + r.LedgerBytes)
	r.FreeBytes, r.RoomBytes, r.RTTs = h.freeBytes(), h.roomFor(service), map[id.Node]time.Duration{}
	for _, n := range h.Catalog.Nodes() {
		r.RTTs[n.Name] = h.Peers.RTT(n.Name)
	}
	return r, nil
}

func (m *member) report() (r status.Report) {
	r.Service = m.id
	s := m.stay.Load()
	if s == nil {
		if failure := m.failure.Load(); failure != nil {
			r.Problem = (*failure).Error()
		}
		return r
	}
	r.Running, r.Group = true, s.driver.Status()
	r.Problem, r.LogBytes = r.Group.Problem, r.Group.LogBytes
	r.Role = status.RoleOf(r.Group.Kind, r.Group.HasCopy)
	r.Indexing = r.Role == status.RoleCopying
	r.Asleep = !m.wakefulness.Awake()
	if l := s.machine.shelf.label.Load(); l != nil {
		r.Version, r.StateBytes, r.DiskBytes = l.stats.Version, l.stats.StateBytes, l.stats.DiskBytes
	} else if store := s.machine.store.Load(); store != nil {
		stats := store.volume.Stats()
		r.Version, r.StateBytes, r.DiskBytes = stats.Version, stats.StateBytes, stats.DiskBytes
		codec := store.encoder.Stats()
		r.Indexing = store.indexing.Load()
		r.IndexBytes, r.IndexReady, r.DeltaFallbacks = codec.IndexBytes, codec.IndexReady, codec.Fallbacks
		r.Reader, r.Release = status.ReaderStats(store.reader.Stats()), store.edition.Load().current.Number
	}
	if p := s.machine.progress.Load(); p != nil {
		r.CopiedBytes, r.TotalBytes = p.DoneBytes, p.TotalBytes
	}
	if s.machine.office.Load() != nil {
		s.describeLead(&r)
	}
	return r
}

func (s *stay) describeLead(r *status.Report) {
	r.Role, r.Plan, r.Lag = status.RolePrimary, s.machine.plan(), map[id.Node]uint64{}
	voters, copies, f := 0, 0, s.member.spec().F
	for _, m := range r.Group.Members {
		r.Lag[m.Node] = uint64(r.Group.Commit - min(m.Match, r.Group.Commit))
		if m.Up && m.Voter && m.CaughtUp {
			if voters++; m.Kind == driver.Full && m.HasCopy {
				copies++
			}
		}
	}
	r.Redundant = voters > 2*f && copies > f
	if e := s.member.edition.Load(); e != nil && e.current.ReadersWithdrawn {
		r.Warnings = append(r.Warnings, release.ReadersNotice)
	}
	if outside := s.machine.tenure.Load().outsideState(); outside.Found() {
		r.Redundant, r.UnreplicatedFiles, r.Warnings = false, outside.Files, append(r.Warnings, outside.Warning())
	}
	p := s.machine.tenure.Load().current()
	if r.Asleep = r.Asleep && p == nil; r.Asleep {
		r.Serving, r.Problem = true, ""
		return
	}
	if r.Problem = "the app is starting"; p == nil {
		return
	}
	stats := p.Stats()
	r.BytesWritten, r.BytesShipped, r.LedgerBytes = stats.BytesWritten, stats.BytesShipped, stats.LedgerBytes
	r.Cuts, r.UnquietCuts, r.Serving = stats.Cuts, stats.UnquietCuts, stats.Healthy
	if err := s.room.ForWrite(0); err != nil {
		r.Problem = "writes are refused: " + err.Error()
	} else if stats.AppError != nil {
		r.Problem = stats.AppError.Error()
	} else if stats.Healthy {
		r.Problem = ""
	}
}
