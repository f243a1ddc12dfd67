package reader

// A reader can fail where the primary's app would not, as when it has lost a worker behind a supervisor.
// Nothing in a 5xx tells which it is, so such a read goes elsewhere, and the reader is replaced if it seems broken.

import (
	"errors"
	"fmt"
	"time"
)

const (
	// maxFailuresInARow is how many reads a container may fail, with no good answer between them.
	maxFailuresInARow = 32
	// healthPatience is how long `health` may take after a failure.
	healthPatience = 5 * time.Second
)

var (
	errServerError  = errors.New("it answered with a 5xx, which may be its own fault")
	errUnhealthy    = errors.New("it failed a read, and then its `health`")
	errKeepsFailing = fmt.Errorf("it failed %d reads in a row", maxFailuresInARow)
)

// noteFailure takes a read that got a 5xx or no answer. The caller holds r.mu.
func (r *Reader) noteFailure(now time.Time, in *instance) {
	in.failuresInARow++
	if in.failuresInARow >= maxFailuresInARow {
		r.retireFaulty(now, in, errKeepsFailing)
	}
	isRunning := !in.retired && r.ctx.Err() == nil
	if !isRunning || in.isProbed || in.launcher.Spec.Health == "" {
		return
	}
	in.isProbed = true
	r.goroutines.Go(func() {
		isHealthy := in.app.Healthy(healthPatience)
		r.mu.Lock()
		defer r.mu.Unlock()
		in.isProbed = false
		if !isHealthy {
			r.retireFaulty(time.Now(), in, errUnhealthy)
		}
	})
}
