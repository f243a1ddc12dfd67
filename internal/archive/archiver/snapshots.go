package archiver

// When to store a base or an increment. See journal/archive.md.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A cost is a restore's work, as the bytes of a snapshot that it could have fetched in the same time.
const (
	// replayCost is that of a byte of the log, and objectCost that of a request.
	replayCost, objectCost = 16, 1 << 20
	// An increment is due once it would save this much, which is 40 s at 100 MB/s.
	incrementCost = 4 << 30
	// A base is due once the way from the last costs this much, and more than a base does.
	baseCost = 12 << 30
	// basesPerKeep bounds how much more than `keep` a service that is written has in its archive.
	basesPerKeep = 4
	// smallBytes is the largest state whose snapshots do not wait for those of large ones.
	smallBytes = 64 << 20
)

var errNoCopy = errors.New("the member has no copy")

// shipSnapshot begins a base or an increment, if one is due.
func (s *shipment) shipSnapshot() (err error) {
	var stateBytes int64
	v, letGo := s.cfg.Hold(false)
	defer letGo()
	if v != nil {
		if !s.tracks { // An earlier term's track may begin before the last base.
			v.Untrack()
		}
		s.tracks = true
		if v.Track() {
			s.trackedCost = 0
		}
		stateBytes = v.Stats().StateBytes
	}
	isOld := s.cfg.Now().Sub(s.BaseAt).Abs() >= s.keep/basesPerKeep
	isWorthIt := s.changed && v != nil && (isOld || s.Cost >= max(baseCost, stateBytes))
	switch {
	case !s.snapshots.free(s.cfg.Clock()):
	case s.BaseAt.IsZero() || s.wantsBase || isWorthIt:
		_, err = s.takeSnapshot(archive.Base)
	case v != nil && s.trackedCost >= incrementCost:
		_, err = s.takeSnapshot(archive.Increment)
	default:
		s.snapshots.err = nil // What failed is no longer needed.
	}
	return err
}

// takeSnapshot begins to store the committed version, in place of any other, and returns its point.
func (s *shipment) takeSnapshot(kind archive.Kind) (archive.Point, error) {
	pinned, err := s.pin(kind)
	if err != nil {
		return archive.Point{}, fmt.Errorf("take a snapshot: %w", err)
	}
	snapshot := pinned.Snapshot
	saved := s.trackedCost
	if snapshot.Kind == archive.Base {
		saved = s.Cost
	}
	s.trackedCost, s.tracks = 0, true
	timeline, keep, slot := s.timeline, s.keep, s.slot(pinned.isLarge)
	wanted, isFirst := s.wantsBase && !pinned.hasFailed, s.Through == 0 || pinned.hasFailed
	// A survey takes a start for the sign of a lost base, unless the next base has a start of its own.
	needsStart := snapshot.Kind == archive.Base && s.BaseAt.IsZero() && s.Through != 0
	save := func(ctx context.Context) (int64, error) {
		if err := slot.Acquire(ctx, 1); err != nil {
			return 0, context.Cause(ctx)
		}
		release := sync.OnceFunc(func() { slot.Release(1) })
		defer release()
		bytes, err := timeline.SaveSnapshot(ctx, snapshot, pinned.leap, func() bool { release(); return s.ready() })
		if err == nil && needsStart {
			err = timeline.PutStart(ctx, snapshot.Point)
		}
		return bytes, err
	}
	uploading := s.snapshots.open(s)
	s.pinned.Store(&pin{snapshot.Version, s.snapshots.cancel}) // so that no upload runs which Relieve cannot end
	s.snapshots.run(uploading, s, func(ctx context.Context) (func(), error) {
		bytes, err := save(ctx)
		pinned.hasFailed = err != nil
		if pinned.hasFailed && isFirst && ctx.Err() == nil {
			pinned = s.held.Swap(pinned)
		}
		pinned.close()
		s.uploadedBytes.Add(bytes)
		if snapshot.Kind == archive.Increment {
			return func() { s.Cost += bytes - saved }, err
		}
		return func() {
			if !s.BaseAt.IsZero() || !s.GapUntil.IsZero() || wanted { // The first base has just had its release stored.
				s.storeReleaseAgain(wanted)
			}
			s.BaseAt, s.Cost, s.changed, s.wantsBase = snapshot.Time, s.Cost-saved, false, s.wantsBase && !wanted
			s.BaseRelease = snapshot.Release
			s.prune(timeline, keep)
		}, err
	})
	return snapshot.Point, nil
}

// prune goes on beside later uploads, since it can take long.
func (s *shipment) prune(timeline archive.Timeline, keep time.Duration) {
	if s.pruning.Swap(true) {
		return
	}
	s.uploads.Go(func() {
		defer s.roundEnded.Broadcast()
		defer s.pruning.Store(false)
		owner := s.owner()
		if owner.Record.ID != s.cfg.Service {
			return // Its successor prunes.
		}
		if err := timeline.Prune(s.ctx, owner, keep, s.cfg.Now()); err != nil && s.ctx.Err() == nil {
			s.cfg.Event("archive-unpruned", fmt.Sprintf("old objects stay in the archive until its next base: %v", err))
		}
	})
}

// pinnedVersion is a version that stays on the disk until it is closed.
type pinnedVersion struct {
	archive.Snapshot
	leap  *volume.Leap
	letGo func()
	owner *shipment
	// at is by [Config.Clock].
	at                 time.Duration
	isLarge, hasFailed bool
}

// close does nothing if p is nil.
func (p *pinnedVersion) close() {
	if p != nil {
		p.leap.Close()
		p.letGo()
	}
}

// isOfUseTo bounds how long a store that is down keeps the copy open. A node may have thousands of new instances.
func (p *pinnedVersion) isOfUseTo(s *shipment) bool {
	patience := 6 * time.Hour
	if id.IsInstance(p.owner.cfg.Service.Name) {
		patience = 10 * time.Second
	}
	return p.owner == s && s.cfg.Clock()-p.at < patience
}

// pin returns the committed version, unless the timeline's first base waits for another attempt.
func (s *shipment) pin(kind archive.Kind) (*pinnedVersion, error) {
	held := s.held.Swap(nil)
	if held != nil && held.isOfUseTo(s) {
		return held, nil
	}
	held.close()
	v, letGo := s.cfg.Hold(true)
	leap, snapshot, err := s.leap(v, kind)
	if err != nil {
		letGo()
		return nil, err
	}
	return &pinnedVersion{
		Snapshot: snapshot, leap: leap, letGo: letGo, owner: s, at: s.cfg.Clock(), isLarge: v.Stats().StateBytes > smallBytes,
	}, nil
}

// leap pins the committed version, and describes it.
func (s *shipment) leap(v *volume.Volume, kind archive.Kind) (*volume.Leap, archive.Snapshot, error) {
	if v == nil {
		return nil, archive.Snapshot{}, errNoCopy
	}
	// With a later time, the snapshot would pass for the state after a write that was acknowledged just after the pin.
	now := s.cfg.Now()
	leap, err := v.Leap(kind == archive.Base)
	if err != nil {
		return nil, archive.Snapshot{}, err
	}
	snapshot, err := describe(v, leap, now)
	if err == nil {
		snapshot.Time = s.notBeforeItsCut(snapshot.Point)
	}
	if restarts, _, _ := s.cfg.Restarts(); s.timeline.Timeline(s.cfg.Service, restarts).Name != s.timeline.Name {
		err = errors.New("the group has just restarted")
	}
	if err != nil {
		leap.Close()
	}
	return leap, snapshot, err
}

// notBeforeItsCut returns the point's time, or the stamp of its entry if that was proposed while it was being pinned.
func (s *shipment) notBeforeItsCut(p archive.Point) time.Time {
	entries, _ := s.cfg.Entries(p.Index, p.Index) // One that is not in the log is not that recent.
	if len(entries) == 0 {
		return p.Time
	}
	cut, isStamped := archive.StampOf(entries[0])
	if isStamped && cut.Time.After(p.Time) && !cut.Time.After(s.cfg.Now()) {
		return cut.Time
	}
	return p.Time
}

func describe(v *volume.Volume, leap *volume.Leap, now time.Time) (s archive.Snapshot, err error) {
	s.Kind, s.Version, s.Time = archive.Base, leap.Version, now
	s.Index, s.Quiet, err = readMark(leap.Mark)
	if err == nil && leap.FromMark != nil {
		s.Kind = archive.Increment
		s.From, _, err = readMark(leap.FromMark)
	}
	if err != nil {
		return s, err
	}
	view, err := v.ViewAt(leap.Version)
	if err != nil {
		return s, err
	}
	defer view.Close()
	history, err := release.Load(view)
	s.Release = history.Current().Number
	return s, err
}

func readMark(stored []byte) (_ id.Index, quiet bool, _ error) {
	logMark, moment, err := follow.ReadMark(stored)
	if err != nil {
		return 0, false, err
	}
	at, err := group.ParseMark(logMark)
	return at.Index, moment.Quiet, err
}

// lane runs one upload at a time beside the rounds, which alone may use it.
type lane struct {
	done   chan result // nil unless an upload is running
	cancel context.CancelCauseFunc
	// err is why the last upload failed, and retryAt when the next may begin.
	err     error
	retryAt time.Duration
	backoff notify.Backoff
}

type result struct {
	// succeed is for a round to call, unless there is an error.
	succeed func()
	err     error
}

func (l *lane) running() bool { return l.done != nil }

func (l *lane) free(now time.Duration) bool { return !l.running() && now >= l.retryAt }

// open gives up any upload that is running, and returns the context with which to run the next.
func (l *lane) open(s *shipment) context.Context {
	if l.running() {
		l.cancel(nil)
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	l.done, l.cancel, l.err = make(chan result, 1), cancel, nil
	return ctx
}

// run begins the upload for which the lane has just been opened.
func (l *lane) run(ctx context.Context, s *shipment, upload func(context.Context) (succeed func(), err error)) {
	done, cancel := l.done, l.cancel
	s.uploads.Go(func() {
		defer cancel(nil)
		succeed, err := upload(ctx)
		done <- result{succeed, err}
		s.rounds.Raise()
	})
}

// collect takes in the result of an upload that has ended.
func (l *lane) collect(now time.Duration) {
	select {
	case r := <-l.done:
		l.done, l.err = nil, r.err
		if r.err != nil {
			l.retryAt = now + l.backoff.Next(time.Second, time.Minute)
			return
		}
		l.backoff.Reset()
		r.succeed()
	default:
	}
}

// Slots bounds the uploads of snapshots and images on one node. The zero value is ready to use.
type Slots struct{ byKind sync.Map }

// slot returns the bound on small uploads or on large ones. A tenant's own store may be as slow as it likes,
// so it has bounds of its own.
func (s *shipment) slot(large bool) *semaphore.Weighted {
	const uploadsOfEachKind = 2
	kind := struct {
		owner id.Tenant
		large bool
	}{large: large}
	if s.declared.Spec.Archive.To != "" {
		kind.owner = s.cfg.Tenant
	}
	slot, _ := s.cfg.Slots.byKind.LoadOrStore(kind, semaphore.NewWeighted(uploadsOfEachKind))
	return slot.(*semaphore.Weighted)
}
