package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

// crowd counts what became of the writes that were sent to a primary with room for 1,000 a second.
type crowd struct {
	*world
	running, forwarded, answered, counted atomic.Int64
	retryAfter                            sync.Map
	// method is POST unless it is set.
	method string
}

func newCrowd(t *testing.T) *crowd {
	const room, takes = 50, 50 * time.Millisecond
	c := new(crowd)
	c.world = newWorld(t, func(cfg *Config) {
		cfg.Observe = func(o Observation) {
			if o.Answered {
				c.counted.Add(1)
			}
		}
	})
	c.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		c.forwarded.Add(1)
		if c.running.Add(1) > room {
			c.running.Add(-1)
			<-time.After(takes)
			return nil, &exchange.Refused{Code: exchange.Overloaded}
		}
		defer c.running.Add(-1)
		<-time.After(takes)
		return primaryAt("a", 1)(ctx, req)
	})
	return c
}

func (c *crowd) offer(perSecond int, length time.Duration) (sent, forwarded, answered int64) {
	var clients sync.WaitGroup
	for began := time.Now(); time.Since(began) < length; <-time.After(time.Second / time.Duration(perSecond)) {
		sent++
		clients.Go(func() {
			if resp := c.do(request(cmp.Or(c.method, http.MethodPost), "/", "")); resp.StatusCode == http.StatusOK {
				c.answered.Add(1)
			} else {
				c.retryAfter.Store(resp.Header.Get("Retry-After"), true)
			}
		})
	}
	clients.Wait()
	return sent, c.forwarded.Swap(0), c.answered.Swap(0)
}

func TestTheExcessIsRefusedAtTheGatewayAndCountsAsNoDemand(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCrowd(t)
		sent, forwarded, answered := c.offer(3000, 3*time.Second)
		if answered < 2900 || forwarded > answered*5/4 || c.counted.Load() != answered {
			t.Errorf("of %d writes, %d were forwarded, %d answered and %d counted", sent, forwarded, answered, c.counted.Load())
		}
		for seconds := range c.retryAfter.Range {
			if seconds != "1" {
				t.Errorf("a write was told to retry after %s s", seconds)
			}
		}
		if sent, _, answered := c.offer(800, time.Second); answered != sent {
			t.Errorf("afterwards %d of %d were answered", answered, sent)
		}
	})
}

// Were all told the same, their retries would come back together, and add as much again to the excess.
func TestRefusedReadsAreToldToRetryOverAsManySecondsAsTheExcessIsLarge(t *testing.T) {
	for perSecond, want := range map[int][]string{3500: {"1", "2", "3"}, 12500: strings.Fields("1 10 2 3 4 5 6 7 8 9")} {
		testkit.Bubble(t, func(t *testing.T) {
			c := newCrowd(t)
			c.method = http.MethodGet
			c.offer(perSecond, 2*time.Second)
			c.retryAfter.Clear()
			sent, forwarded, answered := c.offer(perSecond, time.Second)
			if answered < 950 || forwarded > answered*5/4 {
				t.Errorf("of %d reads, %d were forwarded, and %d answered", sent, forwarded, answered)
			}
			var told []string
			for seconds := range c.retryAfter.Range {
				told = append(told, seconds.(string))
			}
			slices.Sort(told)
			if !slices.Equal(told, want) {
				t.Errorf("at %d a second, they were told to retry after %v s", perSecond, told)
			}
		})
	}
}

// The member queues all that it is sent, and refuses only what has waited for a quarter of a second.
func TestAWindowThatBeginsAsLongAsTheQueueSoonKeepsItShort(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c, began, app := newCrowd(t), time.Now(), make(chan struct{}, 1)
		var late atomic.Int64
		c.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			arrived := time.Now()
			select {
			case app <- struct{}{}:
			case <-time.After(max(250*ms, time.Until(began.Add(time.Second)))):
				if time.Since(began) > 2*time.Second {
					late.Add(1)
				}
				return nil, &exchange.Refused{Code: exchange.Overloaded}
			}
			<-time.After(ms)
			<-app
			answer, err := primaryAt("a", 1)(ctx, req)
			answer.Timing.Queue = time.Since(arrived)
			return answer, err
		})
		if _, _, answered := c.offer(4000, 3*time.Second); answered < 2900 || late.Load() > 0 {
			t.Errorf("%d were answered, and the member still refused %d a second after its first refusal", answered, late.Load())
		}
	})
}

// It may be a relay's, or a thin link's. No window would shorten it.
func TestADelayThatNothingExplainsGetsNobodyRefused(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCrowd(t)
		for _, takes := range []time.Duration{10 * ms, time.Second} {
			c.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				<-time.After(takes)
				return primaryAt("a", 1)(ctx, req)
			})
			began := time.Now()
			if sent, _, answered := c.offer(500, 3*time.Second); answered < sent || time.Since(began) > 3*time.Second+takes {
				t.Errorf("%d of %d were answered, in %v", answered, sent, time.Since(began))
			}
		}
	})
}

// On a busy node a commit takes far longer than usual, however few writes wait for it.
func TestASlowCommitDoesNotKeepAnOverloadOfWritesGoing(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCrowd(t)
		commitIn := func(commit time.Duration) {
			c.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				<-time.After(commit)
				answer, err := primaryAt("a", 1)(ctx, req)
				answer.Timing.Commit, answer.Pressure = commit, highPressure
				return answer, err
			})
		}
		commitIn(20 * ms)
		c.offer(300, 4*time.Second)
		c.set("a", failing(&exchange.Refused{Code: exchange.Overloaded}))
		c.offer(300, 20*ms)
		commitIn(190 * ms)
		c.offer(300, 3*time.Second)
		if sent, _, answered := c.offer(300, 3*time.Second); answered < sent {
			t.Errorf("%d of %d were answered", answered, sent)
		}
	})
}

// Reads and writes queue for the same 16 workers inside the app, which so answers 400 a second. If each kind's window
// took the other's queue for the app's own time, both would keep growing.
func TestReadsAndWritesThatShareAnAppKeepItsQueueShort(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, workers := newWorld(t), make(chan struct{}, 16)
		lanes := map[bool]chan struct{}{false: make(chan struct{}, 96), true: make(chan struct{}, 96)}
		var longest time.Duration
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			queued := time.Now()
			select {
			case lanes[req.Write] <- struct{}{}:
				defer func() { <-lanes[req.Write] }()
			case <-time.After(250 * ms):
				return nil, &exchange.Refused{Code: exchange.Overloaded}
			}
			arrived := time.Now()
			workers <- struct{}{}
			<-time.After(40 * ms)
			<-workers
			answer, err := primaryAt("a", 1)(ctx, req)
			answer.Timing.Queue, answer.Timing.App = arrived.Sub(queued), time.Since(arrived)
			w.locked(func() { longest = max(longest, answer.Timing.App) })
			return answer, err
		})
		var clients sync.WaitGroup
		defer clients.Wait()
		offer := func(perSecond int, length time.Duration) {
			for i := range perSecond * int(length/time.Second) {
				method := http.MethodGet
				if i%5 == 0 {
					method = http.MethodPost
				}
				clients.Go(func() {
					client, leave := context.WithTimeout(t.Context(), time.Duration(300+i%7*300)*ms)
					defer leave()
					w.do(request(method, "/", "").WithContext(client))
				})
				<-time.After(time.Second / time.Duration(perSecond))
			}
		}
		offer(320, 4*time.Second)
		offer(1200, 6*time.Second)
		w.locked(func() { longest = 0 })
		offer(1200, 3*time.Second)
		clients.Wait()
		if longest > 300*ms {
			t.Errorf("a request was in the app for %v", longest)
		}
	})
}

// Each client sends again as soon as it is answered or refused. All of them together are 400 ms of the app's work.
func TestClientsThatRetryAtOnceDoNotKeepAnOverloadGoing(t *testing.T) {
	t.Run("alone", func(t *testing.T) { retryAtOnce(t, 0) })
	t.Run("beside one that keeps leaving", func(t *testing.T) { retryAtOnce(t, 1) })
}

func retryAtOnce(t *testing.T, leavers int) {
	testkit.Bubble(t, func(t *testing.T) {
		w, app, began := newWorld(t), make(chan struct{}, 1), time.Now()
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			arrived := time.Now()
			if arrived.Sub(began) < 300*ms {
				return nil, &exchange.Refused{Code: exchange.Overloaded}
			}
			app <- struct{}{}
			<-time.After(4 * ms)
			<-app
			answer, err := primaryAt("a", 1)(ctx, req)
			answer.Timing.Queue = time.Since(arrived) - 4*ms
			return answer, err
		})
		var clients sync.WaitGroup
		var late atomic.Int64
		for range 100 {
			clients.Go(func() {
				for time.Since(began) < 10*time.Second {
					status := w.do(request(http.MethodPost, "/", "")).StatusCode
					if status != http.StatusOK && time.Since(began) > 4*time.Second {
						late.Add(1)
					}
				}
			})
		}
		for range leavers {
			clients.Go(func() {
				for ; time.Since(began) < 10*time.Second; <-time.After(time.Second) {
					client, leave := context.WithTimeout(t.Context(), ms)
					w.do(request(http.MethodPost, "/", "").WithContext(client))
					leave()
				}
			})
		}
		clients.Wait()
		if late.Load() > 0 {
			t.Errorf("%d were refused after four seconds", late.Load())
		}
	})
}

func TestAWriteThatIsStillWaitingIsCancelledSoonAfterItsClientLeaves(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, began := newWorld(t), time.Now()
		client, hangUp := context.WithTimeout(t.Context(), time.Second)
		defer hangUp()
		w.set("a", func(ctx context.Context, _ *exchange.Request) (*exchange.Answer, error) {
			<-ctx.Done()
			return nil, &exchange.Refused{Code: exchange.Overloaded}
		})
		w.do(request(http.MethodPost, "/", "").WithContext(client))
		if took := time.Since(began); took != time.Second+hangUpGrace || w.path() != "a" {
			t.Errorf("the write was given up after %v", took)
		}
		if w.services["shop"].writes.window.IsOn() {
			t.Error("a client that left was taken for an overload")
		}
	})
}

func TestAWindowThatOneClientsPollsHaveFilledKeepsNobodyElseOut(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(*Config) {})
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			switch req.URI {
			case "/":
				return primaryAt("a", 1)(ctx, req)
			case "/poll":
				<-time.After(10 * time.Second)
			}
			return nil, &exchange.Refused{Code: exchange.Overloaded}
		})
		var polls sync.WaitGroup
		defer polls.Wait()
		for range 128 {
			polls.Go(func() { w.do(postFrom("192.0.2.66", "/poll")) })
		}
		<-time.After(time.Second)
		for range 4 {
			w.do(postFrom("192.0.2.66", "/refused"))
		}
		for range 20 {
			for range 200 { // These take any room that the window gains.
				polls.Go(func() { w.do(postFrom("192.0.2.66", "/poll")) })
			}
			<-time.After(ms)
			expect(t, w.do(postFrom("192.0.2.66", "/")), http.StatusServiceUnavailable, exchange.Overloaded)
			if w.Refuse(nil, postFrom("192.0.2.1", "/")) != nil {
				t.Fatal("another client was refused below the server")
			}
			expect(t, w.do(postFrom("192.0.2.1", "/")), http.StatusOK, "")
		}
	})
}

func TestOneClientsFloodOfASmallAppKeepsNobodyElseOut(t *testing.T) {
	besideAFlood(t, func(t *testing.T, w *world) {
		const sent = 10
		answered := 0
		for range sent {
			<-time.After(ms / 3)
			if w.do(postFrom("192.0.2.1", "/")).StatusCode == http.StatusOK {
				answered++
			}
		}
		if answered < sent {
			t.Errorf("%d of the other client's %d writes were answered", answered, sent)
		}
	})
}

func TestOneClientsFloodGetsNoneOfAnothersRequestsRefused(t *testing.T) {
	besideAFlood(t, func(t *testing.T, w *world) {
		const sent = 256 // at two fifths of the app's pace
		var writes sync.WaitGroup
		var refused atomic.Int32
		for range sent {
			<-time.After(time.Second / 64)
			writes.Go(func() {
				if w.do(postFrom("192.0.2.1", "/")).StatusCode != http.StatusOK {
					refused.Add(1)
				}
			})
		}
		writes.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d of the other client's %d writes were refused", refused.Load(), sent)
		}
	})
}

// besideAFlood runs a test while one client sends 1,000 writes a second to an app that answers 160.
func besideAFlood(t *testing.T, test func(*testing.T, *world)) {
	testkit.Bubble(t, func(t *testing.T) {
		w, room := newWorld(t), make(chan struct{}, 16)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			select {
			case room <- struct{}{}:
				defer func() { <-room }()
			case <-time.After(250 * ms):
				return nil, &exchange.Refused{Code: exchange.Overloaded}
			}
			<-time.After(100 * ms)
			return primaryAt("a", 1)(ctx, req)
		})
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() {
			for began := time.Now(); time.Since(began) < 8*time.Second; <-time.After(ms) {
				flood.Go(func() { w.do(postFrom("192.0.2.66", "/")) })
			}
		})
		<-time.After(3 * time.Second)
		test(t, w)
	})
}

func TestOneClientsPollsLeaveRoomForOthersRequests(t *testing.T) {
	const polls = 100
	for name, limit := range map[string]func(*Config){
		"the service's requests": func(cfg *Config) { cfg.MaxRequests = polls },
		"the node's requests":    func(cfg *Config) { cfg.MaxNodeRequests = polls },
		"the service's bodies":   func(cfg *Config) { cfg.MaxBufferedBytes = polls },
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w := newWorld(t, limit)
				w.svc.Spec.Limits.BodyBytes = 1
				w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
					if req.URI == "/poll" {
						<-time.After(10 * time.Second)
					}
					return primaryAt("a", 1)(ctx, req)
				})
				var waiting sync.WaitGroup
				defer waiting.Wait()
				for range polls {
					waiting.Go(func() { w.do(postFrom("192.0.2.66", "/poll")) })
				}
				<-time.After(time.Second)
				expect(t, w.do(postFrom("192.0.2.66", "/")), http.StatusServiceUnavailable, exchange.Overloaded)
				expect(t, w.do(postFrom("192.0.2.1", "/")), http.StatusOK, "")
			})
		})
	}
}

func postFrom(address, path string) *http.Request {
	r := request(http.MethodPost, path, "x")
	r.RemoteAddr = address + ":1234"
	return r
}

// The app can do four times what it is asked, but for its first one and a half seconds only two fifths.
func TestAnOutagesBacklogIsNotRefusedBecauseTheAppBeginsCold(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 4500 * ms} {
		testkit.Bubble(t, func(t *testing.T) {
			c, downAt := newCrowd(t), time.Now().Add(4*time.Second)
			upAt, idleAt := downAt.Add(outage), time.Now()
			c.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				arrived := time.Now()
				if arrived.After(downAt) && arrived.Before(upAt) {
					<-time.After(min(time.Until(upAt), req.MaxWait))
					return nil, &exchange.Refused{Code: exchange.Starting}
				}
				var queue time.Duration
				c.locked(func() {
					queue = max(time.Until(idleAt), 0) + 1250*time.Microsecond
					if age := arrived.Add(queue).Sub(upAt); age > 0 && age < 1500*ms {
						queue += 11250 * time.Microsecond
					}
					idleAt = arrived.Add(queue)
				})
				<-time.After(queue + 10*ms)
				answer, err := primaryAt("a", 1)(ctx, req)
				answer.Timing.Queue = queue
				return answer, err
			})
			if sent, _, answered := c.offer(200, 8*time.Second+outage); answered < sent {
				t.Errorf("after an outage of %v, %d of %d were answered", outage, answered, sent)
			}
		})
	}
}
