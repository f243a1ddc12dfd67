package schedule

// These keep a primary from repeating or overlapping the runs of earlier ones.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary"
)

// leaseMargin allows for the kill at the end of a lease, and for clocks that run at different rates.
const leaseMargin = time.Second

var errMayStillRun = errors.New("its run at the last primary may not have ended yet")

// sighting is when a run without an outcome was first seen, on the monotonic clock.
type sighting struct{ run, at time.Time }

// mayRunElsewhere reports whether the lease of a job's last run may still hold. The member must lead.
func (r *Runner) mayRunElsewhere(record *jobs.Record) bool {
	last := record.Last
	if last == nil || last.State != jobs.Running || last.Node == r.Node {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.unfinished[record.Name].run.Equal(last.Time) {
		r.unfinished[record.Name] = sighting{last.Time, time.Now()}
	}
	return time.Since(r.unfinished[record.Name].at) < primary.JobLease+leaseMargin
}

// allowForSlowClock moves the epoch's beginning to what the other nodes' clocks then showed, if it was noticed by one
// that is behind. It must precede any commit of a book that was written in another epoch.
func (r *Runner) allowForSlowClock(ctx context.Context, writtenIn string) {
	r.mu.Lock()
	epoch, done := r.epoch, r.corrected == r.epoch
	r.mu.Unlock()
	if done || writtenIn == epoch.Name {
		return
	}
	lag := r.Member.ClockLag(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.epoch == epoch {
		then := r.now().Add(lag - time.Since(r.noticedAt))
		r.epoch.Noticed = epoch.Noticed.Add(min(max(then.Sub(epoch.Noticed), 0), jobs.ClockSlack))
		r.corrected = r.epoch
	}
}

// recordEpoch commits the book in the present epoch. A member that restarts would not know when that began.
func (r *Runner) recordEpoch(ctx context.Context, p *plan, epoch string) {
	book, err := r.Member.Book()
	if err == nil && book.Epoch != epoch {
		r.allowForSlowClock(ctx, book.Epoch)
		err = r.Member.WithPrimary(ctx, p.release, true, func(primary Primary, _ map[string]string) error {
			return (&attempt{Runner: r, plan: p}).amend(ctx, primary, func(*jobs.Book) error { return nil })
		})
	}
	if err != nil {
		notify.Sleep(ctx, retryDelay)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.recorded = ""
	}
}
