package primary

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/commit"
)

// lifetime is all that the parts of a Primary share: its clock, and its end.
type lifetime struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	started time.Time
}

func newLifetime() lifetime {
	ctx, fail := context.WithCancelCause(context.Background())
	return lifetime{ctx: ctx, fail: fail, started: time.Now()}
}

func (l *lifetime) now() time.Duration { return time.Since(l.started) }

// Done is closed when the Primary has stopped or failed. After a failure the
// caller must still call Stop.
func (l *lifetime) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns why Done was closed.
func (l *lifetime) Err() error { return context.Cause(l.ctx) }

// alarm is a timer that is only ever brought forward. Firing too early costs one look at a state machine.
type alarm struct {
	// fire must set the alarm again, if that is still needed.
	fire func()

	mu    sync.Mutex
	at    time.Duration
	timer *time.Timer
}

func newAlarm(fire func()) *alarm { return &alarm{fire: fire, at: commit.Never} }

func (a *alarm) setBy(now, at time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if at >= a.at {
		return
	}
	a.at = at
	if a.timer == nil {
		a.timer = time.AfterFunc(at-now, a.ring)
	} else {
		a.timer.Reset(at - now)
	}
}

func (a *alarm) ring() {
	a.mu.Lock()
	a.at = commit.Never
	a.mu.Unlock()
	a.fire()
}
