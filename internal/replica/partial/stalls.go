package partial

// Nothing tells which read the app wants an absent block for. So each read that overlaps a wait for one is suspect: its
// outcome may have been caused by a block that never arrived, or by a timeout inside the app.

import (
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
)

// maxPatience is far less than any time for which an app would wait for its disk.
const maxPatience = 50 * time.Millisecond

// stallRule decides whether the outcome of one read may be used.
type stallRule struct {
	// stalled is closed if the app waits for a block at any time from the read's beginning on.
	stalled <-chan struct{}
	refusal error
	// A success that has taken less than patience is used even so, unless isAbandoned reports that blocks have failed.
	patience    time.Duration
	isAbandoned func() bool
}

type outcome struct {
	answer *exchange.Answer
	err    error
}

func (r stallRule) run(read func() (*exchange.Answer, error)) (*exchange.Answer, error) {
	if r.patience <= 0 && notify.Closed(r.stalled) {
		return nil, r.refusal
	}
	deadline, done, left := time.Now().Add(r.patience), make(chan outcome), make(chan struct{})
	defer close(left)
	go func() {
		answer, err := read()
		o := outcome{answer, err}
		if !r.trusts(o, deadline) {
			o.close()
			o = outcome{nil, r.refusal}
		}
		select {
		case done <- o:
		case <-left:
			o.close()
		}
	}()
	select {
	case o := <-done:
		return o.answer, o.err
	case <-r.stalled:
	}
	select {
	case o := <-done:
		return o.answer, o.err
	case <-time.After(time.Until(deadline)):
		return nil, r.refusal
	}
}

func (r stallRule) trusts(o outcome, deadline time.Time) bool {
	if !notify.Closed(r.stalled) {
		return true
	}
	isSuccess := o.err == nil && o.answer.Status < http.StatusBadRequest
	return isSuccess && time.Now().Before(deadline) && !r.isAbandoned()
}

func (o outcome) close() {
	if o.err == nil {
		o.answer.Close()
	}
}
