package leader

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// An app that keeps failing may be failing only on this node. These count its
// failures in a row, which come ever further apart: the last takes about six seconds.
const (
	checkImageAfter = 3
	giveUpAfter     = 8
)

// giveUpInterval keeps an app that fails everywhere from being passed from copy to
// copy for ever, which would also start its back-off afresh each time.
const giveUpInterval = 5 * time.Minute

// noMountInterval replaces that for a primary whose mount cannot be made.
const noMountInterval = 15 * time.Second

// maxTurn is how long one container's start may keep others waiting. A longer one goes on beside them.
const maxTurn = time.Second

// supervise first repairs the image of an app that keeps failing, if it is damaged,
// and then lets another copy try. It wakes only when the app fails.
func (l *Leader) supervise() {
	for checked := false; notify.Await(l.ctx, l.appFailed); {
		p := l.Primary()
		if p == nil {
			continue
		}
		switch stats := p.Stats(); {
		case stats.AppFailures < checkImageAfter:
			checked = false
		case !checked:
			checked = true
			l.cfg.Sandbox.CheckImage(l.ctx, l.cfg.Store.Releases().Current.ImageDigest)
		case stats.AppFailures >= giveUpAfter && stats.AppError != nil && time.Since(l.cfg.Memory.gaveUpAt) >= giveUpInterval:
			// A handover that succeeds may end the context before it returns.
			if err := l.StepDown(l.ctx, l.ctx, fmt.Errorf("the app keeps failing here: %w", stats.AppError), nil); err != nil && l.ctx.Err() == nil {
				l.cfg.Sandbox.Logger.Info("no other copy can try the app", "error", err)
			} else {
				l.cfg.Memory.gaveUpAt = time.Now()
			}
		}
	}
}

// report records an event of the primary's.
func (l *Leader) report(kind, message string) {
	l.cfg.Sandbox.Record(kind, message)
	notify.Wake(l.appFailed)
}

// judgedLaunch returns how a primary starts its app, which counts as healthy only once judge has passed its start.
// Its first run is d, unless that is nil.
func (l *Leader) judgedLaunch(
	code release.Release, launcher app.Launcher, head store.Head, judge func(capture.Stats) error, d *dozer,
) func() (primary.App, error) {
	mount := head.Mount
	launcher.EarlyExits = cmp.Or(launcher.EarlyExits, new(app.EarlyExits))
	onOwnData := l.hasData() && !l.cfg.Sandbox.Creating()
	// The mount's figures show a start only until requests have added to them.
	noteStart := sync.OnceFunc(func() { l.noteStart(code, mount.Stats(), onOwnData) })
	if launcher.MayRunDeployJobs() { // What those open says nothing of the release's later starts.
		noteStart = func() {}
	}
	return func() (primary.App, error) {
		l.pinBeforeStart(launcher.Spec, head.View)
		if roused := d; roused != nil {
			d = nil
			l.watchImage(roused.DozingApp, launcher.Spec)
			return l.goOnWith(roused, noteStart), nil
		}
		defer l.cfg.TakeServiceTurn(l.ctx)()
		leave := sync.OnceFunc(l.cfg.TakeTurn(l.ctx))
		defer leave()
		defer time.AfterFunc(maxTurn, leave).Stop()
		began := time.Now()
		started, err := l.cfg.Sandbox.Platform.Start(launcher, mount)
		if err != nil {
			return nil, err
		}
		l.watchImage(started, launcher.Spec)
		launcher.Untried, launcher.GivesWay = false, false
		executed, headStart := time.Now(), time.Duration(0)
		if running, ok := started.(*app.App); ok {
			headStart = running.HeadStart
			l.cpu.Store(&cpuMeter{app: running, at: executed, used: running.Usage().CPU})
		}
		if headStart > 0 {
			l.cfg.Sandbox.Record("started-early", fmt.Sprintf("the app has made %d ms of its start beforehand",
				headStart.Milliseconds()))
		}
		return &judged{App: started, verdict: func() error {
			l.cfg.Memory.startTook.Store(int64(headStart + time.Since(executed)))
			l.cfg.Sandbox.Record("app-ready", fmt.Sprintf("the app was ready %d ms after its container, which took %d ms",
				time.Since(executed).Milliseconds(), executed.Sub(began).Milliseconds()))
			err := judge(mount.Stats())
			if err == nil {
				l.unpinBeforeStart()
				noteStart()
				l.noteSlowStart(head.View, headStart+time.Since(executed))
			}
			return err
		}}, nil
	}
}

// goOnWith makes an app that has dozed a primary's run.
func (l *Leader) goOnWith(d *dozer, noteStart func()) primary.App {
	d.Rouse()
	if running, ok := d.DozingApp.(*app.App); ok {
		l.cpu.Store(&cpuMeter{app: running, at: time.Now(), used: running.Usage().CPU})
	}
	return &judged{App: d, verdict: func() error {
		l.cfg.Sandbox.Record("app-ready", "the app was started beforehand, and is ready")
		l.unpinBeforeStart()
		noteStart()
		return nil
	}}
}

// judged is an app whose first start counts only if verdict returns nil.
type judged struct {
	primary.App
	verdict func() error
	passed  atomic.Bool
}

// WaitHealthy is the app's own, and the first to succeed also asks for the verdict.
func (a *judged) WaitHealthy(ctx context.Context) error {
	if err := a.App.WaitHealthy(ctx); err != nil || a.passed.Load() {
		return err
	}
	err := a.verdict()
	a.passed.Store(err == nil)
	return err
}

func (l *Leader) hasData() bool {
	view := l.cfg.Store.Volume.View()
	defer view.Close()
	return l.cfg.Store.Stats().DataBytes > 0 && layout.HasData(view)
}
