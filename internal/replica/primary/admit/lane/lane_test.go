package lane

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/fair/demand"
)

var seed = flag.Uint64("seed", 1, "of the model's arrivals and times")

const (
	deadline = 30 * time.Second
	ms       = time.Millisecond
)

var apps = map[string]app{
	"one lock":             {workers: 1, time: exponential(ms / 2)},
	"one slow lock":        {workers: 1, time: fixed(20 * ms)},
	"an unfair lock":       {workers: 1, time: exponential(3 * ms), unfair: 0.5},
	"a lock and rejects":   {workers: 1, time: exponential(5 * ms), quick: 0.05},
	"a lock and polls":     {workers: 1, time: exponential(2 * ms), poll: 0.02},
	"eight cores":          {workers: 8, time: exponential(10 * ms)},
	"calls out":            {workers: 200, time: fixed(100 * ms)},
	"calls out, unevenly":  {workers: 200, time: exponential(100 * ms)},
	"calls out or rejects": {workers: 100, time: fixed(200 * ms), quick: 0.05},
}

func forEachApp(t *testing.T, test func(t *testing.T, m *model, capacity float64)) {
	for name, a := range apps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(a, deadline, *seed)
			m.c.ExpectBacklog(0)
			test(t, m, a.capacity())
		})
	}
}

func TestAnOverloadedAppStaysBusyAndQuickAndThenRecovers(t *testing.T) {
	forEachApp(t, overloadAndRecover)
}

// With these seeds, a small rise in the limit seems to gain throughput.
func TestAChanceGainDoesNotPileRequestsUpInsideALock(t *testing.T) {
	t.Parallel()
	for seed, name := range map[uint64]string{7: "a lock and rejects", 15: "an unfair lock", 17: "a lock and rejects"} {
		m := newModel(apps[name], deadline, seed)
		m.c.ExpectBacklog(0)
		overloadAndRecover(t, m, m.capacity())
	}
}

func overloadAndRecover(t *testing.T, m *model, capacity float64) {
	const length = time.Minute
	if calm := m.offer(0.8*capacity, length); calm.refused > 0 {
		t.Errorf("at 0.8×: %v", calm)
	}
	for _, multiple := range []float64{1.5, 2, 4} {
		got := m.offer(multiple*capacity, length)
		share := float64(len(got.waits)) / length.Seconds() / capacity
		t.Logf("at %g×: %.0f%% of capacity: %v", multiple, 100*share, got)
		if share < 0.9 || got.p99() > time.Second || !m.c.Overloaded(m.Now) {
			t.Fail()
		}
		m.offer(0.8*capacity, 5*time.Second)
		if after := m.offer(0.8*capacity, length); after.refused > 0 || m.c.Overloaded(m.Now) {
			t.Errorf("5 s after %g×: %v", multiple, after)
		}
	}
}

func TestABacklogIsServedAndNotRefused(t *testing.T) {
	forEachApp(t, func(t *testing.T, m *model, capacity float64) {
		for _, when := range []string{"as the app starts", "in a stall"} {
			m.stalled = true
			m.offer(0.8*capacity, 2*time.Second)
			m.stalled = false
			got := m.offer(0.8*capacity, time.Minute)
			t.Logf("%s: %v", when, got)
			if got.refused > 0 || m.c.Waiting() > int(capacity/2) {
				t.Fail()
			}
		}
	})
}

func impatient(rng *rand.Rand) time.Duration {
	return time.Duration(300 * math.Pow(10, rng.Float64()) * float64(ms))
}

func TestAQueueThatOnlyItsClientsLeavingKeepsShortIsAnOverload(t *testing.T) {
	m := newModel(app{workers: 1, time: exponential(50 * ms)}, deadline, *seed)
	m.patience = impatient
	m.c.ExpectBacklog(0) // The queue reaches its length meanwhile.
	if got := m.offer(1000, demand.WarmUp+2*time.Second); got.refused == 0 {
		t.Errorf("at 50 times capacity: %v", got)
	}
}

func TestABacklogIsServedThoughItsClientsKeepRetrying(t *testing.T) {
	for _, name := range []string{"one lock", "eight cores"} {
		m := newModel(apps[name], deadline, *seed)
		m.patience, m.retries = impatient, 1
		m.c.ExpectBacklog(0)
		m.offer(0.8*m.capacity(), time.Minute)
		m.stalled = true
		refused := m.offer(0.8*m.capacity(), 2*time.Second).refused
		m.stalled = false
		if got := m.offer(0.8*m.capacity(), 20*time.Second); refused+got.refused > 0 {
			t.Errorf("%s: %d refused in the stall, and then %v", name, refused, got)
		}
	}
}

// On a crowded machine a newcomer often wins the app's lock.
func TestAnAppWithAnUnfairLockIsGivenNoMoreRequestsThanItCanFinishInTime(t *testing.T) {
	const each, deadline = 100 * ms, 5 * time.Second
	m := newModel(app{workers: 1, time: fixed(each), unfair: 0.25}, deadline, *seed)
	for range MaxRunning {
		m.arrive()
	}
	if got := m.offer(50, 200*each); time.Duration(got.mostRunning)*each > deadline/2 {
		t.Errorf("%v, of which the last would wait for more than half of its deadline", got)
	}
}

func TestRequestsThatAreTurnedBackEarnTheAppNoRoom(t *testing.T) {
	c := New[int](deadline)
	for i := range 2 * MaxRunning {
		c.Enqueue(0, &Ticket[int]{Request: i})
	}
	for i := range MaxRunning {
		ticket, _ := c.Next(time.Duration(i)*ms, true)
		c.Withdraw(ticket)
	}
	for ticket, _ := c.Next(2*time.Second, true); ticket != nil; {
		ticket, _ = c.Next(2*time.Second, true)
	}
	if n := len(c.Running()); n != usualLimit {
		t.Errorf("an app that has finished nothing has room for %d", n)
	}
}

func TestVerySlowAppsSettleWithEverySeed(t *testing.T) {
	for seed := range uint64(24) {
		overloadVerySlowApps(t, seed)
	}
}

// The queue inside the app and the one outside it both fill before an overload is found.
func TestASlowLockStaysQuickInItsFirstOverloadWithEverySeed(t *testing.T) {
	for seed := range uint64(24) {
		m := newModel(apps["one slow lock"], deadline, seed)
		m.offer(40, time.Minute)
		if got := m.offer(75, time.Minute); got.p99() > time.Second {
			t.Errorf("seed %d: %v", seed, got)
		}
	}
}

func overloadVerySlowApps(t *testing.T, seed uint64) {
	for name, a := range map[string]app{
		"a lock":    {workers: 1, time: fixed(100 * ms)},
		"calls out": {workers: 100, time: fixed(time.Second), quick: 0.05},
	} {
		m, capacity := newModel(a, deadline, seed), a.capacity()
		m.offer(0.2*capacity, time.Minute)
		m.offer(2*capacity, 15*time.Second)
		got := m.offer(2*capacity, 15*time.Second)
		if float64(len(got.waits)) < 0.8*15*capacity || got.p99() > 2*time.Second {
			t.Errorf("seed %d: %s has not settled: %v", seed, name, got)
		}
	}
}

func TestAFloodLeavesAnotherClientTheNextPlace(t *testing.T) {
	c, now := New[string](deadline), time.Duration(0)
	enqueue := func(client string) bool {
		return c.Enqueue(now, &Ticket[string]{Request: client, Client: client, Arrived: now})
	}
	// The flood's requests never finish, and the others' answers show them to be outliers.
	for ; now < 2*time.Minute; now += 10 * ms {
		enqueue("flood")
		if !enqueue("other") {
			t.Fatalf("the other client was refused at %v", now)
		}
		for ticket, admitted := c.Next(now, true); ticket != nil; ticket, admitted = c.Next(now, true) {
			if ticket.Request == "other" && (!admitted || now-ticket.Arrived > 2*maxProbeGap) {
				t.Fatalf("the other client waited from %v to %v", ticket.Arrived, now)
			} else if ticket.Request == "other" {
				c.Finished(now, ticket)
			}
		}
	}
	if n := len(c.Running()); n != maxOfClient {
		t.Errorf("the flood has %d requests in the app", n)
	}
}
