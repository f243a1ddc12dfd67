package reader

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/reader/tamper"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// eventGap is the least time between two events of one kind.
	eventGap = time.Minute
	// releasePoll is how often a starting reader looks for locks that the primary has let go.
	releasePoll = 100 * time.Millisecond
)

// instance is one container with its mount. The Reader's lock guards the fields
// after app, which like mount and watch is set before the instance becomes current.
type instance struct {
	launcher app.Launcher
	live     bool
	born     time.Time
	ctx      context.Context
	stop     context.CancelFunc
	// origin pins the version at which it starts, and held is the primary's locks there.
	origin *volume.View
	held   []locks.Lock
	mount  *capture.Mount
	watch  *tamper.Watch
	app    *app.App

	at    *point        // whose view is not this instance's to use
	moved time.Time     // when it came there
	taken locks.History // the primary's write locks from at to the newest point

	reads     map[*read]struct{}
	useful    bool      // it has been given a read
	answers   int       // that were fit to use
	paused    bool      // it admits none, so that it can move
	stuck     time.Time // since when slow reads have kept it from moving, if they do
	retired   bool      // it will admit none again
	cause     error     // of an untimely end
	inherited bool      // its own mount was another's
	heir      *instance // that takes over its mount, if any
}

func (in *instance) admits(atLeast id.Version) bool {
	return in != nil && !in.paused && in.at.version >= atLeast && len(in.reads) < maxReads
}

func (in *instance) begin(now time.Time) *read {
	rd := &read{in: in, version: in.at.version, began: now}
	in.reads[rd], in.useful = struct{}{}, true
	return rd
}

// start launches a container at the newest point.
func (r *Reader) start(now time.Time) {
	if in := r.prepare(now); in != nil {
		dir := filepath.Join(r.cfg.Dir, strconv.FormatUint(r.stats.Starts, 10))
		disposable := r.disposable
		r.goroutines.Go(func() { r.host(in, dir, disposable) })
	}
}

// prepare returns the instance that is now starting, or nil.
func (r *Reader) prepare(now time.Time) *instance {
	origin, err := r.cfg.Volume.ViewAt(r.newest.version)
	if err != nil { // the volume is closed or has failed, which its owner deals with
		r.pace.failed(now, 0)
		return nil
	}
	in := &instance{
		launcher: r.cfg.Launcher, live: r.kind(now) == spec.ReadersLive, born: now, origin: origin, held: r.newest.held,
		at: r.newest, moved: now, reads: make(map[*read]struct{}),
	}
	in.ctx, in.stop = context.WithCancel(r.ctx)
	r.starting, r.demand = in, demand{}
	r.alive++
	r.stats.Starts++
	return in
}

// restart replaces the container of a live reader that rule 5 has ended, but not its mount.
// That befalls every reader when the primary changes, and a new mount's cache would be empty.
// It may well be only just started, so only one restart in a row is spared the rest.
func (r *Reader) restart(now time.Time, in *instance) {
	resting := in.inherited && now.Before(r.pace.restUntil)
	if resting || r.starting != nil || r.newest == nil || r.kind(now) != spec.ReadersLive || in.mount.Err() != nil {
		return
	}
	if in.heir = r.prepare(now); in.heir != nil {
		in.heir.inherited = true
	}
}

// host keeps a mount for an instance, and then for each of its heirs.
func (r *Reader) host(in *instance, dir string, disposable *tamper.Disposable) {
	view := in.origin
	defer view.Close()
	mount, err := capture.New(dir, view, capture.Options{Follow: true, Locks: in.live, Logger: r.cfg.Logger})
	if err != nil {
		r.ended(in, err)
		return
	}
	watch := tamper.NewWatch(tamper.Config{
		Mount: mount, View: view, Volume: r.cfg.Volume, Live: in.live, Launcher: in.launcher, Disposable: disposable,
	})
	err = mount.HoldLocks(in.held)
	for {
		if in.mount, in.watch = mount, watch; err == nil {
			err = r.runApp(in, dir)
		}
		heir := r.heirOf(in)
		if heir == nil {
			break
		}
		r.ended(in, err)
		in, err = heir, mount.Advance(heir.origin, locks.Report{Held: heir.held})
		in.origin.Close()
	}
	watch.Close()
	if err := errors.Join(mount.Close(), os.Remove(dir)); err != nil {
		r.cfg.Logger.Warn("a reader's mount was not removed", "error", err)
	}
	r.ended(in, err)
}

// heirOf is for an instance whose app has gone, and which is therefore retired and can get no heir later.
func (r *Reader) heirOf(in *instance) *instance {
	r.mu.Lock()
	defer r.mu.Unlock()
	return in.heir
}

// runApp runs an instance's container until it is stopped or ends.
func (r *Reader) runApp(in *instance, dir string) (err error) {
	if in.app, err = in.launcher.Start(dir); err != nil {
		return err
	}
	defer func() {
		if err := in.app.Close(); err != nil {
			r.cfg.Logger.Warn("a reader's container was not removed", "error", err)
		}
	}()
	stopReleasing := r.releaseLocksWithPrimary(in.mount, in.held)
	err = awaitReady(in)
	if stopReleasing(); err != nil {
		return err
	}
	r.install(in)
	select {
	case <-in.ctx.Done():
	case <-in.app.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		r.condemn(time.Now(), in, in.app.Err())
	}
	return nil
}

// releaseLocksWithPrimary lets go of each of the primary's locks once the primary
// has. A reader cannot move until it has started, and may need a lock to start.
func (r *Reader) releaseLocksWithPrimary(mount *capture.Mount, held []locks.Lock) (stop func()) {
	done := make(chan struct{})
	var releasing sync.WaitGroup
	releasing.Go(func() {
		for tick := time.Tick(releasePoll); len(held) > 0; {
			select {
			case <-done:
				return
			case <-tick:
			}
			r.mu.Lock()
			if r.newest != nil {
				held = locks.Common(held, r.newest.held)
			}
			r.mu.Unlock()
			_ = mount.HoldLocks(held) // a failure fails the mount, and so the start
		}
	})
	return func() {
		close(done)
		releasing.Wait()
	}
}

// errLocksShutOut stands for a live reader that would not start beside the primary's locks.
var errLocksShutOut = errors.New("it did not start while the primary's locks were held")

func awaitReady(in *instance) error {
	began := time.Now()
	err := in.app.WaitHealthy(in.ctx)
	switch {
	case err == nil:
		return in.watch.Started(in.ctx, time.Since(began))
	case !in.live:
		return err
	}
	if changes, _ := in.mount.Tamperings(); len(changes) > 0 { // which says more than the failure does
		return tamper.Error{Tampering: changes[0]}
	}
	return fmt.Errorf("%w: %w", errLocksShutOut, err)
}

// install sends new reads to a container that has become ready.
func (r *Reader) install(in *instance) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if in.retired { // by a switch of release
		return
	}
	now := time.Now()
	r.pace.started(now, now.Sub(in.born))
	if old := r.current; old != nil {
		r.pace.replaced(now, old.useful)
		r.retire(old)
	}
	r.current, r.starting = in, nil
	r.admitWaiters(now)
	r.poke()
}

// retire lets a container finish its reads, and then stops it.
func (r *Reader) retire(in *instance) {
	if r.current == in {
		r.current = nil
	}
	if r.starting == in {
		r.starting = nil
	}
	in.retired = true
	if len(in.reads) == 0 {
		in.stop()
	}
	r.poke()
}

// condemn retires a container that has gone wrong.
func (r *Reader) condemn(now time.Time, in *instance, cause error) {
	if in.retired || r.ctx.Err() != nil {
		return
	}
	age := now.Sub(in.born)
	if in == r.starting {
		age = 0
	}
	r.retire(in)
	in.cause = cause
	switch eventKind(in) {
	case EventDemoted:
		r.stats.Demotions++
		r.pace.demoted(now, age, in.at.held)
	case EventRestarted:
		r.stats.Restarts++
		if !in.live { // a live one is restarted through no fault of its own
			r.pace.tampered(now, age, in.answers)
		}
	default:
		r.stats.Failed++
		r.pace.failed(now, age)
	}
}

func eventKind(in *instance) string {
	_, tampered := errors.AsType[tamper.Error](in.cause)
	switch {
	case tampered && in.live, errors.Is(in.cause, errLocksShutOut):
		return EventDemoted
	case tampered, errors.Is(in.cause, capture.ErrOutdated), errors.Is(in.cause, capture.ErrLockHeld):
		return EventRestarted
	}
	return EventFailed
}

// ended accounts for a container that is gone, and tells the tenant if need be.
func (r *Reader) ended(in *instance, startErr error) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if startErr != nil {
		r.condemn(now, in, startErr)
	}
	r.retire(in)
	r.alive--
	if kind := eventKind(in); in.cause != nil {
		r.tell(now, kind, explain(kind, in))
	}
}

// tell reports an event, unless one of its kind has just been. Recording it may wait for a disk.
func (r *Reader) tell(now time.Time, kind, message string) {
	if now.Sub(r.told[kind]) >= eventGap && r.cfg.OnEvent != nil {
		r.told[kind] = now
		r.goroutines.Go(func() { r.cfg.OnEvent(kind, message) })
	}
}

func explain(kind string, in *instance) string {
	switch {
	case kind == EventDemoted:
		return fmt.Sprintf("snapshot readers replace the live reader for now, because %v; "+
			"if this goes on, set `readers: snapshot`", in.cause)
	case kind == EventRestarted && in.live:
		return fmt.Sprintf("the live reader was restarted: %v", in.cause)
	case kind == EventRestarted:
		return fmt.Sprintf("a snapshot reader was replaced because %v; list requests that change files under `writes`, "+
			"put logs and caches under `scratch`, and make `health` a path that opens the app's store", in.cause)
	}
	return fmt.Sprintf("a reader failed, and reads go elsewhere: %v", in.cause)
}
