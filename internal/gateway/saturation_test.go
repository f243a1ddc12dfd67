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
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// anyHost has a service for each host.
type anyHost struct{ *world }

func (d anyHost) Lookup(host string) (Service, error) {
	svc, err := d.world.Lookup("shop")
	svc.ID.Name = host
	return svc, err
}

// slowNode is a gateway whose own processor takes a millisecond for each request, in turn.
type slowNode struct {
	*world
	idleAt  time.Time
	refused map[string]int
	told    atomic.Int64
}

func newSlowNode(t *testing.T) *slowNode {
	n := &slowNode{refused: map[string]int{}}
	var runQueue atomic.Int64
	n.world = newWorld(t, func(cfg *Config) {
		cfg.Directory, cfg.RunQueue = anyHost{cfg.Directory.(*world)}, func() int { return int(runQueue.Load()) }
		cfg.Saturated = func(_ id.Service, primary id.Node) {
			if primary == "a" {
				n.told.Add(1)
			}
		}
	})
	n.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		runQueue.Add(2)
		defer runQueue.Add(-2)
		<-time.After(n.work(ms))
		return primaryAt("a", 1)(ctx, req)
	})
	return n
}

// work gives the processor more to do, and returns how soon it will have done that.
func (n *slowNode) work(more time.Duration) (wait time.Duration) {
	n.locked(func() {
		wait = max(time.Until(n.idleAt), 0) + more
		n.idleAt = time.Now().Add(wait)
	})
	return wait
}

// offer sends writes, each to the next of some services. It returns the longest wait of those in the last second.
func (n *slowNode) offer(services []string, perSecond int, length time.Duration) (longest time.Duration) {
	var clients sync.WaitGroup
	for i, end := 0, time.Now().Add(length); time.Now().Before(end); i++ {
		clients.Go(func() {
			r, sent := request(http.MethodPost, "/", ""), time.Now()
			r.Host = services[i%len(services)]
			status := n.do(r).StatusCode
			n.locked(func() {
				if status != http.StatusOK {
					n.refused[r.Host]++
				}
				if end.Sub(sent) < time.Second {
					longest = max(longest, time.Since(sent))
				}
			})
		})
		<-time.After(time.Second / time.Duration(perSecond))
	}
	clients.Wait()
	return longest
}

func TestANodeThatCannotKeepUpRefusesThoughNoMemberDoes(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		n, shop := newSlowNode(t), []string{"shop"}
		n.offer(shop, 600, 3*time.Second)
		n.work(time.Second)
		n.offer(shop, 600, 3*time.Second)
		n.offer(shop, 5000, 200*ms)
		if len(n.refused) > 0 || n.told.Load() > 0 {
			t.Errorf("after a stall and a burst, the refusals are %v", n.refused)
		}
		n.offer(shop, 600, 2*time.Second)
		if longest := n.offer(shop, 3000, 4*time.Second); longest > time.Second || n.told.Load() == 0 {
			t.Errorf("in an overload a write took %v, and the primary was told %d times", longest, n.told.Load())
		}
		clear(n.refused)
		n.offer(shop, 600, time.Second)
		if len(n.refused) > 0 {
			t.Errorf("afterwards the refusals are %v", n.refused)
		}
	})
}

func smallServices() (names []string) {
	for i := range 40 {
		names = append(names, fmt.Sprint("small", i))
	}
	return names
}

func TestManySmallServicesThatSaturateANodeHaveTheirExcessRefused(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newSlowNode(t)
		w.offer(smallServices(), 600, 3*time.Second)
		longest, refused := w.offer(smallServices(), 3000, 5*time.Second), w.refused
		if longest > time.Second {
			t.Errorf("a write took %v", longest)
		}
		if len(refused) != len(smallServices()) || len(w.Overloaded()) != len(refused) {
			t.Errorf("the refusals are %v, and the gateway reports %v", refused, w.Overloaded())
		}
		<-time.After(reportedFor)
		if len(w.Overloaded()) > 0 {
			t.Errorf("afterwards it reports %v", w.Overloaded())
		}
	})
}

func TestSmallServicesAreNotRefusedBesideOneThatFloodsTheNode(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var services []string
		for _, name := range smallServices() {
			services = append(services, name, "large", "large", "large", "large")
		}
		n := newSlowNode(t)
		n.offer(smallServices(), 600, 3*time.Second)
		n.offer(services, 600, 3*time.Second)
		n.offer(services, 3000, 5*time.Second)
		if refused := n.refused; len(refused) != 1 || refused["large"] == 0 {
			t.Errorf("the refusals are %v", refused)
		}
	})
}

// These are how long a new primary's backlog, and a burst, may keep the run queue long.
const backlogTime, saturatedAfter = 4 * time.Second, 200 * ms

func TestASaturatedNodeRefusesWithinASecond(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var runQueue, takes, told atomic.Int64
		c := &crowd{world: newWorld(t, func(cfg *Config) {
			cfg.RunQueue = func() int { return int(runQueue.Load()) }
			cfg.Saturated = func(_ id.Service, primary id.Node) {
				if primary == "a" {
					told.Add(1)
				}
			}
		})}
		c.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			<-time.After(time.Duration(takes.Load()))
			return primaryAt("a", 1)(ctx, req)
		})
		for _, phase := range []struct {
			name             string
			runQueue, rate   int
			length, takes    time.Duration
			wantsSomeRefused bool
		}{
			{"a new primary's backlog", longRunQueue, 200, backlogTime * 3 / 4, time.Second, false},
			{"a backlog on an idle node", 0, 1000, time.Second, time.Second, false},
			{"a short burst", longRunQueue, 2000, saturatedAfter * 3 / 4, time.Second, false},
			{"a small service on a saturated node", longRunQueue, 40, 2 * time.Second, time.Second, false},
			{"a large one", longRunQueue, 1000, time.Second, time.Second, true},
			{"afterwards", 0, 1000, time.Second, 10 * ms, false},
		} {
			runQueue.Store(int64(phase.runQueue))
			takes.Store(int64(phase.takes))
			if sent, _, answered := c.offer(phase.rate, phase.length); (answered < sent) != phase.wantsSomeRefused {
				t.Errorf("%s: %d of %d were answered", phase.name, answered, sent)
			}
			if n := told.Swap(0); (n == 1) != phase.wantsSomeRefused {
				t.Errorf("%s: the primary was told %d times", phase.name, n)
			}
		}
	})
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

func TestManySmallServicesThatSaturateANodeAreRefusedWithinASecond(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, refused := refusedOnASaturatedNode(t, smallServices())
		if len(refused) != len(smallServices()) || len(w.Overloaded()) != len(refused) {
			t.Errorf("the refusals are %v, and the gateway reports %v", refused, w.Overloaded())
		}
		<-time.After(reportedFor)
		if len(w.Overloaded()) > 0 {
			t.Errorf("afterwards it reports %v", w.Overloaded())
		}
	})
}

func TestOnlyTheServiceThatFloodsANodeIsRefusedWithinASecond(t *testing.T) {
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

func TestAFewRequestsOnABusyNodeAreNoFlood(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		n := &slowNode{refused: map[string]int{}}
		n.world = newWorld(t, func(cfg *Config) { cfg.RunQueue = func() int { return longRunQueue } })
		n.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			<-time.After(n.work(ms))
			return primaryAt("a", 1)(ctx, req)
		})
		n.offer([]string{"shop"}, 200, 5*time.Second)
		if len(n.refused) > 0 {
			t.Errorf("at 200 a second, the refusals are %v", n.refused)
		}
	})
}

func TestANodeThatCatchesUpAfterEachStallIsNotSaturated(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const stall, turn = 60 * ms, 100 * ms
		var waiting atomic.Int64
		n, began := &slowNode{refused: map[string]int{}}, time.Now()
		n.world = newWorld(t, func(cfg *Config) { cfg.RunQueue = func() int { return 2 * int(waiting.Load()) } })
		n.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			waiting.Add(1)
			defer waiting.Add(-1)
			<-time.After(max(stall-time.Since(began)%turn, ms))
			return primaryAt("a", 1)(ctx, req)
		})
		n.offer([]string{"shop"}, 2000, 10*time.Second)
		if len(n.refused) > 0 {
			t.Errorf("the refusals are %v", n.refused)
		}
	})
}
