package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// atRelease plays a primary that tells older requests its spec. Like one of an earlier program, it serves all others.
func atRelease(release id.Release, s spec.Spec) memberFunc {
	return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if req.Release < release {
			text := string(testkit.Must(json.Marshal(s)))
			return nil, &exchange.Refused{Code: exchange.Outdated, Release: release, Spec: text}
		}
		return primaryAt("a", 50)(ctx, req)
	}
}

func madePrivate(s spec.Spec) spec.Spec {
	s.Private, s.Queues = true, nil
	return s
}

func TestAGatewayWithAnOldRecordOpensNoPrivateService(t *testing.T) {
	const queued = `writes:
  - {match: POST /always, consistency: eventual, queue: always}
  - {match: POST /fallback, consistency: eventual, queue: fallback}
`
	for _, first := range [][2]string{{"GET", "/"}, {"POST", "/"}, {"POST", "/fallback"}} {
		testkit.Bubble(t, func(t *testing.T) {
			s := newShelfWorld(t, queued)
			s.cfg.Queue = new(fakeQueue)
			s.get("/static/a")
			s.set("a", atRelease(2, madePrivate(*s.svc.Spec)))
			for _, r := range [][2]string{first, {"GET", "/static/a"}, {"GET", "/eventual"}, {"POST", "/always"}} {
				expect(t, s.do(request(r[0], r[1], "")), http.StatusServiceUnavailable, codeUnavailable)
			}
			own := httptest.NewRecorder()
			s.ForTenant(func() (Service, error) { return s.svc, nil }).ServeHTTP(own, request("POST", "/", ""))
			expect(t, own.Result(), http.StatusOK, "")
			if exchange.FromPublic.In(s.attempts[len(s.attempts)-1].req.Header) {
				t.Error("the tenant's request was marked as the public's")
			}

			s.set("a", atRelease(3, *s.svc.Spec))
			expect(t, s.get("/"), http.StatusOK, "")
		})
	}
}

func TestAWriteThatMayHaveRunIsNotDeniedOnceTheServiceIsPrivate(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(cfg *Config) {
			cfg.LookUpAfresh = func(context.Context, string) (Service, error) { return Service{}, ErrUnknownService }
		})
		w.set("a", inTurn(failing(&exchange.Unknown{}), atRelease(2, madePrivate(*w.svc.Spec))))
		expect(t, w.do(request("POST", "/", "")), http.StatusGatewayTimeout, codeOutcomeUnknown)
		expect(t, w.do(request("POST", "/", "")), http.StatusNotFound, codeUnknownService)
	})
}

func TestAQueuedWriteReachesAServiceThatHasBecomePrivate(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.redeploy("private: true")
		w.set("a", inTurn(refusing(exchange.Starting), primaryAt("a", 1)))
		req := &exchange.Request{Service: w.svc.ID, Write: true, Queued: true, Key: "k", Header: http.Header{}}
		if _, err := w.DeliverQueued(t.Context(), req, time.Minute); err != nil {
			t.Error(err)
		}
	})
}

// The record is of release 1, a member has told of a laxer release 2, and release 3 is the first again.
func TestAnInstancesLevelIsJudgedByTheSpecThatRoutesTheRead(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		lax, strict := *w.svc.Spec, *w.svc.Spec
		strict.Reads = strict.Reads[:1]
		w.svc.Release, w.svc.Spec, w.svc.Router = 1, &strict, testkit.Must(strict.Router())
		w.set("a", atRelease(2, lax))
		for _, current := range []*spec.Spec{&lax, &strict} {
			w.svc.Parent = current
			expect(t, w.do(request("GET", "/eventual", "")), http.StatusOK, "")
			if need := w.attempts[len(w.attempts)-1].req.Need; need.Linearizable != (current == &strict) {
				t.Errorf("while the service has the reads %v, the instance was asked for %+v", current.Reads, need)
			}
		}
	})
}

// Weak levels go on serving at a site that is cut off, which cannot know of a deploy. It shows nothing that is new.
func TestACutOffSiteServesOnlyOldWeakReadsOfAServiceThatHasBecomePrivate(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s := newShelfWorld(t, "", "Cache-Control", "public, max-age=60")
		before := bodyOf(s.get("/eventual"))
		s.set("a", atRelease(2, madePrivate(*s.svc.Spec)))
		s.locked(func() { s.down = map[id.Node]bool{"a": true, "b": true, "c": true} })
		response := s.get("/eventual")
		if response.StatusCode != http.StatusOK || bodyOf(response) != before {
			t.Errorf("a weak read gets %d, or another state", response.StatusCode)
		}
		expect(t, s.get("/linearizable"), http.StatusServiceUnavailable, codeUnavailable)
		expect(t, s.do(request("POST", "/", "")), http.StatusServiceUnavailable, codeUnavailable)

		s.locked(func() { s.down = nil })
		for _, path := range []string{"/linearizable", "/eventual"} { // The first tells it of the deploy.
			expect(t, s.get(path), http.StatusServiceUnavailable, codeUnavailable)
		}
	})
}
