package gateway

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/balance"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// readers returns a world in which b is near, c is nearer and a is far.
func readers(t *testing.T) (w *world, read func(path string, seen id.Version, wantPath string)) {
	w = newWorld(t)
	w.rtt = map[id.Node]time.Duration{"a": 80 * ms, "b": 20 * ms, "c": 10 * ms}
	w.set("a", primaryAt("a", 50))
	return w, func(path string, seen id.Version, wantPath string) {
		t.Helper()
		expect(t, w.do(request("GET", path, "", headerSession, w.token(2, seen))), 200, "")
		if got := w.path(); got != wantPath {
			t.Errorf("GET %s at version %d went to %q, want %q", path, seen, got, wantPath)
		}
	}
}

func copyAt(version id.Version) memberFunc {
	return func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if !req.Nearby {
			return nil, &exchange.Refused{Code: exchange.NotPrimary, Primary: "a"}
		}
		if req.Need.MinVersion > version {
			return nil, &exchange.Refused{Code: exchange.Behind, Version: version}
		}
		return &exchange.Answer{Status: 200, Version: version, PrimaryNode: "a"}, nil
	}
}

func TestReadsGoToTheNearestCopyThatAnswers(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, read := readers(t)
		w.set("b", copyAt(30))
		w.set("c", refusing(exchange.NoReader))
		read("/", 0, "a")
		read("/session", 30, "c a")
		read("/session", 30, "b")

		w.set("c", copyAt(30))
		time.Sleep(balance.MaxRest)
		read("/session", 30, "c")
		w.down["b"] = true
		read("/session", 31, "c a")
		read("/session", 30, "c")
		time.Sleep(balance.MinRest)
		w.set("c", copyAt(31))
		read("/session", 31, "c")

		w.do(request("GET", "/eventual", ""))
		if got := w.attempts[0].req.MaxWait; got != 70*ms {
			t.Errorf("the copy may wait %v, want what the primary would cost more", got)
		}
	})
}

func TestAWitnessOnThisNodeDoesNotSendReadsToThePrimary(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, read := readers(t)
		w.svc.Members = []id.Node{"a", "b", "self"}
		w.set("b", copyAt(30))
		w.set("self", refusing(exchange.NoReader))
		read("/session", 30, "self b")
		time.Sleep(balance.MaxRest)
		read("/session", 30, "self b")
	})
}

func TestAReaderIsTriedSoonAfterItHasStarted(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, read := readers(t)
		w.svc.Members = []id.Node{"a", "b"}
		w.set("b", refusing(exchange.NoReader))
		for range 10 {
			read("/session", 30, "b a")
			time.Sleep(balance.MaxRest)
		}
		w.set("b", refusing(exchange.Starting))
		read("/session", 30, "b a")
		read("/session", 30, "a")
		w.set("b", copyAt(30))
		time.Sleep(balance.MinRest)
		read("/session", 30, "b")
	})
}

func TestFewReadsPayForADetour(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, _ := readers(t)
		w.set("b", refusing(exchange.NoReader))
		w.set("c", refusing(exchange.NoReader))
		var wg sync.WaitGroup
		for n := range 5000 {
			if n == 500 {
				w.path()
			}
			wg.Go(func() { w.do(request("GET", "/eventual", "")) })
			time.Sleep(2 * ms)
		}
		wg.Wait()
		if path := w.path(); strings.Count(path, "b")+strings.Count(path, "c") > 8 {
			t.Errorf("%d of 4,500 reads made a detour", strings.Count(path, "b")+strings.Count(path, "c"))
		}
	})
}

func TestWeakReadsGoOnWithoutAPrimary(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, _ := readers(t)
		w.down = map[id.Node]bool{"a": true, "b": true}
		w.set("c", refusing(exchange.NoReader))
		var wg sync.WaitGroup
		for _, r := range []struct {
			method, path string
			seen         id.Version
			status       int
		}{{"POST", "/", 0, 503}, {"GET", "/", 0, 503}, {"GET", "/session", 31, 503},
			{"GET", "/session", 30, 200}, {"GET", "/eventual", 31, 200}} {
			wg.Go(func() {
				if resp := w.do(request(r.method, r.path, "", headerSession, w.token(2, r.seen))); resp.StatusCode != r.status {
					t.Errorf("%+v got %d", r, resp.StatusCode)
				}
			})
			time.Sleep(time.Second)
		}
		w.set("c", copyAt(30))
		wg.Wait()
	})
}
