// Package schedule runs a service's scheduled jobs, on the member that leads. Package jobs says which times are due.
//
// A [Runner] has no timer, and looks at the clock when its host ticks. It has a goroutine for each job whose time
// has come, until that run has been recorded. So a sleeping member costs a comparison for each job and tick.
package schedule

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// retryDelay is the pause after a time could not be claimed.
const retryDelay = 2 * time.Second

// Primary is a *[primary.Primary].
type Primary interface {
	Amend(ctx context.Context, edit func(head *volume.View) error) error
	RunJob(ctx context.Context, claim func() (container.Command, error)) (status int, err error)
}

// Member is the one that a Runner works for. The methods that return an error fail unless it leads.
type Member interface {
	Awake() bool
	// Book returns the committed one, without waking the service.
	Book() (jobs.Book, error)
	// WithPrimary wakes the service, and calls f with a primary of that release, and with the release's secrets.
	// If briefly is set, a service that was asleep goes back to sleep soon afterwards.
	WithPrimary(ctx context.Context, of id.Release, briefly bool, f func(Primary, map[string]string) error) error
	// ClockLag asks other nodes for the time, and returns by how much [Runner.Now] may then be behind.
	ClockLag(ctx context.Context) time.Duration
	// Record adds an event.
	Record(kind, message string)
}

// Runner runs one member's jobs. It is safe for concurrent use.
type Runner struct {
	Member Member
	Node   id.Node
	Tenant id.Tenant
	Turns  *Turns
	Output *app.Output
	Logger *slog.Logger
	// Now returns the time that most clocks have reached. Until other nodes have answered, that is by this node's.
	Now func() time.Time

	mu    sync.Mutex
	epoch jobs.Epoch
	plan  *plan
	// foreseen was noticed when the count of its causes last changed.
	foreseen jobs.Epoch
	causes   uint64
	// noticedAt and foreseenAt are when those two were noticed, on the monotonic clock.
	noticedAt, foreseenAt time.Time
	// corrected is the last epoch that has allowed for a slow clock.
	corrected jobs.Epoch
	// recorded names the epoch that is in the book, or on its way there.
	recorded string
	// unfinished has, by job, the last run that another primary has left without an outcome.
	unfinished map[string]sighting
	// attended has the names of the jobs that have a goroutine, and the time that each is running for, if any.
	attended map[string]time.Time
	// editing is held while the book in a primary's head is changed.
	editing sync.Mutex
}

// plan is the schedule of one release.
type plan struct {
	release    id.Release
	sleepAfter time.Duration
	jobs       []jobs.Job
	// settled has, for each job, a stretch in which it cannot fall due. Runner.mu guards it.
	settled []jobs.Span
}

// Tick must be called about once a second, with the name of the [jobs.Epoch] and the committed releases.
// It never blocks. The runs that it begins are killed when ctx ends.
func (r *Runner) Tick(ctx context.Context, epoch string, history release.History, leads bool) {
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.observe(epoch, history, now)
	if !leads {
		return
	}
	if r.recorded != epoch && r.Member.Awake() {
		r.recorded = epoch
		go r.recordEpoch(ctx, r.plan, epoch)
	}
	for i, job := range r.plan.jobs {
		_, attended := r.attended[job.Name]
		if settled := r.plan.settled[i]; !attended && (now.Before(settled.From) || !now.Before(settled.To)) {
			r.attended[job.Name] = time.Time{}
			go r.attend(ctx, r.plan, i)
		}
	}
}

// Postpone takes the place of Tick while the service is being made. Its first epoch begins when that ends.
func (r *Runner) Postpone(epoch string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.epoch, r.noticedAt = jobs.Epoch{Name: epoch, Noticed: r.now()}, time.Now()
}

// Foresee must precede each Tick and Report. It names the epoch that this member would begin, and counts the causes
// that it has had to. One restart of its node is a cause, but the epoch begins only when the member is next elected.
// No claim from after the last cause can have been undone, so the times since then still count.
func (r *Runner) Foresee(epoch string, causes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.foreseen.Name != epoch || r.causes != causes {
		r.foreseen, r.foreseenAt, r.causes = jobs.Epoch{Name: epoch, Noticed: r.now()}, time.Now(), causes
	}
}

// now has no monotonic reading, so comparisons see the clock's steps.
func (r *Runner) now() time.Time { return r.Now().Round(0).UTC() }

// observe takes in a new epoch or release. The caller holds mu.
func (r *Runner) observe(epoch string, history release.History, now time.Time) {
	if isNew := r.epoch.Name != epoch; isNew && r.foreseen.Name == epoch {
		r.epoch, r.noticedAt = r.foreseen, r.foreseenAt
	} else if isNew {
		r.epoch, r.noticedAt = jobs.Epoch{Name: epoch, Noticed: now}, time.Now()
	}
	current := history.Current()
	if r.plan == nil {
		r.attended, r.unfinished = map[string]time.Time{}, map[string]sighting{}
	} else if r.plan.release == current.Number {
		return
	}
	schedule, err := jobs.Schedule(history)
	if err != nil {
		r.Logger.Error("the schedule cannot be read", "error", err)
	}
	r.plan = &plan{current.Number, current.Spec.Sleep, schedule, make([]jobs.Span, len(schedule))}
}

// attend runs a job if it is due.
func (r *Runner) attend(ctx context.Context, p *plan, i int) {
	job := p.jobs[i]
	latest, err := r.runIfDue(ctx, p, job)
	if err != nil {
		r.Logger.Info("a scheduled job was not run to its end", "job", job.Name, "error", err)
		notify.Sleep(ctx, retryDelay)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.attended, job.Name)
	if err == nil {
		p.settled[i] = jobs.Span{From: latest, To: job.Times.After(latest)}
	}
}

// runIfDue returns the time that it has dealt with.
func (r *Runner) runIfDue(ctx context.Context, p *plan, job jobs.Job) (time.Time, error) {
	if !r.Member.Awake() {
		defer r.Turns.take(ctx, r.Tenant)()
	}
	book, err := r.Member.Book()
	if err != nil {
		return time.Time{}, err
	}
	writtenIn := book.Epoch
	r.enter(&book, p)
	now, mayStillRun := r.now(), r.mayRunElsewhere(book.Record(job.Name))
	if latest, due := book.Due(job, now); !due {
		return latest, nil
	} else if mayStillRun {
		return latest, errMayStillRun
	}
	r.allowForSlowClock(ctx, writtenIn)
	// An app that will soon be needed again is not worth stopping early.
	briefly := job.Times.After(now).Sub(now) > p.sleepAfter
	a := &attempt{Runner: r, plan: p, job: job}
	err = r.Member.WithPrimary(ctx, p.release, briefly, func(primary Primary, secrets map[string]string) error {
		return a.carryOut(ctx, primary, secrets)
	})
	return a.run.Time, err
}

func (r *Runner) enter(book *jobs.Book, p *plan) {
	r.mu.Lock()
	epoch := r.epoch
	r.mu.Unlock()
	book.Enter(epoch, p.jobs)
}

// Report describes the jobs of a member that leads.
func (r *Runner) Report(epoch string, history release.History) (jobs.Report, error) {
	now := r.now()
	r.mu.Lock()
	r.observe(epoch, history, now)
	p, before := r.plan, maps.Clone(r.attended)
	r.mu.Unlock()
	book, err := r.Member.Book()
	if err != nil {
		return jobs.Report{}, err
	}
	r.enter(&book, p)

	r.mu.Lock()
	defer r.mu.Unlock()
	statuses := []jobs.Status{}
	for _, job := range p.jobs {
		last := book.Record(job.Name).Last
		if last != nil && last.State == jobs.Running {
			// It may have begun or ended while the book was read.
			if runsHere := last.Time.Equal(before[job.Name]) || last.Time.Equal(r.attended[job.Name]); !runsHere {
				last.State, last.Reason = jobs.Interrupted, "the primary changed or stopped"
			}
		}
		status := jobs.Status{Job: job.Job, Last: last}
		if !history.Current().Spec.Stopped {
			status.Next = book.Next(job, now)
		}
		statuses = append(statuses, status)
	}
	return jobs.Report{Jobs: statuses, Book: book}, nil
}
