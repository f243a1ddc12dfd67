package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyWhatAThrottleHasNoRoomForIsRefusedBelowTheServer(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var seen Observation
		w := newWorld(t, func(cfg *Config) { cfg.Observe = func(o Observation) { seen = o } })
		write := request(http.MethodPost, "/", "")
		write.Header.Set(headerSession, w.token(w.svc.ID.Incarnation, 7))
		passes := func(r *http.Request) bool {
			answer := httptest.NewRecorder()
			return !w.Refuse(answer, r) && len(answer.Header()) == 0 && answer.Body.Len() == 0
		}
		if !passes(write) || w.Refusing() {
			t.Fatal("the gateway refuses without an overload")
		}

		w.set("a", failing(&exchange.Refused{Code: exchange.Overloaded}))
		expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusServiceUnavailable, exchange.Overloaded)
		if !w.Refusing() || !passes(write) {
			t.Fatal("after one refusal the gateway should be asked, and still have room")
		}

		for range minWindow {
			w.tenants["shop"].writes.enter()
		}
		answer := httptest.NewRecorder()
		if !w.Refuse(answer, write) {
			t.Fatal("a write passed a full window")
		}
		expect(t, answer.Result(), http.StatusServiceUnavailable, exchange.Overloaded)
		if got := answer.Header().Get(headerSession); got != write.Header.Get(headerSession) {
			t.Errorf("the refusal has the token %q", got)
		}
		if !seen.Write || seen.Code != exchange.Overloaded || seen.Answered {
			t.Errorf("the refusal was observed as %+v", seen)
		}
		if !passes(request(http.MethodGet, "/", "")) {
			t.Error("a read was refused for want of room for writes")
		}
		for range minWindow {
			w.tenants["shop"].reads.enter()
		}
		w.tenants["shop"].reads.window = minWindow
		if !passes(request(http.MethodGet, HealthPath, "")) {
			t.Error("a health check was refused")
		}

		if <-time.After(screenFor); w.Refusing() {
			t.Error("the gateway still wants to be asked after the overload")
		}
	})
}
