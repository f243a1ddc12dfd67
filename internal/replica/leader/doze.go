package leader

import (
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/replica/lifecycle"
)

// dozerOverheadBytes is about what the node itself keeps for a primary.
const dozerOverheadBytes = 4 << 20

var errCannotDoze = errors.New("the app is in no state to doze")

// DozingApp is an app that can be frozen for as long as it is idle. See [container.Container.Doze].
type DozingApp interface {
	Doze() (heldBytes int64, err error)
	Rouse() error
}

// dozed is an app that has been frozen.
type dozed struct {
	app DozingApp
	lifecycle.Dozer
}

// mayDoze leaves tenants' apps out. Their memory is rationed and charged for, so one that dozed could cost its tenant
// an app that is in use.
func (l *Leader) mayDoze() bool {
	s := &l.cfg.Store.Releases().Current.Spec
	return s.Dozes && !s.Stopped && l.cfg.Sandbox.Tenant == "" && !l.cfg.Shutdown.Begun()
}

// doze refuses an app that has connections. A stop would end them, and their other ends would wait on a frozen one.
func (l *Leader) doze() error {
	p, last := l.Primary(), l.lastApp.Load()
	if p == nil || last == nil {
		return errCannotDoze
	}
	app, canDoze := (*last).(DozingApp)
	isQuiet := p.Stats().Healthy && !p.IsBusy() && p.Streams()+p.Connections() == 0
	if !canDoze || !isQuiet {
		return errCannotDoze
	}
	heldBytes, err := app.Doze()
	if err != nil {
		return err
	}
	dozer := lifecycle.Dozer{Since: l.cfg.Clock(), Bytes: heldBytes + dozerOverheadBytes, End: l.endDoze}
	l.dozed.Store(&dozed{app, dozer})
	version := l.cfg.Store.Version()
	l.cfg.Sandbox.Record("dozing", fmt.Sprintf("froze the app at version %d, until the next request", version))
	return nil
}

func (l *Leader) thaw() error {
	if d := l.dozed.Swap(nil); d != nil {
		return d.app.Rouse()
	}
	return nil
}

func (l *Leader) endDoze() { l.step(l.life.EndDoze) }

// Dozer describes the app, if it dozes.
func (l *Leader) Dozer() (_ lifecycle.Dozer, dozes bool) {
	d := l.dozed.Load()
	if d == nil {
		return lifecycle.Dozer{}, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return d.Dozer, l.life.Dozing(l.cfg.Clock())
}
