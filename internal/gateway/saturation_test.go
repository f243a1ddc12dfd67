package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAFewRequestsOnABusyNodeAreNoFlood(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s := saturation{runQueue: func() int { return longRunQueue }}
		for i := range 1000 {
			<-time.After(5 * ms)
			if s.saturated() {
				t.Fatalf("request %d, at 200 a second, was taken for a flood", i)
			}
		}
	})
}

func TestANodeThatCatchesUpAfterEachStallIsNotSaturated(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const stallMillis, runMillis, perMilli = 60, 40, 2
		var runQueue int
		s := saturation{runQueue: func() int { return runQueue }}
		arrive := func(requests int) {
			for range requests {
				if s.saturated() {
					t.Fatal("the node was taken to be saturated")
				}
			}
		}
		for range 100 {
			<-time.After(stallMillis * ms)
			runQueue = longRunQueue
			arrive(stallMillis * perMilli)
			runQueue = 0
			for range runMillis {
				<-time.After(ms)
				arrive(perMilli)
			}
		}
	})
}

// anyHost has a service for each host.
type anyHost struct{ *world }

func (d anyHost) Lookup(host string) (Service, error) {
	svc, err := d.world.Lookup("shop")
	svc.ID.Name = host
	return svc, err
}

// refusedOnASaturatedNode sends 2,000 writes in a second, each to the next of some services, and counts their refusals.
func refusedOnASaturatedNode(t *testing.T, services []string) (_ *world, refused map[string]int) {
	var runQueue atomic.Int64
	w := newWorld(t, func(cfg *Config) {
		cfg.Directory, cfg.RunQueue = anyHost{cfg.Directory.(*world)}, func() int { return int(runQueue.Load()) }
	})
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		<-time.After(500 * ms)
		return primaryAt("a", 1)(ctx, req)
	})
	refused = map[string]int{}
	offer := func(requests int) {
		var clients sync.WaitGroup
		for i := range requests {
			clients.Go(func() {
				r := request(http.MethodPost, "/", "")
				r.Host = services[i%len(services)]
				if w.do(r).StatusCode != http.StatusOK {
					w.locked(func() { refused[r.Host]++ })
				}
			})
			<-time.After(ms / 2)
		}
		clients.Wait()
	}
	offer(len(services))
	<-time.After(backlogTime)
	runQueue.Store(longRunQueue)
	offer(2000)
	return w, refused
}

func smallServices() (names []string) {
	for i := range 40 {
		names = append(names, fmt.Sprint("small", i))
	}
	return names
}

func TestManySmallServicesThatSaturateANodeHaveTheirExcessRefused(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, refused := refusedOnASaturatedNode(t, smallServices())
		if len(refused) != len(smallServices()) || len(w.Overloaded()) != len(refused) {
			t.Errorf("the refusals are %v, and the gateway reports %v", refused, w.Overloaded())
		}
		<-time.After(liftAfter)
		if len(w.Overloaded()) > 0 {
			t.Errorf("afterwards it reports %v", w.Overloaded())
		}
	})
}

func TestSmallServicesAreNotRefusedBesideOneThatFloodsTheNode(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var services []string
		for _, name := range smallServices() {
			services = append(services, name, "large")
		}
		if _, refused := refusedOnASaturatedNode(t, services); len(refused) != 1 || refused["large"] == 0 {
			t.Errorf("the refusals are %v", refused)
		}
	})
}
