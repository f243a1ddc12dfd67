package pace

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	requestBytes  = 256 << 10
	probeInterval = 100 * time.Millisecond
)

// link serves what it is sent strictly in order, on the test's virtual clock.
type link struct {
	bytesPerSecond float64
	rtt            time.Duration
	// maxQueue, if set, is the longest that a probe can queue. Beyond it the link drops packets.
	maxQueue   time.Duration
	lostProbes atomic.Uint64
	// stalledFor, if set, says how much longer the source's host will withhold its processors.
	stalledFor func() time.Duration
	slowdowns  Slowdowns // at the end of the transfer

	mu     sync.Mutex
	freeAt time.Time
	delays []time.Duration // of the probes that have come back
}

func (l *link) carry(bytes int) {
	<-time.After(l.rtt / 2)
	if l.stalledFor != nil {
		<-time.After(l.stalledFor())
	}
	l.mu.Lock()
	queued := max(time.Until(l.freeAt), 0)
	sent := queued + time.Duration(float64(bytes)/l.bytesPerSecond*float64(time.Second))
	l.freeAt = time.Now().Add(sent)
	l.mu.Unlock()
	<-time.After(sent + l.rtt/2)
}

func (l *link) sendProbe() {
	sent := time.Now()
	l.carry(0)
	delay := time.Since(sent) - l.rtt
	if l.maxQueue > 0 && delay > l.maxQueue {
		l.lostProbes.Add(1)
		delay = l.maxQueue
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.delays = append(l.delays, delay)
}

func (l *link) latestRTT() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rtt + slices.Min(l.delays[len(l.delays)-2:])
}

// transfer sends for as long as 8 GiB take at 1 Gbit/s, and returns the share of
// the link that it used. noise is added to what the pacer is told.
func (l *link) transfer(t *testing.T, noise func(elapsed time.Duration) time.Duration) (used float64) {
	const length = 70 * time.Second
	l.delays = []time.Duration{0, 0}
	testkit.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() {
			for tick := time.Tick(probeInterval); ctx.Err() == nil; <-tick {
				running.Go(l.sendProbe)
			}
		})
		began := time.Now()
		pacer := New(func() time.Duration { return l.latestRTT() + noise(time.Since(began)) }, l.lostProbes.Load)
		defer func() { l.slowdowns = pacer.Slowdowns() }()
		for ; ctx.Err() == nil; used += requestBytes / l.bytesPerSecond / length.Seconds() {
			if arrived, err := pacer.Admit(ctx, requestBytes); err == nil {
				running.Go(func() { l.carry(requestBytes); arrived() })
			}
		}
	})
	return used
}

func TestATransferFillsTheLinkAndNotItsQueue(t *testing.T) {
	for _, l := range []*link{
		{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond},
		{bytesPerSecond: 125e6, rtt: 20 * time.Millisecond},
		{bytesPerSecond: 50e6, rtt: 100 * time.Millisecond},
	} {
		used := l.transfer(t, func(time.Duration) time.Duration { return 0 })
		slices.Sort(l.delays)
		delay := l.delays[len(l.delays)*98/100]
		t.Logf("%.0f MB/s, %v: %.0f%% used; probes queued for %v at p98, %v at most", l.bytesPerSecond/1e6, l.rtt, 100*used, delay, slices.Max(l.delays))
		if used < 0.9 || delay > 10*time.Millisecond {
			t.Error("want 90% of the link, and at most 10 ms at p98")
		}
	}
}

func TestDelaysFromElsewhereDoNotStarveATransfer(t *testing.T) {
	for name, noisy := range map[string]func(time.Duration) bool{
		"a stall every 5 s": func(at time.Duration) bool { return (at+4*time.Second)%(5*time.Second) < 200*time.Millisecond },
		"a longer route":    func(at time.Duration) bool { return at > 5*time.Second },
	} {
		l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond}
		used := l.transfer(t, func(at time.Duration) time.Duration {
			if noisy(at) {
				return 50 * time.Millisecond
			}
			return 0
		})
		t.Logf("%s: %.0f%% used", name, 100*used)
		if used < 0.5 {
			t.Error("want half of the link")
		}
	}
}

func TestATransferGivesWayWhenTheLinkSlows(t *testing.T) {
	l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond}
	l.transfer(t, func(at time.Duration) time.Duration {
		l.mu.Lock()
		defer l.mu.Unlock()
		if at > 20*time.Second {
			l.bytesPerSecond = 60e6
		}
		return 0
	})
	late := l.delays[len(l.delays)/2:]
	slices.Sort(late)
	if delay := late[len(late)*9/10]; delay > 10*time.Millisecond {
		t.Errorf("probes still queue for %v at p90", delay)
	}
}

func TestATransferGivesWayOnALinkThatDropsRatherThanDelays(t *testing.T) {
	l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond, maxQueue: 3 * time.Millisecond}
	used := l.transfer(t, func(time.Duration) time.Duration { return 0 })
	lost := float64(l.lostProbes.Load()) / float64(len(l.delays))
	t.Logf("%.0f%% used, %.0f%% of probes lost", 100*used, 100*lost)
	if used < 0.6 || lost > 0.1 {
		t.Error("want 60% of the link, and a tenth lost at most")
	}
	if l.slowdowns.ForLoss == 0 || l.slowdowns.ForDelay > 0 {
		t.Errorf("it %v", l.slowdowns)
	}
}

func TestATransferKeepsMovingOnABusyMachine(t *testing.T) {
	l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond}
	used := l.transfer(t, func(at time.Duration) time.Duration { return at / probeInterval % 3 * 20 * time.Millisecond })
	if rate := used * l.bytesPerSecond; rate < 0.9*minBytesPerSecond {
		t.Errorf("%.0f MB/s", rate/1e6)
	}
}

func TestJitterCostsATransferLittle(t *testing.T) {
	for _, rtt := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond} {
		for seed := range uint64(5) {
			l := &link{bytesPerSecond: 125e6, rtt: rtt}
			used := l.transfer(t, func(at time.Duration) time.Duration {
				random := rand.New(rand.NewPCG(seed, uint64(at/(3*probeInterval))))
				return time.Duration(random.ExpFloat64() * float64(8*time.Millisecond))
			})
			t.Logf("%v, seed %d: %.0f%% used", rtt, seed, 100*used)
			if used < 0.8 {
				t.Error("want 80% of the link")
			}
		}
	}
}

// stalls returns a [link.stalledFor] for a host that withholds a quarter of the first 30 s, and then a thirtieth.
func stalls(seed uint64, meanStall time.Duration) func() time.Duration {
	var mu sync.Mutex
	var from, until time.Time
	random, began := rand.New(rand.NewPCG(seed, 0)), sync.OnceValue(time.Now)
	about := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	return func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		if now := time.Now(); now.After(until) {
			meanRun := 29 * meanStall
			if now.Sub(began()) < 30*time.Second {
				meanRun = 3 * meanStall
			}
			from = now.Add(about(meanRun))
			until = from.Add(about(meanStall))
		}
		if time.Now().Before(from) {
			return 0
		}
		return time.Until(until)
	}
}

func TestASourceThatIsStalledCostsATransferLittle(t *testing.T) {
	for seed := range uint64(3) {
		l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond, stalledFor: stalls(seed, 20*time.Millisecond)}
		used := l.transfer(t, func(time.Duration) time.Duration { return 0 })
		t.Logf("seed %d: %.0f%% used", seed, 100*used)
		if used < 0.5 {
			t.Error("want half of the link")
		}
	}
}

func TestAWaitForTheWindowEndsWithItsContext(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		pacer := New(func() time.Duration { return 0 }, func() uint64 { return 0 })
		admit := func(bytes int) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return pacer.Admit(ctx, bytes)
		}
		arrived, err := admit(1 << 30)
		if err != nil {
			t.Fatalf("a request larger than the window: %v", err)
		}
		<-time.After(time.Minute) // past its spacing, so that only the window can hold the next one back
		if _, err := admit(1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a request beyond the window: %v", err)
		}
		arrived()
		if _, err := admit(1); err != nil {
			t.Fatalf("a request after the window has emptied: %v", err)
		}
	})
}

// The link drops a probe each second, however little it carries.
func TestLossesAtRandomDoNotStarveATransfer(t *testing.T) {
	l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond}
	used := l.transfer(t, func(at time.Duration) time.Duration {
		l.lostProbes.Store(uint64(at / time.Second))
		return 0
	})
	if used < 0.5 {
		t.Errorf("want half of the link, and got %.0f%%", 100*used)
	}
}

func TestATransferGivesWayOnALinkThatDropsAtLittleMoreThanItsLeastRate(t *testing.T) {
	for _, rate := range []float64{28e6, 32e6, 40e6} {
		l := &link{bytesPerSecond: rate, rtt: 200 * time.Millisecond, maxQueue: 12 * time.Millisecond}
		l.transfer(t, func(time.Duration) time.Duration { return 0 })
		if lost := float64(l.lostProbes.Load()) / float64(len(l.delays)); lost > 0.15 {
			t.Errorf("at %.0f MB/s, %.0f%% of probes were lost", rate/1e6, 100*lost)
		}
	}
}

func TestATransferStillHeedsItsOwnLossesAmongRandomOnes(t *testing.T) {
	l := &link{bytesPerSecond: 125e6, rtt: 200 * time.Millisecond, maxQueue: 3 * time.Millisecond}
	var random uint64
	used := l.transfer(t, func(at time.Duration) time.Duration {
		l.lostProbes.Add(uint64(at/time.Second) - random)
		random = uint64(at / time.Second)
		return 0
	})
	lost := float64(l.lostProbes.Load()-random) / float64(len(l.delays))
	t.Logf("%.0f%% used, %.0f%% of probes lost by that", 100*used, 100*lost)
	if used < 0.5 || lost > 0.2 {
		t.Error("want half of the link, and a fifth lost at most")
	}
}
