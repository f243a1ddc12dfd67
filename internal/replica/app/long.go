package app

// To give up on a write means to restart the app, half way through that write. So one that has missed its
// deadline is waited for as long as it looks like long work, and not like an app that hangs.

import (
	"errors"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// longestWrite is the most that a tenant may give as its request timeout by default. A move may wait so long.
	longestWrite = 5 * time.Minute
	// More than fewLongWrites at once, in an app that finishes no other, are likely to be waiting for one lock.
	fewLongWrites = 2
)

// longWrites follows one client's writes that are past their deadline. The zero value waits for none.
type longWrites struct {
	// longest is how long a write may take in all.
	longest    time.Duration
	responsive func() bool

	overdue  atomic.Int32
	answered atomic.Uint64
}

// longestWriteOf takes a request timeout below the default for the tenant's word that no write is long.
func longestWriteOf(s spec.Spec) time.Duration {
	if s.Limits.RequestTimeout < spec.Default().Limits.RequestTimeout {
		return 0
	}
	return longestWrite
}

// awaitAnswer returns once the answer to a write has begun. A GET is not waited for, since it is likely to be a poll.
func (l *longWrites) awaitAnswer(cn *conn, req *exchange.Request) error {
	if !req.Write || req.Method == http.MethodGet {
		return nil
	}
	giveUpAt, answered := cn.deadline.Add(l.longest-cn.timeout), l.answered.Load()
	_, err := cn.r.Peek(1)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		l.overdue.Add(1)
		defer l.overdue.Add(-1)
	}
	for errors.Is(err, os.ErrDeadlineExceeded) && time.Now().Before(giveUpAt) {
		if !l.looksAlive(answered) {
			break
		}
		answered, cn.deadline = l.answered.Load(), time.Now().Add(min(cn.timeout, time.Until(giveUpAt)))
		if err = cn.SetReadDeadline(cn.deadline); err == nil {
			_, err = cn.r.Peek(1)
		}
	}
	if err == nil {
		l.answered.Add(1)
	}
	return err
}

// looksAlive does not probe the app for a single long write, which may be occupying its only worker.
// If that keeps another request from its answer, the app is restarted for that one's sake.
func (l *longWrites) looksAlive(answeredBefore uint64) bool {
	overdue := l.overdue.Load()
	finishesOthers := l.answered.Load() > answeredBefore
	return overdue == 1 || (finishesOthers || overdue <= fewLongWrites) && l.responsive()
}
