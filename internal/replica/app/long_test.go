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
		"one that never ends":    {"POST", 1, longestWrite + time.Second, true, false},
		"a poll":                 {"GET", 1, 2 * timeout, true, false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			app := &client{spool: spool, maxBodyBytes: testBodyLimit, dial: func(context.Context) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					if testkit.Must(http.ReadRequest(bufio.NewReader(far))); notify.Sleep(t.Context(), c.takes) {
						_, _ = io.WriteString(far, ok) // The client may have given up.
					}
				}()
				return near, nil
			}}
			app.long.longest, app.long.responsive = longestWrite, func() bool { return c.responsive }
			var writing sync.WaitGroup
			var timedOut atomic.Bool
			for range c.writes {
				writing.Go(func() {
					answer, err := app.do(&exchange.Request{Method: c.method, URI: "/", Write: true}, time.Now().Add(timeout))
					if answer.Close(); errors.Is(err, ErrTimeout) {
						timedOut.Store(true)
					} else if err != nil {
						t.Error(err)
					}
				})
				time.Sleep(time.Second)
			}
			if writing.Wait(); timedOut.Load() == c.spared {
				t.Errorf("%s timed out: %v", name, timedOut.Load())
			}
		})
	}
}
