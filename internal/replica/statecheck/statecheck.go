// Package statecheck notices when a spec's `state` is not where the app keeps its data.
//
// It has two kinds of evidence. A running app gives itself away if write requests
// change files in its container's throw-away root, and nothing under `state`. A new
// release does so if it becomes healthy without looking at the existing state.
// Both are signs and not proof, so whatever they hold back can be forced.
//
// Weaker signs make a [Doubt], which holds back only what nobody has asked for.
//
// Nothing here runs on a request's path. Each healthy app has one goroutine, which
// ends with the app, or as soon as writes are seen to reach `state`.
package statecheck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// The kinds of event that a [Watcher] reports.
const (
	EventOutside = "data-outside-state"
	EventInside  = "data-inside-state"
	EventDoubt   = "files-outside-state"
	EventErased  = "files-erased"
	EventLost    = "files-lost"
)

const (
	lookInterval = time.Second
	// maxNamedFiles and maxPathBytes bound what an app can put in a status.
	maxNamedFiles = 3
	maxPathBytes  = 200
)

// Finding names some files outside State that writes have changed. The zero Finding is good news.
type Finding struct {
	State string
	Files []string
}

// Found reports whether there are any such files.
func (f Finding) Found() bool { return len(f.Files) > 0 }

// String says what was seen, or nothing for the zero Finding.
func (f Finding) String() string {
	if !f.Found() {
		return ""
	}
	return fmt.Sprintf("writes have changed %s, and nothing under `state: %s`", strings.Join(f.Files, ", "), f.State)
}

// Warning also says what follows from that, and what to do.
func (f Finding) Warning() string {
	return f.String() + ". Those files are not replicated: a restart, a failover, a move or a deploy erases them. " +
		"Planned moves and sleep are held off. Correct `state` and deploy again; `driftwell check` tests it"
}

// Config describes the primary whose app is watched.
type Config struct {
	Spec  spec.Spec
	Mount interface{ Stats() capture.Stats }
	// HasData reports whether anything is stored under `state`.
	HasData func() bool
	// Writes counts the write requests whose effects the mount has been given.
	Writes func() uint64
	// Sockets counts the WebSockets that have been opened, whose messages may write at any time.
	Sockets func() uint64
	Report  func(kind, message string)
}

// Watcher watches the app of one primary, across its restarts. It is safe for concurrent use.
type Watcher struct {
	cfg Config

	mu sync.Mutex
	// written lists the files of the present container, and baseline is an earlier such list.
	written  func() (map[string]container.Stamp, error)
	baseline map[string]container.Stamp
	// writes and changes are the counts of write requests and of changes to `state` at the last look.
	writes, changes uint64
	// settled is set once a change to `state` can no longer be the late flush of the app's start.
	settled bool
	// trusted is set for good once writes have changed `state`.
	trusted  bool
	finding  Finding
	doubting doubting
	// firstDoubt is the first that any of its containers has given cause for.
	firstDoubt Doubt
}

// New returns a Watcher that has no app yet.
func New(cfg Config) *Watcher { return &Watcher{cfg: cfg} }

// App is a running container. See package app.
type App interface {
	primary.App
	Touched(skip func(path string) bool) (map[string]container.Stamp, error)
}

// Watched is an app that is watched from the moment that it is healthy.
type Watched struct {
	App
	watcher *Watcher
	verdict func() error
	// started is set once the app has been healthy.
	started *atomic.Bool
}

// Watch returns started, watched. It counts as healthy only if verdict then returns nil.
func (w *Watcher) Watch(started App, verdict func() error) Watched {
	return Watched{started, w, verdict, new(atomic.Bool)}
}

// WaitHealthy is the app's own. The first to succeed also lists the files that the app has before any request.
func (a Watched) WaitHealthy(ctx context.Context) error {
	if err := a.App.WaitHealthy(ctx); err != nil || a.started.Load() {
		return err
	}
	if err := a.verdict(); err != nil {
		return err
	}
	a.started.Store(true)
	a.watcher.beginDoubting(a.Touched)
	if a.watcher.begin(func() (map[string]container.Stamp, error) { return a.Touched(Disposable) }) {
		go a.watcher.run(a.Done())
	}
	return nil
}

// begin takes up a new container, and reports whether it needs watching.
func (w *Watcher) begin(written func() (map[string]container.Stamp, error)) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.trusted {
		return false
	}
	w.written, w.writes, w.changes, w.settled = written, w.cfg.Writes(), w.cfg.Mount.Stats().Changes, false
	w.baseline, _ = written() // it fails only once the container is gone
	return true
}

func (w *Watcher) run(ended <-chan struct{}) {
	for ticks := time.Tick(lookInterval); ; {
		select {
		case <-ended:
			return
		case <-ticks:
			if !w.tick() {
				return
			}
		}
	}
}

// tick reports whether there is still a need to watch.
func (w *Watcher) tick() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	w.settled = true
	return !w.trusted
}

// Check returns what is known of all the writes that have been answered. It lists
// the container's files only if there has been one since it last did.
func (w *Watcher) Check() Finding {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	return w.finding
}

// look judges the writes since the last look. The caller holds mu.
func (w *Watcher) look() {
	if w.trusted || w.written == nil {
		return
	}
	// In this order, the changes include those of every write that is counted.
	writes := w.cfg.Writes()
	changes := w.cfg.Mount.Stats().Changes
	if writes == w.writes {
		// A later change may be that of a write that is still running, and is judged with it.
		if !w.settled {
			w.changes = changes
		}
		return
	}
	reachedState := changes != w.changes
	w.writes, w.changes = writes, changes
	switch {
	case reachedState && w.settled:
		if w.finding.Found() {
			w.cfg.Report(EventInside, fmt.Sprintf("writes now change files under `state: %s`, so planned moves and sleep go on", w.cfg.Spec.Replicated()))
		}
		w.trusted, w.finding, w.baseline = true, Finding{}, nil
	case reachedState:
		w.baseline, _ = w.written()
	case !w.finding.Found():
		if files := w.changedOutside(); len(files) > 0 {
			w.finding = Finding{State: w.cfg.Spec.Replicated(), Files: files}
			w.cfg.Report(EventOutside, w.finding.Warning())
		}
	}
}

func (w *Watcher) changedOutside() (files []string) {
	now, _ := w.written()
	hasData := w.cfg.HasData()
	return changed(w.baseline, now, func(path string) bool { return hasData && NamedLikeLog(path) })
}

// changed names the first few files that differ, and are not excused.
func changed(before, now map[string]container.Stamp, excused func(path string) bool) (files []string) {
	for _, path := range slices.Sorted(maps.Keys(now)) {
		stamp, existed := before[path]
		if differs := !existed || stamp != now[path]; differs && !excused(path) && len(files) < maxNamedFiles {
			files = append(files, strings.ToValidUTF8(path[:min(len(path), maxPathBytes)], "?"))
		}
	}
	return files
}
