// Package tamper decides whether a reader's app has changed its own files, so that
// no answer shows data that was never committed. It knows no file format.
//
// # The rule
//
// An answer may leave only if a check that began after the answer was finished finds no
// change since the app started: no write, no new or removed name, no new attribute and no
// store through mmap. Whatever the answer could have shown was changed before the check
// began, and a change is found even if it has been reverted (see [capture.Mount.Tamperings]).
// The first change condemns the container for good.
//
// # Disposable files
//
// Stores that share a database between processes store through mmap in order to read. That
// is excused in a file that the spec declares disposable, and within limits in one that an
// experiment finds so: the app is started on a private copy, killed and started again, and both
// times it truncates the same file without having read it. Nothing that is stored in such
// a file survives kill -9, so to an app that recovers from kill -9 it is memory and not
// state. The second start tells it from a file that is rebuilt for keeps, such as one of two
// that are used in turn. Files are known by their paths, so none is excused if the app has
// renamed or linked it, or has renamed a directory.
//
// An experiment speaks only for the version at which it ran. So a snapshot reader must have discarded
// the file itself, and once it is healthy, may store only after an experiment at its own version.
// Its start-up's stores need one too, if that start-up also changed something that none has been observed to.
// A live reader is never the file's first user, and changes version too often for that. It may
// only copy words within a page, as a process does to mark how far it is reading, so it adds no value
// of its own. And it may do so only in lines of 64 bytes where a reader had done so before an
// experiment began. A store anywhere else holds answers back until a new experiment has ended.
//
// # Recovery
//
// A snapshot reader may change files by system calls until it is healthy, because the tenant has said
// that its recovery does not show. A background job's first run looks the same, so three tests follow.
//
//   - A job runs again. The reader is left idle for twelve seconds if it is the first to have changed
//     one of those files, and otherwise for as long as its start took.
//   - Once any reader has changed a file after its start-up, no later one may change it during its own.
//   - Recovery is a function of the files. The first reader gets a twin, which is a second instance on
//     the same version. If the two wrote different bytes, readers keep twins until a thousand answers
//     have been compared, and for good once a twin has contradicted one.
//
// # The limits
//
// What a snapshot wrote before it was healthy falls under the tenant's word if it passes those tests.
// So does what an app keeps only in a disposable file, like what it keeps only in memory. A live
// reader's excuse is misled by an app that discards a file at two starts in a row and relies on it at a later
// version. The experiment is misled by one that keeps state in the three bytes that a truncation may leave.
// In a page that is excused, a word that is changed and changed back between two checks goes unseen.
//
// A [Watch] has a goroutine while an experiment runs, and one for a twin.
package tamper

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Error is a change that a reader's app must not make.
type Error struct{ capture.Tampering }

func (e Error) Error() string { return "it " + e.String() }

// ErrUndecided means that an experiment is still running. The answer must be dropped,
// but the container may yet prove sound.
var ErrUndecided = errors.New("it is not yet known whether a file that the reader stored to is disposable")

const (
	// observation is how long the first snapshot that changed a file while starting is left idle.
	// Reads go elsewhere meanwhile. It covers the commonest periods of background jobs.
	observation     = 12 * time.Second
	observationPoll = 100 * time.Millisecond
)

// Config says what to watch.
type Config struct {
	// Mount is a following mount of View, which is a view of Volume.
	Mount  *capture.Mount
	View   *volume.View
	Volume *volume.Volume
	// Live is set for a live reader, and not for a snapshot.
	Live     bool
	Launcher app.Launcher
	Findings *Findings
}

// Watch judges the changes on one mount. It is safe for concurrent use, but the mount must not advance during a call.
type Watch struct {
	cfg        Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	started    atomic.Bool
	// twin, if there is one, is set before [Watch.Started] returns.
	twin *twin

	mu sync.Mutex
	// experiment is closed when the one that is running has ended. It is nil if none is.
	experiment <-chan struct{}
	// found has the paths that this Watch's own experiments found disposable, and refuted those that they did not.
	found, refuted map[string]bool
}

// NewWatch returns a Watch that must be closed.
func NewWatch(cfg Config) *Watch {
	w := &Watch{cfg: cfg, found: map[string]bool{}, refuted: map[string]bool{}}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w
}

// Close ends any experiment or twin, and learns from what the app has changed since its last answer.
func (w *Watch) Close() {
	w.mu.Lock()
	w.cancel()
	w.mu.Unlock()
	w.goroutines.Wait()
	if w.started.Load() {
		changes, _ := w.cfg.Mount.Tamperings() // a mount that has failed has nothing to tell
		w.cfg.Findings.noteRecurring(changes)
	}
}

// Started judges the start-up of an app that has just become healthy, and took so long over it.
func (w *Watch) Started(ctx context.Context, took time.Duration) error {
	changes, err := w.cfg.Mount.Settle()
	if err != nil {
		return err
	}
	w.started.Store(true)
	var recovery []capture.Tampering
	for _, c := range changes {
		if c.Verb != "" && (w.cfg.Live || !c.Mapped && w.cfg.Findings.isRecurring(c)) {
			return Error{c}
		} else if !c.Mapped { // the others must prove disposable
			recovery = append(recovery, c)
		}
	}
	observed := w.cfg.Findings.areObserved(recovery)
	for _, c := range changes { // earlier experiments say nothing of an app that now starts in another way
		if _, disposable := w.cfg.Findings.isDisposable(c.Path); disposable && observed && c.Mapped && !w.cfg.Live && discarded(c) {
			w.cfg.Mount.AcceptStores(c.Path)
		}
	}
	check := func() error { return w.Check(ctx, nil, w.cfg.Launcher.Spec.Limits.StartTimeout) }
	if len(recovery) == 0 {
		return check()
	}
	if !observed {
		took = max(took, observation)
	}
	for end, over := time.Now().Add(took), false; err == nil && !over; err = check() {
		if !notify.Sleep(ctx, min(observationPoll, time.Until(end))) {
			return ctx.Err()
		}
		over = !time.Now().Before(end)
	}
	if err == nil {
		return w.startTwinIfNeeded(ctx, recovery)
	}
	if _, changed := errors.AsType[Error](err); changed { // with no read to cause it, so the app has a job
		w.cfg.Findings.noteRecurring(recovery)
	}
	return err
}

// Check returns nil if the answers that the app has finished so far may be used. Otherwise
// it returns an [Error], a failure of the mount, or [ErrUndecided] if it would have to wait
// longer than maxWait. An experiment repeats lastRead, for an app that opens its store on demand.
func (w *Watch) Check(ctx context.Context, lastRead *exchange.Request, maxWait time.Duration) error {
	changes, err := w.cfg.Mount.Tamperings()
	if err != nil || len(changes) == 0 {
		return err
	}
	w.cfg.Findings.noteRecurring(changes)
	if i := slices.IndexFunc(changes, w.inexcusable); i >= 0 {
		return Error{changes[i]}
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for _, c := range changes {
		for !w.excuse(c) {
			if w.isRefuted(c.Path) {
				return Error{c}
			} else if !notify.Await(ctx, w.experimentOn(c.Path, changes, lastRead)) {
				return ErrUndecided
			}
		}
	}
	return nil
}

// inexcusable reports whether a change counts even if its file is disposable.
func (w *Watch) inexcusable(c capture.Tampering) bool {
	switch {
	case c.Verb != "" || c.Renamed:
		return true
	case w.declared(c.Path):
		return false
	case w.cfg.Live:
		tried, _ := w.cfg.Findings.isDisposable(c.Path)
		return tried.With(c.Stores).Invented
	}
	return !discarded(c)
}

// discarded reports whether a file holds nothing from before the app's start.
func discarded(c capture.Tampering) bool { return (c.Created || c.Discarded) && !c.Renamed }

// excuse has the mount accept the stores into a file, if enough is known of it, and reports whether it was.
func (w *Watch) excuse(c capture.Tampering) bool {
	tried, disposable := w.cfg.Findings.isDisposable(c.Path)
	switch {
	case w.declared(c.Path), !w.cfg.Live && w.hasFound(c.Path):
		w.cfg.Mount.Excuse(c.Path)
	case w.cfg.Live && disposable && tried.Covers(c.Stores):
		w.cfg.Mount.ExcuseCopies(c.Path, tried)
	default:
		return false
	}
	return true
}

func (w *Watch) hasFound(file string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.found[file]
}

func (w *Watch) isRefuted(file string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.refuted[file]
}

func (w *Watch) declared(file string) bool {
	return slices.Contains(w.cfg.Launcher.Spec.Disposable, path.Base(file))
}
