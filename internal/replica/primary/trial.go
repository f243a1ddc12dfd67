package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// CallsWait explains the failure of a release that has called another service as it started.
const CallsWait = "but a new release's calls wait until it is healthy, so that a failure changes nothing. " +
	"If it needs their replies to start, set `calls_at_start: true`, in a deploy that adds no state directory"

const callsStay = "and neither what it did there nor what it had written by its last call has been undone"

// UnprovenError ends a trial start whose app did not become healthy.
// Nothing that the app wrote is in any cut, except for a call to the outside, or by [Config.CallsOnTrial].
type UnprovenError struct{ Err error }

func (e *UnprovenError) Error() string { return e.Err.Error() }

// trial is what a Primary keeps of the calls in its trial start.
type trial struct {
	// call is the last hold that wants the start cut. It is set within [committer.update].
	call atomic.Pointer[sharedHold]
	// called has the services that the app has connected to.
	called        sync.Map
	calledOutside atomic.Bool

	// The rest belongs to the goroutine that takes cuts. hasWaited is set once a call has had its outboundPatience,
	// and hasLeftWrites once one has then had the start cut. seenBytes is what was uncut at the last look.
	changesAtStart           uint64
	seenBytes                int64
	hasWaited, hasLeftWrites bool
	// hasSaidSo is set once [Config.LeavesWrites] has been called.
	hasSaidSo bool
	// show is set while cuts are hidden from the old release's readers.
	show func()
}

// awaitTrial holds back the first cut until the app's first run is healthy.
func (p *Primary) awaitTrial() (err error) {
	defer func() { p.proven.Store(err == nil) }()
	if p.cfg.HasLeftWrites {
		p.hideLeftWrites()
	}
	if p.cfg.Proven == nil {
		return nil
	}
	if !p.cfg.Spec.Stopped {
		failure, err := p.cutForCalls()
		if err != nil {
			return err
		}
		if failure != nil {
			return p.withCalls(&UnprovenError{failure})
		}
	}
	defer p.commits.wantCut(0)
	if p.trial.show != nil { // The next cut makes the release current, or there is none.
		defer p.trial.show()
	}
	return p.withCalls(p.cfg.Proven())
}

// cutForCalls is [supervisor.waitFirstRun], and meanwhile takes the cuts for which the app's calls may ask.
func (p *Primary) cutForCalls() (failure, err error) {
	var over bool
	isOver := func() bool { over, failure = p.app.firstRun(); return over }
	for err == nil {
		err = p.app.changed.Until(p.ctx, func() bool { return isOver() || p.trial.call.Load() != nil })
		if over || err != nil {
			return failure, err
		}
		var patience time.Duration
		patience, err = p.trialPatience()
		switch {
		case err != nil, isOver():
		case patience > 0:
			waiting, cancel := context.WithTimeout(p.ctx, patience)
			_ = p.app.changed.Until(waiting, isOver) // The loop looks again.
			cancel()
		case p.cfg.TakesOverAtCall:
			return nil, nil
		default:
			err = p.cutTrial()
		}
	}
	return nil, err
}

// cutTrial takes the cut that a call has asked for, and has it say whether it leaves writes to the old release.
func (p *Primary) cutTrial() error {
	call := p.trial.call.Swap(nil)
	if p.cfg.CallsOnTrial || p.trial.hasSaidSo {
		return p.commits.doTasks(call.isUncut)
	}
	if !p.trial.hasLeftWrites {
		err := p.commits.doTasks(call.isUncut)
		if err != nil || p.cfg.Mount.Changes() == p.trial.changesAtStart {
			return err
		}
		p.trial.hasLeftWrites, call = true, p.holdCall(false).sharedHold // The app wrote just as it was being cut.
	}
	p.trial.hasSaidSo = true
	p.hideLeftWrites()
	err := p.cfg.LeavesWrites()
	if err != nil {
		return err
	}
	return p.commits.doTasks(call.isUncut)
}

func (p *Primary) hideLeftWrites() {
	if p.trial.show == nil {
		p.trial.show = p.viewer.linger()
	}
}

// NoteCall must be told of each service that the app connects to.
func (p *Primary) NoteCall(host string) {
	if !p.proven.Load() {
		p.trial.called.Store(host, true)
	}
}

// withCalls adds to an [UnprovenError] what has become of the app's calls.
func (p *Primary) withCalls(err error) error {
	var hosts []string
	for host := range p.trial.called.Range {
		hosts = append(hosts, host.(string))
	}
	failure, failed := errors.AsType[*UnprovenError](err)
	slices.Sort(hosts)
	if !failed {
		return err
	}
	switch {
	case !p.trial.calledOutside.Load():
	case p.trial.hasLeftWrites || p.cfg.CallsOnTrial:
		failure = &UnprovenError{fmt.Errorf("%w. It had called the outside, %s", failure.Err, callsStay)}
	case p.trial.hasWaited:
		failure = &UnprovenError{fmt.Errorf("%w. It had called the outside, %s", failure.Err, callsGaveWay)}
	}
	if len(hosts) == 0 {
		return failure
	}
	outcome := CallsWait
	if p.cfg.CallsOnTrial {
		outcome = callsStay
	}
	return &UnprovenError{fmt.Errorf("%w. It had called %s, %s", failure.Err, strings.Join(hosts, " and "), outcome)}
}

// Amend lets edit change files that the app does not see, and returns nil once
// that is committed. A cut may be sealed at any point of edit, but [Config.Proven] never runs beside it.
// In a start, the commit waits for the app. The Primary may end first, and the edit is then dropped with that start.
func (p *Primary) Amend(ctx context.Context, edit func(head *volume.View) error) error {
	if err := p.commits.await(ctx, p.proven.Load); err != nil {
		return err
	}
	if err := edit(p.cfg.Head); err != nil {
		return err
	}
	a := p.newAttempt()
	p.commits.update(func(time.Duration) { p.commits.pipeline.Hold(&a.Attempt) })
	_, err := a.next(ctx)
	return err
}

// AwaitCommits returns nil once no cut is waiting to commit. That is sure to
// come only while the Primary is drained.
func (p *Primary) AwaitCommits(ctx context.Context) error {
	return p.commits.awaitCommits(ctx)
}

// AwaitFirstRun returns once the app has been healthy, has failed or is overdue, if it is meant to run.
func (p *Primary) AwaitFirstRun(ctx context.Context) {
	_ = p.FirstStartFailure(ctx) // The caller looks at the outcome in its own way.
}

// FirstStartFailure is [Primary.AwaitFirstRun], and returns how the app has failed, if it has never been healthy.
func (p *Primary) FirstStartFailure(ctx context.Context) (failure error) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	if !p.cfg.Spec.Stopped {
		failure, _ = p.app.waitFirstRun(ctx) // An interruption is not the app's failure.
	}
	if p.app.recovered.Load() != nil {
		return nil
	}
	return failure
}

// AwaitHealthy returns once the app is healthy or is not meant to run, or else with how its next start has failed
// or why it is overdue.
func (p *Primary) AwaitHealthy(ctx context.Context) (failure, err error) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	_, before, _ := p.app.health()
	err = p.app.changed.Until(ctx, func() bool {
		healthy, failures, last := p.app.health()
		failure = last
		return healthy || p.cfg.Spec.Stopped || last != nil && (failures > before || p.IsOverdue())
	})
	return failure, err
}
