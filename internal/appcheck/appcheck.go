// Package appcheck tries an app on one machine, and says whether it is safe to
// replicate, and which kind of reader it can have.
//
// The app runs as it would on a primary: in a container, on a captured volume.
// After each sample write its answers to the sample reads are compared with those
// of a fresh process on the committed files, which is what a failover would
// leave and what a snapshot reader is, and with those of a real live reader.
//
// A failure is evidence, and says what was seen. A pass is no proof: it covers
// only what the samples reach. What they give no way to test is reported as
// untested, never as passed.
//
// [Run] leaves no goroutine, container or mount behind.
package appcheck

import (
	"context"
	"errors"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/layers"
)

// Config is what to try.
type Config struct {
	Spec  spec.Spec
	Image *image.Image
	// Secrets are given to the containers as a node gives them.
	Secrets map[string]string
	// Samples are sent in order, the writes among them several times over.
	Samples []Sample
	// State, if set, opens an archive of the files to start from.
	State func() (archive io.Reader, done func())
	// EarlyWait is for how long an app with `early_start` must wait for its state.
	EarlyWait time.Duration
	// KillTime is how long to go on starting it from moments amid writes. Zero means [DefaultKillTime].
	KillTime time.Duration
	// Dir is an empty directory for the trial alone, on a local filesystem.
	Dir string
}

// Question is one thing that a trial finds out. Its value is stable.
type Question string

// The questions, in the order of a report.
const (
	StateInside     Question = "state-inside"
	WritesFirst     Question = "writes-before-answering"
	Recovers        Question = "survives-kill"
	PureReads       Question = "reads-change-nothing"
	SnapshotReaders Question = "snapshot-readers"
	LiveReaders     Question = "live-readers"
	// SyncsFirst is asked only of a spec with `hold: sync`.
	SyncsFirst Question = "syncs-before-showing"
	// These too are asked only of a spec that has such a route or key.
	StaticRoutes Question = "static-routes"
	KeepsAlive   Question = "keep-alive"
	Callers      Question = "idempotency-caller"
	StartsEarly  Question = "early-start"
)

// Outcome is the answer to a question. Its value is stable.
type Outcome string

// The outcomes.
const (
	Passed   Outcome = "passed"
	Untested Outcome = "untested"
	Warned   Outcome = "warning"
	Failed   Outcome = "failed"
)

// worseThan lets a failure stand, whatever else is seen before or after it. Nor can a warning, which stops
// nothing, hide that something is untested.
func (o Outcome) worseThan(other Outcome) bool {
	order := []Outcome{Passed, Warned, Untested, Failed}
	return slices.Index(order, o) > slices.Index(order, other)
}

// Finding is the outcome of one question, and what was seen, in plain words.
type Finding struct {
	Question Question `json:"question"`
	Title    string   `json:"title"`
	Outcome  Outcome  `json:"outcome"`
	Detail   string   `json:"detail"`
	// Required is false for a kind of reader that the spec does not rely on.
	Required bool `json:"required"`
}

// Report is what a trial found.
type Report struct {
	Findings []Finding `json:"findings"`
	// Readers is the kind to put in the spec. It is never live.
	Readers spec.Readers `json:"recommended_readers"`
	// LiveMayStay says that the trial found no reason to take `readers: live` from a spec that has it.
	LiveMayStay bool `json:"-"`
	// Disposable, if set, must go into the spec with it. The findings are about the spec as it is.
	Disposable []string `json:"recommended_disposable,omitempty"`
	// Reads are routes that the spec could add. One without a level is to have the service's.
	Reads []spec.Read `json:"recommended_reads,omitempty"`
	// KeepAlive says that the app's server did all that `keep_alive: true` vouches for.
	KeepAlive bool `json:"recommended_keep_alive"`
	// Notes are about the samples, not the app.
	Notes []string `json:"notes"`
}

// Any reports whether something that the spec relies on had that outcome.
func (r *Report) Any(outcome Outcome) bool {
	return slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Required && f.Outcome == outcome })
}

// Finding returns the answer to a question.
func (r *Report) Finding(q Question) *Finding {
	return &r.Findings[slices.IndexFunc(r.Findings, func(f Finding) bool { return f.Question == q })]
}

func (r *Report) find(q Question, outcome Outcome, detail string) {
	r.Finding(q).record(outcome, detail)
}

// record keeps the worst outcome. Short of a failure, it also keeps the text of each warning.
func (f *Finding) record(outcome Outcome, detail string) {
	isDoubt := func(o Outcome) bool { return o == Warned || o == Untested }
	keepsBoth := isDoubt(outcome) && isDoubt(f.Outcome) && slices.Contains([]Outcome{outcome, f.Outcome}, Warned)
	if keepsBoth && !strings.Contains(f.Detail, detail) {
		f.Detail += " " + detail
	}
	if outcome.worseThan(f.Outcome) {
		f.Outcome = outcome
		if !keepsBoth {
			f.Detail = detail
		}
	}
}

func (r *Report) failed(q Question) bool { return r.Finding(q).Outcome == Failed }

// MayLoseData reports whether the app has failed a question that no choice of routes or readers can mend.
func (r *Report) MayLoseData() bool {
	return slices.ContainsFunc([]Question{StateInside, WritesFirst, Recovers}, r.failed)
}

func (r *Report) note(text string) {
	if !slices.Contains(r.Notes, text) {
		r.Notes = append(r.Notes, text)
	}
}

// trial is one run's state.
type trial struct {
	*stage
	Report
	reads, writes []Sample
	// needSamples tells how to have a question tested.
	needSamples string
	// syncs is nil unless they are to be tried.
	syncs *syncTrap
	// round numbers the times that the writes are sent, up to lastRound.
	round, lastRound int
	// suspect is set for each write that has once seemed to be late.
	suspect []bool
	// covered has an entry for each read, and writeShown is set for each write that some read has shown.
	covered    []coverage
	writeShown []bool
	// filesLackData is set once the app has shown what its files did not hold.
	filesLackData bool
	// excused is set for each read that a fresh process is known to answer differently, with no data lost.
	excused []bool
	// first is what the reads showed before any write.
	first []*answer
	// firstRuns have the moments of each write's first run, and moments counts all that the trial has met.
	firstRuns []firstRun
	moments   momentCount
	// changed has what a second instance changed as it started, or in order to read.
	changed []capture.Tampering
	// onceGets are the samples with `once` that are reads, or that `GET /` would make so.
	onceGets []Sample
	// firstChanges has what each request changed where it first met some state.
	firstChanges map[string]*capture.Tampering
	// unasked is a change that a fresh process made with no request, which hides those.
	unasked *capture.Tampering
	// hasSpentRead is set once some read's answers have shown that it changes data.
	hasSpentRead bool
	// readsArePure is set once each sample read has been seen to change nothing, even one that the spec calls a write.
	readsArePure bool
	// disposablesAtStart is from before any sample, and guesses has the names of those that may hold data.
	disposablesAtStart map[string]layers.Content
	guesses            []string
}

// tryRequests tries the app with HTTP requests.
//
// If only some undeclared files stand between the app and a reader, it is tried again with those
// called disposable, and so emptied before each fresh start. They are recommended if that loses nothing.
func tryRequests(ctx context.Context, cfg Config) (*Report, error) {
	if cfg.Spec.Readers == spec.ReadersAuto { // It vouches for nothing that a trial could refute.
		cfg.Spec.Readers = spec.ReadersNone
	}
	t, err := hold(ctx, cfg)
	if err != nil {
		return nil, err
	}
	names := t.mayBeDisposable()
	if len(names) == 0 {
		return &t.Report, nil
	}
	cfg.Spec.Disposable, cfg.Dir = slices.Concat(cfg.Spec.Disposable, names), filepath.Join(cfg.Dir, "again")
	again, err := hold(ctx, cfg, (*trial).findGuesses)
	if err != nil {
		return nil, err
	}
	lostNothing := !slices.ContainsFunc([]Question{StateInside, WritesFirst, Recovers}, func(q Question) bool {
		return again.Finding(q).Outcome.worseThan(t.Finding(q).Outcome)
	})
	if lostNothing && again.Readers != spec.ReadersNone && !t.noteGuesses(names, again) {
		t.Readers, t.Disposable, t.Reads = again.Readers, cfg.Spec.Disposable, again.Reads
		t.LiveMayStay = again.LiveMayStay
		*t.Finding(PureReads) = *again.Finding(PureReads) // No data is at stake in what reads do to those files.
	}
	return &t.Report, nil
}

// mayBeDisposable names the files that kept the app from having readers, if a second trial could show them to hold no data.
func (t *trial) mayBeDisposable() (names []string) {
	const most = 8
	if t.gap() != "" || slices.Contains(t.excused, true) || t.MayLoseData() {
		return nil
	}
	mapped := slices.Clone(t.cfg.Spec.Disposable)
	for _, change := range t.changed {
		if change.Stored() {
			mapped = append(mapped, path.Base(change.Path))
		}
	}
	for _, change := range t.changed {
		name := path.Base(change.Path)
		if capture.IsCompanion(name, mapped) { // It may hold data that no sample shows, and needs no excuse while empty.
			continue
		}
		if change.Named || slices.Contains(t.cfg.Spec.Disposable, name) {
			return nil
		}
		names = append(names, name)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > most {
		return nil
	}
	return names
}

func newReport(declared spec.Spec) Report {
	snapshots, live := declared.Readers != spec.ReadersNone, declared.Readers == spec.ReadersLive
	return Report{Notes: []string{}, Findings: []Finding{
		{Question: StateInside, Title: "Does it keep its data in replicated files?", Required: true},
		{Question: WritesFirst, Title: "Does it write before it answers?", Required: true},
		{Question: Recovers, Title: "Does it survive kill -9?", Required: true},
		{Question: PureReads, Title: "Do its reads leave its files alone?", Required: true},
		{Question: SnapshotReaders, Title: "Is it fit for `readers: snapshot`?", Required: snapshots},
		{Question: LiveReaders, Title: "Is it fit for `readers: live`?", Required: live},
	}}
}

// hold holds one trial with HTTP requests, which ends with any further steps.
func hold(ctx context.Context, cfg Config, further ...func(*trial, context.Context) error) (_ *trial, err error) {
	t := &trial{Report: newReport(cfg.Spec), needSamples: needSamples}
	t.askAboutKeys(cfg.Spec)
	if err := t.classify(cfg.Spec, cfg.Samples); err != nil {
		return nil, err
	}
	steps := []func(context.Context) error{
		t.tryWrites, t.tryReads, t.trySettings, t.tryRestart, t.tryCrashes, t.concludeSnapshots, t.concludeLive,
	}
	for _, step := range further {
		steps = append(steps, func(ctx context.Context) error { return step(t, ctx) })
	}
	if err := t.hold(ctx, cfg, steps); err != nil {
		return nil, err
	}
	t.recommend()
	return t, nil
}

// hold starts the app, and takes the steps.
func (t *trial) hold(ctx context.Context, cfg Config, steps []func(context.Context) error) (err error) {
	t.covered, t.excused = make([]coverage, len(t.reads)), make([]bool, len(t.reads))
	t.writeShown = make([]bool, len(t.writes))
	t.suspect, t.lastRound = make([]bool, len(t.writes)), rounds
	t.firstChanges = map[string]*capture.Tampering{}
	t.stage, err = newStage(ctx, cfg, t.syncs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.close()) }()

	for _, step := range steps {
		err := step(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if crash, ok := errors.AsType[*recoveryError](err); ok {
			t.abandon(crash)
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// trySettings finds what else the spec could say. It asks a fresh process, since it sends more than the samples.
func (t *trial) trySettings(ctx context.Context) error {
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	if len(t.cfg.Spec.Reads) == 0 && t.readsArePure && !slices.Contains(t.cfg.Spec.Writes, "GET /") {
		t.Reads = []spec.Read{{Match: "GET /"}}
	}
	return t.withSuccessor(ctx, now, asReader, func(next *successor) error {
		s, err := t.survey(next)
		if err != nil {
			return err
		}
		err = s.findStatic()
		s.tryStated()
		for _, asset := range s.offered {
			t.Reads = append(t.Reads, spec.Read{Match: "GET " + asset, Consistency: consistency.Static})
		}
		t.tryKeepAlive(ctx, next.App)
		t.tryCallers(next.App)
		return err
	})
}

// abandon ends a trial whose app cannot be started again, as all else depends on that.
func (t *trial) abandon(crash *recoveryError) {
	t.find(Recovers, Failed, crash.Error()+". It must start from whatever kill -9 leaves, such as a lock file or half of a write.")
	for _, f := range t.Findings {
		if f.Outcome == "" {
			t.find(f.Question, Untested, "This needs an app that survives kill -9.")
		}
	}
}
