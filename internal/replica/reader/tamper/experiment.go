package tamper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// experimentOn starts an experiment unless one has been started for that path,
// and returns a channel that is closed when it has ended. One that fails proves nothing disposable.
func (w *Watch) experimentOn(path string, lastRead *exchange.Request) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if done, started := w.experiments[path]; started {
		return done
	}
	done := make(chan struct{})
	w.experiments[path] = done
	view, err := w.cfg.Volume.ViewAt(w.cfg.View.Version())
	if err != nil {
		close(done)
		return done
	}
	var read *exchange.Request
	if lastRead != nil { // its body will be gone
		read = &exchange.Request{Method: lastRead.Method, URI: lastRead.URI, Host: lastRead.Host, Header: lastRead.Header.Clone()}
	}
	dir := fmt.Sprintf("%s-experiment-%d", w.cfg.Mount.Dir(), len(w.experiments))
	experiment := func() {
		defer close(done)
		defer view.Close()
		w.findDisposable(path, dir, view, read)
	}
	if w.ctx.Err() == nil {
		w.goroutines.Go(experiment)
	} else {
		experiment() // which only cleans up
	}
	return done
}

// findDisposable notes the files that two starts in a row discard, and stops once path is among them.
// It must be the same file both times, since two files can take turns under one name. Making
// a file does not count, since it may be a spare for the next start, so it can take three starts.
func (w *Watch) findDisposable(path, dir string, view *volume.View, read *exchange.Request) {
	var before map[volume.Inode]bool
	for range 3 {
		changes, err := w.startAndKill(dir, view, read)
		if err != nil {
			return
		}
		discarded := map[volume.Inode]bool{}
		for _, c := range changes {
			discarded[c.Inode] = c.Discarded && !c.Created && !c.Renamed
			if discarded[c.Inode] && before[c.Inode] {
				w.cfg.Findings.disposable.Store(c.Path, nil)
			}
		}
		if w.cfg.Findings.isDisposable(path) {
			return
		}
		before = discarded
	}
}

// startAndKill returns what the app changes as it starts and answers one read. The changes stay
// in the view. The mount is new, because a file that is read from the kernel's cache seems unread.
func (w *Watch) startAndKill(dir string, view *volume.View, read *exchange.Request) (changes []capture.Tampering, err error) {
	if err := w.ctx.Err(); err != nil {
		return nil, err
	}
	mount, err := capture.New(dir, view, capture.Options{Follow: true})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, mount.Close(), os.Remove(dir)) }()
	launcher := w.cfg.Launcher
	launcher.Output = io.Discard
	started, err := launcher.Start(dir)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(w.ctx, func() { _ = started.Kill() })() // Close reports what is wrong
	if err = started.WaitHealthy(w.ctx); err == nil && read != nil {
		var answer *exchange.Answer
		if answer, err = started.Do(read); err == nil {
			answer.Body.Close()
		}
	}
	if err = errors.Join(err, started.Close()); err != nil {
		return nil, err
	}
	return mount.Tamperings()
}
