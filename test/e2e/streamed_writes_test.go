package e2e_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// A write counts as saved once its client has a success response, and a move is no fault.
func TestAMoveLosesNoWriteWhoseClientHasBeenTold200(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	s.AwaitRedundant()
	requests := map[string]string{"text": "POST /progress?wait=12s&name=text", "events": "POST /progress?wait=12s&name=events&type=text/event-stream"}
	answers := map[string]*http.Response{}
	for name, request := range requests {
		answers[name] = tillOpen(s, "paris-1", request+" HTTP/1.1", "Idempotency-Key: "+name)
	}
	c.Run("move", s.Name, "--primary", "rome")
	for name, answer := range answers {
		_, err := io.ReadAll(answer.Body)
		retry, count := s.Send("paris-1", requests[name], "", "Idempotency-Key", name), tillCount(s, "rome-1", name)
		if answer.StatusCode == http.StatusOK && count == 0 {
			t.Errorf("%s: the client was told %s (and then: %v), and its order is lost", name, answer.Status, err)
		}
		if retry.Outcome() == "409 answer-gone" && count == 0 {
			t.Errorf("%s: the order is lost, and its retry is told: %s", name, retry.Body)
		}
	}
}

// A move waits for a write until its deadline, which this one outlasts.
func TestAWriteAnsweredWithEventsThatAMoveStopsHalfWayIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"chunks", "events"} { // the first is the control
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := purseDeploy(t, purseSpec().With(rig.Spec{"limits": rig.Spec{"request_timeout": "4s"}}))
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.Cluster.Gateway("london-1")+"/move?pause=20s&how="+how, nil)
			s.Cluster.Must(err)
			request.Host = s.Name
			request.Header.Set("Idempotency-Key", "once")
			head, err := http.DefaultTransport.RoundTrip(request)
			s.Cluster.Must(err)
			defer head.Body.Close()
			move := []string{"move", s.Name, "--primary", "newyork"}
			if how == "chunks" { // Only events pass for a subscription, so this one would be waited for.
				move = append(move, "--force")
			}
			s.Cluster.Run(move...)
			if _, err := io.ReadAll(head.Body); err == nil {
				t.Error("the answer looks whole")
			}
			coins := s.Expect("200", "newyork-1", "GET /coins", "").Body
			if retry := s.Send("newyork-1", "POST /move?pause=20s&how="+how, "", "Idempotency-Key", "once"); retry.Outcome() != "409 in-doubt" {
				t.Errorf("the move was rolled back to %q, and its retry got %s: %s", coins, retry.Outcome(), retry.Body)
			}
		})
	}
}

// After a second it looks like a long poll.
func TestAMoveWaitsForASlowGetOnAWriteRoute(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(purseSpec().With(rig.Spec{"readers": "none", "reads": []any{"GET /coins"}}), "--primary", "london")
	s.AwaitRedundant()
	outcome := make(chan string, 1)
	go func() { outcome <- s.Send("paris-1", "GET /move?pause=8s", "", "Idempotency-Key", "once").Outcome() }()
	time.Sleep(2 * time.Second)
	c.Run("move", s.Name, "--primary", "paris")
	if got, coins := <-outcome, s.Expect("200", "paris-1", "GET /coins", "").Body; got != "200" || coins != "90 10" {
		t.Errorf("the write got %s, and left %q", got, coins)
	}
}

func TestAMoveDoesNotCutShortAQueuedWriteThatStreamsItsAnswer(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	queued := rig.Spec{"readers": "none", "writes": []rig.Spec{{"match": "POST /move", "consistency": "eventual", "queue": "always"}}}
	s := c.Deploy(purseSpec().With(queued), "--primary", "london")
	s.AwaitRedundant()
	s.Expect("202", "paris-1", "POST /move?pause=5s&how=events", "")
	time.Sleep(3 * time.Second / 2)
	_, _ = c.Try("move", s.Name, "--primary", "paris") // It may give up instead.
	listing := opsAwaitSettledQueue(s)
	if coins := s.Expect("200", "paris-1", "GET /coins", "").Body; coins != "90 10" || len(listing.Ended) > 0 {
		t.Errorf("the write left %q, and the queue has %+v", coins, listing.Ended)
	}
}

// The second write begins while the first is being waited for, and outlasts an ordinary drain.
func TestEveryPlannedStopWaitsForStreamedWrites(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	next := c.WriteSpec(tillSpec().WithEnv("RELEASE", "2"))
	for _, planned := range []struct {
		name string
		stop func() error
	}{
		{"deploy", func() error { _, err := c.Try("deploy", next); return err }},
		{"shutdown", func() error { return c.Stop(t.Context(), "london-1") }},
	} {
		s.AwaitRedundant()
		first := tillOpen(s, "paris-1", "POST /progress?type=text/event-stream&wait=4s&name="+planned.name+" HTTP/1.1")
		stopped := make(chan error, 1)
		go func() { stopped <- planned.stop() }()
		time.Sleep(3 * time.Second)
		second := tillOpen(s, "paris-1", "POST /progress?type=text/event-stream&wait=7s&name="+planned.name+" HTTP/1.1")
		for _, answer := range []*http.Response{first, second} {
			if _, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode != http.StatusOK {
				t.Errorf("through a %s, a write got %s and then %v", planned.name, answer.Status, err)
			}
		}
		c.Must(<-stopped)
		if tillCount(s, "paris-1", planned.name) != 2 {
			t.Errorf("a %s has lost an order", planned.name)
		}
	}
}

func TestACleanStopFinishesTheWritesThatPassThrough(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	// It outlasts the drain, and the ten seconds that any request has after that.
	answer := tillOpen(s, "paris-1", "POST /progress?type=text/event-stream&wait=13s&name=long HTTP/1.1")
	stopped := make(chan error, 1)
	go func() { stopped <- c.Stop(t.Context(), "paris-1") }()
	if _, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode != http.StatusOK {
		t.Errorf("the write got %s and then %v", answer.Status, err)
	}
	c.Must(<-stopped)
}
