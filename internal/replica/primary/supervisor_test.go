package primary

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAContainerThatDoesNotDieEndsItsPrimary(t *testing.T) {
	withRig(t, func(r *rig) {
		synctest.Wait()
		current := r.primary.app.current()
		app := current.App.(*counter)
		app.undying.Store(true)
		defer func() { app.undying.Store(false); _ = app.Close() }()
		current.restart <- errors.New("a write hangs")
		synctest.Wait()
		if !errors.Is(r.primary.Err(), errUndying) {
			r.t.Fatalf("the primary goes on waiting, with the error %v", r.primary.Err())
		}
		r.primary.Stop()
	})
}

func TestOnlyAConfirmedPrimaryRenewsAJobsLease(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		renewals := 0
		r.slowConfirm.Store(true)
		r.primary.keepRenewing(ctx, func(time.Duration) { renewals++; r.deposed.Store(renewals >= 3) })
		if renewals != 3 {
			r.t.Errorf("it was renewed %d times, though the primary was deposed after three", renewals)
		}
	})
}
