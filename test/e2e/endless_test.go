package e2e_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// subscription is an open answer of the test app's /events, which counts from zero.
type subscription struct {
	*http.Response
	t     *testing.T
	lines *bufio.Scanner
	seen  int
}

func subscribe(t *testing.T, s *rig.Service, node, request string, headers ...string) *subscription {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, s.Cluster.Gateway(node)+path, nil)
	s.Cluster.Must(err)
	r.Host = s.Name
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	answer, err := http.DefaultClient.Do(r)
	s.Cluster.Must(err)
	if answer.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(answer.Body)
		t.Fatalf("%s at %s: %s: %s", request, node, answer.Status, body)
	}
	return &subscription{Response: answer, t: t, lines: bufio.NewScanner(answer.Body)}
}

// read checks the order of up to n more events, and reports whether they all came.
func (s *subscription) read(n int) bool {
	s.t.Helper()
	for goal := s.seen + n; s.seen < goal; s.seen++ {
		if !s.lines.Scan() {
			return false
		}
		event := strings.TrimRight(s.lines.Text(), "x")
		if !s.lines.Scan() { // without its blank line, it may have been cut short
			return false
		} else if event != fmt.Sprint("data: ", s.seen) {
			s.t.Fatalf("event %d is %q", s.seen, event)
		}
	}
	return true
}

// awaitInterruption reads to the end, which must not look like the app's own.
func (s *subscription) awaitInterruption() {
	s.t.Helper()
	for s.read(1) {
	}
	if s.lines.Err() == nil {
		s.t.Error("an interrupted stream ended as if it were whole")
	}
}

func TestEndlessAnswersPassThroughAnyGatewayAndBlockNoMove(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := rig.Hostile("mmap").With(rig.Spec{"consistency": "session", "readers": "live", "limits": rig.Spec{"body": "1MiB", "request_timeout": "10s"}})
	s := c.Deploy(spec, "--primary", "london")
	clients := s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	pad := "&pad=" + strings.Repeat("x", 4096)
	var open []*subscription
	for _, node := range c.Nodes() {
		for _, request := range [][]string{
			{"GET /events", "Accept", "text/event-stream"},
			{"GET /events"},
			{"GET /events?type=text/plain"},
			{"POST /events", "Idempotency-Key", node.Name},
		} {
			events := subscribe(t, s, node.Name, request[0], request[1:]...)
			if by := events.Header.Get("Driftwell-Served-By"); !events.read(100) || by != "london" {
				t.Fatalf("%s at %s came from %s, and ended after %d events: %v", request, node.Name, by, events.seen, events.lines.Err())
			}
			open = append(open, events)
		}

		// This is three times the limit on a body.
		long := subscribe(t, s, node.Name, "GET /events?type=text/plain&count=750"+pad)
		if !long.read(750) || long.read(1) || long.lines.Err() != nil {
			t.Errorf("a long answer at %s had %d events: %v", node.Name, long.seen, long.lines.Err())
		}
	}

	// A write that never ends is given up on at its deadline, and then holds up no move.
	for _, node := range c.Nodes() {
		c.Eventually("a write to be given up on", func() error {
			if retry := s.Send(node.Name, "POST /events", "", "Idempotency-Key", node.Name); retry.Status != http.StatusServiceUnavailable && retry.Status != http.StatusGatewayTimeout {
				if retry.Outcome() != "409 no-answer" {
					t.Errorf("its retry got %s", retry.Outcome())
				}
				return nil
			}
			return errors.New("its retry still waits")
		})
	}
	c.Run("move", s.Name, "--primary", "rome")
	for _, events := range open {
		events.awaitInterruption()
	}
	s.Expect("409 in-doubt", "rome-1", "POST /events", "", "Idempotency-Key", "rome-1")
	for _, e := range c.Events(s.Name) {
		if e.Kind == "app-failed" {
			t.Errorf("a stream cost the app its life: %s", e.Message)
		}
	}
	clients.Writes(200)
	clients.Check(check.Options{})
}

func TestAStreamKeepsItsServiceAwakeAndAStalledOneIsEnded(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal").With(drowsy), "--primary", "london")
	socket, _, err := websocket.Dial(t.Context(), c.Gateway("rome-1")+"/live/socket", &websocket.DialOptions{Host: s.Name})
	c.Must(err)
	stalled := subscribe(t, s, "rome-1", "GET /events?pad="+strings.Repeat("x", 32<<10))
	c.Eventually("the stalled stream to be ended", func() error {
		if open := c.Metrics("london-1").Sum("driftwell_streams"); open != 1 {
			return fmt.Errorf("%v streams are open", open)
		}
		return nil
	})
	stalled.awaitInterruption()

	// A service that is deployed later, and has no stream, falls asleep first.
	awaitShelved(c, c.Deploy(rig.Hostile("mmap").With(drowsy)).Name)
	c.Must(socket.Write(t.Context(), websocket.MessageText, []byte(`{"stall": 1, "order": `+aBooking+`}`)))
	if _, reply, err := socket.Read(t.Context()); err != nil || !strings.Contains(string(reply), `"booking"`) {
		t.Fatalf("the idle socket gave %q: %v", reply, err)
	}
	c.Must(socket.CloseNow())
	awaitShelved(c, s.Name)
}

func TestALongPollOnAReadersRouteSeesWrites(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := deployEverywhere(c, rig.Hostile("journal").With(rig.Spec{"consistency": "session", "readers": "live"}))
	awaitLocalRead(s, "rome-1", "", 0)
	clients := s.Load(load.Config{Rate: 300})
	for range 3 {
		if got := s.Expect("200", "rome-1", "GET /live/poll", ""); got.Header.Get("Driftwell-Served-By") != got.Header.Get("Driftwell-Primary") {
			t.Errorf("the poll was answered with %v", got.Header)
		}
	}
	clients.Writes(200)
	clients.Check(check.Options{})
}
