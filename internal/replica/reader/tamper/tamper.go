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
// # The two exceptions
//
// Stores through mmap into a disposable file do not count. Stores that share a database
// between processes make those in order to read. A file is disposable if the spec says so,
// or if an experiment does: the app is started on a private copy, killed and started again,
// and both times it truncates the same file without having read it. Nothing that is
// stored in such a file survives kill -9, so to an app that recovers from kill -9 it is
// memory and not state. The second start tells it from a file that is rebuilt for keeps,
// such as one of two that are used in turn. A snapshot reader must also have discarded the
// file itself. A live reader cannot, since it is never the file's first user. Files are
// known by their paths, so none is excused if the app has renamed or linked it, or has renamed a directory.
//
// A snapshot reader may recover at start-up by system calls, because the tenant has said that
// such recovery does not show. But a background job's first run looks the same, until it runs
// again. So the first such reader of a release is left idle for twelve seconds before it may answer,
// and each later one for as long as its start took. And once any reader has changed a file after
// its start-up, no later one may change that file during its own.
//
// # The limits
//
// What an app keeps only in a disposable file is like what it keeps only in memory: that
// readers agree with the primary about it is the tenant's word. So is a job that writes by
// system calls during a snapshot's start-up, and either rests for over twelve seconds or had
// nothing to write while the first reader was idle, until a reader has lived to see its second
// run. The experiment is misled by an app that discards a file at two starts in a row and relies
// on it at a later one, or that keeps state in the three bytes that a truncation may leave.
//
// A [Watch] has a goroutine while an experiment runs.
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
	// observation is how long the first snapshot that changed files while starting is left idle.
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

	mu sync.Mutex
	// experiments has a channel for each path that has been put to the test, closed when the result is in.
	experiments map[string]<-chan struct{}
}

// NewWatch returns a Watch that must be closed.
func NewWatch(cfg Config) *Watch {
	w := &Watch{cfg: cfg, experiments: map[string]<-chan struct{}{}}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w
}

// Close ends any experiment, and learns from what the app has changed since its last answer.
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
	check := func() error { return w.Check(ctx, nil, w.cfg.Launcher.Spec.Limits.StartTimeout) }
	if len(recovery) == 0 {
		return check()
	}
	if !w.cfg.Findings.observed.Load() {
		took = max(took, observation)
	}
	for end, over := time.Now().Add(took), false; err == nil && !over; err = check() {
		if !notify.Sleep(ctx, min(observationPoll, time.Until(end))) {
			return ctx.Err()
		}
		over = !time.Now().Before(end)
	}
	if err == nil {
		w.cfg.Findings.observed.Store(true)
		return nil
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
	for _, c := range changes {
		if c.Verb != "" || c.Renamed || !w.cfg.Live && !c.Created && !c.Discarded && !w.declared(c.Path) {
			return Error{c}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for _, c := range changes {
		if !w.disposable(c.Path) {
			if !notify.Await(ctx, w.experimentOn(c.Path, lastRead)) {
				return ErrUndecided
			}
		}
		if !w.disposable(c.Path) {
			return Error{c}
		}
		w.cfg.Mount.Excuse(c.Path)
	}
	return nil
}

func (w *Watch) disposable(file string) bool {
	return w.cfg.Findings.isDisposable(file) || w.declared(file)
}

func (w *Watch) declared(file string) bool {
	return slices.Contains(w.cfg.Launcher.Spec.Disposable, path.Base(file))
}
