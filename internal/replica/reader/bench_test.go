package reader

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/test/images"
)

// market drives Quaystall as a primary would, less the encoder, the ledger and
// the log: writes share a gate, which a cut shuts every 2 ms.
type market struct {
	*rig
	gate      sync.RWMutex
	committed atomic.Uint64
	cuts      samples
	stopped   atomic.Bool
	clients   sync.WaitGroup
}

func openMarket(b *testing.B, kind spec.Readers) *market {
	m := &market{rig: newRig(b, imageOf(b, images.Quaystall, "serve"), kind)}
	m.repeat(1, 2*time.Millisecond, func() {
		m.gate.Lock()
		defer m.gate.Unlock()
		defer m.cuts.add(time.Now())
		m.committed.Store(uint64(m.commit(true)))
	})
	m.repeat(1, time.Second, func() {
		if _, err := m.volume.Checkpoint(); err != nil {
			b.Error(err)
		}
	})
	return m
}

// repeat runs clients, each calling f at an interval, or at once if that is zero or it is late.
func (m *market) repeat(clients int, interval time.Duration, f func()) {
	for range clients {
		m.clients.Go(func() {
			for due := time.Now().Add(rand.N(interval + 1)); !m.stopped.Load(); due = due.Add(interval) {
				time.Sleep(time.Until(due))
				f()
			}
		})
	}
}

func (m *market) stop(b *testing.B) {
	b.StopTimer()
	m.stopped.Store(true)
	m.clients.Wait()
	stats := m.mount.Stats()
	m.cuts.report(b, "cut")
	b.ReportMetric(float64(stats.Passes)/float64(stats.Cuts), "passes/cut")
	b.ReportMetric(100*float64(stats.Freezes)/float64(stats.Cuts), "%frozen")
}

func anyStall() string { return fmt.Sprint("/stalls/", 1+rand.IntN(10_000)) }

func (m *market) book() {
	m.gate.RLock()
	defer m.gate.RUnlock()
	body := fmt.Sprintf(`{"customer": "%x", "reference": "%x"}`, rand.Uint64(), rand.Uint64())
	if _, err := m.ask(http.MethodPost, anyStall()+"/bookings", body); err != nil {
		m.t.Error(err)
	}
}

type samples struct {
	mu    sync.Mutex
	times []time.Duration
}

func (s *samples) add(began time.Time) {
	took := time.Since(began)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.times = append(s.times, took)
}

func (s *samples) report(b *testing.B, name string) {
	slices.Sort(s.times)
	if len(s.times) > 0 {
		b.ReportMetric(float64(s.times[len(s.times)/2].Microseconds()), name+"-p50-µs")
		b.ReportMetric(float64(s.times[len(s.times)*99/100].Microseconds()), name+"-p99-µs")
	}
}

// BenchmarkCapture measures the most bookings a second, with locks left to the
// kernel (snapshot) or served by the mount (live), and with reads on the primary.
func BenchmarkCapture(b *testing.B) {
	for _, kind := range []spec.Readers{spec.ReadersSnapshot, spec.ReadersLive} {
		for _, readsPerSecond := range []int{0, 4800} {
			b.Run(fmt.Sprintf("%s/reads=%d", kind, readsPerSecond), func(b *testing.B) {
				m := openMarket(b, kind)
				m.repeat(readsPerSecond/200, 5*time.Millisecond, func() { _, _ = m.ask(http.MethodGet, anyStall(), "") })
				booked := make(chan struct{}, 1<<10)
				m.repeat(8, 0, func() {
					m.book()
					booked <- struct{}{}
				})
				for b.Loop() {
					<-booked
				}
				m.stop(b)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			})
		}
	}
}

// BenchmarkReads measures 4,800 reads a second beside 1,200 writes. A fresh read
// needs the newest version, and gives up if it would wait for over 20 ms.
func BenchmarkReads(b *testing.B) {
	for _, kind := range []spec.Readers{spec.ReadersSnapshot, spec.ReadersLive} {
		for _, freshPercent := range []int{0, 10, 100} {
			b.Run(fmt.Sprintf("%s/fresh=%d", kind, freshPercent), func(b *testing.B) {
				m := openMarket(b, kind)
				if _, _, err := m.read(anyStall(), 0, patience); err != nil {
					b.Fatal(err)
				}
				var reads, writes samples
				m.repeat(12, 10*time.Millisecond, func() {
					defer writes.add(time.Now())
					m.book()
				})
				done := make(chan struct{}, 1<<16)
				m.repeat(48, 10*time.Millisecond, func() {
					began, atLeast := time.Now(), id.Version(0)
					if rand.IntN(100) < freshPercent {
						atLeast = id.Version(m.committed.Load())
					}
					if _, _, err := m.read(anyStall(), atLeast, 20*time.Millisecond); err == nil {
						reads.add(began)
					}
					done <- struct{}{}
				})
				for b.Loop() {
					<-done
				}
				m.stop(b)
				stats := m.Stats()
				reads.report(b, "read")
				writes.report(b, "write")
				b.ReportMetric(100*float64(stats.Served)/float64(stats.Served+stats.Refused), "%served")
				b.ReportMetric(float64(stats.Starts), "starts")
				b.ReportMetric(float64(time.Duration(m.schedule.advance).Microseconds()), "advance-µs")
			})
		}
	}
}

// BenchmarkPrimaryRestart measures 2,400 reads a second while the primary's app is
// restarted every second, as it is by a failover or a move. A tenth need the newest
// version. Each will wait for 20 ms, and after that would go to the primary.
func BenchmarkPrimaryRestart(b *testing.B) {
	m := openMarket(b, spec.ReadersLive)
	m.repeat(6, 10*time.Millisecond, m.book)
	for range 20_000 { // which fills the reader's cache
		if _, _, err := m.read(anyStall(), id.Version(m.committed.Load()), patience); err != nil {
			b.Fatal(err)
		}
	}
	var reads samples
	var refused, slow atomic.Int64
	m.repeat(24, 10*time.Millisecond, func() {
		began, atLeast := time.Now(), id.Version(0)
		if rand.IntN(10) == 0 {
			atLeast = id.Version(m.committed.Load())
		}
		if _, _, err := m.read(anyStall(), atLeast, 20*time.Millisecond); err != nil {
			refused.Add(1)
			return
		}
		reads.add(began)
		if time.Since(began) > 10*time.Millisecond {
			slow.Add(1)
		}
	})
	for b.Loop() {
		m.gate.Lock()
		check(b, m.primary.Kill())
		m.startPrimary()
		m.gate.Unlock()
		time.Sleep(time.Second)
	}
	m.stop(b)
	reads.report(b, "read")
	b.ReportMetric(float64(refused.Load())/float64(b.N), "refused/restart")
	b.ReportMetric(float64(slow.Load())/float64(b.N), "slow/restart")
}
