package archiver

// Before a service's copies are erased, its leader reads back all that a restore would need.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/id"
)

// auditLife is how long after one reading the next may rely on it.
const auditLife = 5 * time.Minute

// reading is one use of an audit. It outlasts its caller, since a large state takes longer than one call may.
type reading struct {
	audit   *archive.Audit
	through id.Index
	done    chan struct{}
	// These are set under the Archiver's mu, before done is closed.
	hasEnded bool
	endedAt  time.Duration
	err      error
}

// Secure follows a [Archiver.Flush]. It reads each object that a restore of the present needs, and stores a new base
// if one is lost or damaged. If its context ends first, a later call goes on with the work.
func (a *Archiver) Secure(ctx context.Context) error {
	err := a.check(ctx)
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrNotArchived) {
		if _, _, err = a.Flush(ctx, true); err == nil {
			err = a.check(ctx)
		}
	}
	return err
}

func (a *Archiver) check(ctx context.Context) error {
	a.mu.Lock()
	timeline, through := a.last.timeline, a.shipped
	a.mu.Unlock()
	if timeline.Name == "" { // Another term or timeline has begun since.
		return ErrPending
	}
	for {
		r := a.read(timeline, through)
		if r == nil {
			return ErrNotLeading
		}
		select {
		case <-r.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if answers := r.audit.IsOf(timeline) && (r.err != nil || r.through >= through); answers && a.ctx.Err() == nil {
			return r.err
		}
	}
}

// read returns the reading that is under way, or else begins one. It returns nil once the member has stopped.
func (a *Archiver) read(timeline archive.Timeline, through id.Index) *reading {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := &reading{audit: timeline.Audit(), through: through, done: make(chan struct{})}
	switch last := a.reading; {
	case a.ctx.Err() != nil:
		return nil
	case last == nil:
	case !last.hasEnded:
		return last
	case last.audit.IsOf(timeline) && a.cfg.Clock()-last.endedAt < auditLife:
		r.audit = last.audit
	}
	a.reading = r
	a.uploads.Go(func() {
		defer close(r.done)
		err := r.audit.Reaches(a.ctx, through)
		a.mu.Lock()
		defer a.mu.Unlock()
		r.hasEnded, r.endedAt, r.err = true, a.cfg.Clock(), err
	})
	return r
}
