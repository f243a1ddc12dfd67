package appcheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// crashes is how many moments are tried, unless the app is so slow to start
	// that they would take longer than crashBudget.
	crashes     = 40
	crashBudget = 20 * time.Second
	// maxCrashGap is the most that the app runs from one moment to the next.
	maxCrashGap = 5 * time.Millisecond

	midWrite = "in the middle of a write"
)

// tryCrashes starts the app on what kill -9 leaves while it is writing.
func (t *trial) tryCrashes(ctx context.Context) error {
	if !slices.Contains(t.shown, true) {
		t.find(Recovers, Untested, "It started again after kill -9 between requests. To be killed in mid-write it needs sample writes that a sample read shows.")
		return nil
	}
	for i, now := range t.readAll(t.primary) {
		if t.first[i] != nil && sameContent(now, t.first[i]) { // A job has ended, and left nothing to show.
			t.first[i] = nil
		}
	}
	var live [][]*answer
	moments, err := t.interruptWrites(ctx, func() { live = append(live, t.readLiveAmidWrites()) })
	for _, moment := range moments {
		defer moment.Close()
	}
	if err != nil {
		return err
	}
	whole, tried, noises := t.readAll(t.primary), 0, make([]noise, len(t.reads))
	for deadline := time.Now().Add(crashBudget); tried < len(moments) && time.Now().Before(deadline); tried++ {
		if err := t.withSuccessor(ctx, moments[tried], midWrite, func(next *successor) error {
			answers := t.readAll(next.App)
			for i, read := range t.reads {
				if damage := t.damage(i, whole[i], answers[i]); damage != "" {
					return &recoveryError{midWrite, fmt.Errorf("the app answered %s with %s", read.Request, damage)}
				}
			}
			return t.compareLiveAmidWrites(ctx, next, answers, live[tried], noises)
		}); err != nil {
			return err
		}
	}
	t.find(Recovers, Passed, fmt.Sprintf("It started again, and answered, from each of %d moments amid writes.", tried))
	return nil
}

// sameContent is for answers whose noise is unknown. It ignores their headers, which often have some.
func sameContent(a, b *answer) bool { return noise{}.differInContent(a, b) == nil }

// damage describes an answer that shows the state to be unreadable, or to have been begun afresh.
func (t *trial) damage(read int, whole, got *answer) string {
	switch first := t.first[read]; {
	case got.broken() && !whole.broken():
		return got.quote(excerptWords)
	case t.shown[read] && first != nil && sameContent(got, first) && !sameContent(got, whole):
		return got.quote(excerptWords) + ", as it did before any write"
	}
	return ""
}

// interruptWrites cuts at random moments in a stream of writes. The app is frozen
// first, because a cut left to itself waits for a lull. It is still frozen during atEach.
func (t *trial) interruptWrites(ctx context.Context, atEach func()) (moments []*volume.View, err error) {
	writing, stop := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	sender := t.client.clone()
	writer.Go(func() {
		for n := t.round + 1; writing.Err() == nil; n++ {
			for _, write := range t.writes {
				sender.submit(t.primary, write, n)
			}
		}
	})
	for deadline := time.Now().Add(crashBudget); len(moments) < crashes && time.Now().Before(deadline); {
		if !notify.Sleep(ctx, rand.N(maxCrashGap)) {
			return moments, ctx.Err()
		}
		if err := t.primary.Freeze(); err != nil {
			return moments, errors.Join(t.primary.Err(), err)
		}
		moment, err := t.cut(ctx, true) // as a cut in the middle of a background job would be
		switch {
		case err != nil:
		case len(moments) > 0 && moments[len(moments)-1].Version() == moment.Version():
			moment.Close()
		default:
			moments = append(moments, moment)
			atEach()
		}
		if err := errors.Join(err, t.primary.Thaw()); err != nil {
			return moments, err
		}
	}
	return moments, nil
}
