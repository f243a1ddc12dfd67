package reader

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnOverloadIsNoticedThoughSnapshotsKeepReplacingEachOther(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r, app := &Reader{gate: newGate(time.Minute), schedule: newSchedule()}, make(chan struct{}, 1)
		var clients sync.WaitGroup
		var refused atomic.Int64
		for i := range 1400 { // in 7 s, for an app that takes 100 a second
			if <-time.After(5 * time.Millisecond); i%200 == 0 {
				r.install(&instance{stop: func() {}}, 0)
			}
			clients.Go(func() {
				ticket := r.gate.enqueue()
				if !r.gate.await(t.Context(), ticket) {
					refused.Add(1)
					return
				}
				app <- struct{}{}
				<-time.After(10 * time.Millisecond)
				<-app
				r.gate.leave(ticket, true)
			})
		}
		if refused.Load() == 0 {
			t.Error("nothing was refused at twice the capacity")
		}
		clients.Wait()
	})
}
