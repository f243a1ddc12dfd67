package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// impatiently sends 160 requests a second. Each client makes up to six attempts, and leaves each after half a second.
// It returns the share of the last second's requests whose first attempt was answered, and how many were refused.
func (w *world) impatiently(method, path string, length time.Duration) (firstTime float64, refusals int64) {
	const perSecond = 160
	var clients sync.WaitGroup
	var prompt, refused atomic.Int64
	for began := time.Now(); time.Since(began) < length; <-time.After(time.Second / perSecond) {
		isLast := time.Since(began) >= length-time.Second
		clients.Go(func() {
			for attempt := range 6 {
				client, leave := context.WithTimeout(context.Background(), 500*ms)
				resp := w.do(request(method, path, "").WithContext(client))
				answered := resp.StatusCode == http.StatusOK && client.Err() == nil
				if resp.Header.Get(headerError) == string(exchange.Overloaded) {
					refused.Add(1)
					<-client.Done()
				}
				leave()
				if answered {
					if attempt == 0 && isLast {
						prompt.Add(1)
					}
					return
				}
			}
		})
	}
	clients.Wait()
	return float64(prompt.Load()) / perSecond, refused.Load()
}

// The requests wait where no member sees them, and cost as much after their clients have left. The load is 80%.
func TestAStormOfRetriesEndsThoughNoMemberRefusesAnything(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		testkit.Bubble(t, func(t *testing.T) {
			w, idleAt := newWorld(t), time.Now().Add(2*time.Second) // It begins with a stall.
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				var wait time.Duration
				w.locked(func() {
					wait = max(time.Until(idleAt), 0) + 5*ms
					idleAt = time.Now().Add(wait)
				})
				if !notify.Sleep(ctx, wait) {
					return nil, ctx.Err()
				}
				return primaryAt("a", 1)(ctx, req)
			})
			if firstTime, _ := w.impatiently(method, "/", 40*time.Second); firstTime < 1 {
				t.Errorf("in the end, %.0f%% of %s requests are answered at their first attempt", 100*firstTime, method)
			}
		})
	}
}

func TestLongPollsThatTheirClientsLeaveAreNoOverload(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if req.URI == "/poll" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return primaryAt("a", 1)(ctx, req)
		})
		var other sync.WaitGroup
		defer other.Wait()
		other.Go(func() {
			for range 8 {
				w.do(request(http.MethodGet, "/", ""))
				<-time.After(2 * time.Second)
			}
		})
		if _, refusals := w.impatiently(http.MethodGet, "/poll", 12*time.Second); refusals > 0 {
			t.Errorf("%d polls were refused", refusals)
		}
	})
}

// Polls are left at 50 a second, at a service that is otherwise idle. Then a visitor asks for 20 files at once.
func TestPollsThatAreLeftGetNoOtherClientRefused(t *testing.T) {
	for _, deserters := range []int{1, 5, 200} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				if req.URI == "/poll" {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				notify.Sleep(ctx, 20*ms)
				return primaryAt("a", 1)(ctx, req)
			})
			var clients sync.WaitGroup
			for i := range 500 {
				clients.Go(func() {
					client, leave := context.WithTimeout(context.Background(), 200*ms)
					defer leave()
					poll := request(http.MethodGet, "/poll", "").WithContext(client)
					poll.RemoteAddr = fmt.Sprintf("198.51.100.%d:1", i%deserters)
					w.do(poll)
				})
				<-time.After(20 * ms)
			}
			var refusals atomic.Int64
			for range 20 {
				clients.Go(func() {
					if w.do(request(http.MethodGet, "/", "")).StatusCode != http.StatusOK {
						refusals.Add(1)
					}
				})
			}
			clients.Wait()
			if refusals.Load() > 0 {
				t.Errorf("beside %d clients that leave, %d files were refused", deserters, refusals.Load())
			}
		})
	}
}

// A service whose answers are always a little late has a storm of retries. After it, one client in twenty leaves.
func TestAFewClientsThatLeaveDoNotKeepAnOverloadGoing(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var reports, refusals atomic.Int64
		w := newWorld(t, func(cfg *Config) { cfg.Refusing = func(id.Service, id.Node) { reports.Add(1) } })
		answerAfter := func(wait time.Duration) {
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				if !notify.Sleep(ctx, wait) {
					return nil, ctx.Err()
				}
				return primaryAt("a", 1)(ctx, req)
			})
		}
		answerAfter(time.Second)
		if _, refused := w.impatiently(http.MethodGet, "/", 20*time.Second); refused == 0 || reports.Load() == 0 {
			t.Errorf("in the storm %d were refused, and the primary was told %d times", refused, reports.Load())
		}

		answerAfter(400 * ms)
		var clients sync.WaitGroup
		for i := range 4000 {
			clients.Go(func() {
				patience := time.Minute
				if i%100 < 5 {
					patience = 300 * ms
				}
				client, leave := context.WithTimeout(context.Background(), patience)
				defer leave()
				resp := w.do(request(http.MethodGet, "/", "").WithContext(client))
				if i >= 3000 && resp.Header.Get(headerError) == string(exchange.Overloaded) {
					refusals.Add(1)
				}
			})
			<-time.After(10 * ms)
		}
		clients.Wait()
		if refusals.Load() > 0 {
			t.Errorf("30 s after the storm, %d of 1000 requests were refused", refusals.Load())
		}
	})
}

func TestLongPollsInAnIdleAppAreNoQueue(t *testing.T) {
	mostlyPolls := []string{"/10ms", "/3s", "/8s", "/4s", "/7s", "/2s", "/9s", "/3s", "/6s", "/4s"}
	onlyLater := append(slices.Repeat([]string{"/10ms"}, 600), slices.Repeat(mostlyPolls, 240)...)
	for name, c := range map[string]struct {
		paths    []string
		patience time.Duration
		pressure exchange.Pressure
	}{
		"half are left":                {slices.Repeat(mostlyPolls, 300), 5 * time.Second, 0},
		"all are left, late":           {slices.Repeat([]string{"/1h"}, 3600), 10 * time.Second, 0},
		"another service uses the CPU": {onlyLater, time.Minute, highPressure},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				wait := testkit.Must(time.ParseDuration(req.URI[1:]))
				if !notify.Sleep(ctx, wait) {
					return nil, ctx.Err()
				}
				answer, err := primaryAt("a", 1)(ctx, req)
				answer.Timing.App, answer.Pressure = wait, c.pressure
				return answer, err
			})
			var clients sync.WaitGroup
			var refusals atomic.Int64
			for i, path := range c.paths {
				clients.Go(func() {
					client, leave := context.WithTimeout(t.Context(), c.patience)
					defer leave()
					r := request(http.MethodGet, path, "").WithContext(client)
					r.RemoteAddr = fmt.Sprintf("192.0.2.%d:1234", i%250)
					if w.do(r).Header.Get(headerError) == string(exchange.Overloaded) {
						refusals.Add(1)
					}
				})
				<-time.After(5 * ms)
			}
			clients.Wait()
			if refusals.Load() > 0 {
				t.Errorf("%s: %d requests were refused", name, refusals.Load())
			}
		})
	}
}
