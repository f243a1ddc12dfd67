package standby

import (
	"errors"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// waitingApp is a container that has been created on a standby, and has run nothing yet. The zero value is none.
type waitingApp struct {
	*app.App
	release id.Release
}

// suits reports whether the container is alive, and is the one that launcher would make.
func (w waitingApp) suits(launcher app.Launcher) bool {
	return w.App != nil && w.Err() == nil && w.release == launcher.Release && !launcher.Untried
}

func (w waitingApp) close() error {
	if w.App == nil {
		return nil
	}
	return w.Close()
}

// createContainer gives m a container that suits launcher, if it can. It does not hold the
// Keeper's lock meanwhile, so that a promotion need not wait.
//
// A container whose setting up looks inside the state, say for its working directory or along
// its PATH, would have seen files that have changed by the time it runs. So it is not kept.
func (k *Keeper) createContainer(m *mount, launcher app.Launcher) {
	needed := false
	_ = k.use(m, func() error { needed = !m.waiting.suits(launcher); return nil }) // a mount that is gone needs none
	if !needed || launcher.Untried || len(launcher.Spec.Scratch) > 0 || !launcher.Spec.SingleDirectory() {
		return
	}
	refusals := m.Refusals()
	launcher.HeldFor = m.HeldFor
	created, err := launcher.Create(m.Dir())
	spare := waitingApp{created, launcher.Release}
	if err == nil && m.Refusals() == refusals {
		_ = k.use(m, func() error { m.waiting, spare = spare, m.waiting; return nil })
	}
	if err := errors.Join(err, spare.close()); err != nil {
		k.cfg.Logger.Debug("the standby has no container", "error", err)
	}
}

// Promoted is a primary's mount that was a standby. Calls of Start and Close must not overlap.
type Promoted struct {
	*capture.Mount
	waiting waitingApp
}

// Start is [app.Launcher.Start] on the mount, and uses the container that was waiting if it can.
func (p *Promoted) Start(launcher app.Launcher) (*app.App, error) {
	waiting := p.waiting
	if p.waiting = (waitingApp{}); waiting.suits(launcher) && waiting.Run() == nil {
		return waiting.App, nil
	}
	if err := waiting.close(); err != nil {
		return nil, err
	}
	return launcher.Start(p.Dir())
}

// Close closes the mount, and the container if that is still waiting.
func (p *Promoted) Close() error { return errors.Join(p.waiting.close(), p.Mount.Close()) }
