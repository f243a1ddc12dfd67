// Package visibility decides which cuts readers may be shown. It is the third of a primary's four parts.
//
// Every cut is a state that kill -9 could have left, but not every one is a state that the app would show. So each
// gets a [Verdict]:
//
//   - It is quiet if no work was under way. Readers and backups take only quiet cuts.
//   - It has a live-read hold if only a start of the app can make it safe. A snapshot reader is such a start. A live
//     reader does not start again, so it would show half-done work that the app's next start undoes.
//
// No rule lets a cut be shown because work has gone on for long. Readers that are shown nothing stop answering, and
// the primary serves their reads.
//
// This file follows the work, cut.go judges each cut, and health.go says when the app is asked about one.
//
// It is a state machine that does no I/O, reads no clock, starts no goroutine and is not safe for concurrent use.
package visibility

import (
	"errors"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// The reasons for a live-read hold.
var (
	ErrUnanswered = errors.New("a write got no whole answer or a 504, and the app may still be working on it" + untilStart)
	ErrKilled     = errors.New("a command was killed, and may have left its work half done" + untilStart)
	ErrNoHealth   = errors.New("the app failed a write, and the spec has no `health` to show that it has recovered" +
		untilStart)
	ErrOwnerGone = errors.New("a process that had taken a write lock has ended, or another that may have shared it, " +
		"and the spec has no `health` to show that it left nothing half done" + untilStart)
	ErrWebSocket = errors.New("the app has had a WebSocket or a connection to one of its `ports`, whose messages may " +
		"begin work at any time, and changes its files with no file lock held" + untilStart)
	ErrAsleep     = errors.New("the app has stopped for the service to sleep; they return when it next starts")
	ErrBackground = errors.New("the app changes its files with no write running and no file lock held, " +
		"so they could show half of its work; set `readers: snapshot`, or have it take a lock")
)

const untilStart = "; they return when the app next starts"

// Config describes a primary as it starts.
type Config struct {
	// HasReaders says that there are readers of any kind, and Live that they are live ones.
	HasReaders, Live bool
	// HasHealth says that the app can be asked whether it is sound.
	HasHealth bool
	Release   id.Release
	// LongestWrite is how long any write may take.
	LongestWrite time.Duration
	// Last is the verdict on the committed version.
	Last Verdict
}

// Verdict is what a cut's entry tells readers and backups.
type Verdict struct {
	Quiet bool
	// Hold is the live-read hold. HoldForRelease, unless it is zero, asks later primaries to keep it for that release.
	Hold           bool
	HoldForRelease id.Release
	// Unanswered, unless it is zero, names a write that got no response, and that the app may still be working on.
	Unanswered uint64
}

// Run is what one life of the app has left in an unknown state. The zero value is a run that has just started.
type Run struct {
	// lasting is set by a write or a command whose end only the app's death can prove.
	lasting error
	// unanswered is the next [Verdict.Unanswered].
	unanswered uint64
	// failures counts the writes that got a 5xx, and the jobs that let go of a lock, since the app last began to show
	// itself healthy.
	failures int
	// hadSocket is set once it has had a WebSocket, or a connection to a port.
	// What a message makes it do cannot be told from the work of a write that overlaps it.
	hadSocket bool
	asleep    bool
	// messages counts its open connections that have brought one, and messagesBegun all that ever have.
	messages, messagesBegun int
	// toldOfLock is set once the tenant has been told that it keeps a write lock, and toldOfWork likewise for
	// [Actions.WorkLasts].
	toldOfLock, toldOfWork bool
}

// OpenedSocket notes a WebSocket, or a connection to a port.
func (r *Run) OpenedSocket() { r.hadSocket = true }

// BeginMessage must come before a client's first message on a port or a WebSocket reaches the app.
func (r *Run) BeginMessage() { r.messages, r.messagesBegun = r.messages+1, r.messagesBegun+1 }

// EndMessage notes the end of that connection. If that leaves none open, the caller must ask for a cut.
func (r *Run) EndMessage() (wasLast bool) {
	r.messages--
	return r.messages == 0
}

// CommandKilled notes a command whose locks have gone in the middle of its work.
func (r *Run) CommandKilled() { r.doubtForLife(ErrKilled) }

// SetAsleep says whether the run has exited in order for the service to sleep, and no other has been launched.
func (r *Run) SetAsleep(asleep bool) { r.asleep = asleep }

func (r *Run) doubtForLife(why error) {
	if r.lasting == nil {
		r.lasting = why
	}
}

// Judge follows what changes the app's files: writes, commands, and whatever the app does unasked.
//
// Where a method takes the last run, that is the last to have become healthy, or nil.
type Judge struct {
	cfg Config
	// reported is the verdict in the last entry.
	reported Verdict

	// begun counts the writes and commands that have begun, and commands those that are running.
	begun, commands int
	// lingering counts the writes whose connections the app still uses, even if the pipeline has done with them.
	lingering int
	// idle is the run that has had nothing to do since the last cut, if any has. The mount had counted changesAtCut.
	idle         *Run
	changesAtCut uint64
	// unasked is set if it has changed a file all the same, before it was given work again.
	unasked bool
	// locked says that a write lock was held at the last cut. What is written under it may come in the next.
	locked bool
	// midWork says that one was held at the last report, as at all since midWorkSince.
	midWork      bool
	midWorkSince time.Duration
	// jobHasLock says that a write lock is held, and was so at a time when no write or command was running.
	jobHasLock bool
	// background is set for good once the release has been seen to work unasked without a lock.
	background bool

	asked asked
	// remindAt is when readers are next to be told that cuts are hidden from them, or zero.
	remindAt time.Duration
	// shownUntil is the time of the last cut that followed one which readers were shown.
	shownUntil time.Duration
	// hidesWrite says that a write or a command has ended since readers were last shown a cut.
	hidesWrite bool
}

// New returns a Judge that takes over from the last primary's.
func New(cfg Config) *Judge {
	inherited := cfg.Last.HoldForRelease != 0 && cfg.Last.HoldForRelease == cfg.Release
	return &Judge{cfg: cfg, reported: cfg.Last, background: inherited}
}

// BeginWrite must come before a write reaches the app. It takes the mount's count of changes.
func (j *Judge) BeginWrite(changes uint64) {
	j.unasked = j.unasked || j.idle != nil && changes != j.changesAtCut
	j.idle = nil
	j.begun++
}

// BeginCommand is BeginWrite for a command. No cut is quiet until [Judge.EndCommand].
func (j *Judge) BeginCommand(changes uint64) {
	j.BeginWrite(changes)
	j.commands++
}

// EndCommand undoes one call of BeginCommand.
func (j *Judge) EndCommand() { j.commands, j.hidesWrite = j.commands-1, true }

// BeginLingering keeps cuts from being quiet until [Judge.EndLingering], for work that the pipeline does not wait for.
func (j *Judge) BeginLingering() { j.lingering++ }

// EndLingering undoes one call of BeginLingering.
func (j *Judge) EndLingering() { j.lingering-- }

// IsLingering reports whether there is any such work.
func (j *Judge) IsLingering() bool { return j.lingering > 0 }

// EndWrite must come before a write is finished. status is that of its response, or zero if it has no whole one.
// It reports whether the caller must begin to watch for the run's recovery. See [Run.Recovered].
//
// A 5xx may come from a proxy whose server has died. The app must then be healthy anew, which is all that a start
// would prove. A 504 says that such a proxy has stopped waiting, so it is no better than no response.
func (j *Judge) EndWrite(now time.Duration, r *Run, status int) (watchRecovery bool) {
	j.hidesWrite = true
	switch {
	case status == 0, status == http.StatusGatewayTimeout:
		r.doubtForLife(ErrUnanswered)
		r.unanswered = uint64(now) + 1
	case status >= http.StatusInternalServerError && j.cfg.Live:
		return j.demandHealth(r, ErrNoHealth)
	}
	return false
}

// IsHiding reports whether the last cut was kept from readers.
func (j *Judge) IsHiding() bool { return !j.reported.Quiet }

// HidesForMessages reports whether no cut can be quiet until some connection that has brought a message ends.
func (j *Judge) HidesForMessages(last *Run) bool {
	return last != nil && last.messages > 0 && j.heedsMessages(last)
}

// heedsMessages is false while live readers are in use. The tenant has vouched that file locks then show all work, and
// a change without one brings a hold. To heed messages too would cost such an app its near reads.
func (j *Judge) heedsMessages(last *Run) bool { return !j.cfg.Live || j.HoldReason(last) != nil }

// WantsCutAfterStart reports whether a run that has just become healthy needs a cut, though it may have changed
// nothing. Readers are not shown what an earlier primary or run left half done until a quiet cut follows it.
func (j *Judge) WantsCutAfterStart(started *Run) bool {
	return !j.cfg.Last.Quiet || j.cfg.Live || started.unanswered != j.reported.Unanswered
}

// HoldReason returns why snapshots must stand in for live readers, if they must.
func (j *Judge) HoldReason(last *Run) error {
	switch {
	case !j.cfg.Live:
	case j.background:
		return ErrBackground
	case last == nil:
	case last.lasting != nil:
		return last.lasting
	case last.asleep:
		return ErrAsleep
	}
	return nil
}
