package replica

import (
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// watchedLaunch returns how a primary starts its app: under a watcher that notices a wrong `state`.
func (t *tenure) watchedLaunch(launcher app.Launcher, mount *capture.Mount, trial *probation) func() (primary.App, error) {
	var succession statecheck.Succession
	if trial != nil {
		succession = trial.succession
	}
	watcher := statecheck.New(statecheck.Config{
		Spec: launcher.Spec, Mount: mount, HasData: t.hasData, Report: t.member.record,
		Writes: func() (writes uint64) {
			if p := t.current(); p != nil {
				writes = p.Stats().Writes
			}
			return writes
		},
	})
	t.watcher.Store(watcher)
	return func() (primary.App, error) {
		defer t.member.host.turns.starts.Enter(t.ctx, t.member.wakefulness.Busyness)()
		started, err := launcher.Start(mount.Dir())
		if err != nil {
			return nil, err
		}
		launcher.Untried = false
		return watcher.Watch(started, func() error {
			err := succession.Judge(launcher.Spec, mount.Stats())
			if err == nil {
				t.member.opensStateAtStart.Store(mount.Stats().Files > 0)
			}
			return err
		}), nil
	}
}

func (t *tenure) hasData() bool { return t.store.volume.Stats().DataBytes > 0 }

// outsideState returns the data that only the running app's container holds. A nil tenure has none.
func (t *tenure) outsideState() statecheck.Finding {
	if t.current() == nil {
		return statecheck.Finding{}
	}
	return t.watcher.Load().Check()
}

// succession returns what the start of a pending release is compared with.
func (t *tenure) succession(pending release.Release) statecheck.Succession {
	if pending.Forced || !t.hasData() {
		return statecheck.Succession{}
	}
	return statecheck.Succession{State: t.member.spec().State, OpensAtStart: t.member.opensStateAtStart.Load()}
}
