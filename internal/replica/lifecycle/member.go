// Package lifecycle decides what a member does next. It has two state machines.
// [Member] decides when a member joins its group, opens, replaces or closes its
// copy, sleeps, and starts or stops leading. [Leader] decides, within one term,
// when the primary starts and stops, and orders handovers, sleep and deploys.
//
// Both are used in the same way. The caller reports an event by calling a method,
// and then calls Next until it returns no action. It carries out each action, which
// may take long, and reports the end of it with Done. It calls Next again at the
// Deadline. Actions that would conflict are never outstanding together.
//
// The package does no I/O, reads no clock and starts no goroutines, so the
// simulation runs it as it is. Nothing in it is safe for concurrent use.
package lifecycle

import (
	"errors"
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// Never is the deadline of a machine that waits only for events.
const Never time.Duration = math.MaxInt64

const (
	// After a failed run the next one waits, twice as long each time, until a run has lasted steadyAfter.
	firstRestartDelay = 200 * time.Millisecond
	maxRestartDelay   = 5 * time.Second
	steadyAfter       = 30 * time.Second
	// absenceInterval is how often a stopped member tells the others, who can see only that its node is alive.
	absenceInterval = 200 * time.Millisecond
	// removedLinger is how long a member that was removed goes on listening. It may
	// have been started by the very message that precedes its return.
	removedLinger = 5 * time.Second
)

var (
	// ErrNoCopy is the outcome of a Load that found no sound volume. It is no failure.
	ErrNoCopy = errors.New("this node holds no sound copy of the service")
	// ErrBusy is the outcome of a Suspend that found something left to do. It is no failure.
	ErrBusy = errors.New("the copy is in use")

	errStopped = errors.New("the member was stopped")
)

// State is a member's part in its group.
type State string

// The states. ARCHITECTURE.md lists the transitions.
const (
	Stopped   State = "stopped"
	Joining   State = "joining"
	Witness   State = "witness"
	Copying   State = "copying"
	Following State = "following"
	Leading   State = "leading"
)

// Kind is a kind of action. The zero Kind is none.
type Kind string

// These actions begin and end a run, which is one stretch of membership. To the
// group, the next run is a member that has restarted (I8). One is outstanding at a time.
const (
	// Load opens the log, and the volume if there is a sound one.
	Load Kind = "load"
	// Join starts the member's part in the group, or with Found begins the group.
	Join Kind = "join"
	// HandOverToStop asks a running leader to pass the lead on, or else to stop its app in order, because the node is stopping.
	HandOverToStop Kind = "hand over to stop"
	// Leave stops the member's part in the group. With Clean, it may keep its ID.
	// With WindDown, it first lets the app of a leader that is falling asleep stop in order.
	Leave Kind = "leave"
	// EndRun forgets the run. Err is why it failed, or nil if it was stopped.
	EndRun Kind = "end run"
	// Announce tells the other members that this one is not running.
	Announce Kind = "announce"
	// Exit is the last action. With Removed, the member's files are no longer needed.
	Exit Kind = "exit"
)

// These actions change the copy, or the leader that runs on it. One is outstanding
// at a time, and it may overlap with HandOverToStop or Leave, which can wait for it.
const (
	// StartLeader starts leading in Term, and StopLeader stops.
	StartLeader Kind = "start leader"
	StopLeader  Kind = "stop leader"
	// Close closes the copy, whether it is open or suspended. With Clean it takes a checkpoint first.
	Close Kind = "close"
	// Erase gives up the files of a copy that is closed.
	Erase Kind = "erase"
	// Suspend stops the leader and closes the copy of a sleeping member, or changes nothing and returns [ErrBusy].
	Suspend Kind = "suspend"
	// Resume opens a suspended copy.
	Resume Kind = "resume"
)

// Action is something for the caller to do. Its Kind says which other fields it uses.
type Action struct {
	Kind                                   Kind
	Term                                   id.Term
	Found, Clean, Removed, Trial, WindDown bool
	Err                                    error
}

// Standing is what the group last said of this member.
type Standing struct{ Witness, Admitted, Removed bool }

type runPhase int

const (
	betweenRuns runPhase = iota
	loading
	loaded
	running // from the end of Join until the end of Leave
	left
	exited
)

type copyState int

const (
	absent copyState = iota
	fetching
	open
	suspended
)

// Member is the life of one node's part in one service. The zero value is about to begin its first run.
type Member struct {
	// Found makes the first run begin a new group from the volume on disk.
	Found bool

	activity
	run
	// runAction and copyAction are outstanding.
	runAction, copyAction Kind

	// final is set once there is to be no further run, and removed if that is the group's decision.
	final, removed        bool
	backoff               notify.Backoff
	restartAt, announceAt time.Duration
}

// run is the part of a Member that starts afresh with each run.
type run struct {
	phase runPhase
	began time.Duration
	// cause is why the run must end, once it must. The first one counts.
	cause             error
	clean, handedOver bool

	standing  Standing
	removedAt time.Duration

	copy copyState
	// erased is set while the disk is known to hold no volume.
	erased, fetchWanted bool
	// term is the one in which the group has this member lead, and leaderTerm that of the running leader.
	term, leaderTerm id.Term
}

// Next returns an action that is due, if there is one.
func (m *Member) Next(now time.Duration) (a Action, ok bool) {
	if m.copyAction == "" && (m.phase == running || m.phase == left) {
		a = m.nextForCopy()
		m.copyAction = a.Kind
	}
	if a.Kind == "" && m.runAction == "" {
		a = m.nextForRun(now)
		m.runAction = a.Kind
	}
	return a, a.Kind != ""
}

func (m *Member) nextForRun(now time.Duration) Action {
	if m.phase == running && m.standing.Removed && m.cause == nil && now >= m.removedAt+removedLinger {
		m.cause, m.final, m.removed = errStopped, true, true
	}
	switch {
	case m.phase == betweenRuns:
		return m.nextBetweenRuns(now)
	case m.phase == loaded:
		found := m.Found
		m.Found = false
		return Action{Kind: Join, Found: found}
	case m.phase == running && m.clean && m.leaderTerm != 0 && m.awake && !m.handedOver:
		m.handedOver = true // nobody is waiting for the election of a service that sleeps
		return Action{Kind: HandOverToStop}
	case m.phase == running && m.cause != nil:
		return Action{Kind: Leave, Clean: m.clean, WindDown: m.clean && m.leaderTerm != 0 && !m.handedOver}
	case m.phase == left && m.copy == absent && m.copyAction == "" && errors.Is(m.cause, errStopped):
		return Action{Kind: EndRun}
	case m.phase == left && m.copy == absent && m.copyAction == "":
		return Action{Kind: EndRun, Err: m.cause}
	}
	return Action{}
}

func (m *Member) nextBetweenRuns(now time.Duration) Action {
	switch {
	case m.final:
		m.phase = exited
		return Action{Kind: Exit, Removed: m.removed}
	case now >= m.restartAt:
		m.run = run{phase: loading, began: now}
		return Action{Kind: Load}
	case now >= m.announceAt:
		m.announceAt = now + absenceInterval
		return Action{Kind: Announce}
	}
	return Action{}
}

func (m *Member) nextForCopy() Action {
	erase := m.phase == running && m.standing.Witness && m.standing.Admitted && !m.erased
	mustClose := m.phase == left || m.fetchWanted || erase
	switch {
	case m.leaderTerm != 0 && (m.leaderTerm != m.term || mustClose):
		return Action{Kind: StopLeader}
	case m.copy == fetching:
	case mustClose && m.copy != absent:
		return Action{Kind: Close, Clean: m.phase == left && m.clean}
	case m.fetchWanted:
		m.copy, m.fetchWanted, m.erased = fetching, false, false
	case erase:
		m.erased = true
		return Action{Kind: Erase}
	case m.copy == suspended && !m.Idle():
		return Action{Kind: Resume}
	case m.copy == open && m.term != 0 && m.leaderTerm == 0 && m.cause == nil:
		m.leaderTerm = m.term
		return Action{Kind: StartLeader, Term: m.term}
	case m.copy == open && m.Idle() && !m.dozing && m.cause == nil:
		return Action{Kind: Suspend}
	}
	return Action{}
}

// Done reports the outcome of an action.
func (m *Member) Done(now time.Duration, kind Kind, err error) {
	if kind == m.runAction {
		m.runAction = ""
	} else {
		m.copyAction = ""
	}
	switch kind {
	case Load:
		m.phase = loaded
		if err == nil {
			m.copy, m.idleTicks = open, 0
		} else if !errors.Is(err, ErrNoCopy) {
			m.Found = false
			m.Fail(err)
		}
		if m.cause != nil {
			m.phase = left
		}
	case Join:
		m.phase = running
		if err != nil {
			m.Fail(err)
			m.phase = left
		}
	case Leave:
		m.phase, m.term = left, 0
	case EndRun:
		if now-m.began >= steadyAfter {
			m.backoff.Reset()
		}
		m.run, m.restartAt, m.announceAt = run{}, now+m.backoff.Next(firstRestartDelay, maxRestartDelay), now
	case StopLeader:
		m.leaderTerm = 0
	case Close:
		m.copy = absent
	case Erase:
		m.Fail(err)
	case Suspend:
		if err == nil {
			m.copy, m.leaderTerm = suspended, 0
		} else {
			m.idleTicks = min(m.idleTicks, suspendAfterTicks-1)
		}
	case Resume:
		m.copy = open
		if err != nil {
			m.copy = absent
			m.Fail(err)
		}
	}
}

// Deadline returns when Next must be called even if nothing happens.
func (m *Member) Deadline() time.Duration {
	switch {
	case m.runAction != "":
	case m.phase == betweenRuns:
		return min(m.restartAt, m.announceAt)
	case m.phase == running && m.standing.Removed && m.cause == nil:
		return m.removedAt + removedLinger
	}
	return Never
}

// Fail ends the run, unless err is nil. Another run follows.
func (m *Member) Fail(err error) {
	if m.cause == nil && m.phase != betweenRuns {
		m.cause = err
	}
}

// Stop ends the member. A clean stop hands the lead over and saves the copy's state first.
func (m *Member) Stop(clean bool) {
	m.final, m.removed = true, false
	if m.cause == nil {
		m.cause, m.clean = errStopped, clean
	}
}

// Observe reports the member's standing in its group.
func (m *Member) Observe(now time.Duration, s Standing) {
	if s.Removed && !m.standing.Removed {
		m.removedAt = now
	}
	m.standing = s
	m.Alert()
}

// Lead reports that the member leads, and has applied every entry of earlier terms (I6).
func (m *Member) Lead(term id.Term) { m.term, m.idleTicks = term, 0 }

// Follow reports that it no longer leads. No entry of a later term may be applied while [Member.HasLeader].
func (m *Member) Follow() { m.term = 0 }

// HasLeader reports whether a leader may be using the copy.
func (m *Member) HasLeader() bool { return m.leaderTerm != 0 }

// WantFetch reports that the copy is to be replaced. The caller may touch its files
// once [Member.Fetching], and must then call [Member.Fetched].
func (m *Member) WantFetch() { m.fetchWanted = true }

// Fetching reports whether the copy's files belong to the caller of WantFetch.
func (m *Member) Fetching() bool { return m.copy == fetching }

// Fetched reports whether the new copy is complete and open.
func (m *Member) Fetched(ok bool) {
	m.copy, m.idleTicks = absent, 0
	if ok {
		m.copy = open
	}
}

// State returns the member's part in its group.
func (m *Member) State() State {
	switch {
	case m.phase == betweenRuns || m.phase == left || m.phase == exited:
		return Stopped
	case m.term != 0:
		return Leading
	case m.copy == fetching:
		return Copying
	case !m.standing.Admitted:
		return Joining
	case m.standing.Witness:
		return Witness
	case m.copy == absent:
		return Copying
	}
	return Following
}
