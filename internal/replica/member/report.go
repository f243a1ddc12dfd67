package member

import (
	"cmp"
	"fmt"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/reconcile"
)

// Report describes the member, without waking it or opening its copy.
func (m *Member) Report() (r status.Report) {
	r.Service, r.Overload = m.ID, m.overload.Bottleneck()
	r.Unfit, r.LacksImage = m.whyUnfit(), m.noImage.Load() != nil || m.noMount.Load() != nil
	r.AppTimes, r.Stopped = m.leaderMemory.AppTimes(), m.Spec().Stopped
	r.WouldArchive = m.node.Archives.Archives(*m.Spec())
	r.LacksArchiveStore = m.node.Archives == nil || m.node.Archives.Cluster == nil
	r.App, r.NameLimitBytes = m.node.Usage.Apps()[m.ID.Name], m.names.LimitBytes()
	v := m.view.Load()
	if v.run == nil {
		if failure := m.failure.Load(); failure != nil {
			r.Problem = (*failure).Error()
		}
		return r
	}
	r.Running, r.Group, r.Asleep = true, v.run.driver.Status(), !v.awake
	r.Problem, r.LogBytes = r.Group.Problem, r.Group.LogBytes
	r.Role = status.RoleOf(r.Group.Kind, r.Group.HasCopy)
	r.Indexing, r.ImageBytes = r.Role == status.RoleCopying, m.Sandbox.FetchedBytes()
	r.AwaitsImages = v.run.awaitsKeptImages()
	r.ReceivedBytes, r.AwaitsPermit = v.run.receivedBytes.Load(), v.run.awaitsFetch.Load()
	if s := v.suspended; s != nil {
		r.Version, r.StateBytes, r.DiskBytes = s.stats.Version, s.stats.StateBytes, s.stats.DiskBytes
		if releases := m.releases.Load(); releases != nil {
			r.Release = releases.Current.Number
		}
	} else if s := v.store; s != nil {
		stats, codec := s.Stats(), s.Encoder.Stats()
		r.Version, r.StateBytes, r.DiskBytes = stats.Version, stats.StateBytes, stats.DiskBytes
		r.Indexing, r.IndexBytes, r.IndexReady, r.DeltaFallbacks = s.Indexing(), codec.IndexBytes, codec.IndexReady, codec.Fallbacks
		r.LinearizableAtPrimary = s.ReadsAtPrimary.Linearizable.Load()
		r.ReadsAtPrimary = r.LinearizableAtPrimary + s.ReadsAtPrimary.Other.Load()
		r.StandbyBytes, r.AppTimes.HeadStart = s.Standby.CachedBytes(), s.Standby.HeadStart()
		r.Reader, r.Release = status.ReaderStats(s.Reader.Stats()), s.Releases().Current.Number
		// It may still be fetching that, and must not be made the primary meanwhile.
		r.LacksImage = r.LacksImage || !m.node.Images.TakesSpace(s.Releases().Current.ImageDigest)
	}
	if p := v.run.copying.Load(); p != nil {
		r.CopiedBytes, r.TotalBytes, r.BoundToSource = p.DoneBytes, p.TotalBytes, p.boundTo
	}
	if c := v.run.cache.copy.Load(); c != nil {
		r.CacheBytes = c.DiskBytes()
	}
	if v.state == lifecycle.Leading {
		m.describeLead(v, &r)
	}
	return r
}

func (m *Member) describeLead(v *view, r *status.Report) {
	r.Role, r.Lag, r.Warnings = status.RolePrimary, map[id.Node]uint64{}, m.Gateways.Warnings()
	r.Archive = v.run.archiver.Status()
	r.Warnings = append(r.Warnings, r.Archive.Warnings()...)
	if m.node.Archives.Withholds(*m.Spec()) {
		r.Warnings = append(r.Warnings, "The service has no archive, since the cluster's store may lie outside its `sites`. "+
			"Deploy it with `archive: {}` to allow that store, with one of its own, or with `archive: none`.")
	}
	voters, copies, f := map[id.Site]int{}, map[id.Site]bool{}, m.Spec().F
	nodes := m.node.Catalog.Nodes()
	for _, other := range r.Group.Members {
		r.Lag[other.Node] = uint64(r.Group.Commit - min(other.Match, r.Group.Commit))
		keepsLog := other.Up && other.CaughtUp && !other.Behind
		isCopy, isUnfit := other.Kind == driver.Full && other.HasCopy, (*v.run.unfit.Load())[other.Node] != ""
		if keepsLog && other.Voter && !other.Uninformed && (isCopy || !isUnfit) {
			site := reconcile.PresentSite(nodes, other)
			voters[site]++
			if isCopy && !isUnfit {
				copies[site] = true
			}
		}
	}
	r.Redundant = mover.QuorumSurvives(f, r.Group.Voters(), voters) && len(copies) > f
	if releases := m.releases.Load(); releases != nil && releases.Current.ReadersWithdrawn {
		r.Warnings = append(r.Warnings, release.ReadersNotice)
	}
	var noRoom error
	if v.lead != nil {
		r.Plan, r.AwaitsPermit = v.store.Plan(), v.lead.Reconciler.AwaitsPermit()
		r.Warnings, noRoom = append(r.Warnings, v.lead.Reconciler.RoomWarnings()...), v.lead.Reconciler.OwnRoom()
		r.Warnings = append(r.Warnings, v.lead.FileWarnings()...)
	}
	if problem := m.wentBack(v); problem != "" {
		r.Redundant, r.Problem = false, problem
		return
	}
	if v.store != nil && v.store.Retired() {
		r.Problem = "a delete or a restore has stopped the service, and has not finished; give that command again"
		if next := m.record().Successor; next != nil && next.Decided {
			r.Problem = "a restore has stopped the service, and is about to take its place"
		}
		return
	}
	if v.lead != nil && v.lead.AwaitsInheritance() { // It has no app, and is as ready as it can be once it has spread.
		r.Serving, r.Problem = true, ""
		least := diskspace.Demand{Class: diskspace.Write} // The copy that it replaces has yet to free its room.
		if err := cmp.Or(v.run.space.ForWrite(least), v.run.checkSpread()); err != nil {
			r.Redundant, r.Problem = false, err.Error()
		}
		return
	}
	p := v.primary()
	_, r.Dozing = v.dozing()
	r.Asleep = r.Asleep && p == nil
	if r.Asleep {
		r.Serving, r.Problem = true, ""
		return
	}
	r.Problem = status.AppStarting
	if m.AwaitsSpread() {
		r.Problem = "the app may call out as it starts, and so waits for its first copies"
	}
	if p == nil {
		return
	}
	stats := p.Stats()
	if stats.NoLiveReaders != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("Snapshot readers stand in for the live ones, because %v.", stats.NoLiveReaders))
	}
	r.Streams, r.Connections = p.Streams(), p.Connections()
	if !stats.Healthy {
		r.FailedStarts = stats.AppFailures
	}
	r.BytesWritten, r.BytesShipped, r.LedgerBytes = stats.BytesWritten, stats.BytesShipped, stats.LedgerBytes
	r.Cuts, r.UnquietCuts, r.Queued, r.Serving = stats.Cuts, stats.UnquietCuts, stats.Queued, stats.Healthy
	r.Serving = r.Serving || m.isStartedEnough() && m.mayBeGivenUp()
	isUp := stats.Healthy || m.isStartedEnough()
	if noRoom != nil {
		r.Problem = "writes are refused: " + noRoom.Error()
	} else if stats.AppError != nil {
		r.Problem = stats.AppError.Error()
	} else if err := v.run.checkSpread(); err != nil && isUp && !m.Sandbox.Creating() {
		r.Problem = err.Error()
	} else if stats.Healthy {
		r.Problem = ""
	}
}
