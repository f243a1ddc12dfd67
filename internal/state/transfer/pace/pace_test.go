package pace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	requestBytes  = 256 << 10
	probeInterval = 100 * time.Millisecond
)

// link serves what it is sent strictly in order, on the test's virtual clock.
type link struct {
	bytesPerSecond float64
	rtt            time.Duration

	mu     sync.Mutex
	freeAt time.Time
	delays []time.Duration // of the probes that have come back
}

func (l *link) carry(bytes int) (queued time.Duration) {
	<-time.After(l.rtt / 2)
	l.mu.Lock()
	queued = max(time.Until(l.freeAt), 0)
	sent := queued + time.Duration(float64(bytes)/l.bytesPerSecond*float64(time.Second))
	l.freeAt = time.Now().Add(sent)
	l.mu.Unlock()
	<-time.After(sent + l.rtt/2)
	return queued
}

func (l *link) sendProbe() {
	delay := l.carry(0)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.delays = append(l.delays, delay)
}

func (l *link) latestRTT() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rtt + slices.Min(l.delays[len(l.delays)-2:])
}

func TestATransferFillsTheLinkAndNotItsQueue(t *testing.T) {
	const length = 70 * time.Second
	for _, c := range []struct {
		mbit float64
		rtt  time.Duration
	}{{1000, 200 * time.Millisecond}, {1000, 20 * time.Millisecond}, {400, 100 * time.Millisecond}} {
		t.Run(fmt.Sprint(c.mbit, "Mbit-", c.rtt), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := &link{bytesPerSecond: c.mbit * 1e6 / 8, rtt: c.rtt, delays: []time.Duration{0, 0}}
				ctx, cancel := context.WithTimeout(t.Context(), length)
				defer cancel()
				var running sync.WaitGroup
				running.Go(func() {
					for tick := time.Tick(probeInterval); ctx.Err() == nil; <-tick {
						running.Go(l.sendProbe)
					}
				})
				pacer, sent := New(l.latestRTT), 0.0
				for ; ctx.Err() == nil; sent += requestBytes {
					if arrived, err := pacer.Admit(ctx, requestBytes); err == nil {
						running.Go(func() { l.carry(requestBytes); arrived() })
					}
				}
				running.Wait()

				slices.Sort(l.delays)
				used, delay := sent/l.bytesPerSecond/length.Seconds(), l.delays[len(l.delays)*98/100]
				t.Logf("%.0f%% of the link; probes queued for %v at p98, %v at most", 100*used, delay, slices.Max(l.delays))
				if used < 0.9 || delay > 10*time.Millisecond {
					t.Error("want 90% of the link, and at most 10 ms at p98")
				}
			})
		})
	}
}

func TestAWaitForTheWindowEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(func() time.Duration { return 0 })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		arrived, err := pacer.Admit(ctx, 2*firstWindowBytes)
		if err != nil {
			t.Fatalf("a request larger than the window: %v", err)
		}
		if _, err := pacer.Admit(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a request beyond the window: %v", err)
		}
		arrived()
		if _, err := pacer.Admit(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	})
}
