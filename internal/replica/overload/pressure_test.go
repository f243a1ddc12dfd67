package overload

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

type answering struct{}

func (answering) Serve(context.Context, *exchange.Request) (*exchange.Answer, error) {
	return new(exchange.Answer), nil
}

func TestOnlyALastingRunQueueIsPressure(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		queue       int64
		busy, idle  time.Duration
		least, most exchange.Pressure
	}{
		"an idle node":                   {0, ms, 0, 0, 0},
		"a lasting queue":                {5, ms, 0, 480, 500},
		"bursts of requests":             {50, 2 * ms, 50 * ms, 0, 100},
		"the long queue after one stall": {1000, 25 * ms, 2 * time.Second, 0, 100},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				var queue atomic.Int64
				var highest exchange.Pressure
				g := NewGauge(answering{}, func() int { return int(queue.Load()) })
				for began := time.Now(); time.Since(began) < 2*time.Second; {
					queue.Store(c.queue)
					highest = max(highest, testkit.Must(g.Serve(t.Context(), nil)).Pressure)
					<-time.After(c.busy)
					if highest = max(highest, g.Pressure()); c.idle > 0 {
						queue.Store(0)
						<-time.After(c.idle)
					}
				}
				if highest < c.least || highest > c.most {
					t.Errorf("the pressure reached %d", highest)
				}
				queue.Store(0)
				<-time.After(5 * time.Second)
				if g.Pressure() != 0 || g.watching.Load() {
					t.Errorf("an idle node is still watched, with a pressure of %d", g.Pressure())
				}
			})
		})
	}
}
