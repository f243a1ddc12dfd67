package leader

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/store"
)

const (
	// leastSleepToDoze leaves out a spec that asks to be rid of its app within seconds.
	leastSleepToDoze = 10 * time.Second
	// dozerOverheadBytes is about what the node itself keeps for a mount and an open copy.
	dozerOverheadBytes = 4 << 20
	// maxDozerWrittenBytes bounds what the first response after a doze must wait for, and what is on one disk alone.
	maxDozerWrittenBytes = 32 << 20
	// Its use of the processors is averaged over cpuSpan. The first span does not count, since a runtime may still
	// be compiling then.
	cpuSpan = 30 * time.Second
	// A dozer is weighed after each weighingInterval. If it fails within earlyFailure, so would the next.
	weighingInterval, earlyFailure = 5 * time.Second, time.Minute
)

var errNoDoze = errors.New("the app is not worth starting beforehand")

// DozingApp is one that was started with [app.Launcher.Dozes].
type DozingApp interface {
	primary.App
	// Restless returns why it cannot go on dozing, or nil. It must be cheap.
	Restless() error
	Footprint() container.Footprint
	// Rouse opens its network.
	Rouse()
}

// dozeMemory is what a member's leaders have learnt about whether its app is worth dozing.
type dozeMemory struct {
	sleeps    atomic.Int32
	heldBytes atomic.Int64
	// unfit is the number of a release whose app does not keep still.
	unfit atomic.Uint64
}

// dozer is an app that runs on the volume's head, with no primary to cut that.
type dozer struct {
	DozingApp
	head     store.Head
	launcher app.Launcher
	since    time.Duration
	// started is closed once its start has ended, and startErr may then be read.
	started  chan struct{}
	startErr error
	// changes and exits are the mount's count and the app's at that moment.
	changes, exits uint64
	// wasAwaited is set by the first call of WaitHealthy.
	wasAwaited atomic.Bool

	// Only [Leader.WeighDozer] uses these.
	weighedAt time.Duration
	footprint container.Footprint
	cpus      float64
	// The present span is the spans-th since the start's end. It began at spanAt, when the app had used spanCPU.
	spans           int
	spanAt, spanCPU time.Duration
}

func (d *dozer) noteCPU(now time.Duration) {
	if d.spans > 0 && now < d.spanAt+cpuSpan {
		return
	}
	if d.spans > 1 {
		d.cpus = (d.footprint.CPU - d.spanCPU).Seconds() / (now - d.spanAt).Seconds()
	}
	d.spans, d.spanAt, d.spanCPU = d.spans+1, now, d.footprint.CPU
}

// WaitHealthy first waits for the start that is under way, or over.
func (d *dozer) WaitHealthy(ctx context.Context) error {
	if d.wasAwaited.Swap(true) {
		return d.DozingApp.WaitHealthy(ctx)
	}
	if !notify.Await(ctx, d.started) {
		return context.Cause(ctx)
	}
	return d.startErr
}

// end kills the app, and returns once nothing more of its start uses the mount. It may be repeated.
func (d *dozer) end() error {
	defer func() { <-d.started }()
	return d.Close()
}

// failure returns why the app is of no use to a primary, or nil.
func (d *dozer) failure() error {
	if notify.Closed(d.started) && d.startErr != nil {
		return d.startErr
	} else if d.head.View.UnsealedBytes() > maxDozerWrittenBytes {
		return errors.New("it has written too much")
	}
	return d.Restless()
}

// isSound reports whether a primary may take the app for one that has just started.
//
// A primary hides from live readers what a process has left half done under a lock, but forgets those that died in
// the start. It could not tell them from those that have died since.
func (d *dozer) isSound() bool {
	hasStarted := notify.Closed(d.started)
	changes, err := d.head.Mount.ChangesSoFar()
	if err != nil || d.failure() != nil {
		return false
	}
	if declared := d.launcher.Spec; !hasStarted || !declared.WatchesLocks() || declared.Health != "" {
		return true
	}
	exits, areCounted := d.Exits()
	return changes == d.changes || areCounted && exits == d.exits
}

// mayDoze leaves out an instance that has never been woken, since there are thousands, and most are used once.
func (l *Leader) mayDoze() bool {
	code, memory := l.cfg.Store.Releases().Current, &l.cfg.Memory.doze
	name := l.cfg.Sandbox.Service.Name
	hasApp := !code.Spec.Stopped && !code.Spec.OnlyListsInstances(name) && !l.AwaitsInheritance()
	isSettled := !l.cfg.Store.Releases().History.HasLeftWrites() && !l.cfg.Sandbox.Creating()
	isLikely := memory.sleeps.Load() > 1 || !id.IsInstance(name)
	isFit := code.Spec.Sleep >= leastSleepToDoze && memory.unfit.Load() != uint64(code.Number)
	return hasApp && isSettled && isLikely && isFit && !l.cfg.Shutdown.Begun()
}

// doze waits for its turn only until ctx ends.
func (l *Leader) doze(ctx context.Context) error {
	leave, isAdmitted := l.cfg.TakeDozeTurn(ctx, l.describeDozer(0, l.cfg.Memory.doze.heldBytes.Load()))
	if !isAdmitted || !l.mayDoze() {
		leave()
		return errNoDoze
	}
	d, endLoan, err := l.startDozer(ctx)
	if err != nil {
		leave()
		l.cfg.Store.RollBack()
		l.cfg.Sandbox.Logger.Debug("the app does not doze", "reason", err)
		return err
	}
	l.dozer.Store(d)
	go func() { // It ends with the app, at the latest.
		defer leave()
		d.startErr = d.DozingApp.WaitHealthy(context.Background())
		endLoan()
		d.exits, _ = d.Exits()
		if l.dozer.Load() == d {
			d.changes, _ = d.head.Mount.ChangesSoFar() // That leaves less to flush at the wake, which finds any failure.
		}
		close(d.started)
		if d.startErr == nil && l.dozer.Load() == d {
			l.cfg.Sandbox.Record("dozing", "started the app again, so that the next request need not wait for that")
		}
	}()
	return nil
}

// startDozer is to be followed by a RollBack if it fails.
func (l *Leader) startDozer(ctx context.Context) (d *dozer, endLoan func(), err error) {
	code := l.cfg.Store.Releases().Current
	launcher, err := l.cfg.Store.Launcher(ctx, code, sandbox.Primary)
	if err != nil {
		return nil, nil, err
	}
	l.cfg.Store.Volume.SetQuota(code.Spec.Resources.DiskBytes)
	head, err := l.cfg.Store.MountForDoze(code.Spec)
	if err != nil {
		return nil, nil, err
	}
	launcher.HeldFor, launcher.DeployJobs = head.Mount.HeldFor, l.deployJobs(launcher, head)
	launcher.EarlyExits, launcher.GivesWay, launcher.Dozes = new(app.EarlyExits), true, true
	if launcher.MayRunDeployJobs() {
		return nil, nil, errors.Join(errNoDoze, head.Mount.Close())
	}
	l.markLeftovers(head.View)
	endLoan, since := head.Mount.Starting(false), l.cfg.Clock()
	started, err := l.cfg.Sandbox.Platform.Start(launcher, head.Mount)
	if err != nil {
		return nil, nil, errors.Join(err, head.Mount.Close())
	}
	d = &dozer{DozingApp: started.(DozingApp), head: head, launcher: launcher, since: since, started: make(chan struct{})}
	return d, endLoan, nil
}

// takeDozer returns the app that dozes, if there is one that a primary can go on with. Any other is ended.
func (l *Leader) takeDozer() *dozer {
	d := l.dozer.Swap(nil)
	if d != nil && !d.isSound() {
		l.dropDozer(d)
		return nil
	}
	return d
}

// dropDozer leaves the copy as it was before d, which may be nil.
func (l *Leader) dropDozer(d *dozer) {
	if d == nil {
		return
	}
	if why := d.failure(); why != nil {
		l.cfg.Sandbox.Logger.Info("the app cannot doze, so the next request will wait for its start", "reason", why)
		if l.cfg.Clock()-d.since < earlyFailure+l.AppTimes().Start {
			l.cfg.Memory.doze.unfit.Store(uint64(d.launcher.Release))
		}
	}
	if err := errors.Join(d.end(), d.head.Mount.Close()); err != nil {
		l.cfg.Sandbox.Record("app-stuck", fmt.Sprintf("cleaning up after the app that dozed: %v", err))
	}
	l.cfg.Store.RollBack()
}

func (l *Leader) describeDozer(idle time.Duration, heldBytes int64) lifecycle.Dozer {
	stats := l.cfg.Store.Stats()
	heldBytes += 2 * (stats.TreeBytes + stats.MemoryBytes) // Garbage can double the copy's.
	return lifecycle.Dozer{
		Start: l.AppTimes().Start, Idle: idle, Wakes: int(l.cfg.Memory.doze.sleeps.Load()) - 1,
		Bytes: heldBytes + dozerOverheadBytes, End: func() { l.step(l.life.StopDozing) },
	}
}

// WeighDozer describes the app if it dozes, and stops one that cannot go on.
// It must be called about once a second, by one goroutine.
func (l *Leader) WeighDozer() (_ lifecycle.Dozer, dozes bool) {
	d := l.dozer.Load()
	if d == nil {
		return lifecycle.Dozer{}, false
	}
	now, hasStarted := l.cfg.Clock(), notify.Closed(d.started)
	if !hasStarted || now >= d.weighedAt+weighingInterval {
		d.footprint, d.weighedAt = d.Footprint(), now
		if hasStarted {
			d.noteCPU(now)
		}
		l.cfg.Memory.doze.heldBytes.Store(d.footprint.HeldBytes)
	}
	described := l.describeDozer(now-d.since, d.footprint.HeldBytes)
	described.CPUs = d.cpus
	if d.footprint.CrowdsTenant || d.failure() != nil || l.cfg.Shutdown.Begun() {
		described.End()
		return described, false
	}
	return described, true
}

// Dozing reports whether the copy is needed for an app that dozes or is about to, and whether that is ready.
func (l *Leader) Dozing() (needsCopy, isReady bool) {
	d := l.dozer.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.life.Dozing(), d != nil && notify.Closed(d.started) && d.startErr == nil
}
