package primary

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Stop drops the slow requests, uses up its grace unless it is killed, and makes one more file.
// With sidecars, each uses up a grace too, and it is the last that makes the file.
func (c *counter) Stop(ctx context.Context, grace time.Duration) error {
	close(c.stopping)
	if c.sidecars > 0 && !notify.Sleep(ctx, time.Duration(c.sidecars)*grace) {
		return c.Close()
	}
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

func TestTheLastSidecarSavesThoughAllOthersUseUpTheirGrace(t *testing.T) {
	withRig(t, func(r *rig) {
		r.sidecars = 3
		r.failOver()
		r.expect(r.post("a", "/"), "1")
		resume := testkit.Must(r.primary.drains.hold(context.Background()))
		testkit.Must(r.primary.Finish())()
		resume()
		r.expect(r.post("b", "/"), "3") // after the farewell
	})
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

func TestWhatAnAppWroteAsItStoppedIsAwaitedWhileEntriesCommit(t *testing.T) {
	for _, progresses := range []bool{true, false} {
		withRig(t, func(r *rig) {
			r.expect(r.post("a", "/"), "1")
			defer testkit.Must(r.primary.drains.hold(context.Background()))()
			r.holdCommits()
			finished := make(chan error, 1)
			go func() {
				restart, err := r.primary.Finish()
				restart()
				finished <- err
			}()
			for range 6 {
				<-time.After(lastCommitTimeout * 2 / 3)
				if progresses {
					r.primary.Committed(0, r.volume.Stats().Version) // a part of the cut, but not its last
				}
			}
			r.releaseCommits()
			if err := <-finished; (err == nil) != progresses {
				r.t.Errorf("with progress %v: %v", progresses, err)
			}
		})
	}
}

func TestAnAppThatHasFinishedStaysStoppedUntilTheStopIsCalledOff(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		resume := testkit.Must(r.primary.drains.hold(context.Background()))
		before := r.volume.Stats().Version
		r.holdCommits()
		var restart func()
		finished := make(chan struct{})
		go func() { defer close(finished); restart = testkit.Must(r.primary.Finish()) }()
		<-time.After(time.Second)
		if notify.Closed(finished) {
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

func TestAnAppThatIsStillStartingKeepsAllOfItsGrace(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startTime = 10 * time.Second
		r.failOver()
		<-time.After(time.Second)
		restart := r.primary.app.stop(r.t.Context(), time.Minute)
		if r.primary.Stats().Healthy {
			r.t.Error("the app became healthy as it stopped")
		}
		restart()
		<-time.After(2 * r.startTime)
		r.expect(r.post("a", "/"), "2") // after the farewell
	})
}

func TestRoomIsLentToEachStartUntilItIsHealthy(t *testing.T) {
	withRig(t, func(r *rig) {
		r.startTime = 10 * time.Second
		r.failOver()
		for start := range 2 {
			<-time.After(r.startTime / 2)
			starting := r.loans.Load()
			<-time.After(r.startTime)
			if starting != 1 || r.loans.Load() != 0 {
				r.t.Errorf("run %d had %d loans as it started, and %d once healthy", start, starting, r.loans.Load())
			}
			r.primary.app.current().kill(errors.New("a crash"))
		}
	})
}

func TestAStopBetweenTwoRunsHoldsBackTheNext(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range 2 { // The second failure is followed by a pause.
			r.expect(r.post(fmt.Sprint(i), "/"), fmt.Sprint(i+1))
			r.primary.app.current().kill(errors.New("a crash"))
			<-time.After(time.Millisecond)
		}
		restart := r.primary.app.stop(r.t.Context(), time.Minute)
		<-time.After(time.Minute)
		if r.launches.Load() != 2 {
			r.t.Errorf("the app was started %d times", r.launches.Load())
		}
		restart()
		r.expect(r.post("last", "/"), "3")
	})
}

func TestAStallDoesNotHoldAnAppDuringItsGrace(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		r.holdCommits()
		r.expect(r.post("b", "/"), "held")
		<-time.After(3 * time.Second)
		defer testkit.Must(r.primary.drains.hold(context.Background()))()
		expectHolds := func(when string, want int32) {
			<-time.After(time.Second)
			if r.holds.Load() != want {
				r.t.Errorf("%s the grace, the mount has %d holds", when, r.holds.Load())
			}
		}
		expectHolds("before", 1)
		r.primary.cfg.Spec.StopGrace = 3 * time.Second / 2
		finished := make(chan struct{})
		go func() { defer close(finished); testkit.Must(r.primary.Finish())() }()
		expectHolds("during", 0)
		expectHolds("after", 1)
		r.releaseCommits()
		<-finished
	})
}

func TestABacklogThatDoesNotCommitIsAwaitedOnlyOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holdCommits()
		r.expect(r.post("a", "/"), "held")
		began := time.Now()
		for range 3 {
			if _, err := r.primary.drains.awaitBacklog(); err == nil || time.Since(began) != EntryPatience {
				r.t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		r.releaseCommits()
		<-time.After(time.Second)
		_, err := r.primary.drains.awaitBacklog()
		testkit.Check(r.t, err)
	})
}

func (r *rig) roomForEntry(int, int64) error {
	if r.logIsFull.Load() {
		return errors.New("the log is full")
	}
	return nil
}

func (r *rig) stopAndSave() (goOn func(), err error) {
	resume := testkit.Must(r.primary.drains.hold(r.t.Context()))
	r.note("saved") // No cut follows until the app has stopped.
	restart, err := r.primary.Finish()
	return func() { restart(); resume() }, err
}

func TestAFullLogTakesWhatAnAppSavesAsItStops(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		r.logIsFull.Store(true)
		_, err := r.stopAndSave()
		testkit.Check(r.t, err)
		r.expectCommittedNote("saved")
	})
}

func TestNoStartConsumesASaveThatHasNotCommitted(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/"), "1")
		r.holdCommits()
		launches := r.launches.Load()
		goOn, err := r.stopAndSave()
		goOn()
		<-time.After(time.Minute)
		if err == nil || !r.primary.HasUncommittedSave() || r.launches.Load() != launches {
			r.t.Errorf("the stop gave %v, and %d starts followed", err, r.launches.Load()-launches)
		}
		r.releaseCommits()
		r.expect(r.post("b", "/"), "3") // The second is the app's farewell.
		if r.primary.HasUncommittedSave() {
			r.t.Error("the save has committed, and still counts")
		}
	})
}
