package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/balance"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/readindex"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// indexedWorld has live readers, the primary at a, and a copy at b that answers at whatever version is asked.
type indexedWorld struct {
	*world
	index atomic.Pointer[readindex.Index] // nil if the primary refuses
}

func testIndexed(t *testing.T, toPrimary, toCopy time.Duration, test func(*testing.T, *indexedWorld)) {
	testkit.Bubble(t, func(t *testing.T) {
		w := new(indexedWorld)
		w.index.Store(&readindex.Index{Version: 7, Copies: []id.Node{"a", "b"}})
		w.world = newWorld(t, func(cfg *Config) {
			cfg.ReadIndex = func(_ context.Context, node id.Node, _ id.Service) (readindex.Index, error) {
				time.Sleep(w.rtt[node])
				if index := w.index.Load(); index != nil && node == "a" {
					return *index, nil
				}
				return readindex.Index{}, errors.New("not the primary")
			}
		})
		w.svc.Spec.Readers = spec.ReadersLive
		w.rtt = map[id.Node]time.Duration{"a": toPrimary, "b": toCopy, "c": time.Second}
		w.set("a", primaryAt("a", 7))
		w.set("b", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if req.Need.Linearizable || req.Need.MinVersion != 7 && req.URI == "/" {
				t.Errorf("the copy was asked for %+v", req.Need)
			}
			return &exchange.Answer{Status: 200, Version: req.Need.MinVersion, ServedBy: "b", Primary: "a", PrimaryNode: "a"}, nil
		})
		test(t, w)
		time.Sleep(time.Second) // for trials to end
	})
}

// read makes n reads, 10 ms apart, and counts them by who answered. slow counts those that took over limit.
func (w *indexedWorld) read(t *testing.T, path string, n int, limit time.Duration) (servedBy map[string]int, slow int) {
	servedBy = map[string]int{}
	for range n {
		began := time.Now()
		resp := w.do(request(http.MethodGet, path, ""))
		expect(t, resp, 200, "")
		servedBy[resp.Header.Get("Driftwell-Served-By")]++
		if time.Since(began) > limit {
			slow++
		}
		time.Sleep(10 * time.Millisecond)
	}
	return servedBy, slow
}

const ocean = 100 * time.Millisecond

func TestACopyAtTheSiteAnswersLinearizableReadsAsFastAsThePrimary(t *testing.T) {
	testIndexed(t, ocean, 0, func(t *testing.T, w *indexedWorld) {
		if servedBy, slow := w.read(t, "/", 20, ocean); servedBy["b"] != 19 || slow > 0 {
			t.Errorf("served by %v, and %d were slow", servedBy, slow)
		}
	})
}

func TestACopyIsNotUsedWithoutThePrimarysWord(t *testing.T) {
	for name, index := range map[string]*readindex.Index{"no index": nil, "a former member": {Version: 7, Copies: []id.Node{"a"}}} {
		t.Run(name, func(t *testing.T) {
			testIndexed(t, ocean, 0, func(t *testing.T, w *indexedWorld) {
				w.read(t, "/", 5, ocean)
				w.index.Store(index)
				if servedBy, _ := w.read(t, "/", 20, ocean); servedBy["b"] > 0 {
					t.Errorf("served by %v", servedBy)
				}
			})
		})
	}
}

func TestACopyThatRefusesCostsFewReadsAnything(t *testing.T) {
	testIndexed(t, ocean, 0, func(t *testing.T, w *indexedWorld) {
		w.read(t, "/", 300, ocean)
		working := w.members["b"]
		w.set("b", failing(&exchange.Refused{Code: exchange.Behind}))
		if _, slow := w.read(t, "/", 300, ocean); slow > 1 {
			t.Errorf("%d reads paid for two trips", slow)
		}
		w.set("b", working)
		if servedBy, _ := w.read(t, "/", 100, ocean); servedBy["b"] < 50 {
			t.Errorf("after it recovered, reads were served by %v", servedBy)
		}
	})
}

func TestReadsLeaveThePrimarysSiteOnlyWhileItIsBusy(t *testing.T) {
	for _, path := range []string{"/", "/session"} {
		testIndexed(t, 0, 30*time.Millisecond, func(t *testing.T, w *indexedWorld) {
			for _, step := range []struct {
				queue time.Duration
				want  string
			}{{time.Millisecond, "a"}, {200 * time.Millisecond, "b"}, {time.Millisecond, "a"}} {
				w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
					return &exchange.Answer{Status: 200, Version: 7, ServedBy: "a", PrimaryNode: "a", Timing: exchange.Timing{Queue: step.queue}}, nil
				})
				var servedBy map[string]int
				for range 200 {
					expect(t, w.do(request(http.MethodPost, "/", "")), 200, "")
					servedBy, _ = w.read(t, path, 1, ocean)
				}
				if servedBy[step.want] == 0 {
					t.Errorf("with a queue of %v, GET %s is served by %v", step.queue, path, servedBy)
				}
			}
		})
	}
}

// The primary's reader answers at once, and the writes that it slows are answered in bunches, as cuts commit.
func TestReadsMakeWayForThePrimarysWrites(t *testing.T) {
	for name, test := range map[string]struct {
		toCopy, atCopy, writes time.Duration
		want                   string
	}{
		"a near copy":                              {20 * ms, 0, 40 * ms, "b"},
		"a distant copy":                           {2 * balance.MaxCourtesy, 0, 150 * ms, "a"},
		"a copy that is busier":                    {20 * ms, 250 * ms, 40 * ms, "a"},
		"the same, when the writes are far behind": {20 * ms, 250 * ms, 150 * ms, "b"},
	} {
		for _, path := range []string{"/", "/session"} {
			testIndexed(t, 0, test.toCopy, func(t *testing.T, w *indexedWorld) {
				w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
					answer := &exchange.Answer{Status: 200, Version: 7, ServedBy: "a", PrimaryNode: "a"}
					if req.Write {
						answer.Timing.Queue = test.writes
					}
					return answer, nil
				})
				w.set("b", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
					return &exchange.Answer{Status: 200, Version: 7, ServedBy: "b", PrimaryNode: "a", Timing: exchange.Timing{Queue: test.atCopy}}, nil
				})
				wanted := 0
				for range 100 {
					for range 10 {
						expect(t, w.do(request(http.MethodPost, "/", "")), 200, "")
					}
					servedBy, _ := w.read(t, path, 10, ocean)
					wanted += servedBy[test.want]
				}
				if wanted < 600 {
					t.Errorf("%s: %s served %d of 1,000 requests for %s", name, test.want, wanted, path)
				}
			})
		}
	}
}
