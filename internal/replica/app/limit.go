package app

// To give up on a write leaves it half done, and may mean to restart the app. So one that has missed its
// deadline is waited for as long as it looks like long work, and not like an app that hangs.

import (
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// LongestWrite is how long a write may take in all, unless its request timeout is longer. A move may wait so long.
	LongestWrite = 5 * time.Minute
	// More than fewLongWrites at once, in an app that finishes no other, are likely to be waiting for one lock.
	fewLongWrites = 2
)

// longWrites follows one client's writes that are silent past their deadline. The zero value waits for none.
type longWrites struct {
	allowed    bool
	responsive func() bool

	silent   atomic.Int32
	answered atomic.Uint64
}

// AllowsLongWrites takes a request timeout below the default for the tenant's word that no write is silent for long.
func AllowsLongWrites(s spec.Spec) bool {
	return s.Limits.RequestTimeout >= spec.Default().Limits.RequestTimeout
}

// looksAlive does not probe the app for a single long write, which may be occupying its only worker.
// If that keeps another request from its answer, the app is restarted for that one's sake.
func (l *longWrites) looksAlive(answeredBefore uint64) bool {
	silent := l.silent.Load()
	finishesOthers := l.answered.Load() > answeredBefore
	return silent == 1 || (finishesOthers || silent <= fewLongWrites) && l.responsive()
}

// timeLimit is the one limit on a request, whether its body, an interim head or the answer is on its way. It passes
// in periods of the request timeout. Only noteMoved may be called beside the goroutine that reads the answer.
type timeLimit struct {
	client *client
	socket net.Conn
	// mayBeLong is set for a write, unless it is a GET, which is likely to be a poll.
	mayBeLong bool
	timeout   time.Duration
	began     time.Time
	// deadline is the end of the present period, and giveUpAt that of the last.
	deadline, giveUpAt time.Time
	// excused is what those two allow for, of the client's heldFor.
	excused time.Duration
	// movedAfter is how long after began a byte last went either way.
	movedAfter atomic.Int64

	// hasHead is set once the answer has begun, and isSilent while this counts among the [longWrites].
	hasHead, isSilent bool
	answeredBefore    uint64
}

// begin starts the clock.
func (l *timeLimit) begin(c *client, socket net.Conn, req *exchange.Request, timeout time.Duration) {
	now := time.Now()
	*l = timeLimit{
		client: c, socket: socket, mayBeLong: req.Write && req.Method != http.MethodGet,
		timeout: timeout, began: now, deadline: now.Add(timeout), giveUpAt: now.Add(LongestWrite),
		answeredBefore: c.long.answered.Load(),
	}
	if c.heldFor != nil {
		l.excused = c.heldFor()
	}
	_ = socket.SetDeadline(l.deadline) // a broken connection fails the send
}

// extend takes a period that has ended, and reports whether it has begun another.
func (l *timeLimit) extend() bool {
	// To hold the app's writes back is Driftwell's doing, and no sign that the app hangs.
	if heldFor := l.client.heldFor; heldFor != nil {
		held := heldFor() - l.excused
		l.deadline, l.giveUpAt, l.excused = l.deadline.Add(held), l.giveUpAt.Add(held), l.excused+held
	}
	if time.Now().Before(l.deadline) {
		return true
	}
	if !l.mayBeLong || !time.Now().Before(l.giveUpAt) || !l.looksLikeWork() {
		return false
	}
	l.deadline = time.Now().Add(min(l.timeout, time.Until(l.giveUpAt)))
	l.answeredBefore = l.client.long.answered.Load()
	return true
}

func (l *timeLimit) looksLikeWork() bool {
	long := &l.client.long
	// The kernel takes the first bytes of a request by itself.
	movedAfter := time.Duration(l.movedAfter.Load())
	isAppsDoing := l.hasHead || movedAfter > l.timeout/10
	isMoving := isAppsDoing && !l.began.Add(movedAfter+l.timeout).Before(l.deadline)
	l.setSilent(!isMoving)
	if isMoving {
		return long.allowed || l.hasHead
	}
	return long.allowed && long.looksAlive(l.answeredBefore)
}

func (l *timeLimit) setSilent(isSilent bool) {
	switch {
	case isSilent && !l.isSilent:
		l.client.long.silent.Add(1)
	case !isSilent && l.isSilent:
		l.client.long.silent.Add(-1)
	}
	l.isSilent = isSilent
}

func (l *timeLimit) noteMoved(bytes int) {
	if bytes > 0 {
		l.movedAfter.Store(int64(time.Since(l.began)))
	}
}

// idleFor returns for how long no byte has gone either way.
func (l *timeLimit) idleFor() time.Duration {
	return time.Since(l.began) - time.Duration(l.movedAfter.Load())
}

func (l *timeLimit) noteHead() {
	l.hasHead = true
	if l.mayBeLong {
		l.setSilent(false)
		l.client.long.answered.Add(1)
	}
}

// Read reads the socket for as long as the limit allows.
func (l *timeLimit) Read(p []byte) (int, error) {
	for {
		n, err := l.socket.Read(p)
		l.noteMoved(n)
		if !l.isPutOff(err, l.socket.SetReadDeadline) {
			return n, err
		}
	}
}

// Write does the same for writing. On another goroutine than Read's, the socket must have no deadline for that.
func (l *timeLimit) Write(p []byte) (written int, err error) {
	for {
		n, err := l.socket.Write(p[written:])
		written += n
		l.noteMoved(n)
		if !l.isPutOff(err, l.socket.SetWriteDeadline) {
			return written, err
		}
	}
}

func (l *timeLimit) isPutOff(err error, setDeadline func(time.Time) error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) && l.extend() && setDeadline(l.deadline) == nil
}
