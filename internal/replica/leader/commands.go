package leader

// Handover, sleep, deploy and pause each drain the primary, so they take turns in the state machine's queue.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
)

// DrainTimeouts are how long successive attempts hold new writes for the sake of
// running ones. Either is longer for an app whose writes are known to be slower.
var DrainTimeouts = [...]time.Duration{2 * time.Second, drain.LongestHold}

const (
	// offerTimeout bounds the rest of a handover: one commit and one election.
	offerTimeout = 3 * time.Second
	// logPatience bounds the wait for each entry of the last cut to reach the next primary.
	logPatience = 10 * time.Second
	// smallSaveBytes is how much of what an app saved as it stopped may still be on its way at the offer, like any
	// other cut. To hear that it has arrived costs a round trip to the next primary.
	smallSaveBytes = 64 << 10
	// lastCutPoll is how often a primary that is stopping looks whether its last cut has got there.
	lastCutPoll = 5 * time.Millisecond
)

// ErrUndrained means that a command did nothing, because writes were still running.
var ErrUndrained = drain.ErrUndrained

// ErrStartIsCut ends a move that could lose what the app had saved.
var ErrStartIsCut = errors.New("the app is still starting, and may have its last save only in memory; " +
	"move again when it is healthy, or with --force, which stops it")

// inTurn runs a command when it is the only one.
func (l *Leader) inTurn(ctx context.Context, kind lifecycle.Kind, run func() error) (err error) {
	var c *lifecycle.Command
	l.step(func() { c = l.life.Enqueue(kind) })
	defer l.step(func() { l.life.Finish(c, err) })
	ctx, stop := notify.Either(ctx, l.ctx)
	defer stop()
	if err := l.await(ctx, func() bool { return l.life.Running(c) }); err != nil {
		return err
	}
	return run()
}

// drain is [primary.Primary.Drain] within this term. It waits for long writes until patience ends.
func (l *Leader) drain(
	ctx, patience context.Context, p *primary.Primary, plan drain.Plan,
) (_ context.Context, resume func(), err error) {
	stop := l.cfg.Shutdown
	return p.Drain(ctx, primary.DrainOrder{
		Plan: plan, Term: l.ctx, Patience: patience, NodeStopping: stop.begun, Halfway: stop.halfway,
	})
}

// finish has the app of a drained primary stop in order. The caller must call the resume
// that it returns, which also starts the app again, in place of the one from the drain.
func (l *Leader) finish(p *primary.Primary, resume func()) (func(), error) {
	l.finishing.Store(true)
	began := time.Now()
	restart, err := p.Finish()
	l.cfg.Memory.stopTook.Store(int64(time.Since(began)))
	l.finishedInShutdown.Store(l.cfg.Shutdown.Begun())
	return func() {
		l.finishing.Store(false)
		restart()
		resume()
	}, err
}

// Finishing reports whether the app is stopping in order. What it writes then is no sign that the service is in use.
func (l *Leader) Finishing() bool { return l.finishing.Load() }

// HandOver makes another full copy the primary. If it succeeds, the term is about to end.
// It waits for long writes past ctx's deadline, but only until patience ends or the node begins to stop.
func (l *Leader) HandOver(
	ctx, patience context.Context, to id.Node, swap driver.Swap, why string,
	drainTimeout time.Duration, policy drain.Policy,
) error {
	patience, stop := notify.Either(patience, l.cfg.Shutdown.begun)
	defer stop()
	p, sparesJobs := l.Primary(), l.SparesJobs(to)
	if p != nil && sparesJobs && p.RunsJob() { // Out of turn, so that deploys and backups go on meanwhile.
		if l.mayPutOffJobs(to) {
			defer p.PutOffJobs()()
		}
		l.cfg.Sandbox.Record("handover-waiting", fmt.Sprintf("the move to %s waits for a command or a scheduled job", to))
		if err := l.awaitJobs(patience, p); err != nil {
			return err
		}
		ctx = l.ctx // the caller's deadline does not allow for that
	}
	return l.inTurn(ctx, lifecycle.HandOver, func() error {
		return l.handOver(ctx, patience, handover{to, swap, why, drainTimeout, sparesJobs, policy})
	})
}

// StepDown hands over to the nearest full copy that can lead now, and that fits unless that is nil.
func (l *Leader) StepDown(ctx, patience context.Context, why error, fits func(id.Node) bool) error {
	patience, stop := notify.Either(patience, l.cfg.Shutdown.begun)
	defer stop()
	return l.stepDown(ctx, patience, handover{why: why.Error()}, fits)
}

// Retreat is StepDown for a primary that can still serve. It gives way to a command or a scheduled job.
func (l *Leader) Retreat(ctx, patience context.Context, why error, fits func(id.Node) bool) error {
	patience, stop := notify.Either(patience, l.cfg.Shutdown.begun)
	defer stop()
	return l.stepDown(ctx, patience, handover{why: why.Error(), sparesJobs: true, policy: drain.AwaitOrGiveWay}, fits)
}

func (l *Leader) stepDown(ctx, patience context.Context, h handover, fits func(id.Node) bool) (err error) {
	h.drainTimeout = drain.LongestHold
	h.to, err = l.nearestCopy(fits)
	if err != nil {
		return err
	}
	return l.inTurn(ctx, lifecycle.HandOver, func() error {
		if l.woundDown.Load() {
			return errors.New("the app has been stopped for good, since its quorum is leaving")
		}
		return l.handOver(ctx, patience, h)
	})
}

// stepDownAfter hands over a primary that keeps failing. One that fails everywhere is not passed round
// without end, since each new leader writes the service's record to the catalog.
func (l *Leader) stepDownAfter(failure error) error {
	interval := giveUpInterval
	if errors.Is(failure, sandbox.ErrNoMount) { // No app can bring that about, and another node is likely to do better.
		interval = noMountInterval
	}
	if time.Since(l.cfg.Memory.steppedDownAt) < interval {
		return errors.New("it has been handed over for that already")
	}
	to, err := l.nearestCopy(nil)
	if err != nil {
		return err
	}
	h := handover{to: to, why: fmt.Sprintf("the primary keeps failing here: %v", failure), drainTimeout: drain.LongestHold}
	// A handover that succeeds may end the context before it returns.
	if err = l.handOver(l.ctx, l.cfg.Shutdown.begun, h); err == nil || l.ctx.Err() != nil {
		l.cfg.Memory.steppedDownAt = time.Now()
	}
	return err
}

func (l *Leader) nearestCopy(fits func(id.Node) bool) (id.Node, error) {
	members := l.cfg.Group.Status().Members
	slices.SortFunc(members, func(a, b driver.MemberStatus) int {
		return cmp.Compare(l.cfg.Sandbox.Peers.RTT(a.Node), l.cfg.Sandbox.Peers.RTT(b.Node))
	})
	for _, m := range members {
		if m.Node != l.cfg.Self && m.Voter && m.Up && m.HasCopy && m.CaughtUp && (fits == nil || fits(m.Node)) {
			return m.Node, nil
		}
	}
	return "", errors.New("no other full copy is ready to lead")
}

// handover says how the lead is to pass.
type handover struct {
	to           id.Node
	swap         driver.Swap
	why          string
	drainTimeout time.Duration
	// sparesJobs has it give way to a command or a scheduled job that begins before the primary is drained.
	sparesJobs bool
	policy     drain.Policy
}

// handOver is the body of a handover. The log is the fence (I10): the group asks the
// transferee to lead only once the last cut that was made here is committed.
func (l *Leader) handOver(ctx, patience context.Context, h handover) error {
	to := h.to
	p := l.Primary()
	if p != nil && l.mustSpareStart(p) && p.IsOverdue() { // A drain asks each second, so this records nothing.
		return ErrStartIsCut
	}
	l.cfg.Sandbox.Record("handover-started", fmt.Sprintf("handing over to %s: %s", to, h.why))
	if p != nil {
		var resume func()
		var err error
		var woundDown bool
		plan := drain.Plan{Purpose: drain.Handover, Policy: h.policy, Hold: h.drainTimeout, SparesJobs: h.sparesJobs}
		ctx, resume, err = l.drain(ctx, patience, p, plan)
		defer func() {
			switch {
			case l.cfg.Group.Status().Leader != l.cfg.Self:
				// A deposed primary is about to be stopped. Held writes that ran before that could no longer be sent on.
			case woundDown && l.cfg.Shutdown.Begun() && !l.isBehind(to):
				// Started again, the app would save everything once more as the node stops, and the next primary would wait for that too.
				// But a member that is behind would hear of this stop only after the entries on their way to it, and vote for nobody until then.
				l.cfg.StopMember()
			default:
				resume()
			}
		}()
		if err != nil {
			return err
		}
		if l.mustSpareStart(p) {
			return ErrStartIsCut
		}
		if p.HasStopGrace() {
			ctx = l.ctx // the caller's deadline does not allow for the grace
			shippedBefore := p.Stats().BytesShipped
			if resume, err = l.finish(p, resume); err != nil {
				return err
			}
			woundDown = true
			// On a narrow link even a small save delays the offer until it has lapsed, and each try would save again.
			largeSave := p.Stats().BytesShipped-shippedBefore > smallSaveBytes
			if largeSave || l.cfg.Memory.offerUnanswered.Load() {
				l.awaitLog(to)
			}
		}
	}
	l.cfg.Memory.offerUnanswered.Store(true)
	l.cfg.OnOffer(to)
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	return l.cfg.Group.Handover(ctx, to, h.swap)
}

func (l *Leader) mustSpareStart(p *primary.Primary) bool {
	return p.IsInCutStart() && !l.cfg.Store.Plan().Forced && !l.cfg.Shutdown.Begun()
}

// isBehind reports whether a member is up, and lacks some of what is committed.
func (l *Leader) isBehind(node id.Node) bool {
	status := l.cfg.Group.Status()
	return slices.ContainsFunc(status.Members, func(m driver.MemberStatus) bool { return m.Node == node && m.Up && m.Match < status.Commit })
}

// awaitLog waits for a member to have all that is committed, for as long as it keeps gaining.
// What an app saves as it stops may commit through a witness, long before it has reached the next primary.
// A node that is stopping does not wait, since it will not try again, and that witness can pass the entries on.
func (l *Leader) awaitLog(node id.Node) {
	var match id.Index
	for gained := time.Now(); time.Since(gained) < logPatience && !l.cfg.Shutdown.Begun(); {
		status := l.cfg.Group.Status()
		i := slices.IndexFunc(status.Members, func(m driver.MemberStatus) bool { return m.Node == node })
		if i < 0 || !status.Members[i].Up || status.Members[i].Match >= status.Commit || !notify.Sleep(l.ctx, lastCutPoll) {
			return
		}
		if status.Members[i].Match > match {
			match, gained = status.Members[i].Match, time.Now()
		}
	}
}

// WindDown lets the running writes finish and gives the app its stop_grace, when the node is about
// to stop and no other has taken over. Once it has succeeded, no write runs here again.
// It waits its turn until the command before it has got nowhere for as long as patience.
func (l *Leader) WindDown(patience time.Duration) error {
	turn, cancel := l.untilStuck(max(patience, primary.EntryPatience))
	defer cancel()
	return l.inTurn(turn, lifecycle.HandOver, func() error {
		_, err := l.stopApp(l.cfg.Shutdown.overdue)
		l.woundDown.Store(true)
		return err
	})
}

// stopApp is the body of [Leader.WindDown], which resume undoes. It waits for long writes until patience ends.
func (l *Leader) stopApp(patience context.Context) (resume func(), err error) {
	p := l.Primary()
	if p == nil || p.Err() != nil || l.woundDown.Load() {
		return func() {}, nil
	}
	if l.finishedInShutdown.Load() { // This stop has started the app again, perhaps as its patience was running out.
		starting, cancel := context.WithTimeout(l.ctx, ShutdownPatience)
		p.AwaitStart(starting)
		cancel()
	}
	_, resume, err = l.drain(l.ctx, patience, p, drain.Plan{Purpose: drain.Stop, Hold: drain.LongestHold})
	if p.HasStopGrace() { // The app goes in any case, so a write that is still running must not cost it its grace.
		return l.finish(p, resume)
	}
	if err != nil {
		resume()
		return func() {}, err
	}
	return resume, nil
}

// Pause holds new writes until the running ones have finished, so that a quiet cut follows although they overlap.
// Callers share one pause: all but the first get [ErrUndrained] at once, and may wait for that cut.
func (l *Leader) Pause(ctx context.Context) error {
	if l.pausing.Swap(true) {
		return ErrUndrained
	}
	defer l.pausing.Store(false)
	return l.inTurn(ctx, lifecycle.Pause, func() error {
		p := l.Primary()
		if p == nil { // so no write is running
			return nil
		}
		_, resume, err := l.drain(ctx, ctx, p, drain.Plan{Purpose: drain.Pause, Hold: drain.LongestHold})
		if err == nil {
			p.CutUntilQuiet(ctx)
		}
		resume()
		return err
	})
}

// sleep has the primary stopped once its last cut is applied, unless the member wakes.
// From that cut on the primary is drained, so a write that comes too late has not run
// (I3) and a read gets no answer (I2). Both are refused, and then wake the next primary.
func (l *Leader) sleep() error {
	return l.drainAndStop(l.ctx, drain.LongestHold, nil, func(*primary.Primary) error {
		ctx, cancel := context.WithTimeout(l.ctx, drain.LongestHold)
		defer cancel()
		for !l.appliedAll() {
			if l.cfg.Awake() || !notify.Sleep(ctx, lastCutPoll) {
				return ErrUndrained
			}
		}
		return nil
	})
}

// sleepInTurn waits for that turn only until ctx ends, and the app serves meanwhile. The turn lasts until it is gone.
func (l *Leader) sleepInTurn(ctx context.Context) error {
	p, leave := l.Primary(), l.cfg.TakeSleepTurn(ctx)
	err := ErrUndrained
	if ctx.Err() == nil {
		err = l.sleep()
	}
	l.goroutines.Go(func() {
		defer leave()
		_ = l.cfg.Changed.Until(l.ctx, func() bool { return err != nil || l.Primary() != p }) // It ends either way.
	})
	return err
}

// Replace lets the running writes finish and commit, so that none is left in doubt, and
// then has the primary replaced by a trial start. The caller must keep the member awake.
// If the node begins to stop meanwhile, the deploy is left to the next leader.
func (l *Leader) Replace(ctx context.Context, next *Trial, drainTimeout time.Duration) error {
	err := l.inTurn(ctx, lifecycle.Deploy, func() error {
		return l.drainAndStop(ctx, drainTimeout, next, func(p *primary.Primary) error { return p.AwaitCommits(ctx) })
	})
	if err != nil && l.cfg.Shutdown.Begun() {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	return err
}

func (l *Leader) drainAndStop(ctx context.Context, timeout time.Duration, next *Trial, awaitLastCut func(*primary.Primary) error) error {
	p := l.Primary()
	if p == nil {
		return ErrUndrained
	}
	var resume func()
	var err error
	if next != nil {
		draining, stop := notify.Either(ctx, l.cfg.Shutdown.begun)
		plan := drain.Plan{Purpose: drain.Deploy, Policy: drain.AwaitOrGiveWay, Hold: timeout}
		_, resume, err = l.drain(draining, l.cfg.Shutdown.begun, p, plan)
		stop()
	} else if p.IsBusy() || p.IsStarting() || p.IsOverdue() { // Sleep can wait.
		return ErrUndrained
	} else {
		_, resume, err = l.drain(ctx, ctx, p, drain.Plan{Purpose: drain.Pause, Hold: timeout})
	}
	defer func() { resume() }()
	if err == nil {
		err = awaitLastCut(p)
	}
	if err != nil {
		return err
	}
	// Sleep is called off if the member has woken, and the app must then be left running.
	if p.HasStopGrace() && (next != nil || !l.cfg.Awake()) {
		if err := l.checkRoomForSave(); err != nil {
			return err
		}
		if resume, err = l.finish(p, resume); err == nil && next == nil {
			err = p.LeaveToSnapshots()
		}
		if err == nil {
			err = awaitLastCut(p)
		}
	}
	if err != nil {
		return err
	}
	var stopping bool
	l.step(func() {
		if stopping = l.life.Drained(); stopping {
			l.nextTrial = next
		}
	})
	if !stopping {
		return ErrUndrained
	}
	<-p.Done()
	return nil
}
