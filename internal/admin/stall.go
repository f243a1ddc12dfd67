package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// patience is how long a call may keep the node waiting, for its body and for
// taking its answer. Waiting uses it up, and bytes that move earn it back.
type patience struct{ reading, writing time.Duration }

var (
	strangersPatience = patience{reading: 5 * time.Second, writing: 5 * time.Second}
	// A download may pause while its client stores what it has.
	usualPatience = patience{reading: 30 * time.Second, writing: 5 * time.Minute}
)

const (
	// minBytesPerSecond is the lowest rate that a caller can keep up for ever.
	minBytesPerSecond = 8 << 10
	// farewellTimeout is for telling a caller why its call was ended.
	farewellTimeout = 2 * time.Second
)

var errStalled = errorf(Invalid, "the call was ended because its bytes moved too slowly")

// watch serves a call, and ends it if its caller stalls or its context ends. Any
// read or write that is blocked then fails, which a context alone does not bring about.
func watch(w http.ResponseWriter, r *http.Request, handler http.Handler, p patience) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	control, interrupted := http.NewResponseController(w), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		// Either fails only if the connection has already.
		_ = control.SetReadDeadline(time.Now())
		_ = control.SetWriteDeadline(time.Now().Add(farewellTimeout))
	})
	defer func() {
		if !stop() {
			<-interrupted // w may not be used once the handler has returned
		}
	}()

	stalled := func() { cancel(errStalled) }
	body := &timedBody{r.Body, ctx, allowance{p.reading, p.reading, stalled}}
	out := &timedWriter{w, allowance{p.writing, p.writing, stalled}}
	r = r.WithContext(ctx)
	r.Body = body
	if r.Method == http.MethodGet && r.ProtoMajor > 1 {
		_ = body.Close() // or it could fill the stream's buffer for as long as the call lasts
	}
	handler.ServeHTTP(out, r)
	if r.ProtoMajor > 1 {
		_ = body.Close() // or it could fill the buffer while the answer is not taken
	}
	// The server would do both next, with no limit on the time.
	_ = errors.Join(out.FlushError(), body.Close())
}

// allowance is what is left of a patience in one direction.
type allowance struct {
	left, most time.Duration
	exhausted  func()
}

func (a *allowance) spend(transfer func() (int, error)) (int, error) {
	began, timer := time.Now(), time.AfterFunc(a.left, a.exhausted)
	n, err := transfer()
	timer.Stop()
	a.left = min(a.most, a.left-time.Since(began)+time.Duration(n)*time.Second/minBytesPerSecond)
	return n, err
}

type timedBody struct {
	io.ReadCloser
	call context.Context
	allowance
}

func (b *timedBody) Read(p []byte) (int, error) {
	n, err := b.spend(func() (int, error) { return b.ReadCloser.Read(p) })
	if err != nil && !errors.Is(err, io.EOF) && b.call.Err() != nil {
		err = context.Cause(b.call)
	}
	return n, err
}

// untimed returns a call's body without its patience, for a caller that may rightly be silent.
func untimed(body io.ReadCloser) io.Reader {
	if timed, ok := body.(*timedBody); ok {
		return timed.ReadCloser
	}
	return body
}

// Close may wait for the rest of the body, in HTTP/1.
func (b *timedBody) Close() error {
	_, err := b.spend(func() (int, error) { return 0, b.ReadCloser.Close() })
	return err
}

type timedWriter struct {
	http.ResponseWriter
	allowance
}

func (w *timedWriter) Write(p []byte) (int, error) {
	return w.spend(func() (int, error) { return w.ResponseWriter.Write(p) })
}

// FlushError and Unwrap are for [http.ResponseController].
func (w *timedWriter) FlushError() error {
	_, err := w.spend(func() (int, error) { return 0, http.NewResponseController(w.ResponseWriter).Flush() })
	return err
}

func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
