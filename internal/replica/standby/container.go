package standby

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// waitingApp is a container that has been created on a standby. The zero value is none.
type waitingApp struct {
	*app.App
	release id.Release
	untried bool
	// early is nil if it has run nothing yet.
	early *earlyRun
}

// suits reports whether the container is alive, and is the one that launcher would make.
func (w waitingApp) suits(launcher app.Launcher) bool {
	return w.App != nil && w.Err() == nil && w.release == launcher.Release && w.untried == launcher.Untried &&
		!launcher.MayRunDeployJobs()
}

func (w waitingApp) run() error {
	if w.early != nil {
		return w.early.goOn()
	}
	return w.Run()
}

func (w waitingApp) close() error {
	switch {
	case w.early != nil:
		return w.early.close()
	case w.App != nil:
		return w.Close()
	}
	return nil
}

// canWait reports whether a spec has a container that can be set up without looking inside the state.
func canWait(declared spec.Spec) bool {
	return !declared.Stopped && len(declared.Scratch) == 0 && (declared.SingleDirectory() || !declared.HasState())
}

// CanStartEarly reports whether a spec lets its app be started before it is needed.
func CanStartEarly(declared spec.Spec) bool {
	return declared.WantsEarlyStart() && canWait(declared) && len(declared.Sidecars) == 0
}

// createContainer gives m a container that suits launcher, if it can. It does not hold the
// Keeper's lock meanwhile, except to mount a layer, so that a promotion need not wait.
//
// A container whose setting up looks inside the state, say for its working directory or along
// its PATH, would have seen files that have changed by the time it runs. So it is not kept.
func (k *Keeper) createContainer(m *mount, launcher app.Launcher) {
	needed := false
	gone := k.use(m, func() error {
		if needed = !m.waiting.suits(launcher); !needed {
			return nil
		}
		old := m.waiting
		m.waiting = (waitingApp{})
		if old.App != nil && old.release != launcher.Release {
			m.earlyExits = 0
		} else if old.early != nil {
			m.earlyExits++
		}
		k.early.Store(nil)
		return old.close()
	})
	if gone != nil || !needed || !canWait(launcher.Spec) {
		return
	}
	refusals := m.Refusals()
	launcher.HeldFor = m.HeldFor
	// After a promotion, this mount would take the work directory from the primary's own overlay.
	launcher.GuardLayer = func(mount func() error) (err error) {
		gone := k.use(m, func() error { err = m.MountLayer(mount); return nil })
		return errors.Join(gone, err)
	}
	created, err := launcher.Create(m.Dir())
	spare := waitingApp{App: created, release: launcher.Release, untried: launcher.Untried}
	if err == nil && m.Refusals() == refusals {
		_ = k.use(m, func() error { // a mount that is gone needs none
			if m.waiting.App == nil {
				m.waiting, spare = spare, waitingApp{}
			}
			return nil
		})
	}
	if err := errors.Join(err, spare.close()); err != nil {
		k.cfg.Logger.Debug("the standby has no container", "error", err)
	}
}

// dropOutdatedContainer closes m's container if its release will never run again. The caller holds mu.
func (k *Keeper) dropOutdatedContainer(m *mount) error {
	old := m.waiting
	if old.App == nil || !k.cfg.IsOver(old.release) {
		return nil
	}
	m.waiting, m.earlyExits = waitingApp{}, 0
	k.early.Store(nil)
	return old.close()
}

// runEarly starts the app in m's container, if it has one, and waits until it can get no further or ctx ends.
func (k *Keeper) runEarly(ctx context.Context, m *mount, launcher app.Launcher) {
	var running *earlyRun
	_ = k.use(m, func() error { // a mount that is gone runs nothing
		if w := &m.waiting; w.suits(launcher) && w.early == nil && m.earlyExits < maxEarlyExits {
			w.early = startEarly(m.Standby, w.App, launcher.Spec)
			k.early.Store(w.early)
		}
		running = m.waiting.early
		return nil
	})
	if running != nil {
		notify.Await(ctx, running.settled)
	}
}

// HeadStart returns how much of its start the waiting app has made, or zero if none has begun. It never waits.
func (k *Keeper) HeadStart() time.Duration {
	if e := k.early.Load(); e != nil && e.app.Err() == nil {
		return time.Duration(e.headStart.Load())
	}
	return 0
}

// Promoted is a primary's mount that was a standby. Calls of Start and Close must not overlap.
type Promoted struct {
	*capture.Mount
	waiting waitingApp
}

// Start is [app.Launcher.Start] on the mount, and uses the container that was waiting if it can.
func (p *Promoted) Start(launcher app.Launcher) (*app.App, error) {
	waiting := p.waiting
	p.waiting = (waitingApp{})
	if waiting.suits(launcher) && waiting.run() == nil {
		return waiting.App, nil
	}
	if err := waiting.close(); err != nil {
		return nil, err
	}
	return launcher.Start(p.Dir())
}

// Close closes the mount, and the container if that is still waiting.
func (p *Promoted) Close() error { return errors.Join(p.waiting.close(), p.Mount.Close()) }
