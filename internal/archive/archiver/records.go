package archiver

// The records of a timeline's two ends, and the entries that its predecessor had yet to store.

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/release"
)

// Found says that the member leads, or is about to, a group that has yet to acknowledge its first write.
func (a *Archiver) Found() { a.awaitsName.Store(true) }

// NoteName must be called before the member answers any request. It notes when a founder's incarnation has taken the
// name, and has the first base pinned at once.
func (a *Archiver) NoteName() {
	if !a.awaitsName.Load() || !a.hasName() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.cfg.Now() // before any other caller can go on
	if !a.awaitsName.Swap(false) {
		return
	}
	a.namedAt, a.isEmpty = now, true
	if a.leading && a.enabled() {
		a.rounds.Raise()
	}
}

// hasName is false while a restore prepares the incarnation, and another still serves.
func (a *Archiver) hasName() bool { return a.wasReady.Load() || a.cfg.Record().ID == a.cfg.Service }

func (a *Archiver) owner() archive.Owner {
	record := a.cfg.Record()
	record.Tenant = a.cfg.Tenant
	return a.cfg.Stores.OwnerOf(record)
}

func (s *shipment) terms() archive.Terms {
	return archive.Terms{Tenant: s.cfg.Tenant, Account: s.owner().Account, Keep: s.keep}
}

// recordBeginning stores that record unless the timeline has it. One that has been lost is replaced only after a
// base, so that a failover does not hide the loss.
func (s *shipment) recordBeginning(t task) error {
	if s.knowsBeginning {
		s.isNew = false
		return nil
	}
	stored, err := s.timeline.Beginning(s.ctx)
	isLost := false
	if err == nil && stored.First == 0 && !s.isNew && !s.mendsBeginning {
		var last archive.Release
		if last, err = s.timeline.LastRelease(s.ctx); errors.Is(err, archive.ErrDamaged) {
			err = nil
		}
		isLost = last.Recorded
	}
	if err == nil && stored.First == 0 && !isLost {
		if stored, err = s.describeBeginning(t); err == nil && stored.First != 0 {
			err = s.timeline.PutBeginning(s.ctx, stored)
		}
	}
	if err == nil {
		s.beginning, s.knowsBeginning = stored, true
	}
	return err
}

func (s *shipment) describeBeginning(t task) (archive.Beginning, error) {
	if s.beginning.First != 0 {
		return s.beginning, nil
	}
	owner := s.owner()
	previous, err := s.timeline.Previous(s.ctx, owner)
	b := archive.Beginning{Terms: s.terms(), First: s.First.Index, Previous: previous.Name}
	served := owner.Served()
	own := slices.Index(served, s.cfg.Service.Incarnation)
	if skipsOne := own > 0 && served[own-1] != previous.Service.Incarnation; !s.isNew {
		b.Adopted = s.Through
	} else if !skipsOne && previous.Service != s.cfg.Service {
		b.At, b.IsLate = cmp.Or(t.namedAt, owner.Record.EndingOf(previous.Service).At), t.namedAt.IsZero()
	}
	return b, err
}

// recordEnd follows the segment with the group's tombstone.
func (s *shipment) recordEnd() (err error) {
	if s.tombstone != 0 {
		if err = s.timeline.PutEnd(s.ctx, s.tombstone); err == nil {
			s.tombstone = 0
		}
	}
	return err
}

// closePrevious records the end of the timeline before this one, unless that has been done. After a restart, it first
// gives that timeline the log up to this one's first snapshot, so that no moment lies between them.
func (s *shipment) closePrevious() error {
	previous, exists := s.timeline.TimelineNamed(s.cfg.Service.Name, s.beginning.Previous)
	if !exists || s.hasClosedPrevious {
		return nil
	}
	end, err := previous.End(s.ctx)
	if err == nil && end.Through != 0 && end.Recorded == 0 && !end.IsRemoved {
		tail := &shipment{Archiver: s.Archiver, ctx: s.ctx, End: end, timeline: previous, declared: s.declared, keep: s.keep}
		if err = s.shipTail(tail); err == nil || errors.Is(err, archive.ErrDamaged) { // A survey reports that.
			err = previous.PutEnd(s.ctx, tail.Through)
		}
	}
	s.hasClosedPrevious = err == nil
	return err
}

func (s *shipment) shipTail(tail *shipment) (err error) {
	if tail.timeline.Service != s.cfg.Service || tail.Through > s.First.Index {
		return nil
	}
	if isOurs, err := tail.isInLog(); err != nil || !isOurs {
		return err
	}
	if err := tail.finishBeginning(); err != nil {
		return err
	}
	served, err := tail.servedSinceBase(s.declared.Number)
	if err != nil {
		return err
	}
	served = slices.DeleteFunc(append(served, s.declared), func(r release.Release) bool {
		return r.Number > s.First.Release
	})
	if hasLeft, err := tail.hasLeftDuring(served); err != nil {
		return err
	} else if hasLeft {
		return s.timeline.PutResumed(s.ctx, s.First.Index)
	}
	if err := tail.storeReleases(served); err != nil {
		return err
	}
	for _, image := range tail.images {
		s.wantImage(image)
	}
	if err := tail.storeLog(s.First.Index); err != nil || tail.Through < s.First.Index {
		return err
	}
	return s.timeline.PutJoined(s.ctx, s.First.Index)
}

// finishBeginning does for an earlier timeline what its leader may not have lived to do. Without a base of its own,
// it can be restored only once it has been joined to the one before it.
func (s *shipment) finishBeginning() (err error) {
	if s.BaseRelease != 0 {
		s.beginning, err = s.timeline.Beginning(s.ctx)
		return err
	}
	s.isNew = s.Through == s.First.Index
	if err := s.recordBeginning(task{}); err != nil {
		return err
	}
	return s.closePrevious()
}

// isInLog reports whether the timeline is a part of this member's own history. It is not if all the disks have gone
// back to before its last entry (I8).
func (s *shipment) isInLog() (bool, error) {
	restarts, places, _ := s.cfg.Restarts()
	since := s.timeline.RestartsSince(restarts)
	if since == 0 || since > len(places) {
		return false, nil
	}
	restart := places[len(places)-since]
	// Another history may have an empty entry of the same term after the restart, but none with the same stamp. So the
	// comparison goes back past empty ones, which an earlier try at joining the timeline may have left at its end.
	const maxCompared = 64
	for index := s.Through; s.Through-index < maxCompared; index-- {
		own, err := s.cfg.Entries(index, index)
		if err != nil {
			return false, err
		}
		stored, isStored, err := s.timeline.Entry(s.ctx, index)
		if err != nil || !isStored || len(own) == 0 {
			return index < restart.Index-restart.Elections, err
		}
		_, isStamped := archive.StampOf(stored)
		isSame := own[0].Term == stored.Term && bytes.Equal(own[0].Data, stored.Data)
		if !isSame || index < restart.Index || isStamped {
			return isSame, nil
		}
	}
	return false, nil
}
