package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

const aBooking = `{"customer": "Ada"}`

func countBookings(s *rig.Service, node string, stall int) int {
	s.Cluster.T.Helper()
	var shown struct{ Bookings int }
	s.Cluster.Must(s.Expect("200", node, fmt.Sprint("GET /stalls/", stall), "").Decode(&shown))
	return shown.Bookings
}

func TestWhatAClientIsPromised(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{
		"hosts":  []string{"book.example"},
		"limits": rig.Spec{"body": "64KiB", "saved_answer": "4KiB"},
	}), "--primary", "london")

	// A retry at another site gets the first answer, whatever its status.
	for body, outcome := range map[string]string{aBooking: "201", "not JSON": "400"} {
		first := s.Expect(outcome, "rome-1", "POST /stalls/1/bookings", body, "Idempotency-Key", outcome)
		again := s.Expect(outcome, "paris-1", "POST /stalls/1/bookings", body, "Idempotency-Key", outcome)
		if again.Body != first.Body || again.Header.Get("Idempotent-Replayed") != "true" || first.Header.Get("Idempotent-Replayed") != "" {
			t.Errorf("%+v was replayed as %+v", first, again)
		}
		if h := first.Header; h.Get("Driftwell-Primary") != "london" || h.Get("Driftwell-Served-By") != "london" ||
			h.Get("Driftwell-Session") == "" || h.Get("Set-Cookie") == "" || !strings.Contains(h.Get("Server-Timing"), "commit;dur=") {
			t.Errorf("an answer's headers are %v", h)
		}
	}
	s.Expect("422 key-reused", "rome-1", "POST /stalls/2/bookings", aBooking, "Idempotency-Key", "201")
	s.Expect("422 key-reused", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "201", "Authorization", "Bearer eve")
	if n := countBookings(s, "paris-1", 1); n != 1 {
		t.Errorf("one booking was made %d times", n)
	}

	// The app sees the client's headers, and a key even where the client sent none.
	var echo struct{ Header http.Header }
	c.Must(s.Expect("200", "rome-1", "PUT /echo", "", "X-Colour", "teal").Decode(&echo))
	if h := echo.Header; h.Get("X-Colour") != "teal" || h.Get("X-Forwarded-For") == "" || h.Get("Idempotency-Key") == "" {
		t.Errorf("the app saw the headers %v", h)
	}

	large := []string{"Idempotency-Key", "large", "X-Padding", strings.Repeat("x", 8<<10)}
	s.Expect("200", "rome-1", "POST /echo", "", large...)
	s.Expect("409 answer-gone", "rome-1", "POST /echo", "", large...)
	// The refusal races the rest of the body, so one try proves little.
	for range 50 {
		s.Expect("413 body-too-large", "rome-1", "POST /echo", strings.Repeat("x", 65<<10))
		s.Expect("413 body-too-large", "rome-1", "POST /echo", strings.Repeat("x", 4<<20))
	}
	s.Expect("400 forged-token", "rome-1", "GET /stalls/1", "", "Driftwell-Session", "forged")
	s.Expect("501 unsupported-protocol", "rome-1", "CONNECT /", "")
	s.Expect("200", "rome-1", "GET /stalls/1", "", "Connection", "Upgrade", "Upgrade", "TLS/1.2")
	for host, outcome := range map[string]string{"journal.localhost": "200", "Book.Example:80": "200", "other": "404 unknown-service"} {
		named := &rig.Service{Cluster: c, Name: host}
		named.Expect(outcome, "paris-1", "GET /stalls/1", "")
		named.Expect("200", "paris-1", "GET /.driftwell/health", "")
	}
	for _, malformed := range []string{
		"POST /echo HTTP/1.1\r\nHost: journal\r\nTransfer-Encoding: chunked\r\n\r\nnot a chunk\r\n",
		"not HTTP at all\r\n\r\n",
	} {
		if resp := sendRaw(c, "rome-1", malformed); resp.StatusCode != http.StatusBadRequest || resp.Header.Get("Driftwell-Error") == "" {
			t.Errorf("%q got %s with headers %v", malformed, resp.Status, resp.Header)
		}
	}
}

func sendRaw(c *rig.Cluster, node, request string) *http.Response {
	c.T.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Gateway(node), "http://"))
	c.Must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, request)
	c.Must(err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	c.Must(err)
	return resp
}

func TestAWriteThatTakesTheAppDownIsInDoubtAndRunsOnce(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"limits": rig.Spec{"request_timeout": "3s"}}))
	for i, fault := range []string{"crash", "seize", "crash", "crash"} {
		for _, node := range []string{"rome-1", "paris-1"} {
			s.Expect("409 in-doubt", node, "POST /stalls/1/bookings", aBooking, "Idempotency-Key", fmt.Sprint(i), "X-Fault", fault)
		}
		if n := countBookings(s, "london-1", 1); n != i+1 {
			t.Fatalf("%d bookings after %d writes that were saved before the app failed", n, i+1)
		}
	}
	var delays []string
	for _, e := range c.Events(s.Name) {
		if _, delay, ok := strings.Cut(e.Message, "starting it again in "); ok {
			delays = append(delays, delay)
		}
	}
	if len(delays) != 4 || delays[3] == delays[2] {
		t.Errorf("the app was restarted after %v, want four restarts that back off", delays)
	}
	s.Verify()
}

func TestAKeyIsNotReplayedToAnotherHost(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"hosts": []string{"one.example", "two.example"}}))
	send := func(outcome, node, host string) rig.Answer {
		return (&rig.Service{Cluster: c, Name: host}).Expect(outcome, node, "POST /echo", "same", "Idempotency-Key", "order-17")
	}
	first := send("200", "london-1", "one.example:81")
	send("422 key-reused", "london-1", "two.example:81")
	send("422 key-reused", "london-1", s.Name)
	if again := send("200", "rome-1", "one.example:82"); again.Body != first.Body {
		t.Errorf("a retry at another site and port got %s, and not %s", again.Body, first.Body)
	}
}

func TestWritesThatTheAppNeverAnswersCostOtherClientsNothing(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"writes": []any{"GET /events"}, "limits": rig.Spec{"request_timeout": "3s"}}))
	clients := s.Load(load.Config{Rate: 300})
	for i := range 45 {
		request, key := "POST /faults/panic", fmt.Sprint("unanswered-", i)
		if i == 10 {
			request = "POST /faults/hang"
		} else if i%20 == 0 {
			request = "GET /events" // a stream without end, which its client never reads
			subscribe(t, s, "rome-1", request, "Idempotency-Key", key)
		}
		for _, node := range []string{"rome-1", "paris-1"} {
			s.Expect("409 no-answer", node, request, "", "Idempotency-Key", key)
		}
		clients.Writes(5)
	}
	checkUndisturbed(c, clients)
	if why := lastEvent(s, "app-failed"); why != "" {
		t.Errorf("the app was restarted: %s", why)
	}
}

// Many apps mind neither case nor a final slash.
func TestAKeyProtectsAWriteWhoseSpellingMakesItARead(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"writes": []any{"GET /order"}}), "--primary", "london")
	for name, path := range map[string]string{"control": "/order", "slash": "/order/", "capitals": "/Order"} {
		for range 2 {
			s.Expect("200", "paris-1", "GET "+path+"?name="+name, "", "Idempotency-Key", name)
		}
		if count := tillCount(s, "paris-1", name); count != 1 {
			t.Errorf("GET %s, sent twice with one key, ran %d times", path, count)
		}
	}
}

// docs/reference/http.md: a request is tried for 20 seconds, and an attempt may take request_timeout beyond that.
func TestAWriteAtThePrimarysOwnGatewayKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"lisbon-1", "london-1"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "rome", "lisbon"))
			s := c.Deploy(errandSpec().With(rig.Spec{"limits": map[string]any{"request_timeout": "2s"}}), "--primary", "london")
			s.AwaitRedundant()
			for _, site := range []string{"paris", "rome", "lisbon"} {
				c.Must(c.Slow(t.Context(), "london", site, devcluster.Slowness{Mbit: 4}))
			}
			began := time.Now()
			got := s.Send(node, "POST /noise/30000000", "")
			if took := time.Since(began); took > 30*time.Second {
				t.Errorf("it got %s after %v, and the bound is 22 s", got.Outcome(), took)
			} else {
				t.Logf("it got %s after %v", got.Outcome(), took)
			}
		})
	}
}
