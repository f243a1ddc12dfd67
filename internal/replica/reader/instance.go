package reader

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/layers"
)

const (
	// eventGap is the least time between two events of one kind.
	eventGap = time.Minute
	// releasePoll is how often a starting reader looks for locks that the primary has let go.
	releasePoll = 100 * time.Millisecond
)

// instance is one container with its mount. The fields down to app are set before it
// becomes current. The Reader's lock guards the rest.
type instance struct {
	launcher app.Launcher
	live     bool
	born     time.Time
	needed   chan struct{} // of a spare, and closed when its app is to run
	ctx      context.Context
	stop     context.CancelFunc
	// setUpSawState says that making its container looked at files which may change, say along its PATH.
	setUpSawState bool
	startedIn     time.Duration             // from running its app until that was healthy
	madeAtStart   map[container.Change]bool // what a live reader had in memory when it became healthy
	// rewritten has the bytes of those files that are no litter.
	rewritten map[container.Change]layers.Content
	mount     *sharedMount
	app       *app.App

	elder *instance // whose mount it is to take over, until it has become current

	at    *point        // whose view is not this instance's to use
	moved time.Time     // when it came there
	taken locks.History // the primary's write locks from at to the newest point

	reads   map[*read]struct{}
	used    bool      // it has been given a read
	answers int       // that were fit to use
	paused  bool      // it admits no read, so that it can advance
	rests   bool      // it has fallen behind because nobody reads, and admits no read until it has advanced
	stuck   time.Time // since when slow reads have kept it from advancing, if they do
	pinned  bool      // it is live, but rule 5 keeps it at its version until it is replaced
	retired bool      // it will admit no read again
	fault   error     // why it was retired, if something went wrong

	// leftBehind is since when it has been unable to move to a later version that it could show, if it has.
	leftBehind time.Time

	failuresInARow int
	isProbed       bool // `health` is being asked
}

func (in *instance) admits(atLeast id.Version) bool {
	return in != nil && !in.paused && !in.rests && in.at.version >= atLeast && len(in.reads) < maxRunning
}

// advances reports whether the instance can be moved to later versions.
func (in *instance) advances() bool { return in != nil && in.live && !in.pinned }

func (in *instance) begin(now time.Time) *read {
	rd := &read{in: in, version: in.at.version, began: now}
	in.reads[rd], in.used = struct{}{}, true
	return rd
}

// start runs an app at the newest point, beside any that is running. It uses the spare container if it can.
func (r *Reader) start(now time.Time) {
	if r.spare != nil && r.spare.elder != nil {
		r.retire(r.spare)
	}
	if r.spare != nil && r.kind(now) == spec.ReadersLive {
		r.startSpare(now)
	} else if in := r.create(now, nil); in != nil {
		r.noteStart(in)
	}
}

func (r *Reader) startSpare(now time.Time) {
	in := r.spare
	r.spare, in.born, in.at, in.moved = nil, now, r.newest, now
	close(in.needed)
	r.noteStart(in)
}

func (r *Reader) noteStart(in *instance) {
	r.starting, r.demand, r.schedule.tried = in, demand{}, true
	r.stats.Starts++
}

// newInstance counts an instance as alive, until [Reader.ended] is called. If needed is
// not nil, the instance is a spare, and runs no app until that is closed.
func (r *Reader) newInstance(now time.Time, needed chan struct{}) *instance {
	in := &instance{
		launcher: r.cfg.Launcher, live: r.kind(now) == spec.ReadersLive, born: now, needed: needed,
		at: r.newest, moved: now, reads: make(map[*read]struct{}),
	}
	in.launcher.Reader, in.launcher.ReadOnlyLayers = true, in.live && in.launcher.Spec.Layered
	in.ctx, in.stop = context.WithCancel(r.ctx)
	r.alive++
	r.created++
	return in
}

// create begins to make an instance on a new mount of the newest point, or returns nil.
func (r *Reader) create(now time.Time, needed chan struct{}) *instance {
	view, err := r.cfg.Volume.ViewAt(r.newest.version)
	if err != nil { // the volume is closed or has failed, which its owner deals with
		r.schedule.failed(now, 0)
		return nil
	}
	in := r.newInstance(now, needed)
	dir, held := filepath.Join(r.cfg.Dir, strconv.Itoa(r.created)), r.newest.held
	r.goroutines.Go(func() {
		in.mount, err = r.newMount(in, dir, view)
		if err == nil {
			err = r.runOnMount(in, held)
		}
		r.ended(in, err)
	})
	return in
}

// createHeir begins to make a spare on the mount of a running instance.
func (r *Reader) createHeir(now time.Time, elder *instance) *instance {
	in := r.newInstance(now, make(chan struct{}))
	in.elder, in.mount = elder, elder.mount
	in.mount.containers.Add(1)
	r.goroutines.Go(func() { r.ended(in, r.runOnMount(in, nil)) })
	return in
}

// runOnMount keeps an instance's mount for as long as its container runs. It returns why the start failed, if it did.
func (r *Reader) runOnMount(in *instance, held []locks.Lock) error {
	defer func() {
		if err := in.mount.leave(); err != nil {
			r.cfg.Logger.Warn("a reader's mount was not removed", "error", err)
		}
	}()
	return r.runApp(in, held)
}

// runApp runs an instance's container until it is stopped or ends.
func (r *Reader) runApp(in *instance, held []locks.Lock) (err error) {
	in.app, err = in.launcher.Create(in.mount.Dir())
	if err != nil {
		return err
	}
	defer func() {
		if err := in.app.Close(); err != nil {
			r.cfg.Logger.Warn("a reader's container was not removed", "error", err)
		}
	}()
	if in.elder == nil {
		in.mount.running.Store(in.app)
		in.setUpSawState = in.mount.Stats().Lookups > 0
	}
	if in.needed != nil {
		if held, err = r.awaitNeed(in); err != nil {
			return err
		}
	}
	if err := in.mount.HoldLocks(held); err != nil {
		return err
	}
	began := time.Now()
	if err := in.app.Run(); err != nil {
		return err
	}
	if in.app.Trap() != nil {
		r.goroutines.Go(func() { r.watchTrap(in) })
	}
	stopReleasing := r.releaseLocksWithPrimary(in.mount.Mount, held)
	took, err := r.awaitReady(in)
	stopReleasing()
	if err != nil {
		return err
	}
	in.startedIn = time.Since(began)
	r.install(in, took)
	select {
	case <-in.ctx.Done():
	case <-in.app.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		r.retireFaulty(time.Now(), in, in.app.Err())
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

// awaitReady returns when the app may answer, and how long it took to become healthy.
func (r *Reader) awaitReady(in *instance) (took time.Duration, err error) {
	err = in.app.WaitHealthy(in.ctx)
	took = time.Since(in.born)
	switch {
	case err == nil:
		return took, in.check(r.settle(in))
	case !in.live:
		return took, err
	}
	if changes, _ := in.mount.Tamperings(); len(changes) > 0 { // which says more than the failure does
		return took, tamperError{changes[0]}
	}
	return took, fmt.Errorf("%w: %w", errLocksShutOut, err)
}

// install sends new reads to a container that has become ready.
func (r *Reader) install(in *instance, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if in.retired { // by a switch of release
		return
	}
	now := time.Now()
	r.schedule.started(now, took)
	if in.live || r.current == nil { // One snapshot follows another so often that no overload would be noticed.
		r.ExpectBacklog()
	}
	if old := r.current; old != nil {
		r.schedule.replaced(now, old.used)
		r.retire(old)
	}
	r.current, r.starting, in.elder = in, nil, nil
	r.settled.Broadcast()
	r.admitWaiters(now)
	r.wakeSupervisor()
}

// retireLive retires the live containers, and retireAll every one.
func (r *Reader) retireLive() { r.retireIf(func(in *instance) bool { return in.live }) }
func (r *Reader) retireAll()  { r.retireIf(func(*instance) bool { return true }) }

func (r *Reader) retireIf(chosen func(*instance) bool) {
	for _, in := range []*instance{r.current, r.starting, r.spare} {
		if in != nil && chosen(in) {
			r.retire(in)
		}
	}
}

// retire lets a container finish its reads, and then stops it.
func (r *Reader) retire(in *instance) {
	if r.current == in {
		r.current = nil
	}
	if r.starting == in {
		r.starting = nil
		r.settled.Broadcast()
	}
	if r.spare == in {
		r.spare = nil
	} else if r.spare.isHeirOf(in) { // Whatever is wrong with the elder may be wrong with its mount.
		r.retire(r.spare)
	}
	in.retired = true
	if len(in.reads) == 0 {
		in.stop()
	}
	r.wakeSupervisor()
}

// retireFaulty retires a container that has gone wrong, and delays the next if need be.
func (r *Reader) retireFaulty(now time.Time, in *instance, cause error) {
	if in.retired || r.ctx.Err() != nil {
		return
	}
	age := now.Sub(in.born)
	if in == r.starting {
		age = 0
	}
	r.retire(in)
	in.fault = cause
	if change, tampered := errors.AsType[tamperError](cause); tampered && in.answers == 0 {
		r.stats.Unfit = change.Error()
	}
	switch eventKind(in) {
	case EventDemoted:
		r.stats.Demotions++
		r.schedule.demoted(now, age, in.at.held)
	case EventRestarted:
		r.stats.Restarts++
		if !in.live { // a live one is restarted through no fault of its own
			r.schedule.tampered(now, age, in.answers)
		}
	default:
		r.stats.Failed++
		r.schedule.failed(now, age)
	}
}

func eventKind(in *instance) string {
	_, tampered := errors.AsType[tamperError](in.fault)
	switch {
	case tampered && in.live, errors.Is(in.fault, errLocksShutOut):
		return EventDemoted
	case tampered, errors.Is(in.fault, capture.ErrFileReplaced), errors.Is(in.fault, capture.ErrLayerChanged):
		return EventRestarted
	}
	return EventFailed
}

// ended accounts for a container that is gone, and tells the tenant if need be.
func (r *Reader) ended(in *instance, startErr error) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if startErr != nil && in != r.spare && !errors.Is(startErr, errSpareUnfit) { // the next start will meet any real fault
		r.retireFaulty(now, in, startErr)
	}
	r.retire(in)
	r.alive--
	if kind := eventKind(in); in.fault != nil {
		r.report(now, kind, explain(kind, in))
	}
}

// report records an event, unless one of its kind has just been. Recording it may wait for a disk.
func (r *Reader) report(now time.Time, kind, message string) {
	if now.Sub(r.reported[kind]) >= eventGap && r.cfg.OnEvent != nil {
		r.reported[kind] = now
		r.goroutines.Go(func() { r.cfg.OnEvent(kind, message) })
	}
}

func liveRestartMessage(cause error) string {
	return fmt.Sprintf("the live reader was restarted: %v", cause)
}

func explain(kind string, in *instance) string {
	switch {
	case kind == EventDemoted:
		return fmt.Sprintf("snapshot readers replace the live reader for now, because %v; "+
			"if this goes on, run `driftwell check`", in.fault)
	case errors.Is(in.fault, capture.ErrLayerChanged):
		return liveRestartMessage(in.fault) + "; put logs and caches under `scratch`, and busy data under `state`"
	case kind == EventRestarted && in.live:
		return liveRestartMessage(in.fault)
	case kind == EventRestarted:
		return fmt.Sprintf("a snapshot reader was replaced because %v; list requests that change files under `writes`, "+
			"put logs and caches under `scratch`, and run `driftwell check`", in.fault)
	}
	return fmt.Sprintf("a reader failed, and reads go elsewhere: %v", in.fault)
}
