package archiver

// Only the founder has an incarnation's first version, and it may stop before it has stored that. So each other member
// pins the version that it was given, until it sees a base in the store. If the first that appears is a later leader's,
// the member stores its own before it. See journal/stand-ins.md.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// standIn is a pinned version that can take the place of the founder's first base.
type standIn struct {
	base    archive.Snapshot
	volume  *volume.Volume
	leap    *volume.Leap
	release release.Release
	// isUnserved says that the incarnation had answered no request when this was pinned.
	isUnserved bool
	// until and lookAt are by [Config.Clock].
	until, lookAt time.Duration
	// ctx ends when it is given up.
	ctx    context.Context
	giveUp context.CancelFunc

	// The rest is used only by whoever has set isBusy, which is guarded by the Archiver's mu, as lookAt is.
	isBusy   bool
	timeline archive.Timeline
	backoff  notify.Backoff
	letGo    func()
}

// Copied reports a copy that the member has just been given, and to which it has applied nothing.
func (a *Archiver) Copied(v *volume.Volume) {
	a.mu.Lock()
	current, isWanted := a.current, a.enabled() && a.standIn == nil
	a.mu.Unlock()
	isOld := a.ready() && catalog.DrawnBy(a.cfg.Service.Incarnation, a.cfg.Now().Add(-time.Hour))
	if !isWanted || isOld {
		return
	}
	leap, err := v.Leap(true)
	if err != nil {
		return // The member finds that out for itself.
	}
	v.Untrack()
	base, err := describe(v, leap, a.cfg.Now())
	if err != nil {
		leap.Close()
		return
	}
	patience := 6 * time.Hour
	if id.IsInstance(a.cfg.Service.Name) { // A node may have thousands of new ones, which this keeps open.
		patience = time.Minute
	}
	s := &standIn{
		base: base, volume: v, leap: leap, release: current, isUnserved: !a.ready(), until: a.cfg.Clock() + patience,
	}
	s.ctx, s.giveUp = context.WithCancel(a.ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.standIn = s
}

// tendStandIn begins a look at the store, if one is due. It needs mu.
func (a *Archiver) tendStandIn() {
	s := a.standIn
	if s == nil || s.isBusy || a.ctx.Err() != nil {
		return
	}
	now := a.cfg.Clock()
	if now >= s.until || a.current.Number != s.release.Number {
		s.giveUp()
	} else if now < s.lookAt && s.ctx.Err() == nil {
		return
	}
	s.isBusy = true
	a.uploads.Go(func() {
		defer a.roundEnded.Broadcast()
		isDone := s.ctx.Err() != nil || a.standInIfNeeded(s) == nil
		if isDone {
			s.close()
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		s.isBusy = false
		if isDone {
			a.standIn = nil
		} else if s.timeline.Name != "" {
			s.lookAt = a.cfg.Clock() + s.backoff.Next(time.Second, 10*time.Second)
		}
	})
}

// close does nothing if s is nil.
func (s *standIn) close() {
	if s == nil {
		return
	}
	s.giveUp()
	s.leap.Close()
	if s.letGo != nil {
		s.letGo()
	}
}

// standInIfNeeded returns an error unless the pin is of no more use.
func (a *Archiver) standInIfNeeded(s *standIn) error {
	v, letGo := a.cfg.Hold(true)
	if s.letGo == nil {
		s.letGo = letGo
	} else {
		letGo()
	}
	restarts, _, known := a.cfg.Restarts()
	if v != s.volume {
		return nil // The member has lost that copy.
	} else if !known || !a.ready() {
		return ErrPending
	}
	in, err := a.open(s.release)
	if err != nil {
		return err
	}
	timeline := in.Timeline(a.cfg.Service, restarts)
	if s.timeline.Name != "" && s.timeline.Name != timeline.Name {
		return nil
	}
	s.timeline = timeline
	switch late, err := timeline.LateBase(s.ctx, s.base.Index); {
	case errors.Is(err, archive.ErrNoBase):
		return ErrPending
	case err != nil || late.Index == 0:
		return err
	default:
		return a.storeStandIn(s, late)
	}
}

// storeStandIn stores the log from the pinned version to a later base, and then that version.
func (a *Archiver) storeStandIn(s *standIn, later archive.Point) error {
	a.mu.Lock()
	applied := a.applied
	a.mu.Unlock()
	if applied < later.Index {
		return ErrPending
	}
	if _, err := s.timeline.Release(s.ctx, s.base.Release); err != nil {
		return err
	}
	base, err := a.dateStandIn(s.base, later)
	if err != nil {
		return err
	}
	log := &shipment{Archiver: a, ctx: s.ctx, End: archive.End{Through: base.Index}, timeline: s.timeline}
	log.declared = s.release
	err = log.storeLog(later.Index)
	if err != nil || log.Through < later.Index {
		return err
	}
	if s.isUnserved {
		if err := s.timeline.PutUnserved(s.ctx, base.Index); err != nil {
			return err
		}
	}
	if err := s.timeline.PutStart(s.ctx, base.Point); err != nil {
		return err
	}
	slot := log.slot(s.volume.Stats().StateBytes > smallBytes)
	if err := slot.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer slot.Release(1)
	bytes, err := s.timeline.SaveSnapshot(s.ctx, base, s.leap, func() bool { return true })
	a.uploadedBytes.Add(bytes)
	return err
}

// dateStandIn gives a pinned version a time at which it was the service's state.
func (a *Archiver) dateStandIn(base archive.Snapshot, later archive.Point) (archive.Snapshot, error) {
	// The group may have gone on while the copy was on its way.
	outdatedAt, err := a.nextStamp(base.Index, later)
	if !outdatedAt.After(base.Time) {
		base.Time = outdatedAt.Add(-time.Nanosecond)
	}
	// A restore's copies are made while the incarnation that it replaces still serves.
	for _, ending := range a.cfg.Record().Endings {
		if ending.Incarnation < a.cfg.Service.Incarnation && ending.At.After(base.Time) {
			base.Time = ending.At
		}
	}
	return base, err
}

// nextStamp returns the time of the first cut after an entry, or that of a later point if no cut precedes it.
func (a *Archiver) nextStamp(after id.Index, later archive.Point) (time.Time, error) {
	for after < later.Index {
		entries, err := a.cfg.Entries(after+1, later.Index)
		if err != nil || len(entries) == 0 {
			return later.Time, err
		}
		for _, e := range entries {
			point, isStamped := archive.StampOf(e)
			if isStamped {
				return point.Time, nil
			}
			after = e.Index
		}
	}
	return later.Time, nil
}
