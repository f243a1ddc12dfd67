package gateway

// A server turns a call away unread if it has too many, or is closing the connection (RFC 9113, section 8.7). A client
// would send it again by itself, but net/http cannot pass that refusal on. So the gateway does so in its place.

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// maxResentBytes is how much of a call is kept to be sent again, in reads of up to resentPartBytes.
const maxResentBytes, resentPartBytes = 128 << 10, 4 << 10

// turnedAway matches the text of errors that net/http does not export. With GetBody it would do the resending, but
// also after a PROTOCOL_ERROR, which does not say that the call has not run. It tries to rewind a body only if the
// connection was retired before the call's head was written.
var turnedAway = regexp.MustCompile(`^net/http: cannot rewind body|^http2: Transport: cannot retry err \[` +
	`(stream error: stream ID \d+; REFUSED_STREAM|http2: Transport received Server's graceful shutdown GOAWAY)`)

var errTurnedAway = errors.New("its server has turned it away")

// sendCall returns an [unopenedError] if the app has not taken the call.
func (g *Gateway) sendCall(call *http.Request) (*http.Response, error) {
	upload := &keptUpload{source: call.Body}
	var backoff notify.Backoff
	for began := time.Now(); ; {
		attempt := *call
		attempt.Body = &uploadAttempt{keptUpload: upload, closed: make(chan struct{})}
		response, err := g.calls.RoundTrip(&attempt)
		if err == nil || !turnedAway.MatchString(err.Error()) {
			upload.isTaken.Store(true)
			return response, err
		}
		_ = attempt.Body.Close() // The transport may do so only later.
		notify.Sleep(call.Context(), backoff.Next(minSpacing, maxSpacing))
		if !upload.isWhole() || call.Context().Err() != nil || time.Since(began) > g.cfg.Deadline {
			return nil, unopenedError{errTurnedAway}
		}
	}
}

// keptUpload keeps the beginning of a call's body, until the app has taken the call or that is too long.
type keptUpload struct {
	source io.ReadCloser
	// isPassing is set once source is read directly, so that no other attempt may follow.
	isTaken, isPassing atomic.Bool

	mu   sync.Mutex // held for each read
	kept []byte
	err  error
	// next is the read of source that is under way, if any. It outlasts an attempt whose client is silent.
	next chan uploadPart
}

type uploadPart struct {
	data []byte
	err  error
}

// isWhole reports whether all that has been read is kept. The latest attempt must have been closed.
func (u *keptUpload) isWhole() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return !u.isPassing.Load()
}

// uploadAttempt reads an upload from its beginning.
type uploadAttempt struct {
	*keptUpload
	offset  int
	closed  chan struct{}
	closing sync.Once
}

func (a *uploadAttempt) Read(p []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for !notify.Closed(a.closed) {
		switch {
		case a.offset < len(a.kept):
			n := copy(p, a.kept[a.offset:])
			a.offset += n
			return n, nil
		case a.err != nil:
			return 0, a.err
		case a.isPassing.Load():
			return a.source.Read(p)
		case a.next == nil && (a.isTaken.Load() || len(a.kept) >= maxResentBytes):
			a.kept = nil
			a.isPassing.Store(true)
		default:
			a.keepMore()
		}
	}
	return 0, http.ErrBodyReadAfterClose
}

func (a *uploadAttempt) keepMore() {
	if a.next == nil {
		a.next = make(chan uploadPart, 1)
		go func(next chan<- uploadPart) {
			data := make([]byte, resentPartBytes)
			n, err := a.source.Read(data)
			next <- uploadPart{data[:n], err}
		}(a.next)
	}
	select {
	case part := <-a.next:
		a.kept, a.err, a.next = append(a.kept, part.data...), part.err, nil
	case <-a.closed:
	}
}

// Close ends a read that is waiting.
func (a *uploadAttempt) Close() (err error) {
	a.closing.Do(func() {
		close(a.closed)
		if a.isPassing.Load() {
			err = a.source.Close()
		}
	})
	return err
}
