package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// segmentBytes is the size after which a segment takes no more entries.
	segmentBytes = 4 << 20
	// gapPatience is how long a new leader leaves the last one to ship the entries that its own log lacks.
	gapPatience = 5 * time.Second
)

var (
	errAwaitsEntries = fmt.Errorf("%w: this member's log lacks some entries, which the last primary may yet store",
		ErrPending)
	// errAwaitsTerm holds a segment back until it can end with the leader's own first entry.
	errAwaitsTerm = errors.New("no entry of this term has committed")
)

// task is what a round has to do.
type task struct {
	term      int
	leading   bool
	through   id.Index
	current   release.Release
	releases  []release.Release
	wantsBase bool
	hurried   bool
	namedAt   time.Time
	isEmpty   bool
}

// shipment is a member's work on one timeline, during one term.
type shipment struct {
	*Archiver
	ctx    context.Context
	cancel context.CancelFunc
	archive.End
	timeline archive.Timeline
	term     int
	// beganAt is by [Config.Clock].
	beganAt time.Duration
	// declared is the release whose spec and secrets lead to the store, and stored the last that is in it.
	declared release.Release
	stored   id.Release
	keep     time.Duration
	// start is set while a start waits to be stored.
	start *archive.Point
	// resumes says that the service's spec is the cause of the gap before that start.
	resumes bool
	// beginning is the timeline's record, if it has one. isNew says that this shipment has begun the timeline.
	beginning                                                archive.Beginning
	isNew, knowsBeginning, mendsBeginning, hasClosedPrevious bool
	// tombstone is the entry whose record waits to be stored, or zero.
	tombstone id.Index

	// trackedCost is the part of Cost that the next increment would save.
	trackedCost int64
	tracks      bool
	// changed is set once a cut has been shipped since the last base, and wantsBase if somebody has asked for one.
	changed, wantsBase bool
	snapshots          lane
	// images are those that may not be stored, oldest first.
	images       []wantedImage
	imageUploads lane
	// recheckAt is when to look for the current image once more, or zero.
	recheckAt time.Duration
	// inherited is the release of the last base that the timeline had before this term.
	inherited id.Release
	// reviewed is the last release whose predecessors the leader has looked at.
	reviewed id.Release
}

// round does all that is due, and takes note of how that went.
func (a *Archiver) round() {
	a.NoteName()
	owesBase := a.shipment.isUploadingFirstBase()
	a.mu.Lock()
	a.begun, a.begunAt = a.begun+1, a.cfg.Clock()
	t := task{a.term, a.leading, a.owed, a.current, a.releases, a.wantsBase, a.hurried, a.namedAt, a.isEmpty}
	active := a.enabled() && (a.leading || a.owes() || owesBase)
	a.wantsRound, a.hurried = false, false
	a.depart(a.departure)
	a.mu.Unlock()

	var result outcome
	var shipped id.Index
	if active {
		result.incomplete, result.err = true, a.prepare(t)
	}
	if s := a.shipment; active && result.err == nil && s != nil {
		result = s.advance(t)
		shipped = s.shipped()
	}
	if finished := !t.leading && shipped >= t.through && !a.shipment.isUploadingFirstBase(); !active || finished {
		a.endShipment()
	}
	if held := a.held.Load(); held != nil && (!t.leading || !held.isOfUseTo(a.shipment)) {
		a.held.Swap(nil).close()
	}

	isReady := a.ready()
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.roundEnded.Broadcast()
	a.ended, a.last = a.begun, result
	a.wantsRound = a.wantsRound || t.leading && (result.incomplete || result.busy || result.err != nil || !active)
	if a.shipment != nil {
		a.isEmpty = false
		a.wantsBase = a.wantsBase && !t.wantsBase
		a.releases = slices.DeleteFunc(slices.Clone(a.releases), func(r release.Release) bool {
			return r.Number <= a.shipment.stored
		})
	}
	a.shipped = max(a.shipped, shipped)
	if shipped >= t.through || !isReady {
		a.owedSince = a.begunAt
	}
	a.dates.points = slices.DeleteFunc(a.dates.points, func(p dated) bool { return p.Index <= a.shipped })
}

// isUploadingFirstBase keeps the shipment of a former leader, since its successor's base would leave a gap.
// s may be nil.
func (s *shipment) isUploadingFirstBase() bool {
	return s != nil && s.BaseAt.IsZero() && s.snapshots.running() && s.ready()
}

func (a *Archiver) endShipment() {
	if a.shipment != nil {
		a.shipment.cancel()
		a.shipment = nil
	}
}

// prepare makes the shipment that of the group's present timeline, in the store that its spec names.
func (a *Archiver) prepare(t task) error {
	// The task was read first, so these cover all of its entries.
	restarts, _, known := a.cfg.Restarts()
	if !known || !a.hasName() {
		a.endShipment()
		return nil
	}
	s := a.shipment
	var in archive.Archive
	var err error
	if s != nil && s.declared.Number == t.current.Number {
		in = s.timeline.Archive
	} else if in, err = a.open(t.current); err != nil {
		return err
	}
	timeline := in.Timeline(a.cfg.Service, restarts)
	if s == nil || s.term != t.term || s.timeline.Name != timeline.Name || !a.sharesStore(s.declared, t.current) {
		a.endShipment()
		var end archive.End
		if !t.isEmpty { // A founder pins its first base even if the store is down.
			if end, err = timeline.End(a.ctx); err != nil {
				return err
			}
		}
		s = &shipment{Archiver: a, End: end, inherited: end.BaseRelease, term: t.term, beganAt: a.cfg.Clock()}
		s.ctx, s.cancel = context.WithCancel(a.ctx)
		a.shipment = s
	}
	s.timeline, s.declared, s.keep = timeline, t.current, a.cfg.Stores.KeepOf(a.cfg.Tenant, t.current.Spec.Archive)
	return nil
}

// open returns the archive in the store that a release names.
func (a *Archiver) open(r release.Release) (archive.Archive, error) {
	secrets, err := a.cfg.Vault.Open(a.cfg.Service.Name, r.Secrets)
	if err != nil {
		return archive.Archive{}, err
	}
	return a.cfg.Stores.Open(a.cfg.Tenant, r.Spec.Archive, secrets)
}

// ready reports whether the service's first deploy has succeeded. One that fails must leave nothing in the store.
func (a *Archiver) ready() bool {
	if !a.wasReady.Load() {
		record := a.cfg.Record()
		a.wasReady.CompareAndSwap(false, record.ID == a.cfg.Service && record.State == catalog.Ready)
	}
	return a.wasReady.Load()
}

// shipped returns the last entry that is no longer owed, or zero.
func (s *shipment) shipped() id.Index {
	if s.start != nil {
		return 0
	}
	return s.Through
}

func (s *shipment) advance(t task) outcome {
	s.wantsBase = s.wantsBase || t.wantsBase
	s.snapshots.collect(s.cfg.Clock())
	s.imageUploads.collect(s.cfg.Clock())
	if t.hurried {
		s.snapshots.retryAt, s.imageUploads.retryAt = 0, 0
	}
	err := s.ship(t)
	awaitsTerm := errors.Is(err, errAwaitsTerm)
	if awaitsTerm {
		err = nil
	}
	if err == nil && t.leading {
		err = s.closePrevious()
		s.recheckImage(t.hurried)
		s.shipImage()
		err = cmp.Or(s.shipSnapshot(), err)
	}
	return outcome{
		timeline: s.timeline, store: s.timeline.Store.String(), gapUntil: s.GapUntil, recheckAt: s.recheckAt,
		incomplete: awaitsTerm || s.BaseAt.IsZero() || s.stored != t.current.Number || len(s.images) > 0,
		busy:       s.wantsBase || s.snapshots.running() || s.imageUploads.running(),
		err:        cmp.Or(err, s.snapshots.err, s.imageUploads.err),
	}
}

// ship stores all that is small: a start, releases and segments.
func (s *shipment) ship(t task) error {
	if s.Through == 0 {
		if err := s.begin(t); err != nil {
			return err
		}
	}
	if !s.ready() {
		return nil
	}
	if t.leading && s.start == nil {
		if err := s.recordBeginning(t); err != nil {
			return err
		}
	}
	if t.leading && s.reviewed != t.current.Number {
		if err := s.reviewReleases(t); err != nil {
			return err
		}
		s.reviewed = t.current.Number
	}
	for s.start != nil || s.Through < t.through || t.leading && s.stored != t.current.Number {
		entries, err := s.readEntries(t.through)
		switch {
		case err != nil:
		case len(entries) == 0 && s.Through < t.through:
			err = s.crossGap(t)
		default:
			err = s.store(t, entries)
		}
		if err != nil {
			return err
		}
	}
	return s.recordEnd()
}

// begin has the segments begin at the committed version, with a base of it.
func (s *shipment) begin(t task) error {
	if !t.leading {
		s.Through = t.through // The next leader's base will hold all of that.
		return nil
	}
	s.held.Swap(nil).close()
	at, err := s.takeSnapshot(archive.Base)
	if err != nil {
		return err
	}
	if s.Through == 0 {
		s.First, s.isNew = at, true
	}
	s.start, s.Through, s.BaseAt, s.resumes = &at, at.Index, time.Time{}, false
	return nil
}

// crossGap is for a log that lacks the next entry.
func (s *shipment) crossGap(t task) error {
	if s.start != nil { // It shows when the gap began.
		return s.storeStart(t)
	}
	end, err := s.timeline.End(s.ctx)
	switch {
	case err != nil:
		return err
	case end.Through > s.Through:
		s.Through = end.Through
		return nil
	case t.leading && s.cfg.Clock()-s.beganAt < gapPatience:
		return errAwaitsEntries
	}
	if err := s.begin(t); err != nil || !t.leading {
		return err
	}
	s.GapUntil = s.start.Time
	s.cfg.Event("archive-gap", "the log has moved on without the archive, which begins again with a base; "+
		"`driftwell archive list` shows the moments that cannot be restored")
	return nil
}

func (s *shipment) readEntries(through id.Index) (entries []group.Entry, _ error) {
	for next, bytes := s.Through+1, 0; next <= through && bytes < segmentBytes; {
		more, err := s.cfg.Entries(next, through)
		if err != nil || len(more) == 0 {
			return entries, err
		}
		for _, e := range more {
			bytes += len(e.Data)
		}
		entries, next = append(entries, more...), next+id.Index(len(more))
	}
	return entries, nil
}

func (s *shipment) storeStart(t task) error {
	if s.resumes {
		if err := s.timeline.PutResumed(s.ctx, s.start.Index); err != nil {
			return err
		}
	}
	if err := s.timeline.PutStart(s.ctx, *s.start); err != nil {
		return err
	}
	if err := s.recordBeginning(t); err != nil {
		return err
	}
	s.start = nil
	return nil
}

// store stores any entries, after all that a restore of them would need.
func (s *shipment) store(t task, entries []group.Entry) error {
	if s.start != nil {
		if err := s.storeStart(t); err != nil {
			return err
		}
	}
	if err := s.storeReleases(append(slices.Clip(t.releases), t.current)); err != nil || len(entries) == 0 {
		return err
	}
	entries = s.throughOwnTerm(entries)
	l := s.labelsOf(entries)
	if l.thinned && t.leading && entries[len(entries)-1].Index == t.through {
		return errAwaitsTerm
	}
	return s.storeSegment(entries, l)
}

// storeLog stores the entries through that one, as far as the log has them.
func (s *shipment) storeLog(through id.Index) error {
	for {
		entries, err := s.readEntries(through)
		if err != nil || len(entries) == 0 {
			return err
		}
		entries = s.throughOwnTerm(entries)
		if err := s.storeSegment(entries, s.labelsOf(entries)); err != nil {
			return err
		}
	}
}

func (s *shipment) storeSegment(entries []group.Entry, l labels) error {
	segment, err := s.timeline.PutSegment(s.ctx, entries, l.points, s.Cost+objectCost)
	if err != nil {
		return err
	}
	s.uploadedBytes.Add(segment.Bytes)
	cost := objectCost + segment.Bytes*replayCost
	s.Through, s.Cost, s.trackedCost = segment.Last, s.Cost+cost, s.trackedCost+cost
	s.changed = s.changed || l.hasCut
	if i := slices.IndexFunc(entries, archive.IsTombstone); i >= 0 {
		s.tombstone = entries[i].Index
	}
	return nil
}
