package tamper

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// experimentOn starts an experiment at the reader's present version unless one is running, and returns
// a channel that is closed when that has ended. One that fails refutes the file, like one that finds it kept.
// The changes are all that are waiting, since one experiment may speak for several files.
func (w *Watch) experimentOn(file string, changes []capture.Tampering, lastRead *exchange.Request) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.experiment != nil {
		return w.experiment
	}
	done := make(chan struct{})
	if w.ctx.Err() != nil {
		w.refuted[file] = true
		close(done)
		return done
	}
	view, err := w.cfg.Volume.ViewAt(w.cfg.View.Version())
	var read *exchange.Request
	if lastRead != nil { // its body will be gone
		read = &exchange.Request{Method: lastRead.Method, URI: lastRead.URI, Host: lastRead.Host, Header: lastRead.Header.Clone()}
	}
	w.experiment = done
	w.goroutines.Go(func() {
		defer close(done)
		var disposable map[string]bool
		if err == nil {
			disposable = w.findDisposable(file, view, read)
			view.Close()
		}
		if !w.cfg.Live { // a snapshot's stores rest on its having discarded the file itself
			changes = nil
		}
		w.cfg.Findings.noteExperiment(disposable, changes)
		w.mu.Lock()
		defer w.mu.Unlock()
		maps.Copy(w.found, disposable)
		if w.experiment = nil; !disposable[file] && w.ctx.Err() == nil {
			w.refuted[file] = true
			w.cfg.Findings.forgetDisposable(file)
		}
	})
	return done
}

// findDisposable returns the files that two starts in a row discard, and stops once file is among them.
// It must be the same file both times, since two files can take turns under one name. Making
// a file does not count, since it may be a spare for the next start, so it can take three starts.
func (w *Watch) findDisposable(file string, view *volume.View, read *exchange.Request) map[string]bool {
	if w.cfg.Live && w.cfg.Findings.experiments.Wait(w.ctx) != nil { // snapshots are paced by their starts
		return nil
	}
	disposable := map[string]bool{}
	var before map[volume.Inode]bool
	for starts := 0; starts < 3 && !disposable[file]; starts++ {
		changes, err := w.startAndKill(view, read)
		if err != nil {
			break
		}
		discarded := map[volume.Inode]bool{}
		for _, c := range changes {
			discarded[c.Inode] = c.Discarded && !c.Created && !c.Renamed
			if discarded[c.Inode] && before[c.Inode] {
				disposable[c.Path] = true
			}
		}
		before = discarded
	}
	return disposable
}

// startAndKill returns what the app changes as it starts and answers one read. The changes stay
// in the view. The mount is new, because a file that is read from the kernel's cache seems unread.
func (w *Watch) startAndKill(view *volume.View, read *exchange.Request) (changes []capture.Tampering, err error) {
	err = w.withInstance(w.ctx, "experiment", view, func(started *app.App, mount *capture.Mount) error {
		if read != nil {
			answer, err := started.Do(read)
			if err != nil {
				return err
			}
			answer.Body.Close()
		}
		// An app that was started again beside its sidecars has read from the cache what it discarded before.
		if err := started.Close(); err != nil || started.Retried() != nil {
			return err
		}
		changes, err = mount.Tamperings()
		return err
	})
	return changes, err
}

// withInstance calls use with a further, healthy instance of the app on a private view. The end of ctx kills it.
func (w *Watch) withInstance(ctx context.Context, name string, view *volume.View, use func(*app.App, *capture.Mount) error) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	dir := w.cfg.Mount.Dir() + "-" + name
	mount, err := capture.New(dir, view, capture.Options{Follow: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, mount.Close(), os.Remove(dir)) }()
	launcher := w.cfg.Launcher
	launcher.Output = io.Discard
	started, err := launcher.Start(dir)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = started.Kill() })() // Close reports what is wrong
	if err = started.WaitHealthy(ctx); err == nil {
		err = use(started, mount)
	}
	return errors.Join(err, started.Close())
}
