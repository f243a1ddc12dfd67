package lifecycle

import (
	"errors"
	"slices"
	"time"
)

const (
	// primaryRestartDelay keeps a primary that fails at once from spinning. A handover
	// also fails the primary, a moment before it ends the term.
	primaryRestartDelay = 200 * time.Millisecond
	// After more than maxPrimaryFailures primaries in a row have not lasted primarySteadyAfter,
	// another copy gets its turn. The cause may be this node's alone, such as a mount that cannot be made.
	maxPrimaryFailures = 5
	primarySteadyAfter = 5 * time.Second
	// sleepRetryDelay is the pause after running writes have kept a primary from falling asleep.
	sleepRetryDelay = time.Second
)

// ErrRejected is wrapped by the outcome of a primary whose trial start failed. The
// release is at fault and not the node, so the current release starts again at once.
var ErrRejected = errors.New("the release failed its trial start")

// These are a Leader's actions on its primary. One is outstanding at a time.
const (
	// StartPrimary runs the current release, or with Trial the one that is being
	// deployed. It takes over any app that dozes. If it fails, it must leave the copy as StopPrimary would.
	StartPrimary Kind = "start primary"
	// StopPrimary kills the app, and takes the copy back to its committed version (I4).
	// Its outcome is why the primary ended. Clean says that it is stopped in order to sleep.
	StopPrimary Kind = "stop primary"
	// ProposeBarrier proposes a barrier entry. Err is the failure that led to it, the first time.
	ProposeBarrier Kind = "propose barrier"
)

// These are commands. They run one at a time, because each may drain the primary.
// The first two are actions, and the others are asked for with [Leader.Enqueue].
const (
	// Sleep drains the primary, and calls [Leader.Drained] once all that it proposed is applied.
	Sleep Kind = "sleep"
	// StepDown hands over to any other copy, because of Err.
	StepDown Kind = "step down"
	// HandOver hands over to another copy.
	HandOver Kind = "hand over"
	// Deploy is like Sleep, but the primary is then followed by a trial start.
	Deploy Kind = "deploy"
	// Pause drains the primary for the sake of one quiet cut.
	Pause Kind = "pause"
)

// Command is one place in a Leader's queue.
type Command struct{ kind Kind }

type primaryState int

const (
	noPrimary primaryState = iota
	starting
	serving
	ending // it is to be stopped
	stopping
	fencing // a barrier has been proposed, and not yet applied
)

// Leader is one stretch of leading on an open copy. It keeps a primary running while
// the member is awake. The zero value has no primary and is asleep.
//
// A primary's cuts must extend the last entry in the log (I6), and the proposals of
// the one before may still commit. So unless all of those are known to have been
// applied, a barrier goes through the log between two primaries.
type Leader struct {
	awake, mayDoze bool
	doze
	// stopped is set by Stop, and finished when no further primary is to start.
	stopped, finished bool

	primary     primaryState
	startedAt   time.Duration
	needBarrier bool
	// endedBy is the command for which the primary is being stopped, if any.
	endedBy Kind
	trial   bool

	failure          error
	failures         int
	retryAt, sleepAt time.Duration

	queue   []*Command
	current *Command
}

// Next returns an action that is due, if there is one.
func (l *Leader) Next(now time.Duration) (Action, bool) {
	a := l.nextCommand(now)
	if a.Kind == "" {
		a = l.nextForPrimary(now)
	}
	return a, a.Kind != ""
}

func (l *Leader) nextCommand(now time.Duration) Action {
	// A deploy waits for a primary outside of the current place, because the next primary may need a handover first.
	i := slices.IndexFunc(l.queue, func(c *Command) bool { return c.kind != Deploy || l.primary == serving })
	switch {
	case l.current != nil || l.stopped:
	case i >= 0:
		l.current = l.queue[i]
		l.queue = slices.Delete(l.queue, i, i+1)
	case l.failures > maxPrimaryFailures && now >= l.retryAt && !l.finished:
		l.current, l.failures = &Command{StepDown}, 0
		return Action{Kind: StepDown, Err: l.failure}
	case l.primary == serving && !l.awake && now >= l.sleepAt:
		l.current = &Command{Sleep}
		return Action{Kind: Sleep}
	}
	return Action{}
}

func (l *Leader) nextForPrimary(now time.Duration) Action {
	if a, blocksPrimary := l.nextForDoze(now); blocksPrimary {
		return a
	}
	switch {
	case l.primary == ending || l.primary == serving && l.stopped:
		l.primary = stopping
		return Action{Kind: StopPrimary, Clean: l.endedBy == Sleep}
	case !l.mayProceed() || now < l.retryAt:
	case l.needBarrier:
		failure := l.failure
		l.primary, l.failure = fencing, nil
		return Action{Kind: ProposeBarrier, Err: failure}
	case l.awake || l.trial:
		trial := l.trial
		l.primary, l.startedAt, l.trial, l.doze = starting, now, false, doze{}
		return Action{Kind: StartPrimary, Trial: trial}
	}
	return Action{}
}

// mayProceed reports whether only time stands in the way of the next primary or its barrier.
func (l *Leader) mayProceed() bool { return l.primary == noPrimary && l.current == nil && !l.finished }

// Done reports the outcome of an action.
func (l *Leader) Done(now time.Duration, kind Kind, err error) {
	switch {
	case kind == StartPrimary && err == nil:
		l.primary = serving
	case kind == StartPrimary, kind == StopPrimary:
		l.primaryGone(now, err)
	case kind == ProposeBarrier && err != nil:
		l.primary, l.retryAt = noPrimary, now+primaryRestartDelay
	case kind == Doze, kind == EndDoze:
		l.dozeDone(kind, err)
	case kind == Sleep, kind == StepDown:
		l.sleepAt = now + sleepRetryDelay
		l.Finish(l.current, err)
	}
}

func (l *Leader) primaryGone(now time.Duration, why error) {
	if now-l.startedAt >= primarySteadyAfter {
		l.failures = 0
	}
	if l.endedBy == "" && !errors.Is(why, ErrRejected) {
		l.failure, l.failures, l.retryAt = why, l.failures+1, now+primaryRestartDelay
	}
	if l.endedBy == Sleep && l.mayDoze {
		l.doze = doze{dozeIsDue, now + longestDoze}
	}
	l.primary, l.needBarrier, l.trial, l.endedBy = noPrimary, l.endedBy != Sleep, l.endedBy == Deploy, ""
}

// Deadline returns when Next must be called even if nothing happens.
func (l *Leader) Deadline() time.Duration {
	switch {
	case l.mayProceed() && l.needBarrier:
		return l.retryAt
	case l.phase == dozing:
		return l.endsAt
	case l.primary == serving && !l.awake && l.current == nil:
		return l.sleepAt
	}
	return Never
}

// Starting reports whether a StartPrimary is outstanding.
func (l *Leader) Starting() bool { return l.primary == starting }

// WantsSleep reports whether a Sleep that is outstanding may go on waiting for its turn, since it holds up nothing.
func (l *Leader) WantsSleep() bool {
	return !l.awake && !l.stopped && l.primary == serving && len(l.queue) == 0
}

// SetAwake reports whether the member is awake.
func (l *Leader) SetAwake(awake bool) { l.awake = awake }

// PrimaryFailed reports that the running primary has ended by itself.
func (l *Leader) PrimaryFailed() {
	if l.primary == serving {
		l.primary = ending
	}
}

// BarrierApplied reports that a barrier of this term has been applied.
func (l *Leader) BarrierApplied() {
	if l.primary == fencing {
		l.primary, l.needBarrier = noPrimary, false
	}
}

// Retire reports that the service has been deleted.
func (l *Leader) Retire() { l.finished = true }

// Enqueue asks for a HandOver, a Deploy or a Pause. The caller carries it out once
// [Leader.Running], and must call [Leader.Finish] whether or not it got that far.
func (l *Leader) Enqueue(kind Kind) *Command {
	l.queue = append(l.queue, &Command{kind})
	return l.queue[len(l.queue)-1]
}

// Running reports whether it is the command's turn.
func (l *Leader) Running(c *Command) bool { return l.current == c }

// Drained reports that the current Sleep or Deploy has drained the primary. It returns
// true if the primary will now be stopped, and must stay drained until then.
func (l *Leader) Drained() bool {
	if l.primary != serving || l.current.kind == Sleep && l.awake {
		return false
	}
	l.primary, l.endedBy = ending, l.current.kind
	return true
}

// Finish ends a command, or takes it out of the queue.
func (l *Leader) Finish(c *Command, err error) {
	if l.current == c {
		l.current = nil
		l.finished = l.finished || err == nil && (c.kind == HandOver || c.kind == StepDown)
	}
	l.queue = slices.DeleteFunc(l.queue, func(queued *Command) bool { return queued == c })
}

// Stop ends the Leader. It has ended once [Leader.Stopped].
func (l *Leader) Stop() { l.stopped, l.finished = true, true }

// StopIfIdle is Stop, but only if another Leader could begin in the same term without a barrier.
func (l *Leader) StopIfIdle() bool {
	idle := l.mayProceed() && !l.needBarrier && !l.awake && !l.trial && len(l.queue) == 0 && !l.Dozing()
	if idle {
		l.Stop()
	}
	return idle
}

// Stopped reports whether Stop was called, and the copy is back at its committed version.
func (l *Leader) Stopped() bool {
	return l.stopped && !l.Dozing() && (l.primary == noPrimary || l.primary == fencing)
}
