package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Go's server sends the head of an answer to HEAD and lets the handler go on, so it never reads the next request on that connection.
func TestAHeadRequestForAStreamCostsNobodyElseAnything(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"readers": "none", "limits": rig.Spec{"request_timeout": "5s"}}), "--primary", "london")
	for _, first := range []string{"HEAD /healthz", "HEAD /live/events"} {
		s.Expect("200", "paris-1", first, "")
		began := time.Now()
		if booked := s.Send("rome-1", "POST /stalls/1/bookings", aBooking); booked.Status != http.StatusCreated {
			t.Errorf("after %s, another client's booking got %s in %v", first, booked.Outcome(), time.Since(began).Round(time.Second))
		}
	}
	for _, e := range c.Events(s.Name) {
		if e.Kind == "app-failed" {
			t.Errorf("the app was restarted: %s", e.Message)
		}
	}
}

// Driftwell kills the app because other clients' writes are jammed.
// The worker's connection ends a moment before the port closes.
func TestAnAnswerThatARestartCutsShortIsNeitherGivenNorSavedAsWhole(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"command": []string{"/till", "prefork"}, "limits": rig.Spec{"request_timeout": "3s"}}), "--primary", "london")
	s.Expect("200", "paris-1", "POST /?wait=1500ms&name=control", "")
	wrong := 0
	for round := range 12 {
		name := fmt.Sprint("order-", round)
		request := "POST /?wait=2500ms&name=" + name
		var hung sync.WaitGroup
		for client := range 2 {
			hung.Go(func() {
				sendForStatus(t.Context(), clientWithOwnAddress(client), "POST", c.Gateway("rome-1")+"/hang", s.Name, "")
			})
		}
		time.Sleep(1500 * time.Millisecond)
		answer := tillOpen(s, "paris-1", request+" HTTP/1.1", "Idempotency-Key: "+name)
		body, err := io.ReadAll(answer.Body)
		hung.Wait()
		retry, count := s.Send("rome-1", request, "", "Idempotency-Key", name), tillCount(s, "paris-1", name)
		t.Logf("round %d: %s %q, error: %v; its retry: %s; it is in the state %d times", round, answer.Status, body, err, retry.Outcome(), count)
		if count == 0 && (err == nil || retry.Status == http.StatusOK) {
			wrong++
		}
	}
	if lastEvent(s, "app-failed") == "" {
		t.Error("the app was never restarted")
	}
	if wrong > 0 {
		t.Errorf("%d of 12 writes that were killed half way got a whole answer of 200", wrong)
	}
}

// nginx speaks HTTP/1.0 to what it proxies, unless it is told otherwise. Such an answer has no last chunk to withhold.
func TestAStreamThatAMoveCutsShortDoesNotLookWholeOverHTTP10(t *testing.T) {
	t.Parallel()
	moveDuringStreams(t, tillSpec())
}

// A forced move waits for a write until its deadline, so only here is the write cut short too.
func TestAWriteThatAMoveCutsShortDoesNotLookWholeOverHTTP10(t *testing.T) {
	t.Parallel()
	moveDuringStreams(t, tillSpec().With(rig.Spec{"limits": rig.Spec{"request_timeout": "4s"}}))
}

func moveDuringStreams(t *testing.T, spec rig.Spec) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(spec, "--primary", "london")
	answers := map[string]*http.Response{}
	for _, request := range []string{"GET /export HTTP/1.1", "GET /export HTTP/1.0", "POST /progress?wait=25s&name=a HTTP/1.0"} {
		answers[request] = tillOpen(s, "paris-1", request)
	}
	c.Run("move", s.Name, "--primary", "rome", "--force")
	for request, answer := range answers {
		body, err := io.ReadAll(answer.Body)
		whole := strings.HasSuffix(string(body), "end\n") || strings.HasSuffix(string(body), "saved\n")
		t.Logf("%s: %s, %d lines, whole: %v, error: %v",
			request, answer.Status, strings.Count(string(body), "\n"), whole, err)
		if err == nil && !whole {
			t.Errorf("%s was cut short, and ended like a whole answer; the order is in the state %d times", request, tillCount(s, "rome-1", "a"))
		}
	}
}

// The primary then fails with "hear from the flusher: EOF", if the flusher was in a pass.
func TestAStreamDoesNotLookWholeWhenItsPrimaryLosesTheFlusher(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	for round := range 20 {
		name := fmt.Sprint("order-", round)
		s.Expect("200", "paris-1", "POST /churn", "")
		answer := tillOpen(s, "paris-1", "POST /progress?wait=20s&name="+name+" HTTP/1.1")
		c.Must(syscall.Kill(tillFlusher(c, s.Primary()), syscall.SIGKILL))
		body, err := io.ReadAll(answer.Body)
		t.Logf("round %d: %s %q, error: %v", round, answer.Status, body, err)
		if err == nil && tillCount(s, "paris-1", name) == 0 {
			t.Fatalf("a write got %s and a whole body, with its last chunk, and is lost", answer.Status)
		}
	}
}

// An in-doubt tells the client to read the state to find out, so no effect may appear after it.
func TestTheStateSettlesAWriteThatIsInDoubt(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"writes": []any{"GET /order"}, "limits": rig.Spec{"request_timeout": "3s"}}), "--primary", "london")
	for name, request := range map[string]string{"post": "POST /order", "get": "GET /order", "dropped": "POST /drop"} {
		request += "?wait=8s&name=" + name
		// That says that the app may still be working.
		s.Expect("409 no-answer", "paris-1", request, "", "Idempotency-Key", name)
		c.Run("restart", s.Name)
		s.Expect("409 in-doubt", "paris-1", request, "", "Idempotency-Key", name)
		before := tillCount(s, "paris-1", name)
		time.Sleep(9 * time.Second)
		if after := tillCount(s, "paris-1", name); after != before {
			t.Errorf("%s was in doubt, a linearizable read then showed that it had no effect, and it took effect later", request)
		}
	}
}

// The kernel kills only the worker, so the port stays open.
func TestAnAnswerWhoseWorkerRunsOutOfMemoryIsNotWhole(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"command": []string{"/till", "prefork"}, "resources": rig.Spec{"memory": "448MiB"}}), "--primary", "london")
	answer := tillOpen(s, "paris-1", "POST /hoard HTTP/1.1", "Idempotency-Key: a")
	if body, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode == http.StatusOK {
		t.Errorf("%q passed for the whole answer", body)
	}
	if retry := s.Send("rome-1", "POST /hoard", "", "Idempotency-Key", "a"); retry.Status != http.StatusConflict {
		t.Errorf("its retry got %s %q", retry.Outcome(), retry.Body)
	}
	s.Expect("200", "paris-1", "POST /?name=b", "")
}

func TestAnAnswerWhoseWorkerCrashesIsNotWhole(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"command": []string{"/till", "prefork"}}), "--primary", "london")
	for i := range 4 {
		s.Expect("200", "paris-1", "POST /?wait=200ms&name=a", "")
		key := fmt.Sprint(i)
		answer := tillOpen(s, "paris-1", "POST /crash HTTP/1.1", "Idempotency-Key: "+key)
		if body, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode == http.StatusOK {
			t.Errorf("%q passed for the whole answer", body)
		}
		if retry := s.Send("rome-1", "POST /crash", "", "Idempotency-Key", key); retry.Status != http.StatusConflict {
			t.Errorf("its retry got %s %q", retry.Outcome(), retry.Body)
		}
	}
}

// The worker is dead before anybody could ask who holds its connection.
// It runs alone, since it needs the kernel's notes, for which a machine has room in at most 64 nodes at once.
func TestAnAnswerWhoseWorkerIsKilledAtOnceIsNotWhole(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"command": []string{"/till", "prefork"}}), "--primary", "london")
	for i := range 3 {
		s.Expect("200", "paris-1", "POST /?name=a", "")
		key := fmt.Sprint(i)
		answer := tillOpen(s, "paris-1", "POST /killed HTTP/1.1", "Idempotency-Key: "+key)
		if body, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode == http.StatusOK {
			t.Errorf("%q passed for the whole answer", body)
		}
		if retry := s.Send("rome-1", "POST /killed", "", "Idempotency-Key", key); retry.Status != http.StatusConflict {
			t.Errorf("its retry got %s %q", retry.Outcome(), retry.Body)
		}
	}
}

func TestAServiceThatRequiresFramingPassesOnNoAnswerWithoutIt(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(time.Millisecond, "london"))
	s := c.Deploy(tillSpec().With(rig.Spec{"f": 0, "require_framing": true}))
	for range 2 {
		s.Expect("409 no-answer", "london-1", "POST /unframed?name=once", "", "Idempotency-Key", "k")
	}
	if a := s.Send("london-1", "GET /unframed", ""); a.Header.Get("Driftwell-Error") == "" {
		t.Errorf("a read gives %s: %s", a.Outcome(), a.Body)
	}
	if a := s.Send("london-1", "GET /orders", ""); a.Body != "once\n" || hasEvent(s, "app-failed") {
		t.Errorf("the orders are %q, and the events are:\n%s", a.Body, c.Run("events", s.Name))
	}
}
