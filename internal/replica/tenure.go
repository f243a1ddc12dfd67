package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// primaryRestartDelay keeps a primary that fails at once from spinning.
	primaryRestartDelay = 200 * time.Millisecond
	// After maxPrimaryRestarts primaries in a row have not lasted primarySteadyAfter,
	// another copy gets its turn.
	maxPrimaryRestarts = 5
	primarySteadyAfter = 5 * time.Second

	// A primary that is falling asleep waits this long for its last cut to commit.
	lastCutTimeout = 3 * time.Second
	lastCutPoll    = 5 * time.Millisecond
)

var errAsleep = errors.New("the service is idle")

// tenure is a time in which a full copy leads its group with its store open. It keeps
// a primary running while the member is awake, and the group whole. It implements [primary.Group].
type tenure struct {
	machine *machine
	stay    *stay
	member  *member
	store   *store
	*office

	// serving is held from a primary's start until all that it proposed is applied.
	serving sync.Mutex
	primary atomic.Pointer[primary.Primary]
	watcher atomic.Pointer[statecheck.Watcher]
	// barrier is broadcast when one is applied.
	barrier  notify.Signal
	steward  *steward
	placer   *placer
	releaser *releaser
	// probations receives when the primary is to give way to a pending release.
	probations chan *probation
	// appFailed wakes the nurse.
	appFailed chan struct{}
	// handingOver is held for each attempt at a handover.
	handingOver sync.Mutex

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func newTenure(m *machine, s *store, o *office) *tenure {
	t := &tenure{machine: m, stay: m.stay, member: m.stay.member, store: s, office: o, appFailed: make(chan struct{}, 1)}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.steward = newSteward(t)
	t.placer = newPlacer(t)
	t.releaser, t.probations = newReleaser(t), make(chan *probation)
	return t
}

func (t *tenure) begin() {
	ctx := t.ctx
	t.goroutines.Go(func() { t.keepPrimary(ctx) })
	t.goroutines.Go(func() { t.nurse(ctx) })
	t.goroutines.Go(func() { t.steward.run(ctx) })
	t.goroutines.Go(func() { t.steward.publish(ctx) })
	t.goroutines.Go(func() { t.steward.permits.keep(ctx) })
	t.goroutines.Go(func() { t.placer.run(ctx) })
	t.goroutines.Go(func() { t.releaser.run(ctx) })
}

// end returns when the app is dead and the volume is back at its committed version.
func (t *tenure) end() {
	t.cancel()
	t.goroutines.Wait()
}

// endIfIdle ends the tenure only if the next could begin in the same term (I6), and
// would have nothing to do.
func (t *tenure) endIfIdle() bool {
	if !t.serving.TryLock() {
		return false
	}
	idle := t.steward.mu.TryLock()
	if idle {
		if idle = t.steward.canRest() && t.appliedAll(); idle {
			t.cancel()
		}
		t.steward.mu.Unlock()
	}
	t.serving.Unlock()
	if idle {
		t.end()
	}
	return idle
}

func (t *tenure) appliedAll() bool {
	status := t.stay.group().Status()
	return status.Applied == status.Last
}

// current returns the running primary. It is nil between two, and for a nil tenure.
func (t *tenure) current() *primary.Primary {
	if t == nil {
		return nil
	}
	return t.primary.Load()
}

// Propose implements [primary.Group]. A flood waits here for its neighbours' sake,
// which the primary takes as it would a narrow link.
func (t *tenure) Propose(data []byte) error {
	if delay := t.member.pace.Delay(time.Now(), len(data)); delay > 0 && !notify.Sleep(t.ctx, delay) {
		return errNotPrimary
	}
	return t.stay.group().Propose(t.term, data)
}

// Confirm implements [primary.Group].
func (t *tenure) Confirm(ctx context.Context) error { return t.stay.group().Confirm(ctx, t.term) }

// keepPrimary runs a primary whenever the member is awake.
func (t *tenure) keepPrimary(ctx context.Context) {
	for t.member.wakefulness.Await(ctx) && t.serveUntilIdle(ctx) {
		t.member.record("asleep", fmt.Sprintf("stopped the app at version %d, until the next request", t.store.version()))
	}
}

// serveUntilIdle reports whether the primary stopped for want of use, and not for good.
func (t *tenure) serveUntilIdle(ctx context.Context) bool {
	t.serving.Lock()
	defer t.serving.Unlock()
	if ctx.Err() != nil {
		return false
	}
	t.member.record("primary-started", fmt.Sprintf("starting the app at version %d", t.store.version()))
	for failures := 0; !t.machine.retired.Load(); failures++ {
		began := time.Now()
		err := t.runPrimaries(ctx)
		if errors.Is(err, errAsleep) {
			return true
		}
		if time.Since(began) >= primarySteadyAfter {
			failures = 0
		}
		// A handover also ends the primary, a moment before it ends the tenure.
		if !notify.Sleep(ctx, primaryRestartDelay) {
			return false
		}
		t.member.record("primary-restarted", fmt.Sprintf("going back to the last committed version: %v", err))
		// The cause may be this node's alone, such as a mount that cannot be made.
		if failures >= maxPrimaryRestarts {
			failures = 0
			if t.stepDown(ctx, fmt.Errorf("the primary keeps failing here: %w", err), anyNode) == nil {
				return false
			}
		}
		if !t.passBarrier(ctx) {
			return false
		}
	}
	return false
}

// passBarrier waits out the last primary's proposals. The next one's cuts must
// extend whichever of those commit (I6).
func (t *tenure) passBarrier(ctx context.Context) bool {
	applied := t.barrier.Wait()
	for t.Propose(entry.Entry{Kind: entry.Barrier}.Encode()) != nil {
		if !notify.Sleep(ctx, primaryRestartDelay) {
			return false
		}
	}
	select {
	case <-applied:
		return true
	case <-ctx.Done():
		return false
	}
}

// runPrimaries runs one primary after another for as long as deploys end them,
// and returns why the last one ended.
func (t *tenure) runPrimaries(ctx context.Context) error {
	for trial := (*probation)(nil); ; {
		next, err := t.runPrimary(ctx, trial)
		if trial != nil {
			trial.ended <- err
		}
		if _, unproven := errors.AsType[*primary.UnprovenError](err); next == nil && !unproven || !t.passBarrier(ctx) {
			return err
		}
		trial = next
	}
}

// runPrimary runs the current release, or else the one on probation. It returns
// why the primary ended, once all trace of it is gone, and what is to follow it.
func (t *tenure) runPrimary(ctx context.Context, trial *probation) (next *probation, err error) {
	code := t.releaser.book().Current()
	if trial != nil {
		code = trial.release
	}
	launcher, err := t.member.launcher(ctx, code, sourcePrimary)
	if err != nil {
		return nil, err
	}
	t.machine.mu.Lock()
	p, mount, err := t.startPrimary(launcher, trial)
	t.primary.Store(p)
	t.machine.mu.Unlock()

	if err == nil {
		t.member.changed.Broadcast()
		next, err = t.watchPrimary(ctx, p)
		err = errors.Join(err, mount.Close())
	}

	t.machine.mu.Lock()
	defer t.machine.mu.Unlock()
	t.primary.Store(nil)
	t.member.changed.Broadcast()
	if err := t.machine.rollBack(t.store); err != nil {
		t.stay.fail(err)
	}
	return next, err
}

// watchPrimary stops p when it fails, ctx ends, the member sleeps or the next
// release is to be tried, and returns why.
func (t *tenure) watchPrimary(ctx context.Context, p *primary.Primary) (next *probation, err error) {
	for ctx.Err() == nil && p.Err() == nil && next == nil {
		var retry <-chan time.Time
		changed := t.member.wakefulness.Changed()
		if !t.member.wakefulness.Awake() {
			if t.putToSleep(ctx, p) {
				return nil, errAsleep
			}
			retry = time.After(stepRetry)
		}
		select {
		case <-changed:
		case <-retry:
		case next = <-t.probations:
		case <-p.Done():
		case <-ctx.Done():
		}
	}
	p.Stop()
	return next, p.Err()
}

// putToSleep stops p once its last cut is committed, unless the member wakes. From
// that cut on the gate is shut, so a write that comes too late has not run (I3) and
// a read gets no answer (I2). Both are refused, and then wake the next primary.
func (t *tenure) putToSleep(ctx context.Context, p *primary.Primary) bool {
	if !t.handingOver.TryLock() {
		return false
	}
	defer t.handingOver.Unlock()
	ctx, cancel := context.WithTimeout(ctx, lastCutTimeout)
	defer cancel()
	resume, err := p.Drain(ctx)
	defer resume()
	if t.outsideState().Found() {
		t.member.use(1) // stopping the app would erase that data
	}
	for err == nil && !t.member.wakefulness.Awake() {
		if t.appliedAll() {
			p.Stop()
			return true
		}
		if !notify.Sleep(ctx, lastCutPoll) {
			break
		}
	}
	return false
}

// startPrimary runs with the machine locked, so that none of the primary's
// entries is applied before the machine knows whose they are.
func (t *tenure) startPrimary(launcher app.Launcher, trial *probation) (*primary.Primary, *capture.Mount, error) {
	t.store.follower.Lead()
	t.store.volume.SetQuota(launcher.Spec.Resources.DiskBytes)
	head, err := t.store.volume.Head()
	if err != nil {
		return nil, nil, err
	}
	mount, err := capture.New(filepath.Join(t.member.host.mountsDir(t.member.id), "primary"), head, capture.Options{
		Locks: launcher.Spec.Readers == spec.ReadersLive, Logger: t.member.logger,
		OverdraftBytes: capture.UsualOverdraftBytes, Crowded: t.stay.room.Crowded, Hot: t.hotBlocks,
	})
	if err != nil {
		return nil, nil, err
	}
	var proven func() error
	if trial != nil {
		launcher.Output = io.MultiWriter(launcher.Output, trial.output.From(sourcePrimary))
		proven = func() error { return trial.promote(head) }
	}
	launcher.HeldFor = mount.HeldFor
	p, err := primary.Start(primary.Config{
		Service: t.member.id, Release: launcher.Release, Spec: launcher.Spec, Callers: t.releaser.book().Callers(), Group: t, Proven: proven,
		Head: head, Mount: mount, Encoder: t.store.encoder, Unquiet: !t.store.follower.Moment().Quiet,
		Launch:       t.watchedLaunch(launcher, mount, trial),
		RoomForWrite: t.stay.roomForWrite, RoomForEntry: t.stay.room.ForProposal, Report: t.report,
	})
	if err != nil {
		return nil, nil, errors.Join(err, mount.Close())
	}
	return p, mount, nil
}

// hotBlocks guesses what a new primary's app will use. Of a state that was just
// imported nothing is known, so that is all of it, if the machine has ample memory.
func (t *tenure) hotBlocks() []volume.Extent {
	if t.stay.founding.Swap(false) {
		return t.store.volume.Blocks(int(container.MachineBytes() / importWarmShare / volume.BlockSize))
	}
	return t.store.volume.Recent(maxWarmBytes / volume.BlockSize)
}

// view returns the committed state, with every write acknowledged so far.
func (t *tenure) view(ctx context.Context) (*volume.View, error) {
	if err := t.Confirm(ctx); err != nil {
		return nil, err
	}
	return t.store.quietView(ctx), nil
}

// await returns when done, which it asks again after each change to the member.
func (t *tenure) await(ctx context.Context, done func() bool) error {
	return t.awaitSignal(ctx, &t.member.changed, done)
}

// awaitRelease is await for what only a change to the book of releases can bring about.
func (t *tenure) awaitRelease(ctx context.Context, done func() bool) error {
	return t.awaitSignal(ctx, &t.store.released, done)
}

func (t *tenure) awaitSignal(ctx context.Context, signal *notify.Signal, done func() bool) error {
	for {
		changed := signal.Wait()
		if done() {
			return nil
		}
		select {
		case <-changed:
		case <-t.ctx.Done():
			return errNotPrimary
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
