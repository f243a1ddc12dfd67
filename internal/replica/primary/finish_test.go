package primary

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Stop drops the slow requests, uses up its grace unless it is killed, and makes one more file.
func (c *counter) Stop(_ context.Context, grace time.Duration) error {
	close(c.stopping)
	select {
	case <-time.After(grace):
	case <-c.dead:
		return nil
	}
	if _, err := c.count(&exchange.Request{Write: true, Key: "farewell"}); err != nil {
		return err
	}
	return c.Close()
}

func TestAPollThatIsDroppedDoesNotEndTheGrace(t *testing.T) {
	withRig(t, func(r *rig) {
		poll := r.poll("a")
		r.expect(poll, "held")
		r.primary.app.stop(r.t.Context(), time.Minute)()
		r.expect(poll, "in-doubt")
		r.expect(r.post("b", "/"), "3")
	})
}

func TestAnAppThatHasFinishedStaysStoppedUntilTheStopIsCalledOff(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		resume := testkit.Must(r.primary.Drain(context.Background()))
		before := r.volume.Stats().Version
		r.holdCommits()
		var restart func()
		finished := make(chan struct{})
		go func() { defer close(finished); restart = testkit.Must(r.primary.Finish()) }()
		if <-time.After(time.Second); notify.Closed(finished) {
			r.t.Error("Finish returned before the app's last write had committed")
		}
		r.releaseCommits()
		<-finished
		if version, launches := r.volume.Stats().Version, r.launches.Load(); version != before+1 || launches != 1 {
			r.t.Errorf("the version went from %d to %d, and the app was started %d times", before, version, launches)
		}
		restart()
		resume()
		r.expect(r.post("b", "/"), "3")
		if failures := r.primary.Stats().AppFailures; failures != 0 {
			r.t.Errorf("the stop counted as %d failures", failures)
		}
	})
}
