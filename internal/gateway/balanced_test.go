package gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// modelReader runs two reads at a time, and refuses those that have queued for a quarter of a second.
type modelReader struct {
	node  id.Node
	slots chan struct{}
	// takes returns how long a read takes, and stopped is for how much of each second nothing is answered.
	takes   func() time.Duration
	stopped time.Duration
	ran     atomic.Int64
	// pressure is an [exchange.Pressure].
	pressure atomic.Uint32
}

func taking(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func (m *modelReader) serve(ctx context.Context, _ *exchange.Request) (*exchange.Answer, error) {
	arrived := time.Now()
	select {
	case m.slots <- struct{}{}:
		defer func() { <-m.slots }()
	case <-time.After(250 * ms):
		return nil, &exchange.Refused{Code: exchange.Overloaded}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	began := time.Now()
	m.ran.Add(1)
	notify.Sleep(context.Background(), max(time.Until(began.Truncate(time.Second).Add(m.stopped)), 0)+m.takes())
	timing := exchange.Timing{Queue: began.Sub(arrived), App: time.Since(began)}
	return &exchange.Answer{
		Status: 200, Version: 7, ServedBy: id.Site(m.node), PrimaryNode: "a", Timing: timing,
		Pressure: exchange.Pressure(m.pressure.Load()),
	}, nil
}

// readings is what became of some reads.
type readings struct {
	waits    []time.Duration
	servedBy map[string]int // the refused ones under ""
}

func (r readings) p99() time.Duration { return r.waits[len(r.waits)*99/100] }

func (r readings) share(m *modelReader) float64 {
	return float64(r.servedBy[string(m.node)]) / float64(len(r.waits))
}

// isWellShared reports whether the near reader has that share of the reads. If a read there must first get the
// primary's index, the other is as near, so the share saves nothing. The whole fault must then cost less time
// than the way to the other reader alone may cost otherwise.
func (r readings) isWellShared(near *modelReader, share float64, least time.Duration) bool {
	var all time.Duration
	for _, wait := range r.waits {
		all += wait
	}
	if least >= toNext {
		return all/time.Duration(len(r.waits)) < least+time.Duration((1-share)*float64(toNext))
	}
	return r.share(near) >= share
}

// toNext is how much further the other reader is than the nearest.
const toNext = 30 * ms

// testBalance gives a test two idle readers with room for 2,000 reads a second each, in each way that a read can have a
// choice. least is the wait at the near one. offer sends reads at random times.
func testBalance(t *testing.T, test func(t *testing.T, near, far *modelReader, least time.Duration, offer offerer)) {
	for name, c := range map[string]struct {
		path              string
		toPrimary, toCopy time.Duration
	}{
		"a copy on this node":          {"/session", toNext, 0},
		"a copy at the next site":      {"/session", toNext, 10 * ms},
		"the primary's reader":         {"/session", 0, toNext},
		"linearizable, at a copy":      {"/", toNext, 0},
		"linearizable, at the primary": {"/", 0, toNext},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testIndexed(t, c.toPrimary, c.toCopy, func(t *testing.T, w *indexedWorld) {
				w.svc.Members = []id.Node{"a", "b"}
				newReader := func(node id.Node) *modelReader {
					m := &modelReader{node: node, slots: make(chan struct{}, 2), takes: taking(ms)}
					w.set(node, m.serve)
					return m
				}
				near, far, least := newReader("b"), newReader("a"), min(c.toCopy, c.toPrimary)
				if c.toPrimary < c.toCopy {
					near, far = far, near
				} else if c.path == "/" {
					least += c.toPrimary
				}
				test(t, near, far, least, w.offerer(c.path))
			})
		})
	}
}

type offerer func(perSecond float64, length time.Duration) readings

func (w *world) offerer(path string) offerer {
	random := rand.New(rand.NewPCG(1, 1))
	return func(perSecond float64, length time.Duration) readings {
		var mu sync.Mutex
		var clients sync.WaitGroup
		r := readings{servedBy: map[string]int{}}
		for began := time.Now(); time.Since(began) < length; {
			clients.Go(func() {
				sent := time.Now()
				resp := w.do(request(http.MethodGet, path, ""))
				mu.Lock()
				defer mu.Unlock()
				r.waits = append(r.waits, time.Since(sent))
				r.servedBy[resp.Header.Get("Driftwell-Served-By")]++
			})
			<-time.After(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
		}
		clients.Wait()
		<-time.After(300 * ms) // for the attempts that came second
		slices.Sort(r.waits)
		return r
	}
}

func TestReadsStayNearAndRunOnceWhileNothingIsWrong(t *testing.T) {
	testBalance(t, func(t *testing.T, near, far *modelReader, _ time.Duration, offer offerer) {
		var count atomic.Int64
		near.takes = func() time.Duration {
			if count.Add(1)%200 == 0 {
				return 150 * ms
			}
			return ms / 2
		}
		offer(100, time.Second)
		far.ran.Store(0)
		if r := offer(600, 2*time.Second); r.share(near) < 1 || far.ran.Load() > 0 {
			t.Errorf("served by %v, and the far reader ran %d", r.servedBy, far.ran.Load())
		}
	})
}

func TestASlowReaderKeepsOnlyTheShareThatItCanServe(t *testing.T) {
	testBalance(t, func(t *testing.T, near, _ *modelReader, least time.Duration, offer offerer) {
		offer(500, time.Second)
		near.takes = taking(10 * ms) // room for a fifth of the reads
		r := offer(1000, 3*time.Second)
		t.Logf("served by %v, with a p99 of %v", r.servedBy, r.p99())
		if r.servedBy[""] > 0 || r.p99() > least+toNext+50*ms || !r.isWellShared(near, 0.15, least) {
			t.Fail()
		}
	})
}

func TestReadsLeaveAStarvedMachineThoughItAnswersThemPromptly(t *testing.T) {
	testBalance(t, func(t *testing.T, near, _ *modelReader, _ time.Duration, offer offerer) {
		near.pressure.Store(1000)
		offer(200, time.Second)
		if r := offer(500, time.Second); r.servedBy[""] > 0 || r.share(near) > 0.1 {
			t.Errorf("while it was starved, reads were served by %v", r.servedBy)
		}
		near.pressure.Store(0)
		offer(200, 2*time.Second)
		if r := offer(200, time.Second); r.share(near) < 1 {
			t.Errorf("afterwards, reads were served by %v", r.servedBy)
		}
	})
}

func TestNoReadWaitsForAReaderThatKeepsStopping(t *testing.T) {
	testBalance(t, func(t *testing.T, near, _ *modelReader, least time.Duration, offer offerer) {
		offer(500, time.Second)
		near.stopped = 200 * ms
		for _, perSecond := range []float64{600, 20} {
			r := offer(perSecond, 4*time.Second)
			t.Logf("served by %v, with a p99 of %v", r.servedBy, r.p99())
			if r.servedBy[""] > 0 || r.p99() > least+toNext+50*ms || r.share(near) < 0.5 ||
				!r.isWellShared(near, 0.7, least) {
				t.Fail()
			}
		}
	})
}

func TestReadsAreRefusedOnlyOnceAllReadersAreFull(t *testing.T) {
	testBalance(t, func(t *testing.T, near, far *modelReader, _ time.Duration, offer offerer) {
		const room, seconds = 400, 4
		near.takes, far.takes = taking(10*ms), taking(10*ms)
		offer(100, time.Second)
		if r := offer(room*0.9, seconds*time.Second); r.servedBy[""] > 0 {
			t.Errorf("with room for all, reads were served by %v", r.servedBy)
		}
		r := offer(2*room, seconds*time.Second)
		if served := len(r.waits) - r.servedBy[""]; served < room*seconds*0.95 || r.p99() > 600*ms {
			t.Errorf("with room for half, reads were served by %v, with a p99 of %v", r.servedBy, r.p99())
		}
	})
}

func TestFewOfASlowAppsReadsRunTwice(t *testing.T) {
	testBalance(t, func(t *testing.T, near, far *modelReader, _ time.Duration, offer offerer) {
		near.takes, far.takes = taking(200*ms), taking(200*ms)
		r := offer(1, 400*time.Second)
		if ran := near.ran.Load() + far.ran.Load(); float64(ran) > 1.03*float64(len(r.waits)) || r.share(near) < 0.99 {
			t.Errorf("%d attempts ran, and reads were served by %v", ran, r.servedBy)
		}
	})
}

func TestThePrimaryTakesACopysExcessUnlessItHasNoRoomForWrites(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, overloaded := newWorld(t), refusing(exchange.Overloaded)
		w.svc.Spec.Readers, w.svc.Members, w.rtt["a"] = spec.ReadersLive, []id.Node{"a", "b"}, ocean
		w.set("a", inTurn(primaryAt("a", 1), overloaded))
		w.set("b", inTurn(overloaded, overloaded, copyAt(1)))
		expect(t, w.do(request(http.MethodGet, "/session", "")), http.StatusOK, "")
		expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusServiceUnavailable, exchange.Overloaded)
		expect(t, w.do(request(http.MethodGet, "/session", "")), http.StatusServiceUnavailable, exchange.Overloaded)
		expect(t, w.do(request(http.MethodGet, "/session", "")), http.StatusOK, "")
		if got := w.path(); got != "b a a a a b b" {
			t.Errorf("the requests went to %q", got)
		}
	})
}

func TestReadsThatOnlyAFullPrimaryCanAnswerKeepNoneFromAnIdleCopy(t *testing.T) {
	testIndexed(t, ocean, toNext, func(t *testing.T, w *indexedWorld) {
		w.svc.Members = []id.Node{"a", "b"}
		w.set("a", refusing(exchange.Overloaded))
		stream := request(http.MethodGet, "/session", "", "Accept", "text/event-stream")
		expect(t, w.do(stream), http.StatusServiceUnavailable, exchange.Overloaded)
		if r := w.offerer("/session")(1000, time.Second); r.servedBy[""] > 0 {
			t.Errorf("served by %v", r.servedBy)
		}
	})
}

func TestChoosingATargetAllocatesNothing(t *testing.T) {
	w := newWorld(t)
	w.rtt["a"] = ocean
	r, answer := w.stateOf(w.svc.ID).route, &exchange.Answer{}
	r.follow(w.svc)
	allocations := testing.AllocsPerRun(100, func() {
		c := choice{anyCopy: true}
		target, _ := r.pick(c)
		r.ended(t.Context(), c.need, outcome{target: target, answer: answer})
	})
	if allocations > 0 {
		t.Errorf("it allocates %v times", allocations)
	}
}

func TestReadsLeaveAStalledPrimaryForANearCopyButCrossNoOcean(t *testing.T) {
	for toCopy, stays := range map[time.Duration]bool{toNext: false, 75 * ms: true} {
		testIndexed(t, 0, toCopy, func(t *testing.T, w *indexedWorld) {
			w.svc.Members = []id.Node{"a", "b"}
			w.cfg.StallAt = func(node id.Node) time.Duration { return map[id.Node]time.Duration{"a": time.Second}[node] }
			primary := &modelReader{node: "a", slots: make(chan struct{}, 2), takes: taking(ms)}
			w.set("a", primary.serve)
			w.set("b", (&modelReader{node: "b", slots: make(chan struct{}, 2), takes: taking(ms)}).serve)
			w.offerer("/session")(100, time.Second)
			if r := w.offerer("/session")(100, time.Second); (r.share(primary) > 0.5) != stays {
				t.Errorf("with the copy %v away, reads were served by %v", toCopy, r.servedBy)
			}
		})
	}
}
