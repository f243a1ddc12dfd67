package primary

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// healthRetry is the rest after an app has not become healthy again in all the time that a start may take.
const healthRetry = time.Second

const keptLockMessage = "the primary serves all reads for now, because the app keeps a write lock and may be " +
	"half way through a job; if its store keeps that lock for life, set `readers: snapshot`"

const lastingWorkMessage = "the primary serves all reads for now, because the app may be half way through a " +
	"message on a connection that is still open, or a write whose response goes on, or a slow write or a command; " +
	"list subscriptions under `reads`, and beside WebSockets or ports use file locks and `readers: live`"

// WatchedMount is as much of a [Mount] as it takes to tell what the app is doing.
type WatchedMount interface {
	Locks() []byte
	LocksDue() bool
	LockOwners() (owners locks.Owners, held bool)
	LockOwnersSoFar() (owners locks.Owners, held bool)
	ChangesForReaders() uint64
	ChangesSoFar() (uint64, error)
	LastChanged() string
}

// viewer gathers facts for package visibility, from the mount and the app, and puts its verdicts into entries.
type viewer struct {
	*lifetime
	cfg   visibility.Config
	mount WatchedMount
	app   *supervisor
	// watchesLocks says that the mount reports them.
	watchesLocks bool
	wantCut      func(within time.Duration)
	isDraining   func() bool
	report       func(kind, message string)

	owners lockOwners
	// mu guards the judge, and each run's doubts. It is taken after owners.mu.
	mu    sync.Mutex
	judge *visibility.Judge
}

func newViewer(life *lifetime, cfg *Config, runs *supervisor, commits *committer, drains *drainer) *viewer {
	readers := cfg.Spec.ReaderKind()
	rules := visibility.Config{
		HasReaders: readers != spec.ReadersNone, Live: readers == spec.ReadersLive, HasHealth: cfg.Spec.Health != "",
		Release: cfg.Release, LongestWrite: app.LongestWrite, Last: decodeVerdict(cfg.Last),
	}
	return &viewer{
		lifetime: life, cfg: rules, mount: cfg.Mount, app: runs, watchesLocks: cfg.Spec.WatchesLocks(),
		wantCut: commits.wantCut, isDraining: drains.isDraining, report: cfg.Report, judge: visibility.New(rules),
	}
}

// An entry carries a verdict in its moment, whose Locks have a field for each part of it but Quiet.
func decodeVerdict(moment entry.Moment) visibility.Verdict {
	report, _ := locks.ParseReport(moment.Locks) // one that is missing says nothing
	return visibility.Verdict{
		Quiet: moment.Quiet, Hold: report.Barred, HoldForRelease: id.Release(report.BarredForRelease),
		Unanswered: report.Unanswered,
	}
}

func encodeVerdict(verdict visibility.Verdict, lockReport []byte) entry.Moment {
	if !verdict.Hold && verdict.Unanswered == 0 {
		return entry.Moment{Quiet: verdict.Quiet, Locks: lockReport}
	}
	report, err := locks.ParseReport(lockReport)
	if err != nil && !verdict.Hold { // without live readers there is none
		report.Taken = locks.Everything()
	}
	report.Barred, report.BarredForRelease = verdict.Hold, uint64(verdict.HoldForRelease)
	report.Unanswered = verdict.Unanswered
	return entry.Moment{Quiet: verdict.Quiet, Locks: report.Encode()}
}

// tell gives an input to the judge, or to a run's doubts.
func (v *viewer) tell(input func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	input()
}

func (v *viewer) beginWrite() { v.tell(func() { v.judge.BeginWrite(v.mount.ChangesForReaders()) }) }

func (v *viewer) beginCommand() (end func()) {
	v.tell(func() { v.judge.BeginCommand(v.mount.ChangesForReaders()) })
	return func() {
		v.tell(v.judge.EndCommand)
		v.wantCut(0)
	}
}

// linger keeps cuts from being quiet until end is called.
func (v *viewer) linger() (end func()) {
	v.tell(v.judge.BeginLingering)
	return func() { v.tell(v.judge.EndLingering) }
}

// beginMessage is [visibility.Run.BeginMessage]. The caller must call end once.
func (v *viewer) beginMessage(current *run) (end func()) {
	v.tell(current.doubts.BeginMessage)
	return func() {
		var wasLast bool
		v.tell(func() { wasLast = current.doubts.EndMessage() })
		if wasLast {
			v.wantCut(backgroundDelay)
		}
	}
}

// mayBeQuietSoon reports whether the last cut was kept from readers, and a pause in new work could end that.
func (v *viewer) mayBeQuietSoon() bool {
	var isInVain bool
	v.tell(func() { isInVain = v.judge.HidesForMessages(doubtsOf(v.app.recovered.Load())) })
	return !isInVain && v.isHiding()
}

func (v *viewer) isLingering() (is bool) {
	v.tell(func() { is = v.judge.IsLingering() })
	return is
}

// endWrite is [visibility.Judge.EndWrite].
func (v *viewer) endWrite(current *run, status int) {
	var next visibility.Actions
	v.tell(func() { next.WatchRecovery = v.judge.EndWrite(v.now(), &current.doubts, status) })
	v.act(current, next)
}

func (v *viewer) setAsleep(last *run, asleep bool) { v.tell(func() { last.doubts.SetAsleep(asleep) }) }

// started takes a run that has become healthy, once cuts can know that.
func (v *viewer) started(current *run) {
	var wantsCut bool
	v.tell(func() { wantsCut = v.judge.WantsCutAfterStart(&current.doubts) })
	if wantsCut {
		v.wantCut(0)
	}
}

// holdReason returns why snapshots must stand in for live readers, if they must.
func (v *viewer) holdReason() (why error) {
	v.tell(func() { why = v.judge.HoldReason(doubtsOf(v.app.recovered.Load())) })
	return why
}

func doubtsOf(last *run) *visibility.Run {
	if last == nil {
		return nil
	}
	return &last.doubts
}

// isHiding reports whether the last cut was kept from readers. It waits for one that is being judged.
func (v *viewer) isHiding() (is bool) {
	v.owners.mu.Lock()
	defer v.owners.mu.Unlock()
	v.tell(func() { is = v.judge.IsHiding() })
	return is
}

// act does all that the judge has asked for, but for asking `health` about a cut.
func (v *viewer) act(current *run, next visibility.Actions) {
	if next.WatchRecovery {
		go v.awaitRecovery(current)
	}
	if next.WantsCut {
		v.wantCut(next.CutAt - v.now())
	}
	if next.LockIsKept {
		v.report("reader-demoted", keptLockMessage)
	}
	if next.WorkLasts {
		v.report("reader-demoted", lastingWorkMessage)
	}
	if why := next.NewHold; why != nil {
		if errors.Is(why, visibility.ErrBackground) {
			why = fmt.Errorf("%w (it changed %.200q)", why, v.mount.LastChanged())
		}
		v.report("reader-demoted", fmt.Sprintf("snapshot readers replace the live readers, because %v", why))
	}
}

// awaitRecovery returns when the app has been healthy since its last failure, or is dead.
func (v *viewer) awaitRecovery(current *run) {
	for v.ctx.Err() == nil && !notify.Closed(current.Done()) {
		var failures int
		v.tell(func() { failures = current.doubts.Failures() })
		if current.WaitHealthy(v.ctx) != nil {
			notify.Sleep(v.ctx, healthRetry)
			continue
		}
		var recovered bool
		v.tell(func() { recovered = current.doubts.Recovered(failures) })
		if recovered {
			v.wantCut(0)
			return
		}
	}
}

// A cutWatch follows one cut, from before its seal to its verdict.
type cutWatch struct {
	*viewer
	cut *visibility.Cut
	// run is the last that had become healthy as the cut began.
	run        *run
	seen       visibility.Sighting
	lockTakers locks.Owners
	lockReport []byte
}

// watchCut must be followed by [cutWatch.conclude]. noWrites says that the pipeline has none running.
func (v *viewer) watchCut(noWrites bool) *cutWatch {
	v.owners.mu.Lock()
	w := &cutWatch{viewer: v, run: v.app.recovered.Load()}
	v.tell(func() { w.cut = v.judge.BeginCut(v.now(), doubtsOf(w.run), v.app.isServing(w.run), noWrites) })
	return w
}

// atSeal looks at the mount while nothing can change it, and reports whether the cut needs an entry.
func (w *cutWatch) atSeal(madeVersion bool) (reported bool) {
	w.seen.Changes = w.mount.ChangesForReaders()
	w.lockTakers, w.seen.LockHeld = w.mount.LockOwners()
	w.seen.LockTaken = !w.lockTakers.Empty()
	w.seen.Reported = w.cut.NeedsReport(w.seen.LockHeld) || madeVersion || w.mount.LocksDue()
	if w.seen.Reported {
		w.lockReport = w.mount.Locks()
	}
	return w.seen.Reported
}

// conclude returns the moment for the cut's entry, if it has one.
func (w *cutWatch) conclude() entry.Moment {
	defer w.owners.mu.Unlock()
	w.lookAtApp()
	var next visibility.Actions
	w.tell(func() { next = w.judge.Sealed(w.now(), w.cut, w.seen) })
	w.act(w.run, next)
	if next.AskHealth {
		health := w.askHealth()
		w.tell(func() { next = w.judge.HealthAnswered(w.cut, health) })
		w.act(w.run, next)
	}
	w.tell(func() { next = w.judge.EndCut(w.now(), w.cut) })
	w.act(w.run, next)
	return encodeVerdict(w.cut.Verdict, w.lockReport)
}

// lookAtApp completes the sighting. Asking after processes can wait for the mount, so it comes after the seal.
func (w *cutWatch) lookAtApp() {
	seen := &w.seen
	seen.Serving, seen.Draining = w.app.isServing(w.run), w.isDraining()
	seen.OwnerDied = w.owners.diedAtWork(w.run, w.lockTakers, *seen)
	if seen.Reported {
		report, _ := locks.ParseReport(w.lockReport) // without live readers there is none
		seen.ReportHeld, seen.ReportTaken = report.WriteHeld(), !report.Taken.Empty()
	}
	seen.Ending = w.cfg.Live && (!w.app.isServing(w.run) || seen.Reported && w.run.Ending())
}

func (w *cutWatch) askHealth() visibility.Health {
	health := visibility.Health{Began: w.now()}
	health.Healthy = w.run.Healthy(visibility.HealthPatience)
	health.Ended = w.now()
	if health.Healthy {
		_, err := w.mount.ChangesSoFar() // which brings those in the kernel's cache
		health.Unchanged = err == nil && w.mount.ChangesForReaders() == w.seen.Changes
	}
	return health
}
