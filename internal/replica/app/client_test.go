package app

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const testBodyLimit = 16

// serve returns a client of a server that answers each request with the bytes
// that reply gives, and hangs up afterwards if reply or the request says so. Like
// Python's http.server, it leaves a body where it is unless reply reads it.
func serve(t *testing.T, reply func(*http.Request) (answer string, hangUp bool)) *client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer func() { _ = conn.Close() }()
				for r := bufio.NewReader(conn); ; {
					req, err := http.ReadRequest(r)
					if err != nil {
						_, _ = io.WriteString(conn, "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
						return
					}
					answer, hangUp := reply(req)
					if _, err := io.WriteString(conn, answer); err != nil || hangUp || req.Close {
						return
					}
				}
			}()
		}
	}()
	spool, err := exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	c := &client{spool: spool, maxBodyBytes: testBodyLimit, dial: func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}}
	t.Cleanup(func() { c.close(); _ = listener.Close() })
	return c
}

func post(c *client, body []byte) (string, error) {
	answer, err := c.do(&exchange.Request{
		Write: true, Method: http.MethodPost, URI: "/", Host: "app", Header: http.Header{"Idempotency-Key": {"k"}}, Body: exchange.NewBody(body),
	}, time.Now().Add(10*time.Second))
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	text, err := answer.Body.Bytes()
	return fmt.Sprintf("%d %s", answer.Status, text), err
}

const ok = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"

func TestAWriteIsNeverSentTwice(t *testing.T) {
	var requests atomic.Int32
	c := serve(t, func(*http.Request) (string, bool) {
		if requests.Add(1) == 1 {
			return ok, false
		}
		return "", true
	})
	c.keepAlive = true
	if got, err := post(c, nil); got != "200 ok" {
		t.Fatal(got, err)
	}
	if _, err := post(c, nil); err == nil || errors.Is(err, ErrNotSent) || requests.Load() != 2 {
		t.Fatalf("error %v after %d requests, want an unknown outcome after 2", err, requests.Load())
	}
}

func TestOnlyAWholeAnswerCounts(t *testing.T) {
	large := strings.Repeat("x", testBodyLimit+1)
	for _, tc := range []struct {
		name, reply, want string
		dropped           bool
	}{
		{name: "after a hint", reply: "HTTP/1.1 103 Early Hints\r\n\r\n" + ok, want: "200 ok"},
		{name: "chunked", reply: "HTTP/1.1 201 Created\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", want: "201 ok"},
		{name: "ended by the connection", reply: "HTTP/1.0 200 OK\r\n\r\nok", want: "200 ok"},
		{name: "cut short", reply: ok[:len(ok)-1]},
		{name: "too large", reply: "HTTP/1.1 200 OK\r\nContent-Length: 17\r\n\r\n" + large, dropped: true},
		{name: "too large and cut short", reply: "HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n" + large},
	} {
		t.Run(tc.name, func(t *testing.T) {
			got, err := post(serve(t, func(*http.Request) (string, bool) { return tc.reply, true }), nil)
			if got != tc.want || errors.Is(err, ErrAnswerDropped) != tc.dropped || errors.Is(err, ErrNotSent) {
				t.Fatalf("got %q, error %v", got, err)
			}
		})
	}
}

// Python's http.server says HTTP/1.0 by default, whatever its handler sends.
func TestChunksAreDecodedThoughTheStatusLineSaysHTTP10(t *testing.T) {
	const status, chunked, chunks = "HTTP/1.0 200 OK\r\n", "transfer-encoding: Chunked\r\n", "\r\n2\r\nok\r\n0\r\n\r\n"
	long := "A: " + strings.Repeat("b", 10<<10) + "\r\n"
	for name, tc := range map[string]struct{ reply, want string }{
		"whole":              {status + chunked + chunks, "200 ok"},
		"in a long head":     {status + long + chunked + long + chunks, "200 ok"},
		"after a hint":       {"HTTP/1.0 100 Continue\r\n\r\n" + status + chunked + chunks, "200 ok"},
		"beside a length":    {status + "Content-Length: 2\r\n" + chunked + chunks, "200 ok"},
		"without a body":     {"HTTP/1.0 204 No Content\r\n" + chunked + "\r\n", "204 "},
		"with no coding":     {status + "Transfer-Encoding: identity\r\n\r\nok", "200 ok"},
		"said of a hint":     {"HTTP/1.0 100 Continue\r\n" + chunked + "\r\n" + status + "\r\nok", "200 ok"},
		"cut short":          {status + chunked + "\r\n2\r\nok\r\n", ""},
		"said, and not sent": {status + chunked + "\r\nok\r\n", ""},
		"in another coding":  {status + "Transfer-Encoding: gzip, chunked\r\n" + chunks, ""},
	} {
		got, err := post(serve(t, func(*http.Request) (string, bool) { return tc.reply, true }), nil)
		if got != tc.want || errors.Is(err, ErrAnswerDropped) || errors.Is(err, ErrNotSent) {
			t.Errorf("%s: got %q, error %v", name, got, err)
		}
	}
}

func TestASpaceBeforeAColonHidesNoField(t *testing.T) {
	t.Parallel()
	const length, chunked, chunks = "content-length : 2\r\n", "Transfer-Encoding  : chunked\r\n", "\r\n2\r\nok\r\n0\r\n\r\n"
	for _, protocol := range []string{"HTTP/1.0", "HTTP/1.1"} {
		for name, tc := range map[string]struct{ rest, want string }{
			"a length":               {"200 OK\r\n" + length + "\r\nok", "200 ok"},
			"an empty body":          {"200 OK\r\nContent-Length : 0\r\n\r\n", "200 "},
			"a short body":           {"200 OK\r\n" + length + "\r\no", ""},
			"bytes after the body":   {"200 OK\r\n" + length + "\r\nokay", "200 ok"},
			"a length said twice":    {"200 OK\r\nContent-Length: 2\r\n" + length + "\r\nok", "200 ok"},
			"two lengths":            {"200 OK\r\nContent-Length: 1\r\n" + length + "\r\nok", ""},
			"no number":              {"200 OK\r\nContent-Length : -2\r\n\r\nok", ""},
			"chunks":                 {"200 OK\r\n" + chunked + chunks, "200 ok"},
			"chunks cut short":       {"200 OK\r\n" + chunked + "\r\n2\r\nok\r\n", ""},
			"chunks beside a length": {"200 OK\r\nContent-Length: 0\r\n" + chunked + chunks, "200 ok"},
			"a length beside chunks": {"200 OK\r\nTransfer-Encoding: chunked\r\n" + length + chunks, "200 ok"},
			"another coding":         {"200 OK\r\nTransfer-Encoding : gzip\r\n\r\nok", ""},
			"no body":                {"304 Not Modified\r\n" + length + chunked + "\r\n", "304 "},
			"a hint":                 {"103 Early Hints\r\n" + chunked + "\r\n" + ok, "200 ok"},
		} {
			got, err := post(serve(t, func(*http.Request) (string, bool) { return protocol + " " + tc.rest, true }), nil)
			if got != tc.want || errors.Is(err, ErrAnswerDropped) || errors.Is(err, ErrNotSent) {
				t.Errorf("%s, %s: got %q, error %v", protocol, name, got, err)
			}
		}
	}
	c := serve(t, func(*http.Request) (string, bool) {
		return "HTTP/1.1 200 OK\r\nContent-Encoding : gzip\r\nSet-Cookie: a=1\r\nset-cookie : b=2\r\n" + length + "\r\nok", true
	})
	want := http.Header{"Content-Encoding": {"gzip"}, "Set-Cookie": {"a=1", "b=2"}, "Content-Length": {"2"}}
	for method, bodyBytes := range map[string]int64{http.MethodGet: 2, http.MethodHead: 0} {
		answer := testkit.Must(c.do(&exchange.Request{Method: method, URI: "/", Host: "app"}, time.Now().Add(time.Minute)))
		if !maps.EqualFunc(answer.Header, want, slices.Equal) || answer.Body.Len() != bodyBytes {
			t.Errorf("%s: got %q and %d bytes", method, answer.Header, answer.Body.Len())
		}
		answer.Close()
	}
}

func TestALongHeadIsRefused(t *testing.T) {
	const start, end = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n", "\r\n"
	names := strings.ReplaceAll(strings.Trim(fmt.Sprint(rand.Perm(2*exchange.MaxHeadFields)), "[]"), " ", ",")
	for reply, want := range map[string]error{
		start + strings.Repeat("A: "+strings.Repeat("b", 120)+end, exchange.MaxHeadFields-1) + end: nil,
		start + strings.Repeat("A: b\r\n", exchange.MaxHeadFields) + end:                           errLongHead,
		start + strings.Repeat("A:\n", 10*exchange.MaxHeadFields):                                  errLongHead, // which never ends
		start + "A: " + strings.Repeat("b", exchange.MaxHeadBytes) + end + end:                     errLongHead,
		start + "Transfer-Encoding: chunked\r\nTrailer: " + names + end + end:                      errLongHead,
	} {
		if _, err := post(serve(t, func(*http.Request) (string, bool) { return reply, false }), nil); !errors.Is(err, want) {
			t.Errorf("%.80q of %d bytes gave %v", reply, len(reply), err)
		}
	}
}

func TestAnAppMayAnswerWithoutReadingTheBody(t *testing.T) {
	c := serve(t, func(*http.Request) (string, bool) { return ok, false })
	if got, err := post(c, bytes.Repeat([]byte("x"), 32<<20)); got != "200 ok" {
		t.Fatal(got, err)
	}
}

func TestARejectedRequestDoesNotSpoilTheNext(t *testing.T) {
	for status, body := range map[int]string{
		http.StatusBadRequest: "",                      // the app's parser has given up
		http.StatusForbidden:  "GET / HTTP/1.1\r\nX: ", // left unread, it would swallow the next request's first line
	} {
		var requests atomic.Int32
		c := serve(t, func(*http.Request) (string, bool) {
			if requests.Add(1) == 1 {
				return fmt.Sprintf("HTTP/1.1 %d No\r\nContent-Length: 0\r\n\r\n", status), false
			}
			return ok, false
		})
		c.keepAlive = true
		dials := countDials(c)
		_, first := post(c, []byte(body))
		if got, err := post(c, nil); first != nil || got != "200 ok" || dials.Load() != 2 {
			t.Errorf("after a %d: got %q on connection %d, with errors %v and %v", status, got, dials.Load(), first, err)
		}
	}
}

func TestOutputIsBounded(t *testing.T) {
	var o Output
	w := newLineWriter(o.From("app"), nil)
	for i := range 3 * maxLines {
		_, _ = fmt.Fprintf(w, "line %d\n", i)
	}
	_, _ = w.Write(bytes.Repeat([]byte("x"), 1<<20))
	w.flush()
	lines := o.Lines()
	if last := lines[len(lines)-1]; len(lines) != maxLines || lines[0].Text != fmt.Sprint("line ", 2*maxLines+1) || len(last.Text) != maxLineBytes {
		t.Fatalf("%d lines from %q, the last of %d bytes", len(lines), lines[0].Text, len(last.Text))
	}
}

func TestSecretsAreMaskedHoweverTheyArrive(t *testing.T) {
	var o Output
	w := newLineWriter(o.From("app"), map[string]string{"SHORT": "swordfish", "LONG": "swordfish-and-chips", "PEM": "first line\nsecond line\n"})
	padding := strings.Repeat("x", maxLineBytes-4)
	for _, b := range []byte("a=swordfish-and-chips b=swordfish\nfirst line\nsecond line\n" + padding + "swordfish swordfish\nlast: swordfish") {
		_, _ = w.Write([]byte{b})
	}
	w.flush()
	if got, want := o.Tail(9), []string{"a=[secret] b=[secret]", mask, mask, padding + mask, "last: " + mask}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestADeadlineDoesNotCountTheTimeThatTheAppWasHeld(t *testing.T) {
	const deadlinesMissed = 3
	var asked atomic.Int32
	excused := make(chan struct{})
	c := serve(t, func(*http.Request) (string, bool) {
		<-excused
		return ok, true
	})
	c.heldFor = func() time.Duration { return 0 }
	request := &exchange.Request{Method: http.MethodPost, URI: "/", Host: "app"}
	if _, err := c.do(request, time.Now().Add(time.Second)); !errors.Is(err, ErrTimeout) {
		t.Fatalf("an app that was not held gave %v", err)
	}

	began := time.Now()
	c.heldFor = func() time.Duration {
		if asked.Add(1) == deadlinesMissed {
			close(excused)
		}
		return time.Since(began)
	}
	if _, err := c.do(request, time.Now().Add(time.Second)); err != nil {
		t.Errorf("an app that was held throughout gave %v", err)
	}
}

// nginx sends the last chunk when a server that it speaks HTTP/1.0 to dies, and may be killed a moment later.
func TestAnAnswerThatEndsDuringAKillIsNotWhole(t *testing.T) {
	var killed atomic.Bool
	c := serve(t, func(*http.Request) (string, bool) {
		killed.Store(true)
		return "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", false
	})
	c.killed = killed.Load
	if got, err := post(c, nil); !errors.Is(err, errDied) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAProxysAccountOfAnAppThatStopsOrCrashesIsNoAnswer(t *testing.T) {
	for answer, want := range map[string]error{
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n0\r\n\r\n": errDied,
		"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n":                       errDied,
		ok: nil,
	} {
		c := serve(t, func(*http.Request) (string, bool) { return answer, false })
		c.ending = func() bool { return true }
		if got, err := post(c, nil); !errors.Is(err, want) {
			t.Errorf("%q gave %q, %v", answer, got, err)
		}
	}
}

// The bytes, and all that the kernel knows, are the same as if "half" were all that the app had to say.
func TestAnAnswerWithoutALengthThatItsServerGivesUpPassesUnlessFramingIsRequired(t *testing.T) {
	c := serve(t, func(*http.Request) (string, bool) { return "HTTP/1.0 200 OK\r\n\r\nhalf", true })
	if got, err := post(c, nil); err != nil || got != "200 half" {
		t.Errorf("got %q, %v, want what a direct client would get", got, err)
	}
	c.requireFraming = true
	if got, err := post(c, nil); !errors.Is(err, errUnframed) {
		t.Errorf("with require_framing, got %q, %v", got, err)
	}
}

func TestASpecCanRefuseAnswersWithoutALength(t *testing.T) {
	for answer, want := range map[string]error{
		"HTTP/1.0 200 OK\r\n\r\nhalf":                                              errUnframed,
		"HTTP/1.1 500 Oops\r\nConnection: close\r\n\r\n":                           errUnframed,
		"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: ha":       errUnframed,
		"HTTP/1.0 200 OK\r\nContent-Length: 3\r\n\r\nall":                          nil,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n": nil,
		"HTTP/1.0 204 No Content\r\n\r\n":                                          nil,
	} {
		c := serve(t, func(*http.Request) (string, bool) { return answer, true })
		c.requireFraming = true
		if got, err := post(c, nil); !errors.Is(err, want) {
			t.Errorf("%q gives %q, %v", answer, got, err)
		}
	}
}

func TestACrashBeforeARequestDoesNotSpoilItsAnswer(t *testing.T) {
	var deaths atomic.Uint64
	c := serve(t, func(*http.Request) (string, bool) { return "HTTP/1.0 200 OK\r\n\r\nall", true })
	c.deaths = deaths.Load
	for range 3 {
		deaths.Add(1)
		if got, err := post(c, nil); got != "200 all" {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

type killedHandlers struct{ closed atomic.Bool }

func (h *killedHandlers) Killed() bool { return !h.closed.Load() }
func (h *killedHandlers) Close()       { h.closed.Store(true) }

func TestAnAnswerWhoseWorkerIsKilledIsNotWhole(t *testing.T) {
	c, worker := serve(t, func(*http.Request) (string, bool) { return "HTTP/1.0 200 OK\r\n\r\nhalf", true }), new(killedHandlers)
	c.watch = func(net.Conn, uint64) handlers { return worker }
	if got, err := post(c, nil); !errors.Is(err, errDied) || !worker.closed.Load() {
		t.Errorf("got %q, %v, and the watch was closed: %v", got, err, worker.closed.Load())
	}
}

func TestWorkersAreKnownBeforeARequestToAServerThatGivesNoLength(t *testing.T) {
	var killed atomic.Uint64
	c := serve(t, func(*http.Request) (string, bool) { killed.Add(1); return "HTTP/1.0 200 OK\r\n\r\nhalf", true })
	var before []uint64
	c.killedWorkers = func(net.Conn) uint64 { return killed.Load() }
	c.watch = func(_ net.Conn, n uint64) handlers { before = append(before, n); return new(killedHandlers) }
	for range 2 {
		_, _ = post(c, nil)
	}
	if len(before) != 2 || before[1] != 1 {
		t.Errorf("the answers were judged by the counts %v", before)
	}
}

// The primary's sidecar is likely to be well, so its app would answer otherwise.
func TestAReadersAnswerIsDroppedIfItsContainersWereEnding(t *testing.T) {
	withSidecar := spec.Default()
	withSidecar.Sidecars = []spec.Sidecar{{Name: "db"}}
	for answer, s := range map[string]spec.Spec{ok: withSidecar, "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n": spec.Default()} {
		for _, ending := range []bool{false, true} {
			a := App{spec: s, client: serve(t, func(*http.Request) (string, bool) { return answer, false })}
			a.client.ending, a.client.hasSidecars = func() bool { return ending }, len(s.Sidecars) > 0
			got, err := a.DoAtCopy(&exchange.Request{Method: http.MethodGet, URI: "/", Host: "app"})
			got.Close()
			if ending != (err != nil) {
				t.Errorf("%q, with ending %v, gave the error %v", answer, ending, err)
			}
		}
	}
}

// Its client would be told answer-gone, which says that the write has run to its end.
func TestAWriteThatIsCutShortIsNotFinishedForHavingTooLongAnAnswer(t *testing.T) {
	c := serve(t, func(*http.Request) (string, bool) {
		return "HTTP/1.0 200 OK\r\n\r\n" + strings.Repeat("x", 2*testBodyLimit), true
	})
	c.ending = func() bool { return true }
	if got, err := post(c, nil); !errors.Is(err, errDied) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAnAppWhoseListenQueueIsFullHasNotDied(t *testing.T) {
	t.Parallel()
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	testkit.Check(t, testkit.Must(listener.SyscallConn()).Control(func(fd uintptr) { testkit.Check(t, syscall.Listen(int(fd), 0)) }))
	c := &client{dial: func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}}
	defer testkit.Must(c.dial(t.Context())).Close() // which takes the queue's only place
	if c.died() {
		t.Error("a busy app is taken for dead")
	}
	testkit.Check(t, listener.Close())
	if !c.died() {
		t.Error("an app that has stopped listening is taken for alive")
	}
}

func TestAWriteGivesUpAtAFullListenQueueWhileItStillHasTime(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := &client{dial: func(ctx context.Context) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }}
		deadline := time.Now().Add(time.Minute)
		_, err := c.do(&exchange.Request{Method: http.MethodPost, URI: "/", Write: true}, deadline)
		if !errors.Is(err, ErrNotSent) || !errors.Is(err, ErrQueueFull) || time.Until(deadline) < 30*time.Second {
			t.Errorf("got %v, with %v left", err, time.Until(deadline))
		}
	})
}
