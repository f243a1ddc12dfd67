// Package jobs records which times of a service's schedule have been claimed, and how each job's last run ended.
//
// The [Book] is a file in the volume, so it commits and travels with the state. A primary starts a command only
// after the claim of its time has committed, and no time is claimed twice. Clocks decide only when that happens (I9).
//
// The package starts no goroutines and reads no clock.
package jobs

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

var file = systemfile.Jobs

const (
	// maxRecords leaves room for jobs that a deploy has removed, and a rollback may bring back.
	maxRecords = 2 * spec.MaxJobs
	// ClockSlack is how far a clock may be set back after a restore without repeating a time whose claim was undone.
	ClockSlack = time.Hour
)

// State says how a run stands.
type State string

// The states of a run. Only Succeeded and Failed come with an exit status.
const (
	Running     State = "running"
	Succeeded   State = "succeeded"
	Failed      State = "failed"
	Interrupted State = "interrupted"
	NotStarted  State = "not-started"
)

// Run is a job's run for one of its times.
type Run struct {
	// Time is the one that the schedule names. Started and Ended are by the primary's clock.
	Time       time.Time `json:"time"`
	Started    time.Time `json:"started"`
	Ended      time.Time `json:"ended,omitzero"`
	Node       id.Node   `json:"node"`
	State      State     `json:"state"`
	ExitStatus *int      `json:"exit_status,omitempty"`
	// Reason says why there is no exit status.
	Reason string `json:"reason,omitempty"`
	// Output is the last that the command printed, with secrets masked.
	Output []string `json:"output,omitempty"`
}

// Record is what a book holds of one job.
type Record struct {
	Name    string `json:"name"`
	Claimed Spans  `json:"claimed"`
	Last    *Run   `json:"last,omitempty"`
}

// Book holds the records of a service's jobs, the most recently claimed last.
type Book struct {
	// Epoch names the [Epoch] in which it was last written.
	Epoch   string    `json:"epoch"`
	Records []*Record `json:"records"`
}

// Epoch is a stretch of a service's life in which no commit can have been undone. A restore or a recovery begins
// another. So does a restart of members that cannot prove that their disks are not old.
type Epoch struct {
	Name string
	// Noticed is when this member first knew of it. Earlier epochs had ended by then.
	Noticed time.Time
}

// Load reads the book in a view. It is empty if no job has run.
func Load(view *volume.View) (book Book, _ error) {
	if err := file.Load(view, &book); err != nil && !errors.Is(err, syscall.ENOENT) {
		return Book{}, fmt.Errorf("read the record of scheduled jobs: %w", err)
	}
	return book, nil
}

// Store replaces the book in a view. It must not run twice at once.
func (b *Book) Store(head *volume.View) error { return file.Store(head, b) }

// Record returns that of a job, and adds it if there is none.
func (b *Book) Record(name string) *Record {
	if i := slices.IndexFunc(b.Records, func(r *Record) bool { return r.Name == name }); i >= 0 {
		return b.Records[i]
	}
	b.Records = append(b.Records, &Record{Name: name})
	return b.Records[len(b.Records)-1]
}

// Enter brings the book into an epoch. If it was written in another, it may lack claims,
// so every time that could still fall due from before the epoch counts as claimed.
func (b *Book) Enter(epoch Epoch, schedule []Job) {
	if b.Epoch == epoch.Name {
		return
	}
	b.Epoch = epoch.Name
	for _, job := range schedule {
		r := b.Record(job.Name)
		r.Claimed = r.Claimed.with(Span{job.Times.Latest(epoch.Noticed.Add(-ClockSlack)), epoch.Noticed}, job.Times)
	}
}

// Due returns the job's latest time, and whether that has yet to be claimed. Earlier ones that were missed never run.
func (b *Book) Due(job Job, now time.Time) (time.Time, bool) {
	latest := job.Times.Latest(now)
	_, claimed := b.Record(job.Name).Claimed.covering(latest)
	return latest, latest.After(job.Since) && !claimed
}

// Next returns the time for which the job will next run. It is in the past if the job is due.
func (b *Book) Next(job Job, now time.Time) time.Time {
	if latest, due := b.Due(job, now); due {
		return latest
	}
	if now.Before(job.Since) {
		now = job.Since
	}
	for {
		next := job.Times.After(now)
		span, claimed := b.Record(job.Name).Claimed.covering(next)
		if !claimed || next.IsZero() {
			return next
		}
		now = span.To
	}
}

// Claim records a run of one of the schedule's jobs.
func (b *Book) Claim(schedule []Job, job Job, run Run) {
	r := b.Record(job.Name)
	r.Claimed, r.Last = r.Claimed.with(Span{run.Time, run.Time}, job.Times), &run
	b.Records = append(slices.DeleteFunc(b.Records, func(other *Record) bool { return other == r }), r)
	excess := len(b.Records) - maxRecords
	b.Records = slices.DeleteFunc(b.Records, func(r *Record) bool {
		if excess <= 0 || slices.ContainsFunc(schedule, func(job Job) bool { return job.Name == r.Name }) {
			return false
		}
		excess--
		return true
	})
}

// Job is one of the current release's.
type Job struct {
	spec.Job
	Times spec.Times
	// Since is when the first release that gave it these times took over. Earlier ones do not count.
	Since time.Time
}

// Schedule returns the jobs of a history's current release.
func Schedule(history release.History) (schedule []Job, _ error) {
	current := history.Current()
	for _, declared := range current.Spec.Schedule {
		times, err := spec.ParseCron(declared.Cron)
		if err != nil {
			return nil, err
		}
		job := Job{Job: declared, Times: times, Since: beginning(current)}
		same := func(other spec.Job) bool { return other.Name == job.Name && other.Cron == job.Cron }
		for _, r := range slices.Backward(history.Predecessors()) {
			if r.Spec.Stopped || !slices.ContainsFunc(r.Spec.Schedule, same) {
				break
			}
			if beginning(r).Before(job.Since) {
				job.Since = beginning(r)
			}
		}
		schedule = append(schedule, job)
	}
	return schedule, nil
}

// beginning returns when a release's jobs begin. A first release has only its own time.
func beginning(r release.Release) time.Time {
	if r.JobsBegin.IsZero() {
		return r.Time
	}
	return r.JobsBegin
}

// Status is what a tenant is told of a job.
type Status struct {
	spec.Job
	Next time.Time `json:"next,omitzero"`
	Last *Run      `json:"last,omitempty"`
}

// Report is a leader's account of its schedule.
type Report struct {
	Jobs []Status
	Book Book
}
