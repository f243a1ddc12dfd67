package reader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestFreshnessRunsFromTheAskAndNoLonger(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const bound = 100 * time.Second
		var f Freshness
		answers := make(chan id.Version, 1) // zero for a failure
		want := func(seconds time.Duration, version id.Version) {
			t.Helper()
			got, ok := f.Within(seconds*time.Second, bound, func() (id.Version, error) {
				if version := <-answers; version != 0 {
					return version, nil
				}
				return 0, errors.New("cut off")
			})
			if got != version || ok != (version != 0) {
				t.Errorf("at %d s: got version %d, %v; want %d", seconds, got, ok, version)
			}
		}
		answer := func(version id.Version) {
			answers <- version
			synctest.Wait()
		}

		want(0, 0)
		want(20, 0)
		answer(5) // to the ask at 0
		want(30, 5)
		answer(8)
		want(40, 5) // the oldest that will do
		want(97, 8)
		answer(0)
		want(125, 8)
		answer(0)
		want(127, 0)
		want(300, 0)
		answer(9) // too late to count
		want(300, 0)
		answer(0)
	})
}

// The copy is cut off, and its machine is paused for an hour. It is given the time as a member gives it.
func TestAStalenessBoundCountsOnlyTimeThatSomeClockOfTheMachineHasSeen(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		var f Freshness
		var stopped time.Duration
		began := time.Now()
		boot := func() time.Duration { return time.Since(began) - stopped }
		gaps := bootclock.NewGaps(boot, func() time.Time { return time.Now().Add(-stopped) })
		answers := func(ask func() (id.Version, error)) bool {
			defer synctest.Wait()
			_, ok := f.Within(boot()+gaps.Missed(), time.Minute, ask)
			return ok
		}
		cutOff := func() (id.Version, error) { return 0, errors.New("cut off") }
		if answers(func() (id.Version, error) { return 1, nil }); !answers(cutOff) {
			t.Fatal("a copy that has just been cut off does not answer")
		}
		time.Sleep(time.Hour)
		if stopped = time.Hour; !answers(cutOff) {
			t.Error("the copy has noticed the stop, so docs/fault-model.md is out of date")
		}
		if time.Sleep(time.Minute); answers(cutOff) {
			t.Error("the copy answers beyond its bound, though its clocks run again")
		}
	})
}
