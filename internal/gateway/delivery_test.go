package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// These tests run on synctest's clock, where sleeping takes no time and all
// durations are exact.

const ms = time.Millisecond

func refusing(code exchange.Code) memberFunc {
	return failing(&exchange.Refused{Code: code, Version: 40})
}

func TestOutcomes(t *testing.T) {
	ok, unknown := primaryAt("a", 50), failing(&exchange.Unknown{Reason: "deposed"})
	final := func(code exchange.Code) memberFunc { return failing(&exchange.Final{Code: code}) }
	hang := func(ctx context.Context, _ *exchange.Request) (*exchange.Answer, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	slow := func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		time.Sleep(DefaultDeadline + 5*time.Second)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return ok(ctx, req)
	}
	staleAfter := func(pause time.Duration) memberFunc {
		return func(context.Context, *exchange.Request) (*exchange.Answer, error) {
			time.Sleep(pause)
			return nil, &exchange.Refused{Code: exchange.StaleKey}
		}
	}
	atWork := failing(&exchange.Refused{Code: exchange.StaleKey, Reason: exchange.StillAtWork})
	ahead := failing(&exchange.Refused{Code: exchange.StaleKey, Reason: exchange.KeyAhead, Version: 40})
	switching := func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		return &exchange.Answer{Status: 101}, nil
	}
	for name, test := range map[string]struct {
		method, key string
		member      memberFunc
		status      int
		code        exchange.Code
		keys        int // how many different ones the member saw
	}{
		"refused, then served":       {"POST", "", inTurn(refusing(exchange.Starting), refusing(exchange.NoQuorum), ok), 200, "", 1},
		"unknown, then served":       {"POST", "", inTurn(unknown, ok), 200, "", 1},
		"always refused":             {"POST", "", refusing(exchange.NotPrimary), 503, codeUnavailable, 1},
		"unknown, then refused":      {"POST", "", inTurn(unknown, refusing(exchange.NotPrimary)), 504, codeOutcomeUnknown, 1},
		"untyped error":              {"POST", "k", inTurn(failing(errors.New("?")), refusing(exchange.Starting)), 504, codeOutcomeUnknown, 1},
		"overloaded":                 {"POST", "", refusing(exchange.Overloaded), 503, exchange.Overloaded, 1},
		"overloaded, then room":      {"POST", "", inTurn(refusing(exchange.Overloaded), ok), 200, "", 1},
		"unknown, then overloaded":   {"POST", "", inTurn(unknown, refusing(exchange.Overloaded)), 504, codeOutcomeUnknown, 1},
		"deleted":                    {"POST", "", refusing(exchange.Deleted), 404, codeUnknownService, 1},
		"unknown, then deleted":      {"POST", "", inTurn(unknown, refusing(exchange.Deleted)), 504, codeOutcomeUnknown, 1},
		"own key is stale":           {"POST", "", inTurn(refusing(exchange.StaleKey), ok), 200, "", 2},
		"unknown, then stale":        {"POST", "", inTurn(unknown, refusing(exchange.StaleKey), ok), 200, "", 2},
		"unknown, much later stale":  {"POST", "", inTurn(unknown, staleAfter(exchange.KeepOwnKeys/2+time.Second), ok), 409, exchange.InDoubt, 1},
		"client's own key is stale":  {"POST", exchange.OwnKey(2, 1), inTurn(refusing(exchange.StaleKey), ok), 409, exchange.InDoubt, 1},
		"stale, and still at work":   {"POST", exchange.OwnKey(2, 1), atWork, 409, exchange.NoAnswer, 1},
		"unknown, then ahead":        {"POST", "", inTurn(unknown, ahead, ok), 504, codeOutcomeUnknown, 1},
		"client's own key is ahead":  {"POST", exchange.OwnKey(2, 99), inTurn(ahead, ok), 503, codeUnavailable, 1},
		"answer gone":                {"POST", "k", final(exchange.AnswerGone), 409, exchange.AnswerGone, 1},
		"key reused":                 {"POST", "k", final(exchange.KeyReused), 422, exchange.KeyReused, 1},
		"write outlasts deadline":    {"POST", "", slow, 200, "", 1},
		"write hangs":                {"POST", "", hang, 504, codeOutcomeUnknown, 1},
		"write switches protocols":   {"POST", "", switching, 409, exchange.AnswerGone, 1},
		"read hangs":                 {"GET", "", hang, 503, codeUnavailable, 0},
		"read fails once":            {"GET", "k", inTurn(unknown, ok), 200, "", 0},
		"read fails again and again": {"GET", "", inTurn(unknown, unknown, unknown, ok), 503, codeUnavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				w.set("a", test.member)
				p := expect(t, w.do(request(test.method, "/", "body", headerKey, test.key)), test.status, test.code)
				synctest.Wait() // for probes that were abandoned
				var keys []string
				for _, a := range w.attempts {
					if a.req.Key != "" && a.req.Key == a.req.Header.Get(headerKey) {
						keys = slices.Compact(append(keys, a.req.Key))
					}
				}
				if len(keys) != test.keys || test.key != "" && len(keys) > 0 && keys[0] != test.key {
					t.Fatalf("the member saw the keys %q", keys)
				}
				if test.status == 504 && p.Key != keys[0] {
					t.Errorf("the answer names the key %q, not %q", p.Key, keys[0])
				}
				if len(keys) == 2 {
					if incarnation, version, _ := exchange.ParseOwnKey(keys[1]); incarnation != 2 || version != 40 {
						t.Errorf("the second key is %q", keys[1])
					}
				}
			})
		})
	}
}

// after plays a member that takes some time.
func after(pause time.Duration, member memberFunc) memberFunc {
	return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if !notify.Sleep(ctx, pause) {
			return nil, &exchange.Unknown{Reason: ctx.Err().Error()}
		}
		return member(ctx, req)
	}
}

var movedToB = failing(&exchange.Refused{Code: exchange.NotPrimary, Primary: "b"})

func TestAnOldLongPollIsRunAgain(t *testing.T) {
	const poll, bound = 25 * time.Second, DefaultDeadline + 30*time.Second
	ok, starting := primaryAt("b", 1), after(holdFor, refusing(exchange.Starting))
	for name, test := range map[string]struct {
		method string
		a, b   memberFunc
		status int
		within time.Duration
	}{
		"at a move":                   {"GET", after(21*time.Second, movedToB), after(poll, ok), 200, bound},
		"once the app has started":    {"GET", after(19*time.Second, movedToB), inTurn(starting, starting, starting, after(poll, ok)), 200, bound},
		"after a failure":             {"GET", inTurn(after(21*time.Second, failing(&exchange.Unknown{})), movedToB), after(poll, ok), 200, bound},
		"after a reader held it":      {"GET", inTurn(after(21*time.Second, refusing(exchange.Endless)), ok), nil, 200, bound},
		"but not beyond the bound":    {"GET", after(29*time.Second, movedToB), after(time.Hour, ok), 503, bound},
		"however often it moves":      {"GET", after(21*time.Second, movedToB), after(21*time.Second, refusing(exchange.Starting)), 503, bound},
		"and an outage is not a poll": {"GET", starting, starting, 503, DefaultDeadline + 2*holdFor},
		"nor is a write":              {"POST", after(21*time.Second, movedToB), ok, 503, 21 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w, began := newWorld(t), time.Now()
				w.set("a", test.a)
				w.set("b", test.b)
				if status := w.do(request(test.method, "/", "")).StatusCode; status != test.status || time.Since(began) > test.within {
					t.Errorf("got %d after %v", status, time.Since(began))
				}
				synctest.Wait() // for probes that were abandoned
			})
		})
	}
}

func TestALongPollThatIsMovedLateHasTimeToRunAgain(t *testing.T) {
	if testkit.KnownBug(t, "got 503") {
		return
	}
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.set("a", after(27*time.Second, movedToB))
		w.set("b", after(28*time.Second, primaryAt("b", 1)))
		expect(t, w.do(request("GET", "/", "")), 200, "")
	})
}

func TestALargeBodyCrossesANarrowLinkWhileItsBytesMove(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const bytesPerSecond = 100 << 10
		w := newWorld(t)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			for left := req.Body.Len(); left > 0; left -= bytesPerSecond {
				if !notify.Sleep(ctx, time.Second) {
					return nil, &exchange.Unknown{Reason: ctx.Err().Error()}
				} else if progress := notify.Progress(ctx); progress != nil {
					progress()
				}
			}
			return primaryAt("a", 1)(ctx, req)
		})
		expect(t, w.do(request("POST", "/", strings.Repeat("x", 60*bytesPerSecond))), 200, "")
	})
}

func TestHangingUpCancelsOnlyReads(t *testing.T) {
	for method, want := range map[string]error{"POST": nil, "GET": context.Canceled} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			client, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				hangUp()
				if !errors.Is(ctx.Err(), want) {
					t.Errorf("%s: the attempt's context has error %v", method, ctx.Err())
				}
				return primaryAt("a", 1)(ctx, req)
			})
			w.do(request(method, "/", "").WithContext(client))
		})
	}
}

func TestHintsAreFollowedAndRemembered(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		write := func(wantPath string) {
			t.Helper()
			expect(t, w.do(request("POST", "/", "")), 200, "")
			if got := w.path(); got != wantPath {
				t.Errorf("the write went to %q, want %q", got, wantPath)
			}
		}
		w.set("a", failing(&exchange.Refused{Code: exchange.NotPrimary, Primary: "d", Members: []id.Node{"d", "self"}}))
		w.set("d", primaryAt("d", 1))
		write("a d")
		write("d")

		// The catalog knows nothing of the member that takes over.
		w.set("self", primaryAt("self", 2))
		w.down = map[id.Node]bool{"a": true, "b": true, "c": true, "d": true}
		write("self")

		w.set("e", primaryAt("e", 3))
		w.svc.Primary = "e"
		write("e")
	})
}

func TestWriteDoesNotCrossIntoANewIncarnation(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
			w.locked(func() { w.svc.ID.Incarnation++ })
			return nil, &exchange.Unknown{}
		})
		expect(t, w.do(request("POST", "/", "")), 504, codeOutcomeUnknown)
		if got := w.path(); got != "a" {
			t.Errorf("the write went to %q", got)
		}
	})
}

// electing plays a member that learns at a given time that b is the primary, and
// until then holds requests for as long as they allow.
func electing(node id.Node, elected time.Time) memberFunc {
	return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		time.Sleep(min(time.Until(elected), req.MaxWait))
		switch {
		case time.Now().Before(elected):
			return nil, &exchange.Refused{Code: exchange.NotPrimary, Primary: "a"}
		case node != "b":
			return nil, &exchange.Refused{Code: exchange.NotPrimary, Primary: "b"}
		default:
			return primaryAt("b", 2)(ctx, req)
		}
	}
}

// offer sends 2,000 writes a second for a while, and returns when each was answered.
func offer(t *testing.T, w *world, span time.Duration) (answered []time.Time) {
	var wg sync.WaitGroup
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(ms / 2) {
		wg.Go(func() {
			if resp := w.do(request("POST", "/", "")); resp.StatusCode != 200 {
				t.Errorf("a write got %d", resp.StatusCode)
			}
			w.locked(func() { answered = append(answered, time.Now()) })
		})
	}
	wg.Wait()
	return answered
}

func TestFailoverWastesNoTimeAndRaisesNoStorm(t *testing.T) {
	const rtt = 220 * ms
	for _, election := range []time.Duration{100 * ms, 400 * ms, 700 * ms, 3 * time.Second} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.rtt = map[id.Node]time.Duration{"a": rtt, "b": rtt, "c": rtt - 10*ms}
			w.down["a"] = true
			elected := time.Now().Add(election)
			w.set("b", electing("b", elected))
			w.set("c", electing("c", elected))
			answered := offer(t, w, election)

			first, last := answered[0].Sub(elected), answered[len(answered)-1].Sub(elected)
			extra := len(w.attempts) - len(answered)
			t.Logf("election at %v: %d writes answered from %v to %v later, with %d extra attempts", election, len(answered), first, last, extra)
			if first > rtt/2+probeInterval || last > rtt/2+rtt+probeInterval {
				t.Error("writes waited for more than the news and one more round trip")
			}
			if extra > 2*int((election+rtt)/probeInterval+1) {
				t.Error("more than the probes were sent in vain")
			}
		})
	}
}

func TestSlowStartRaisesNoStorm(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		ready := time.Now().Add(3 * time.Second)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if time.Now().Before(ready) {
				return nil, &exchange.Refused{Code: exchange.Starting}
			}
			return primaryAt("a", 1)(ctx, req)
		})
		answered := offer(t, w, 3*time.Second)
		if extra, late := len(w.attempts)-len(answered), answered[len(answered)-1].Sub(ready); extra > 70 || late > 2*probeInterval {
			t.Errorf("%d extra attempts, and the last write was answered %v after the start", extra, late)
		}
	})
}

func TestARequestThatAStartingPrimaryHoldsRarelyLooksElsewhere(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		ready := time.Now().Add(10 * time.Second)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			time.Sleep(min(req.MaxWait, time.Until(ready)))
			if time.Now().Before(ready) {
				return nil, &exchange.Refused{Code: exchange.Starting}
			}
			return primaryAt("a", 1)(ctx, req)
		})
		answer := w.do(request("POST", "/", "body"))
		if late := time.Since(ready); answer.StatusCode != 200 || late > 0 || w.lookups > 150 {
			t.Errorf("status %d came %v after the start, and took %d looks", answer.StatusCode, late, w.lookups)
		}
	})
}

func TestLoneWriteAsksAllMembersAtOnce(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.rtt = map[id.Node]time.Duration{"b": 220 * ms, "c": 210 * ms}
		w.down["a"] = true
		elected := time.Now().Add(300 * ms)
		w.set("b", electing("b", elected))
		w.set("c", electing("c", elected))
		expect(t, w.do(request("POST", "/", "body")), 200, "")
		if late := time.Since(elected); late != 110*ms {
			t.Errorf("answered %v after the election, want the one-way trip", late)
		}
	})
}

func TestACutOffNodeLetsGoOfTheWritesThatItWasSentInGoodFaith(t *testing.T) {
	for name, c := range map[string]struct {
		sentAfter, waits time.Duration
		first            error
		status           int
		code             exchange.Code
	}{
		"one that never ran":          {0, rerouteWithin, &exchange.Refused{Code: exchange.NoQuorum}, 503, codeUnavailable},
		"one that may have run":       {0, rerouteWithin, &exchange.Unknown{}, 504, codeOutcomeUnknown},
		"one with nowhere else to go": {2 * rerouteWithin, DefaultDeadline, &exchange.Refused{Code: exchange.NoQuorum}, 503, codeUnavailable},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.sites = map[id.Node]id.Site{"self": "paris", "a": "paris", "b": "tokyo", "c": "lima"}
			w.down["b"], w.down["c"] = true, true
			w.set("a", inTurn(failing(c.first), refusing(exchange.NoQuorum)))
			expect(t, w.do(request("GET", HealthPath, "")), 503, codeIsolated)
			time.Sleep(c.sentAfter)
			sent := time.Now()
			expect(t, w.do(request("POST", "/", "body")), c.status, c.code)
			if waited := time.Since(sent); waited < c.waits || waited > c.waits+maxSpacing {
				t.Errorf("%s waited %v", name, waited)
			}
		})
	}
}

// A client that has closed only its sending half seems to have hung up, and still reads the answer.
func TestNoRefusalForAClientThatHangsUpWhileAProbeIsPending(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		client, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		w.down["a"] = true
		w.set("b", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			hangUp()
			time.Sleep(2 * hangUpGrace)
			return primaryAt("b", 2)(ctx, req)
		})
		answer := w.do(request("POST", "/", "body").WithContext(client))
		time.Sleep(2 * hangUpGrace) // for the attempt to end
		expect(t, answer, 504, codeOutcomeUnknown)
	})
}

func TestNoRefusalWhileAProbeIsPending(t *testing.T) {
	for _, code := range []exchange.Code{exchange.NotPrimary, exchange.Overloaded, exchange.StaleKey} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.down["a"] = true
			w.set("b", refusing(code))
			w.rtt["b"] = 20 * ms
			w.set("c", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
				time.Sleep(DefaultDeadline + time.Second)
				return nil, &exchange.Unknown{}
			})
			expect(t, w.do(request("POST", "/", "body")), 504, codeOutcomeUnknown)
			for _, a := range w.attempts {
				if a.req.Key != w.attempts[0].req.Key {
					t.Fatalf("%s: the key changed while an attempt was pending", code)
				}
			}
		})
	}
}

// The first attempt may have run, and the ledger has forgotten it while this machine's boot clock stood still.
func TestAWriteGetsNoNewKeyAfterAStopOfTheBootClock(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var stopped atomic.Int64
		w := newWorld(t, func(cfg *Config) {
			cfg.Gaps = bootclock.NewGaps(cfg.Clock, func() time.Time { return time.Now().Add(time.Duration(stopped.Load())) })
		})
		w.set("a", inTurn(func(context.Context, *exchange.Request) (*exchange.Answer, error) {
			stopped.Store(int64(time.Hour))
			return nil, &exchange.Unknown{Reason: "the connection broke"}
		}, refusing(exchange.StaleKey), primaryAt("a", 50)))
		expect(t, w.do(request("POST", "/", "body")), 409, exchange.InDoubt)
	})
}

func TestAClientIsNotSaidToHaveLeftWhenTheNodeStops(t *testing.T) {
	for cause, code := range map[error]exchange.Code{context.Canceled: codeClientLeft, http.ErrServerClosed: codeUnavailable} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.set("a", refusing(exchange.NoQuorum))
			ctx, end := context.WithCancelCause(t.Context())
			time.AfterFunc(time.Second, func() { end(cause) })
			expect(t, w.do(request("GET", "/", "").WithContext(ctx)), 503, code)
			synctest.Wait() // for probes that were abandoned
		})
	}
}

// A write outlives its client for a moment, and so has a context of its own.
func TestAWriterIsNotSaidToHaveLeftWhenTheNodeStops(t *testing.T) {
	for cause, code := range map[error]exchange.Code{context.Canceled: codeClientLeft, http.ErrServerClosed: codeUnavailable} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			client, end := context.WithCancelCause(t.Context())
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				end(cause)
				<-ctx.Done()
				return refusing(exchange.NoQuorum)(ctx, req)
			})
			expect(t, w.do(request("POST", "/", "body").WithContext(client)), 503, code)
		})
	}
}

// Each attempt at such a write ends a primary.
func TestAWriteThatWasUndoneIsNotSentAgainThoughAnEarlierAttemptIsInDoubt(t *testing.T) {
	for _, reason := range []string{exchange.UndoneForSpace, exchange.UndoneAsUnsavable} {
		undone := failing(&exchange.Refused{Code: exchange.Full, Reason: reason})
		for name, arrange := range map[string]func(*world){
			"it has failed": func(w *world) { w.set("a", inTurn(failing(&exchange.Unknown{}), undone, primaryAt("a", 50))) },
			"it is pending": func(w *world) {
				w.down["a"], w.rtt["b"] = true, 20*ms
				w.set("b", inTurn(undone, primaryAt("b", 50)))
				w.set("c", func(ctx context.Context, _ *exchange.Request) (*exchange.Answer, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				})
			},
		} {
			t.Run(name, func(t *testing.T) {
				testkit.Bubble(t, func(t *testing.T) {
					w := newWorld(t)
					arrange(w)
					expect(t, w.do(request("POST", "/", "body")), 504, codeOutcomeUnknown)
					time.Sleep(time.Second) // for the attempts to end
				})
			})
		}
	}
}
