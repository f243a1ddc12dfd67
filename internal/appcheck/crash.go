package appcheck

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// DefaultKillTime is how long a trial may spend on starting the app from moments amid writes.
const DefaultKillTime = 5 * time.Minute

const (
	// maxMoments bounds the versions that are kept. Any more are counted as untried.
	maxMoments = 4096
	// afterglow is how long the app is still followed after the last write, for work that it does after answering.
	afterglow = 100 * time.Millisecond

	midWrite = "in the middle of a write"
)

// span has the answers to the reads on each side of one write.
type span struct{ before, after []*answer }

// moment has the files as kill -9 would have left them in some span.
type moment struct {
	*volume.View
	*span
	// live has a live reader's answers on those files, if it was asked.
	live []*answer
}

// firstRun is a write's first run, which may make what later ones only change. A sample with `once` has no other.
// Reads would have disturbed the trial then, so its span comes later, from fresh processes.
type firstRun struct {
	before, after *volume.View
	moments       []moment
}

// momentCount says how many moments there were, and from how many the app has been started.
type momentCount struct{ found, kept, tried int }

// record runs work, and returns the files as they were after each file operation, in the span that was current then.
// They stay open until the trial ends.
func (t *trial) record(
	ctx context.Context, work func(), current func() *span, asksLive bool,
) (moments []moment, err error) {
	last := t.head.Version()
	err = t.stepThrough(ctx, work, func() error {
		// If the writer moves on meanwhile, the files are still as at the start of its next span.
		m := moment{span: current()}
		view, err := t.cut(ctx, asksLive) // A cut in the middle of a background job would count as quiet too.
		if err != nil {
			return err
		}
		defer view.Close()
		if view.Version() == last {
			return nil
		}
		last = view.Version()
		t.moments.found++
		if t.moments.kept == maxMoments {
			return nil
		}
		t.moments.kept++
		if asksLive {
			changes := t.mount.Changes()
			m.live = t.readLiveAmidWrites()
			if t.mount.Changes() != changes { // The reader was so slow that the freezer's watchdog thawed the app.
				t.moments.found++
			}
		}
		m.View, err = t.keep(view)
		moments = append(moments, m)
		return err
	})
	return moments, err
}

// keep returns a view of the same version that stays open until the trial ends.
func (s *stage) keep(view *volume.View) (*volume.View, error) {
	kept, err := s.volume.ViewAt(view.Version())
	if err == nil {
		s.closers = append(s.closers, func() error { kept.Close(); return nil })
	}
	return kept, err
}

// submitFirst sends a write for the first time, and saves its moments for [trial.tryCrashes].
func (t *trial) submitFirst(ctx context.Context, write Sample) (reply *answer, err error) {
	snapshot := func() (*volume.View, error) {
		now, err := t.cut(ctx, true)
		if err != nil {
			return nil, err
		}
		defer now.Close()
		return t.keep(now)
	}
	var run firstRun
	run.before, err = snapshot()
	if err != nil {
		return nil, err
	}
	submit := func() { reply = t.client.submit(t.primary, write, 1) }
	run.moments, err = t.record(ctx, submit, func() *span { return nil }, false)
	if err != nil {
		return nil, err
	}
	run.after, err = snapshot()
	if err == nil && len(run.moments) > 0 {
		t.firstRuns = append(t.firstRuns, run)
	}
	return reply, err
}

// recordRound sends each write once more, with the reads between them.
func (t *trial) recordRound(ctx context.Context) ([]moment, error) {
	var current atomic.Pointer[span]
	current.Store(&span{before: t.readAll(t.primary)})
	sender := t.client.clone()
	return t.record(ctx, func() {
		for _, write := range t.writes {
			sender.submit(t.primary, write, t.round+1)
			now := t.readAll(t.primary)
			current.Swap(&span{before: now}).after = now
		}
		notify.Sleep(ctx, afterglow) // Run sees the end of ctx
		current.Load().after = t.readAll(t.primary)
	}, current.Load, true)
}

// tryCrashes starts the app on what kill -9 leaves after each file operation of a write.
func (t *trial) tryCrashes(ctx context.Context) error {
	const needWrites = "It started again after kill -9 between requests. To be killed in mid-write it needs " +
		"sample writes that a sample read shows, and that change its files each time, as by using {n}."
	if !t.anyShown() {
		t.find(Recovers, Untested, needWrites)
		return nil
	} else if t.filesLackData {
		t.find(Recovers, Untested, needWholeFiles)
		return nil
	}
	moments, err := t.recordRound(ctx)
	if err != nil {
		return err
	}
	killTime, ended := cmp.Or(t.cfg.KillTime, DefaultKillTime), time.Now()
	deadline := ended.Add(killTime)
	if err := t.tryMoments(ctx, moments, t.newLandmarks(ctx, ended), deadline); err != nil {
		return err
	}
	for _, run := range t.firstRuns {
		if err := t.tryFirstRun(ctx, run, deadline); err != nil {
			return err
		}
	}
	switch count := t.moments; {
	case len(moments) == 0:
		t.find(Recovers, Untested, needWrites)
	case count.tried < count.kept:
		t.find(Recovers, Untested, fmt.Sprintf("The sample writes made %d file operations, and %v was time enough to "+
			"start it again after only %d of them. Give it longer with --kill-time.", count.found, killTime, count.tried))
	case count.tried < count.found:
		t.find(Recovers, Untested, fmt.Sprintf("The sample writes made at least %d file operations, and its files could "+
			"be kept after only %d of them. List fewer or smaller writes.", count.found, count.kept))
	}
	t.pass(Recovers, fmt.Sprintf("It started again after each of %d file operations of the sample writes, "+
		"with all that it had answered.", t.moments.tried))
	return nil
}

func (t *trial) tryFirstRun(ctx context.Context, run firstRun, deadline time.Time) (err error) {
	if time.Now().After(deadline) {
		return nil
	}
	var around span
	around.before, err = t.readFresh(ctx, run.before, afterAnswer)
	if err != nil {
		return err
	}
	around.after, err = t.readFresh(ctx, run.after, afterAnswer)
	if err != nil {
		return err
	}
	for i := range run.moments {
		run.moments[i].span = &around
	}
	marks := t.newLandmarks(ctx, time.Time{})
	marks.settled = func() []*answer { return nil } // The primary has gone on to other writes.
	return t.tryMoments(ctx, run.moments, marks, deadline)
}

func (t *trial) tryMoments(ctx context.Context, moments []moment, marks *landmarks, deadline time.Time) error {
	noises := make([]noise, len(t.reads))
	for _, m := range moments {
		if time.Now().After(deadline) {
			break
		}
		if err := t.withSuccessor(ctx, m.View, midWrite, func(next *successor) error {
			answers := t.readAll(next.App)
			if err := t.judgeMoment(ctx, next, m, answers, marks); err != nil {
				return err
			}
			return t.compareLiveAmidWrites(ctx, next, answers, m.live, noises)
		}); err != nil {
			return err
		}
		t.moments.tried++
	}
	return nil
}
