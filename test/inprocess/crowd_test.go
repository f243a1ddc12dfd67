package inprocess

import (
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/threads"
)

func TestAMomentWithoutAQuorumThrowsNoStartAway(t *testing.T) {
	t.Parallel()
	for outage, resignations := range map[time.Duration]int{1500 * time.Millisecond: 0, 5 * time.Second: 1} {
		t.Run(outage.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, declared := newCluster(t, 1, 3), specWith("5s", "")
				declared.Env = map[string]string{startEnv: "10s"}
				c.create(declared)
				primary := c.awaitRedundant()
				c.await("sleep", func(s status.Service) bool { return s.Asleep })
				time.Sleep(time.Minute)
				c.processes.Go(func() { c.tryToBook(primary, "waking") })
				time.Sleep(2 * time.Second)

				// Nobody hears anybody, so no other member can be elected either.
				for _, cut := range []bool{true, false} {
					for _, m := range c.machines {
						c.isolate(m, cut)
					}
					time.Sleep(outage)
				}
				c.bookMany(primary, "after", 1)
				cutShort := int(primary.platform.cutShort.Load())
				if c.count("resigned") != resignations || cutShort != resignations {
					t.Errorf("the leader resigned %d times, and %d starts were cut short", c.count("resigned"), cutShort)
				}
			})
		})
	}
}

// Each takes half a second to stop.
func TestOnABusyNodeServicesThatWokeTogetherFallAsleepInTurn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const grace = 500 * time.Millisecond
		b, places := newBazaar(t, 1, "abc", "stop_grace: 500ms\n"), int32(max(1, threads.Most()/2))
		here := b.machines[0]
		keys := b.openAt(here, int(4*places+4))
		time.Sleep(time.Minute)
		var wakes sync.WaitGroup
		for _, key := range keys {
			wakes.Go(func() { b.mustWrite(here, key) })
		}
		wakes.Wait()
		here.isSaturated.Store(true)
		before := here.platform.graces.Load()
		for seen, began := before, time.Now(); time.Since(began) < time.Minute; time.Sleep(grace) {
			stops := here.platform.graces.Load() - seen
			if seen += stops; stops > places {
				t.Fatalf("%d apps were stopped at once, and there are %d places", stops, places)
			}
		}
		if stops := here.platform.graces.Load() - before; int(stops) != len(keys) {
			t.Errorf("%d of %d have fallen asleep", stops, len(keys))
		}
	})
}
