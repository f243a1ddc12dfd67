package leader

// A restored volume lacks the last request IDs of the service that it replaces, so it has no primary until that has
// stopped. The volume itself says so, and the cut that brings those IDs takes the mark away. No mirror is asked.

import (
	"context"
	"errors"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// AwaitsInheritance reports whether no app may start before [Leader.Inherit].
func (l *Leader) AwaitsInheritance() bool { return l.cfg.Store.Releases().Current.AwaitsInheritance }

func (l *Leader) isDormant() bool {
	return l.inherit.Load() == nil && l.AwaitsInheritance() || l.cfg.AwaitsSpread()
}

// Inherit starts the first primary, on a head that edit has changed, and returns nil once that is committed. Of all
// leaders' edits exactly one commits, and whole. The caller must keep the member awake.
func (l *Leader) Inherit(ctx context.Context, edit func(head *volume.View) error) error {
	if !l.AwaitsInheritance() {
		return nil
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer l.HoldLaunches()()
	l.inherit.Store(new(func(head *volume.View) error {
		err := edit(head)
		if err != nil {
			fail(err)
		}
		return err
	}))
	defer l.inherit.Store(nil)
	l.poll()
	return l.Amend(ctx, func(*volume.View) error { return nil })
}

// prepareInheritance is the [store.Mounting.Prepare] of that primary.
func (l *Leader) prepareInheritance(head *volume.View) error {
	edit := l.inherit.Load()
	if edit == nil {
		return errors.New("the service that this one replaces has not stopped")
	}
	if err := (*edit)(head); err != nil {
		return err
	}
	return release.Edit(head, func(h release.History) (release.History, error) { return h.Awaiting(false), nil })
}
