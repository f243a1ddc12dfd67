package leader

import (
	"context"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
)

// erasure is a warning of files outside `state` that a release has erased.
type erasure struct {
	by      id.Release
	warning string
}

// listAtRisk takes a last look at a container that is about to be stopped. It returns
// what to call if that has happened, which records an event and returns its text, if any files were lost.
func (l *Leader) listAtRisk() (noteErased func() (warning string)) {
	atRisk := l.watcher.Load().Changed()
	if !atRisk.Found() {
		l.withdrawOutdatedAlarm()
	}
	return func() string {
		if !atRisk.Found() {
			return ""
		}
		l.cfg.Sandbox.Record(statecheck.EventErased, atRisk.Erased())
		return atRisk.Erased()
	}
}

// Erasures returns the warnings of the last release that erased files here, by its number.
func (l *Leader) Erasures() map[id.Release][]string {
	if last := l.cfg.Memory.erased.Load(); last != nil {
		return map[id.Release][]string{last.by: {l.cfg.Sandbox.Service.Name + ": " + last.warning + "."}}
	}
	return nil
}

// AtRisk lists the container afresh, for a command that is about to erase it. It returns a warning, or nothing.
func (l *Leader) AtRisk(context.Context) (string, error) {
	if outside := l.OutsideState(); outside.Found() {
		return outside.Warning(), nil
	} else if doubt := l.Doubt(0); doubt.Found() {
		return doubt.Warning(), nil
	} else if l.Primary() == nil {
		return "", nil
	} else if changed := l.watcher.Load().Changed(); changed.Found() {
		return changed.AtRisk(), nil
	}
	return "", nil
}
