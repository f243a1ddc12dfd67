package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fakeQueue gives the outcomes that it is set to.
type fakeQueue struct {
	err      error
	state    queue.State
	complete bool
	noStamp  bool
	keys     []string // of the writes that it was given
}

func (q *fakeQueue) Stamp(context.Context, queue.Service) (exchange.Stamp, bool) {
	return exchange.Stamp{}, !q.noStamp
}

func (q *fakeQueue) Accept(_ queue.Service, req *exchange.Request, _ exchange.Stamp) (queue.ID, error) {
	q.keys = append(q.keys, req.Key)
	return queue.ID{7}, q.err
}

func (q *fakeQueue) Find(context.Context, id.Service, queue.ID) (queue.State, bool) {
	return q.state, q.complete
}

func queueingWorld(t testing.TB, q *fakeQueue) *world {
	w := newWorld(t, func(cfg *Config) { cfg.Queue = q })
	*w.svc.Spec = testkit.Must(spec.Parse("shop.yaml", []byte(shopSpec+`
writes:
  - {match: POST /always, consistency: eventual, queue: always}
  - {match: POST /fallback, consistency: eventual, queue: fallback}
`)))
	w.svc.Router = testkit.Must(w.svc.Spec.Router())
	return w
}

func TestOutcomesOfQueuedWrites(t *testing.T) {
	full, alone, unsure := &exchange.Refused{Code: exchange.Full}, &exchange.Refused{Code: exchange.NoQuorum}, &exchange.Unknown{}
	for name, test := range map[string]struct {
		path   string
		member memberFunc
		queue  error
		status int
		code   exchange.Code
	}{
		"always":                    {"/always", primaryAt("a", 1), nil, 202, ""},
		"full":                      {"/always", nil, full, 503, exchange.Full},
		"too few sites":             {"/always", nil, alone, 503, codeUnavailable},
		"a holder may have it":      {"/always", nil, unsure, 504, codeOutcomeUnknown},
		"the primary answers":       {"/fallback", primaryAt("a", 1), nil, 200, ""},
		"the primary is overloaded": {"/fallback", refusing(exchange.Overloaded), nil, 503, exchange.Overloaded},
		"the service is stopped":    {"/fallback", refusing(exchange.Stopped), nil, 202, ""},
		"no primary":                {"/fallback", refusing(exchange.NoQuorum), nil, 202, ""},
		"no primary, and full":      {"/fallback", refusing(exchange.NoQuorum), full, 503, exchange.Full},
		"it may have run":           {"/fallback", failing(unsure), nil, 202, ""},
		"it may have run, and full": {"/fallback", failing(unsure), full, 504, codeOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				q := &fakeQueue{err: test.queue}
				w := queueingWorld(t, q)
				w.set("a", test.member)
				resp := w.do(request("POST", test.path, "x"))
				expect(t, resp, test.status, test.code)
				if resp.Header.Get(headerSession) == "" {
					t.Error("the answer has no token")
				}
				if test.status != 202 {
					return
				}
				key := resp.Header.Get(headerKey)
				if _, _, shortLived := exchange.ParseOwnKey(key); shortLived || key == "" || len(q.keys) != 1 || q.keys[0] != key {
					t.Errorf("the client was told the key %q, and the queue %q", key, q.keys)
				}
				for _, a := range w.attempts {
					if a.req.Key != key || test.path == "/always" {
						t.Errorf("there was an attempt with the key %q", a.req.Key)
					}
				}
			})
		})
	}
}

func TestWithoutAFreshStampOnlyThePrimaryTakesAWrite(t *testing.T) {
	for name, test := range map[string]struct {
		member memberFunc
		status int
		code   exchange.Code
	}{
		"the primary answers": {primaryAt("a", 1), 200, ""},
		"no primary":          {refusing(exchange.NoQuorum), 503, codeUnavailable},
		"it may have run":     {failing(&exchange.Unknown{}), 504, codeOutcomeUnknown},
	} {
		for _, path := range []string{"/always", "/fallback"} {
			t.Run(name+path, func(t *testing.T) {
				testkit.Bubble(t, func(t *testing.T) {
					q := &fakeQueue{noStamp: true}
					w := queueingWorld(t, q)
					w.set("a", test.member)
					expect(t, w.do(request("POST", path, "x")), test.status, test.code)
					if len(q.keys) > 0 {
						t.Error("the write was queued")
					}
				})
			})
		}
	}
}

func TestFallbackWaitsOnlyOnceForAPrimaryThatIsOutOfReach(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := queueingWorld(t, new(fakeQueue))
		w.set("a", primaryAt("a", 1))
		w.down = map[id.Node]bool{"a": true, "b": true, "c": true}
		began := time.Now()
		for range 3 {
			expect(t, w.do(request("POST", "/fallback", "x")), 202, "")
		}
		if took := time.Since(began); took != fallbackAfter {
			t.Errorf("three writes took %v", took)
		}
		w.locked(func() { clear(w.down) })
		expect(t, w.do(request("POST", "/fallback", "x")), 200, "")
	})
}

func TestAClientThatHangsUpDoesNotMakeOthersWaitForAPrimaryThatIsOutOfReach(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := queueingWorld(t, &fakeQueue{noStamp: true})
		w.down = map[id.Node]bool{"a": true, "b": true, "c": true}
		expect(t, w.do(request("POST", "/always", "x")), 503, codeUnavailable)
		time.Sleep(fallbackAfter) // The next request looks for the primary again.
		impatient, cancel := context.WithTimeout(t.Context(), fallbackAfter/2)
		defer cancel()
		w.do(request("POST", "/always", "x").WithContext(impatient))
		began := time.Now()
		expect(t, w.do(request("POST", "/always", "x")), 503, codeUnavailable)
		if time.Since(began) > 0 {
			t.Errorf("the refusal took %v", time.Since(began))
		}
	})
}

func TestALocationTellsItsCallerAlone(t *testing.T) {
	none, down := refusing(exchange.NoRecord), refusing(exchange.NoQuorum)
	for name, test := range map[string]struct {
		ledger  memberFunc
		holders fakeQueue
		status  int
		code    exchange.Code
	}{
		"answered":                {primaryAt("a", 1), fakeQueue{state: queue.Waiting}, 200, ""},
		"answered meanwhile":      {inTurn(none, primaryAt("a", 1)), fakeQueue{complete: true}, 200, ""},
		"waiting":                 {none, fakeQueue{state: queue.Waiting}, 202, ""},
		"waiting, cut off":        {down, fakeQueue{state: queue.Waiting}, 202, ""},
		"its holders are cut off": {none, fakeQueue{}, 503, codeUnavailable},
		"all are cut off":         {down, fakeQueue{}, 503, codeUnavailable},
		"expired":                 {none, fakeQueue{state: queue.Expired, complete: true}, 409, codeExpired},
		"unanswered, cut off":     {down, fakeQueue{state: queue.NoAnswer}, 409, exchange.NoAnswer},
		"orphaned":                {none, fakeQueue{state: queue.Orphaned}, 409, exchange.InDoubt},
		"failed, and forgotten":   {none, fakeQueue{state: queue.Failed}, 409, exchange.AnswerGone},
		"another request ran":     {failing(&exchange.Final{Code: exchange.KeyReused}), fakeQueue{state: queue.KeyReused, complete: true}, 409, exchange.KeyReused},
		"forgotten":               {none, fakeQueue{complete: true}, 409, exchange.InDoubt},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w := queueingWorld(t, &test.holders)
				w.set("a", test.ledger)
				location := w.do(request("POST", "/always", "x", "Cookie", "user=ada")).Header.Get("Location")
				expect(t, w.do(request("GET", location, "")), 404, codeUnknownRequest)
				expect(t, w.do(request("GET", location, "", "Cookie", "user=eve")), 404, codeUnknownRequest)
				if path := w.path(); path != "" {
					t.Errorf("strangers reached %s", path)
				}
				resp := w.do(request("GET", location, "", "Cookie", "user=ada; "+cookiePrefix+".2.0="+w.token(2, 0)))
				expect(t, resp, test.status, test.code)
				if resp.Header.Get("Cache-Control") != "no-store" {
					t.Error("a cache may keep the answer")
				}
				for _, a := range w.attempts {
					if !a.req.Recall {
						t.Error("an attempt could have run")
					}
				}
			})
		})
	}
}

// A client that is told that its write did not run, or never will, sends it again with a new key.
func TestALocationGivesNoVerdictThatRestsOnAGuess(t *testing.T) {
	t.Parallel()
	none, down := refusing(exchange.NoRecord), refusing(exchange.NoQuorum)
	reused, changed := failing(&exchange.Final{Code: exchange.KeyReused}), failing(&exchange.Final{Code: exchange.CallerChanged})
	for name, test := range map[string]struct {
		ledger  memberFunc
		holders fakeQueue
		status  int
		code    exchange.Code
	}{
		"it ran under another binding":             {reused, fakeQueue{complete: true}, 409, exchange.InDoubt},
		"it ran under other cookies' binding":      {changed, fakeQueue{complete: true}, 409, exchange.InDoubt},
		"it failed under another binding":          {reused, fakeQueue{state: queue.Failed}, 409, exchange.AnswerGone},
		"it got no answer under another binding":   {reused, fakeQueue{state: queue.NoAnswer}, 409, exchange.NoAnswer},
		"its key may be forgotten in time":         {reused, fakeQueue{state: queue.Waiting}, 202, ""},
		"the same, and its holders are cut off":    {reused, fakeQueue{}, 503, codeUnavailable},
		"the same, and one holder is cut off":      {reused, fakeQueue{state: queue.KeyReused}, 503, codeUnavailable},
		"the same, and it has run meanwhile":       {inTurn(reused, primaryAt("a", 1)), fakeQueue{complete: true}, 200, ""},
		"expired, but a retry may wait elsewhere":  {none, fakeQueue{state: queue.Expired}, 503, codeUnavailable},
		"expired, but a retry may have run":        {down, fakeQueue{state: queue.Expired, complete: true}, 503, codeUnavailable},
		"in doubt, but a retry may wait elsewhere": {none, fakeQueue{state: queue.InDoubt}, 503, codeUnavailable},
		"every holder was refused":                 {changed, fakeQueue{state: queue.CallerChanged, complete: true}, 409, exchange.CallerChanged},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w := queueingWorld(t, &test.holders)
				w.set("a", test.ledger)
				location := w.do(request("POST", "/always", "x")).Header.Get("Location")
				expect(t, w.do(request("GET", location, "")), test.status, test.code)
			})
		})
	}
}

func TestDeliveriesAndRecallsNeverGoToAReader(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := queueingWorld(t, new(fakeQueue))
		w.rtt = map[id.Node]time.Duration{"a": 200 * ms, "b": ms, "c": 200 * ms}
		w.set("a", primaryAt("a", 1))
		w.set("b", primaryAt("a", 1))
		write := &exchange.Request{Service: w.svc.ID, Write: true, Key: "key", Header: http.Header{}}
		for _, req := range []*exchange.Request{write, queue.Recall(w.svc.ID, "key", queue.ID{})} {
			if _, err := w.DeliverQueued(t.Context(), req, time.Second); err != nil || w.path() != "a" || !req.Need.Linearizable {
				t.Errorf("%+v went to a copy, or could have (%v)", req, err)
			}
		}
	})
}

func TestDeliveriesYieldButGoOnWhileLiveWritesAreRefused(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := queueingWorld(t, new(fakeQueue))
		w.set("a", primaryAt("a", 1))
		deliver := func() time.Duration {
			req := &exchange.Request{Service: w.svc.ID, Write: true, Queued: true, Key: "a", Header: http.Header{}}
			return testkit.Must(w.DeliverQueued(t.Context(), req, time.Second))
		}
		writes := &w.stateOf(w.svc.ID).writes
		writes.mu.Lock()
		writes.noteRefusal()
		writes.mu.Unlock()
		if waited := deliver(); waited != yieldingWait {
			t.Errorf("just after a refusal, the holder is told of a wait of %v", waited)
		}
		time.Sleep(yieldFor)
		if waited := deliver(); waited != 0 {
			t.Errorf("long after a refusal, the holder is told of a wait of %v", waited)
		}
	})
}

func TestAQueuedBodyHasItsOwnLimit(t *testing.T) {
	w := queueingWorld(t, new(fakeQueue))
	w.set("a", primaryAt("a", 1))
	body := strings.Repeat("x", queue.MaxBodyBytes+1)
	expect(t, w.do(request("POST", "/always", body)), 413, codeBodyTooLarge)
	expect(t, w.do(request("POST", "/fallback", body)), 200, "")
}

func FuzzLocation(f *testing.F) {
	svc, issued := queueingWorld(f, nil).svc, ticket{1, queue.ID{2}, "key"}
	f.Add(issued.seal(svc, http.Header{}, false))
	f.Fuzz(func(t *testing.T, location string) {
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 10*len(location)}.Bound(t, func() {
			if opened, ok := openTicket(svc, http.Header{}, location); ok && opened != issued {
				t.Errorf("%q is taken for %+v", location, opened)
			}
		})
	})
}

// A holder's list and its word at a Location must not say that a read settles such a write.
func TestAHolderIsToldThatTheAppGaveNoAnswer(t *testing.T) {
	w := newWorld(t)
	w.set("a", failing(&exchange.Final{Code: exchange.NoAnswer}))
	_, err := w.DeliverQueued(t.Context(), &exchange.Request{Service: w.svc.ID, Write: true, Queued: true, Key: "a", Header: http.Header{}}, time.Minute)
	if final, ok := errors.AsType[*exchange.Final](err); !ok || queue.State(final.Code) != queue.NoAnswer {
		t.Errorf("the delivery ended with %v", err)
	}
}

func TestAPageThatTheAppAllowsCanReadThatItsWriteIsQueued(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		const allow, origin = "Access-Control-Allow-Origin", "https://page.example"
		w := queueingWorld(t, new(fakeQueue))
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			answer, err := primaryAt("a", 1)(ctx, req)
			answer.Header = http.Header{allow: {origin}}
			return answer, err
		})
		allowed := func(path string) bool {
			r := request("POST", path, "x")
			r.Header.Set("Origin", origin)
			return w.do(r).Header.Get(allow) == origin
		}
		if !allowed("/fallback") {
			t.Fatal("the app's own answer has lost its header")
		}
		if !allowed("/always") {
			t.Error("the page cannot read the 202")
		}
	})
}

// The holder has answered 202, so an attempt that always ends too soon leaves the write waiting for ever.
func TestTheLargestQueuedWriteIsDeliveredOverANarrowLink(t *testing.T) {
	deliverTheLargestWrite(t, 1.5e6/8)
}

func TestTheLargestQueuedWriteIsDeliveredOverAVeryNarrowLink(t *testing.T) {
	deliverTheLargestWrite(t, 0.5e6/8)
}

func deliverTheLargestWrite(t *testing.T, bytesPerSecond int64) {
	testkit.Bubble(t, func(t *testing.T) {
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
		req := &exchange.Request{Service: w.svc.ID, Write: true, Queued: true, Key: "a", Header: http.Header{}, Body: exchange.NewBody(make([]byte, queue.MaxBodyBytes))}
		if _, err := w.DeliverQueued(t.Context(), req, 2*time.Second); err != nil {
			t.Errorf("the write was not delivered: %v", err)
		}
	})
}

// The key is from before a restore of all members. Other writes then bring the group to its version.
func TestAQueuedWriteWhoseKeyIsAheadDoesNotRunOnceItIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/fallback", "/always"} {
		testkit.Bubble(t, func(t *testing.T) {
			q := new(fakeQueue)
			w := queueingWorld(t, q)
			send := func(key string) *http.Response { return w.do(request("POST", path, "x", headerKey, key)) }
			key, passedOn := exchange.OwnKey(w.svc.ID.Incarnation, 99), exchange.OwnKey(w.svc.ID.Incarnation+1, 99)
			w.set("a", failing(&exchange.Refused{Code: exchange.StaleKey, Reason: exchange.KeyAhead, Version: 40}))
			expect(t, send(key), http.StatusServiceUnavailable, codeUnavailable)
			w.set("a", refusing(exchange.NoQuorum))
			expect(t, send(key), http.StatusServiceUnavailable, codeUnavailable)
			expect(t, send(passedOn), http.StatusAccepted, "")
			w.set("a", primaryAt("a", 100))
			expect(t, send(key), http.StatusOK, "")
			if !slices.Equal(q.keys, []string{passedOn}) {
				t.Errorf("%v were queued, and only another service's key should have been", q.keys)
			}
			synctest.Wait() // for the attempts that were made beside the last
		})
	}
}

func TestOnlyAFinalStatusLetsAHolderForgetAWrite(t *testing.T) {
	w := newWorld(t)
	isListed := func(status int, header http.Header) bool {
		w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
			return &exchange.Answer{Status: status, Header: header, PrimaryNode: "a"}, nil
		})
		req := &exchange.Request{Service: w.svc.ID, Write: true, Queued: true, Key: "k", Header: http.Header{}}
		_, err := w.DeliverQueued(t.Context(), req, time.Minute)
		_, isTurnedAway := errors.AsType[*queue.TurnedAway](err)
		return isTurnedAway
	}
	for listed, statuses := range map[bool][]int{
		false: {200, 201, 202, 204, 303, 400, 401, 403, 404, 409, 422},
		true:  {300, 301, 302, 304, 307, 308, 408, 421, 423, 425, 426, 429, 449, 500, 503, 999},
	} {
		for _, status := range statuses {
			if isListed(status, nil) != listed {
				t.Errorf("after %d, that the write stays listed is %v", status, !listed)
			}
		}
	}
	if !isListed(http.StatusForbidden, http.Header{"Retry-After": {"1"}}) {
		t.Error("a write is forgotten though the app asked for a retry")
	}
}

func TestALocationAsksForTheCallerOfItsOwnWrite(t *testing.T) {
	w := queueingWorld(t, &fakeQueue{state: queue.Waiting})
	w.set("a", refusing(exchange.NoRecord))
	write := request("POST", "/always", "x", headerKey, "k", "X-Auth-Token", "ada", "X-Event", "vote")
	ada, location := exchange.CallerOf("k", write.Header), w.do(write).Header.Get("Location")
	askedFor := func(location string, header ...string) exchange.Caller {
		response := w.do(request("GET", location, "", header...))
		expect(t, response, http.StatusAccepted, "")
		if response.Header.Get("Location") != location {
			t.Errorf("%s leads on to %s", location, response.Header.Get("Location"))
		}
		caller, found := exchange.CallerIn(w.attempts[len(w.attempts)-1].req.Header)
		if !found {
			t.Error("the recall names no caller")
		}
		return caller
	}
	path, _, _ := strings.Cut(location, "?")
	if askedFor(location, "X-Auth-Token", "ada", "X-Event", "vote") != ada || askedFor(path) != "" {
		t.Error("the primary was asked for another caller's response")
	}
	expect(t, w.do(request("GET", location, "", "X-Auth-Token", "bob")), http.StatusNotFound, codeUnknownRequest)
	expect(t, w.do(request("GET", location, "")), http.StatusNotFound, codeUnknownRequest)
}

func TestALocationIsBoundToALoginOfAnyName(t *testing.T) {
	t.Parallel()
	w := queueingWorld(t, &fakeQueue{state: queue.Waiting})
	write := request("POST", "/always", "x", headerKey, "k", "X-Who", "ada", "X-Csrf-Token", "form")
	ada, location := exchange.CallerOf("k", write.Header), w.do(write).Header.Get("Location")
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if asking, isNamed := exchange.CallerIn(req.Header); isNamed && asking != ada {
			return nil, &exchange.Final{Code: exchange.AnswerGone}
		}
		return primaryAt("a", 1)(ctx, req)
	})
	expect(t, w.do(request("GET", location, "")), http.StatusConflict, exchange.AnswerGone)
	expect(t, w.do(request("GET", location, "", "X-Who", "bob")), http.StatusConflict, exchange.AnswerGone)
	expect(t, w.do(request("GET", location, "", "X-Who", "ada")), http.StatusOK, "")
}
