package primary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

// On a crowded machine a newcomer often wins the app's lock.
func TestAnAppWithAnUnfairLockIsGivenNoMoreWritesThanItCanFinishInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, deadline = 100 * time.Millisecond, 5 * time.Second
		g := gate{queue: queueing{deadline: deadline}}
		for range maxRunningWrites {
			go func() { _ = g.enter(t.Context(), new(write)) }() // fails only as the test ends
		}
		for i := range 200 {
			<-time.After(each)
			g.mu.Lock()
			running, next := len(g.running), g.running[0]
			if i%4 == 3 {
				next = g.running[running-1]
			}
			g.mu.Unlock()
			if wait := time.Duration(running) * each; wait > deadline/2 {
				t.Fatalf("%d writes run at once, and the last would wait %v of its %v", running, wait, deadline)
			}
			g.leave(next)
		}
	})
}

func TestWritesThatAreTurnedBackEarnTheAppNoRoom(t *testing.T) {
	withRig(t, func(r *rig) {
		g := &r.primary.gate
		for range maxRunningWrites {
			w := new(write)
			if err := g.enter(r.t.Context(), w); err != nil {
				r.t.Fatal(err)
			}
			_, _ = r.primary.turnBack(w, exchange.Full, errOverQuota) // always an error
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if room, _ := g.queue.room(time.Now()); room != g.queue.leastRoom() {
			t.Errorf("an app that has finished no write has room for %d", room)
		}
	})
}
