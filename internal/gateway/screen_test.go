package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fill has a throttle refuse the usual client's requests for the rest of the test.
func fill(t *testing.T, full *throttle) {
	r := request(http.MethodGet, "/", "").WithContext(t.Context())
	client := Proxies{}.clientOf(r)
	first, _ := full.enter(r, client)
	first.end(t.Context(), excess(1))
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	clients.Go(func() {
		for notify.Sleep(t.Context(), ms) {
			clients.Go(func() { _, _ = full.enter(r, client) })
		}
	})
	<-time.After(200 * ms)
}

func TestOnlyWhatAThrottleHasNoRoomForIsRefusedBelowTheServer(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var seen Observation
		w := newWorld(t, func(cfg *Config) { cfg.Observe = func(o Observation) { seen = o } })
		write := request(http.MethodPost, "/", "")
		write.Header.Set(headerSession, w.token(w.svc.ID.Incarnation, 7))
		write.Header.Set(headerKey, "key")
		passes := func(r *http.Request) bool { return w.Refuse(nil, r) == nil }
		if !passes(write) || w.Refusing() {
			t.Fatal("the gateway refuses without an overload")
		}

		w.set("a", failing(&exchange.Refused{Code: exchange.Overloaded}))
		expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusServiceUnavailable, exchange.Overloaded)
		if !w.Refusing() || !passes(write) {
			t.Fatal("after one refusal the gateway should be asked, and still have room")
		}

		fill(t, &w.services["shop"].writes)
		text := w.Refuse(nil, write)
		if text == nil {
			t.Fatal("a write passed a full window")
		}
		if !seen.Write || seen.Code != exchange.Overloaded || seen.Answered || !seen.Unanswered || seen.Key != "key" {
			t.Errorf("the refusal was observed as %+v", seen)
		}
		early, usual := testkit.Must(http.ReadResponse(bufio.NewReader(bytes.NewReader(text)), nil)), w.do(write)
		if got := early.Header.Get(headerSession); got != write.Header.Get(headerSession) || early.Header.Get("Retry-After") == "" {
			t.Errorf("the refusal has the header %v", early.Header)
		}
		if early.StatusCode != usual.StatusCode || !bytes.Equal(testkit.Must(io.ReadAll(early.Body)), testkit.Must(io.ReadAll(usual.Body))) {
			t.Errorf("the refusal %q is not the usual one", text)
		}
		for _, name := range []string{headerError, "Content-Type", "Cache-Control"} {
			if early.Header.Get(name) != usual.Header.Get(name) {
				t.Errorf("the refusal has %s: %q", name, early.Header.Get(name))
			}
		}
		foreign := request(http.MethodPost, "/", "", "Origin", pageOrigin)
		if !passes(foreign) || w.do(foreign).Header.Get(allowOrigin) != pageOrigin {
			t.Error("a page at another origin cannot read its refusal")
		}
		if !passes(request(http.MethodGet, "/", "")) {
			t.Error("a read was refused for want of room for writes")
		}
		fill(t, &w.services["shop"].primaryReads)
		if passes(request(http.MethodGet, "/", "")) {
			t.Error("a read passed a full window")
		}
		if !passes(request(http.MethodGet, HealthPath, "")) {
			t.Error("a health check was refused")
		}

		<-time.After(screenFor)
		if w.Refusing() {
			t.Error("the gateway still wants to be asked after the overload")
		}
	})
}

func TestWhatNeedsNoThrottleIsNotRefusedBelowTheServer(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const queued = "writes: [{match: POST /always, consistency: eventual, queue: always}]\n"
		s := newShelfWorld(t, queued, "Cache-Control", "max-age=60")
		s.svc.Spec.Readers = spec.ReadersNone
		s.get("/eventual")
		state := s.services["shop"]
		for _, full := range []*throttle{&state.writes, &state.primaryReads} {
			fill(t, full)
		}
		for r, want := range map[*http.Request]bool{
			request(http.MethodPost, "/", ""):                    true,
			request(http.MethodPost, "/always", ""):              false,
			request(http.MethodGet, "/eventual?other", ""):       true,
			request(http.MethodGet, "/eventual", ""):             false,
			request(http.MethodGet, locationPrefix+"ticket", ""): false,
		} {
			if got := s.Refuse(nil, r) != nil; got != want {
				t.Errorf("%s %s is refused: %t", r.Method, r.URL, got)
			}
		}
	})
}
