// Package drain decides how a primary is brought to rest for a handover, a deploy, sleep or a stop: what is waited
// for, with the gate open or shut, how often that is tried, and when it is given up. It is the last of a primary's
// four parts. This file has one drain's course, and writes.go the writes that drains wait for.
//
// It is a state machine that does no I/O, reads no clock, starts no goroutine and is not safe for concurrent use.
package drain

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
)

const (
	// LongestHold is the usual bound on holding new writes for the sake of running ones.
	LongestHold = 3 * time.Second
	// slowHold bounds that for an app whose writes are slow. It must end before the held writes would be refused.
	slowHold = lane.MaxWait - 2*time.Second
	// backlogHolds is how many follow a backlog of commits. One cuts what a stall has held back, and the next finds
	// that committed. An app that never rests gets no more.
	backlogHolds = 2
	// GapPatience is how long a drain that spares all waits for a gap, and gapHolds how often it tries one.
	GapPatience, gapHolds = time.Minute, 3
	// SlowWrite is the age at which a running write ends a gap. It is thus the most that such a drain holds others for.
	SlowWrite = time.Second
)

var (
	// ErrUndrained means that writes were still running.
	ErrUndrained = errors.New("the running writes did not finish")
	// ErrGaveWay is the same, for a drain that could have waited longer.
	ErrGaveWay = errors.New("something more urgent cannot wait for the app's start or its long writes")
	// ErrNoGap is an ErrUndrained that another try would soon meet again. Only [SpareAll] gives it.
	ErrNoGap = fmt.Errorf("%w: there was no gap between slow writes, downloads and long polls", ErrUndrained)
)

// Purpose is what a drain is for.
type Purpose int

const (
	// Pause is for sleep or a backup, which can be tried again at no cost. It holds writes once.
	Pause Purpose = iota
	// Deploy must go ahead although writes are streaming their responses, or look like long polls. They may be half
	// done, so it waits for as long as they may take. It waits likewise for an app with a stop_grace to start.
	Deploy
	// Handover does so too. On a node that is stopping it then waits for the cuts so far to commit. They may hold
	// writes that the app has answered, and on a narrow link they take far longer than a hold may.
	Handover
	// Stop always waits for those cuts. The app goes in any case, so even if it cannot wait for long writes, it lets
	// the others finish.
	Stop
)

// Policy says what becomes of a write that streams its response for longer than the request timeout.
// Nothing shows whether it is idle or half done.
type Policy int

const (
	// AwaitOverdue waits for it for as long as any write may take, or until patience ends, and then stops it.
	// It does not wait for a [Subscription].
	AwaitOverdue Policy = iota
	// StopOverdue does not wait.
	StopOverdue
	// AwaitOrGiveWay is AwaitOverdue for a drain that will be tried again, and so gives way if patience ends.
	AwaitOrGiveWay
	// SpareAll stops no write and no long read, and holds no write for their sake. It waits for a gap between them, and
	// gives up the drain if none comes. Any client could block it, so it is only for the planner's own moves.
	SpareAll
)

// Plan describes one drain.
type Plan struct {
	Purpose Purpose
	Policy  Policy
	// Hold is how long new writes are held at a time. It is longer for an app whose writes are known to be slower.
	Hold time.Duration
	// SparesJobs has it give way to a command or a scheduled job that is running once the primary is drained.
	SparesJobs bool
	// LongestWrite is how long any write may take.
	LongestWrite time.Duration
}

// Kind says what the owner of a drain must do next.
type Kind int

const (
	// AwaitWrites waits for the app's start and its long writes, until the drain's patience ends. It leaves the gate
	// as it is, which at first is open, so that one long write costs other clients nothing.
	AwaitWrites Kind = iota + 1
	// AwaitGap waits with the gate open, for up to Timeout, until the app has started and no request is long or slow.
	// It ends early if the drain's patience does, or if a late write is not meant to end.
	AwaitGap
	// Hold shuts the gate, if it is open, and waits for the running writes and their cut, for up to Timeout.
	Hold
	// Reopen opens the gate.
	Reopen
	// AwaitCommits waits for the cuts so far to commit, for as long as entries keep committing.
	AwaitCommits
	// Done ends the drain with Err. The gate stays as it is until the caller resumes.
	Done
)

// Step is one thing to do.
type Step struct {
	Kind    Kind
	Timeout time.Duration
	// Unhurried says that the caller's own deadline no longer applies, since it does not allow for a backlog.
	Unhurried bool
	// Brief has a Hold fail as soon as a write has kept the gate shut for [SlowWrite].
	Brief bool
	Err   error
}

// Facts is how the last step ended, and how things stand now.
type Facts struct {
	// Err is the failure of a Hold or an AwaitCommits.
	Err error
	// Waited says of an AwaitWrites that there was something to wait for, and that it has ended. Of an AwaitCommits
	// it says that the backlog may be why the last Hold failed, and of an AwaitGap that there is one.
	Waited bool

	// OutOfPatience says that something more urgent is waiting, and Ended that the primary or its term has.
	OutOfPatience, Ended bool
	// NodeStopping says that the node has begun to stop.
	NodeStopping bool
	// Busy says that a write is long, or that an app with a stop_grace is in a start that must be waited for.
	Busy bool
	// StartIsCut says that part of such a start is in the log, so that it can no longer be dropped.
	StartIsCut bool
	// Late has the writes for which no Hold waits any longer.
	Late Late
	// LongReads counts the downloads, and the long polls that are too old to be run again elsewhere.
	LongReads    int
	RunsJob      bool
	SlowestWrite time.Duration
}

// state is named for the step that is being done.
type state int

const (
	unbegun state = iota
	waitingOpen
	holding
	waitingShut
	reopening
	holdingLast
	committing
	seekingGap
	holdingInGap
)

// Drain is one in progress.
type Drain struct {
	plan  Plan
	state state
	// deadline is when it stops going back for overdue writes, or seeking a gap.
	deadline time.Duration
	// err is the outcome so far.
	err              error
	holdsLeft        int
	wentBackForStart bool
}

// Begin returns a drain that has taken no step.
func Begin(now time.Duration, plan Plan) *Drain {
	if plan.Policy == SpareAll {
		return &Drain{plan: plan, deadline: now + GapPatience, holdsLeft: gapHolds}
	}
	return &Drain{plan: plan, deadline: now + plan.LongestWrite, holdsLeft: backlogHolds}
}

// Next returns the next step, until that is Done.
func (d *Drain) Next(now time.Duration, f Facts) Step {
	if d.plan.Policy == SpareAll {
		return d.nextInGap(now, f)
	}
	switch d.state {
	case unbegun, reopening:
		if d.plan.Purpose == Pause {
			return d.hold(f)
		}
		if d.mustSpare(f) {
			return d.spare(f)
		}
		d.state = waitingOpen
		return Step{Kind: AwaitWrites}
	case waitingOpen:
		if f.mustGiveWay() {
			d.err = ErrGaveWay
			return d.conclude(f)
		}
		if d.mustSpare(f) {
			return d.spare(f)
		}
		return d.hold(f)
	case holding:
		d.err = f.Err
		if d.err == nil || d.plan.Purpose == Pause {
			return d.afterHold(now, f)
		}
		d.state = waitingShut // The gate stays shut, so the long writes run out.
		return Step{Kind: AwaitWrites}
	case waitingShut:
		if f.Waited {
			return d.hold(f)
		}
		if f.mustGiveWay() {
			d.err = ErrGaveWay
		}
		return d.conclude(f)
	case holdingLast:
		d.err = f.Err
		return d.awaitCommits()
	default:
		return d.afterCommits(f)
	}
}

// nextInGap is the whole course of a drain that spares all.
func (d *Drain) nextInGap(now time.Duration, f Facts) Step {
	isGap := f.Late == Late{} && f.LongReads == 0
	switch {
	case d.state == seekingGap && f.Waited && !f.OutOfPatience:
		d.state = holdingInGap
		d.holdsLeft--
		return Step{Kind: Hold, Timeout: max(d.plan.Hold, LongestHold), Unhurried: true, Brief: true}
	case d.state == holdingInGap && f.Err == nil && isGap && !f.StartIsCut:
		if d.plan.SparesJobs && f.RunsJob {
			return Step{Kind: Done, Err: ErrGaveWay}
		}
		return Step{Kind: Done}
	case f.OutOfPatience:
		return Step{Kind: Done, Err: ErrGaveWay}
	case d.state == seekingGap || d.holdsLeft == 0 || !d.canWait(now, f):
		return Step{Kind: Done, Err: ErrNoGap}
	case d.state == holdingInGap:
		d.state = reopening
		return Step{Kind: Reopen}
	}
	d.state = seekingGap
	return Step{Kind: AwaitGap, Timeout: d.deadline - now, Unhurried: true}
}

func (f Facts) mustGiveWay() bool { return f.OutOfPatience && f.Busy }

func (f Facts) timeout(least time.Duration) time.Duration {
	return max(least, min(2*f.SlowestWrite, slowHold))
}

func (d *Drain) hold(f Facts) Step {
	d.state = holding
	return Step{Kind: Hold, Timeout: f.timeout(d.plan.Hold)}
}

func (d *Drain) holdLast(f Facts) Step {
	d.state = holdingLast
	return Step{Kind: Hold, Timeout: f.timeout(LongestHold), Unhurried: true}
}

func (d *Drain) awaitCommits() Step {
	d.state = committing
	return Step{Kind: AwaitCommits, Unhurried: true}
}

// afterHold goes back for a write that has fallen overdue meanwhile, and waits for it with the gate open again.
// It does so once for a start that has been cut meanwhile.
func (d *Drain) afterHold(now time.Duration, f Facts) Step {
	switch {
	case d.plan.Purpose == Pause:
	case d.mustSpare(f):
		return d.spare(f)
	case f.StartIsCut && !d.wentBackForStart && d.canWait(now, f):
		d.state, d.wentBackForStart = reopening, true
		return Step{Kind: Reopen}
	case f.Late[Overdue] > 0 && d.plan.Policy != StopOverdue && d.canWait(now, f):
		d.state = reopening
		return Step{Kind: Reopen}
	}
	return d.conclude(f)
}

func (d *Drain) canWait(now time.Duration, f Facts) bool {
	return !f.OutOfPatience && !f.Ended && now < d.deadline
}

// mustSpare reports whether there is a write that the drain may neither stop nor wait for.
func (d *Drain) mustSpare(f Facts) bool {
	return d.plan.Policy == AwaitOrGiveWay && f.OutOfPatience && f.Late[Overdue] > 0
}

func (d *Drain) spare(f Facts) Step {
	d.err = ErrGaveWay
	return d.conclude(f)
}

// conclude follows the last wait for writes.
func (d *Drain) conclude(f Facts) Step {
	if d.err == nil && d.plan.SparesJobs && f.RunsJob {
		d.err = ErrGaveWay
	}
	gaveWay := errors.Is(d.err, ErrGaveWay)
	switch {
	case d.plan.Purpose == Stop && gaveWay:
		return d.holdLast(f)
	case d.plan.Purpose == Stop, d.plan.Purpose == Handover && f.NodeStopping && !gaveWay:
		return d.awaitCommits()
	}
	return Step{Kind: Done, Err: d.err}
}

func (d *Drain) afterCommits(f Facts) Step {
	if d.err != nil && f.Waited && d.holdsLeft > 0 {
		d.holdsLeft--
		return d.holdLast(f)
	}
	if f.Err != nil {
		d.err = f.Err
	}
	return Step{Kind: Done, Err: d.err}
}
