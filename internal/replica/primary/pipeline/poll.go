package pipeline

import (
	"time"

	"github.com/driftwell/driftwell/internal/replica/ledger"
)

// A long poll is a request that waits inside the app for something to happen. It is set aside: it
// then holds no place in the app, and no cut or drain waits for it. Its answer is held like any other.
const (
	// PollAfter is how long a request must have gone unanswered to be taken for one.
	PollAfter = time.Second
	// maxPolls bounds those that are set aside. More keep their places.
	maxPolls = 12_000
)

// SeemsToPoll reports whether a running request has waited for long, and not in a queue inside the app.
func (p *Pipeline) SeemsToPoll(now time.Duration, a *Attempt) bool {
	return now-a.ticket.AdmittedAt >= PollAfter && p.lane(a).WaitsAlone(now, &a.ticket, PollAfter)
}

// SetAside takes a running request for a long poll, and reports whether there was room for it.
// A write keeps its claim, and its ID goes into the next cut as if it were listed as running (I3).
func (p *Pipeline) SetAside(now time.Duration, a *Attempt) bool {
	if a.aside || p.polls >= maxPolls {
		return false
	}
	p.lane(a).Withdraw(&a.ticket)
	a.aside = true
	p.polls++
	if a.Write && a.recordedIn == nil {
		p.results = append(p.results, Record{a.Key, ledger.Record{State: ledger.Running, Fingerprint: a.Fingerprint}})
		a.recordedIn = p.next
	}
	p.Tick(now)
	return true
}

// IsAside reports whether the attempt has been set aside.
func (a *Attempt) IsAside() bool { return a.aside }

// leaveApp ends an admitted attempt's time in the app. Only one that was answered says something of the app's speed.
func (p *Pipeline) leaveApp(now time.Duration, a *Attempt, answered bool) {
	switch {
	case a.aside:
		p.polls--
	case answered:
		p.lane(a).Finished(now, &a.ticket)
	default:
		p.lane(a).Withdraw(&a.ticket)
	}
}
