package appcheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// crashes is how many moments are tried. If the app is so slow to start that they would take longer than
	// crashBudget, it may be as few as minCrashes.
	crashes, minCrashes = 40, 8
	crashBudget         = 20 * time.Second
	// maxCrashGap is the most that the app runs from one moment to the next.
	maxCrashGap = 5 * time.Millisecond

	midWrite = "in the middle of a write"
)

// span has the primary's answers to the reads on each side of one write.
type span struct{ before, after []*answer }

// moment has the files as kill -9 would have left them in some span.
type moment struct {
	*volume.View
	*span
}

// tryCrashes starts the app on what kill -9 leaves while it is writing.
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
	var live [][]*answer
	moments, err := t.interruptWrites(ctx, func() { live = append(live, t.readLiveAmidWrites()) })
	for _, m := range moments {
		defer m.Close()
	}
	if err != nil {
		return err
	}
	ended, tried, noises := time.Now(), 0, make([]noise, len(t.reads))
	marks := t.newLandmarks(ctx, ended)
	for ; tried < len(moments) && (tried < minCrashes || time.Since(ended) < crashBudget); tried++ {
		if err := t.withSuccessor(ctx, moments[tried].View, midWrite, func(next *successor) error {
			answers := t.readAll(next.App)
			if err := t.judgeMoment(ctx, next, moments[tried], answers, marks); err != nil {
				return err
			}
			return t.compareLiveAmidWrites(ctx, next, answers, live[tried], noises)
		}); err != nil {
			return err
		}
	}
	if tried <= 1 {
		t.find(Recovers, Untested, needWrites)
	}
	t.pass(Recovers,
		fmt.Sprintf("It started again from each of %d moments amid writes, with all that it had answered.", tried))
	return nil
}

// interruptWrites cuts at random moments in a stream of writes. The app is frozen
// first, because a cut left to itself waits for a lull. It is still frozen during atEach.
func (t *trial) interruptWrites(ctx context.Context, atEach func()) (moments []moment, err error) {
	var current atomic.Pointer[span]
	current.Store(&span{before: t.readAll(t.primary)})
	writing, stop := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	sender := t.client.clone()
	writer.Go(func() {
		for n := t.round + 1; writing.Err() == nil; n++ {
			for _, write := range t.writes {
				sender.submit(t.primary, write, n)
				now := t.readAll(t.primary)
				current.Swap(&span{before: now}).after = now
			}
		}
		last := current.Load()
		last.after = last.before
	})
	for deadline := time.Now().Add(crashBudget); len(moments) < crashes && time.Now().Before(deadline); {
		if !notify.Sleep(ctx, rand.N(maxCrashGap)) {
			return moments, ctx.Err()
		}
		if err := t.primary.Freeze(); err != nil {
			return moments, errors.Join(t.primary.Err(), err)
		}
		// If the writer moves on meanwhile, the files are still as at the start of its next span.
		during := current.Load()
		view, err := t.cut(ctx, true) // as a cut in the middle of a background job would be
		switch {
		case err != nil:
		case len(moments) > 0 && moments[len(moments)-1].Version() == view.Version():
			view.Close()
		default:
			moments = append(moments, moment{view, during})
			atEach()
		}
		if err := errors.Join(err, t.primary.Thaw()); err != nil {
			return moments, err
		}
	}
	return moments, nil
}
