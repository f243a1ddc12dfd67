package rollout

// A call commits what a trial start has written. If the old release cannot run on that, the new one becomes current
// in the same cut, before it is healthy. If it then fails, the old code comes back as a release of its own.

import (
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
)

// earlyTakeover is one attempt at a release that may become current before it is healthy.
type earlyTakeover struct {
	old, next release.Release
	output    *app.Output
	// hasCarried is set if files of the old release have moved into a new state directory.
	hasCarried atomic.Bool
}

// mayGoBack reports whether the old code would find all its files. An instance's releases come only from its service.
func (t *earlyTakeover) mayGoBack() bool {
	return !t.hasCarried.Load() && !t.next.Layers.Fresh && !t.next.Spec.HasInstances()
}

// awaitStartAfter records the failure of such a release for its deploy to report, and begins the way back.
func (r *Rollout) awaitStartAfter(t *earlyTakeover) error {
	p := r.cfg.Leader.Primary()
	if p == nil {
		return nil
	}
	failure := p.FirstStartFailure(r.ctx)
	if failure == nil {
		return nil
	}
	output := t.output.Tail(sandbox.ErrorLines)
	return r.edit(func(h release.History) (release.History, error) {
		h = h.FailAfterTakeover(t.next.Number, failure.Error(), output)
		if t.mayGoBack() {
			h = h.GoBack(t.next.Number, t.old, time.Now())
		}
		return h, nil
	})
}
