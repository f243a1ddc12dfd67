package app

// Without keep_alive, a connection is kept only for the reads that a gateway has named as one client's. Whatever the
// app leaves on it can then reach no other client. Three things prevent the rest of the harm:
//
//   - A server that has once sent a stray byte, or failed a kept connection, has none kept for the rest of its run.
//   - A response on a kept connection counts only if no shared cache would store it. Otherwise the read is sent again.
//   - A kept connection may hold a server's only worker. So none is kept while a new one waits for long, or soon after.

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	stuckAfter, lendNoneFor = 50 * time.Millisecond, 10 * time.Second
	// trialTimeout is how long the first read on a kept connection may take. Some servers read one request and no more.
	trialTimeout = time.Second
)

// lending is what a client knows of the connections that it keeps for one sender each.
type lending struct {
	// open counts those connections, idle or not, and stuck the new ones that have waited for stuckAfter.
	open, stuck atomic.Int32
	pausedUntil atomic.Pointer[time.Time]
	// works is set once a kept connection has carried a read, and isUnfit once the server has shown a fault.
	works, isUnfit atomic.Bool
}

func (l *lending) isOn() bool {
	until := l.pausedUntil.Load()
	return !l.isUnfit.Load() && l.stuck.Load() == 0 && (until == nil || time.Now().After(*until))
}

func (l *lending) pause() { l.pausedUntil.Store(new(time.Now().Add(lendNoneFor))) }

// senderOf returns whose connection a request may use and leave open. That is nobody's if it is empty.
func (c *client) senderOf(req *exchange.Request) string {
	isPlainRead := !req.Write && req.Method == http.MethodGet && req.Body.Len() == 0
	if c.keepAlive || !isPlainRead || req.Subscribes() || !c.lending.isOn() {
		return ""
	}
	return req.Sender()
}

// watchNew is called before a connection is made. The caller calls what it returns once that no longer waits.
func (c *client) watchNew() (served func()) {
	l := &c.lending
	if l.open.Load() == 0 { // Any that is made later is behind this one in the listen queue.
		return nil
	}
	timer := time.AfterFunc(stuckAfter, func() {
		l.stuck.Add(1)
		l.pause()
		c.closeIdle()
	})
	return func() {
		if !timer.Stop() {
			l.stuck.Add(-1)
		}
	}
}

// readOnKept returns neither an answer nor an error if the read must be sent again, on a new connection.
func (c *client) readOnKept(
	ctx context.Context, cn *conn, req *exchange.Request, timeout time.Duration, takesStream bool,
) (*exchange.Answer, error) {
	l := &c.lending
	isTrial := !l.works.Load() && trialTimeout < timeout
	if isTrial {
		timeout = trialTimeout
	}
	answer, err := c.roundTrip(ctx, cn, req, timeout, takesStream)
	switch {
	case err == nil && !mayBeStored(answer.Header):
		l.works.Store(true)
		return answer, nil
	case err == nil:
		answer.Close()
		l.pause()
	case ctx.Err() != nil, errors.Is(err, ErrEndless), errors.Is(err, ErrAnswerDropped):
		return nil, err
	case errors.Is(err, ErrTimeout) && !isTrial:
		return nil, err
	default:
		l.isUnfit.Store(true)
	}
	c.closeIdle()
	return nil, nil
}

// mayBeStored reports whether a response asks shared caches to show it to other clients.
func mayBeStored(h http.Header) bool {
	control := strings.ToLower(strings.Join(h["Cache-Control"], ","))
	for name := range h {
		if strings.HasSuffix(name, "-Cache-Control") || name == "Surrogate-Control" || name == "X-Accel-Expires" {
			return true
		}
	}
	for directive := range strings.SplitSeq(control, ",") {
		if directive = strings.TrimSpace(directive); directive == "private" || directive == "no-store" {
			return false
		}
	}
	return h["Expires"] != nil || strings.Contains(control, "age") || strings.Contains(control, "public")
}
