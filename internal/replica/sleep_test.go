package replica

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMemberSleepsOnlyAfterItsTimeWithoutUse(t *testing.T) {
	const after = time.Minute
	var w wakefulness
	now := time.Now()
	sleepsAfter := func(d time.Duration) bool { now = now.Add(d); return w.doze(now, after) }
	if !w.use(1) || w.use(1) {
		t.Error("only the first use ends a sleep")
	}
	if sleepsAfter(time.Hour) || sleepsAfter(after/2) {
		t.Error("it slept too soon after a use")
	}
	w.engaged.Add(1)
	if sleepsAfter(time.Hour) {
		t.Error("it slept during a request")
	}
	w.engaged.Add(-1)
	if w.doze(now.Add(time.Hour), 0) {
		t.Error("it slept, though its spec says never")
	}
	if !sleepsAfter(after) || w.busyness() != 0 || !w.use(1) {
		t.Error("it did not sleep, and then wake")
	}
}

func TestATurnstileLetsTheBusiestThroughFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := turnstile{free: 1}
		leave := gate.enter(t.Context(), func() int64 { return 0 })
		busyness := []int64{1, 5, 0, 3}
		var order []int
		for i := range busyness {
			go func() {
				defer gate.enter(t.Context(), func() int64 { return busyness[i] })()
				order = append(order, i)
			}()
		}
		gaveUp, cancel := context.WithCancel(t.Context())
		cancel()
		gate.enter(gaveUp, func() int64 { return 100 })()
		synctest.Wait()
		busyness[2] = 4 // a request has come for it meanwhile
		leave()
		if synctest.Wait(); !slices.Equal(order, []int{1, 2, 3, 0}) || gate.free != 1 {
			t.Errorf("they went through as %v, and left %d places free", order, gate.free)
		}
	})
}
