package app

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// pipedApp has the default limits, and gives each connection to serve.
func pipedApp(spool *exchange.Spool, serve func(net.Conn)) *App {
	c := &client{spool: spool, maxBodyBytes: 1 << 20, dial: func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}}
	c.long.allowed, c.long.responsive = true, func() bool { return true }
	return &App{spec: spec.Default(), client: c}
}

func newWrite(bodyBytes int, queued bool) *exchange.Request {
	req := &exchange.Request{
		Method: http.MethodPost, URI: "/", Write: true, Queued: queued,
		Header: http.Header{}, Body: exchange.NewBody(make([]byte, bodyBytes)),
	}
	if !queued {
		exchange.TakesStream.Set(req.Header)
	}
	return req
}

// runToEnd returns all of a write's answer, after a wait for a seal.
func runToEnd(a *App, req *exchange.Request, sealTime time.Duration) (string, error) {
	answer, err := a.OpenWrite(req, func() error { <-time.After(sealTime); return nil })
	if err != nil {
		return "", err
	}
	defer answer.Close()
	body := answer.Body.NewReader()
	if answer.Stream != nil {
		body = answer.Stream
	}
	text, err := io.ReadAll(body)
	return string(text), err
}

// An app's steps are what it sends, or readPiece.
const (
	readPiece, pieceBytes = "", 64 << 10
	interimHead           = "HTTP/1.1 102 Processing\r\n\r\n"
	acceptedHead          = "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n"
	rowChunk, lastChunk   = "3\r\nrow\r\n", "0\r\n\r\n"
)

func drawSteps(r *rand.Rand, pieces, rows int) []string {
	steps := slices.Concat(
		slices.Repeat([]string{interimHead}, r.IntN(4)), []string{acceptedHead},
		slices.Repeat([]string{rowChunk}, rows), []string{lastChunk},
	)
	for range pieces {
		steps = slices.Insert(steps, r.IntN(len(steps)+1), readPiece)
	}
	return steps
}

func takeSteps(conn net.Conn, steps []string, pause func() time.Duration) error {
	req, err := http.ReadRequest(bufio.NewReader(conn))
	for i := 0; i < len(steps) && err == nil; i++ {
		<-time.After(pause())
		if steps[i] == readPiece {
			_, err = io.CopyN(io.Discard, req.Body, pieceBytes)
		} else {
			_, err = io.WriteString(conn, steps[i])
		}
	}
	return err
}

func TestAnAppThatFinishesWithinTheLimitIsNeverCutShort(t *testing.T) {
	r, spool := testkit.NewRand(t), testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	for range 300 {
		testkit.Bubble(t, func(t *testing.T) {
			pieces, rows, queued := r.IntN(6), r.IntN(6), r.IntN(2) == 0
			steps, ended := drawSteps(r, pieces, rows), make(chan error, 1)
			maxPause := (5 * time.Minute >> r.IntN(10)) / time.Duration(len(steps))
			a := pipedApp(spool, func(conn net.Conn) {
				ended <- takeSteps(conn, steps, func() time.Duration { return time.Duration(r.Int64N(int64(maxPause))) })
			})
			got, err := runToEnd(a, newWrite(pieces*pieceBytes, queued), 0)
			if err = errors.Join(err, <-ended); err != nil || got != strings.Repeat("row", rows) {
				t.Errorf("%q, up to %v apart, queued %v: got %q and %v", steps, maxPause, queued, got, err)
			}
		})
	}
}

func TestWritesThatReportTheirProgressAreNotTakenForADeadlock(t *testing.T) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	testkit.Bubble(t, func(t *testing.T) {
		steps := append(slices.Repeat([]string{interimHead}, 2*exchange.MaxHeadFields), ok)
		a := pipedApp(spool, func(conn net.Conn) {
			_ = takeSteps(conn, steps, func() time.Duration { return time.Second / 10 }) // Its client fails too.
		})
		var writes sync.WaitGroup
		for range 5 {
			writes.Go(func() {
				if got, err := runToEnd(a, newWrite(0, false), 0); got != "ok" {
					t.Errorf("got %q and %v", got, err)
				}
			})
		}
		writes.Wait()
	})
}

func TestOnlyARefusalStandsWithoutTheWholeRequest(t *testing.T) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	for status, stands := range map[int]bool{http.StatusRequestEntityTooLarge: true, http.StatusAccepted: false} {
		testkit.Bubble(t, func(t *testing.T) {
			a := pipedApp(spool, func(conn net.Conn) {
				testkit.Must(http.ReadRequest(bufio.NewReader(conn)))
				testkit.Must(fmt.Fprintf(conn, "HTTP/1.1 %d So\r\nContent-Length: 0\r\n\r\n", status))
			})
			began := time.Now() // on the bubble's clock
			_, err := runToEnd(a, newWrite(1<<20, false), 0)
			if (err == nil) != stands || stands && time.Since(began) > 5*time.Second {
				t.Errorf("a %d gave %v after %v", status, err, time.Since(began))
			}
		})
	}
}

func TestAWaitForASealCostsAWriteNeitherItsTimeNorItsConnection(t *testing.T) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	for _, sealTime := range []time.Duration{10 * time.Second, time.Hour} {
		testkit.Bubble(t, func(t *testing.T) {
			a := pipedApp(spool, func(conn net.Conn) {
				defer func() { _ = conn.Close() }()
				_ = conn.SetReadDeadline(time.Now().Add(5 * time.Second))
				_ = takeSteps(conn, []string{ok}, func() time.Duration { return 25 * time.Second }) // It may get no request.
			})
			if got, err := runToEnd(a, newWrite(0, false), sealTime); got != "ok" {
				t.Errorf("after a seal of %v, got %q and %v", sealTime, got, err)
			}
		})
	}
}

func TestAWriteThatIsGivenUpOnIsWatchedUntilTheAppLetsGo(t *testing.T) {
	finish := make(chan struct{})
	c := serve(t, func(*http.Request) (string, bool) { <-finish; return ok, false })
	req := &exchange.Request{Method: http.MethodGet, URI: "/", Write: true}
	_, err := c.roundTrip(t.Context(), testkit.Must(c.connect(req, time.Minute)), req, time.Second, false)
	abandoned, isWatched := errors.AsType[*AbandonedError](err)
	if !isWatched || !errors.Is(err, ErrTimeout) || notify.Closed(abandoned.Left) {
		t.Fatalf("the write seems over, with %v", err)
	}
	close(finish)
	testkit.Await(t, "the app has let go", func() bool { return notify.Closed(abandoned.Left) })
}

// Like nginx and Node, this server closes a connection as soon as its client has, and the work goes on.
func TestAServerThatOnlyHangsUpInReturnHasNotLetGoOfAWrite(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	c := serve(t, nil)
	c.hasReaders, c.dial = true, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
	req := &exchange.Request{Method: http.MethodPost, URI: "/", Write: true}
	_, err := c.roundTrip(t.Context(), testkit.Must(c.connect(req, time.Minute)), req, time.Second/10, false)
	server := testkit.Must(listener.Accept())
	defer func() { _ = server.Close() }()
	_ = server.SetReadDeadline(time.Now().Add(time.Second / 10))
	if _, err := io.Copy(io.Discard, server); err == nil {
		t.Fatal("the server was hung up on before it had answered")
	}
	abandoned, isWatched := errors.AsType[*AbandonedError](err)
	if !isWatched || notify.Closed(abandoned.Left) {
		t.Fatalf("the write seems over, with %v", err)
	}

	_ = server.SetReadDeadline(time.Time{})
	_, _ = io.WriteString(server, ok)
	_, _ = io.Copy(io.Discard, server)
	_ = server.Close()
	testkit.Await(t, "the app has let go", func() bool { return notify.Closed(abandoned.Left) })
	if abandoned.IsKept {
		t.Error("the write counts as kept")
	}
}

func TestAWriteThatHangsAmidItsBodyCountsAsKept(t *testing.T) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	testkit.Bubble(t, func(t *testing.T) {
		a := pipedApp(spool, func(net.Conn) {})
		a.client.hasReaders = true
		_, err := a.OpenWrite(newWrite(2*maxInlineBytes, false), func() error { return nil })
		abandoned, is := errors.AsType[*AbandonedError](err)
		if !is {
			t.Fatalf("the write seems over, with %v", err)
		}
		gaveUp := time.Now()
		<-abandoned.Left
		if !abandoned.IsKept || time.Since(gaveUp) != LongestWrite {
			t.Errorf("it seems over after %v", time.Since(gaveUp))
		}
	})
}
