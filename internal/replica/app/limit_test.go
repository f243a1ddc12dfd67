package app

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestALongWriteIsWaitedForUnlessTheAppSeemsToHang(t *testing.T) {
	const timeout = 30 * time.Second
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	for name, c := range map[string]struct {
		method             string
		writes             int
		takes              time.Duration
		responsive, spared bool
	}{
		"an import":              {"POST", 1, 4 * time.Minute, true, true},
		"one in the only worker": {"POST", 1, 4 * time.Minute, false, true},
		"two imports":            {"POST", 2, 4 * time.Minute, true, true},
		"a frozen app":           {"POST", 2, 2 * timeout, false, false},
		"a deadlock":             {"POST", 3, 2 * timeout, true, false},
		"one that never ends":    {"POST", 1, LongestWrite + time.Second, true, false},
		"a poll":                 {"GET", 1, 2 * timeout, true, false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			app := &client{spool: spool, maxBodyBytes: testBodyLimit, dial: func(context.Context) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					testkit.Must(http.ReadRequest(bufio.NewReader(far)))
					if notify.Sleep(t.Context(), c.takes) {
						_, _ = io.WriteString(far, ok) // The client may have given up.
					}
				}()
				return near, nil
			}}
			app.long.allowed, app.long.responsive = true, func() bool { return c.responsive }
			var writing sync.WaitGroup
			var timedOut atomic.Bool
			for range c.writes {
				writing.Go(func() {
					answer, err := app.do(&exchange.Request{Method: c.method, URI: "/", Write: true}, time.Now().Add(timeout))
					answer.Close()
					if errors.Is(err, ErrTimeout) {
						timedOut.Store(true)
					} else if err != nil {
						t.Error(err)
					}
				})
				time.Sleep(time.Second)
			}
			writing.Wait()
			if timedOut.Load() == c.spared {
				t.Errorf("%s timed out: %v", name, timedOut.Load())
			}
		})
	}
}

func TestAnImportThatReadsItsBodyAsItWorksIsWaitedFor(t *testing.T) {
	const timeout, rowBytes = 30 * time.Second, 4 << 10
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
	for rows, want := range map[int]error{100: nil, 400: ErrTimeout} {
		testkit.Bubble(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				body := testkit.Must(http.ReadRequest(bufio.NewReader(far))).Body
				for err := error(nil); err == nil && notify.Sleep(t.Context(), time.Second); {
					_, err = io.CopyN(io.Discard, body, rowBytes)
				}
				_, _ = io.WriteString(far, ok) // The client may have given up.
			}()
			app := &client{spool: spool, maxBodyBytes: testBodyLimit, heldFor: func() time.Duration { return 0 }}
			app.dial, app.long.allowed = func(context.Context) (net.Conn, error) { return near, nil }, true
			req := &exchange.Request{Method: "POST", URI: "/", Write: true, Body: exchange.NewBody(make([]byte, rows*rowBytes))}
			answer, err := app.do(req, time.Now().Add(timeout))
			answer.Close()
			if !errors.Is(err, want) {
				t.Errorf("an import of %d s ended with %v", rows, err)
			}
		})
	}
}
