package fusedev

import (
	"math"
	"testing"
	"time"
)

func TestAHandOffEndsTheBusyPoll(t *testing.T) {
	var s server
	s.busyPoll.until.Store(math.MaxInt64)
	s.handOff(OpOpen, func() {})
	s.goroutines.Wait()
	if s.busyPoll.pause() {
		t.Error("the server keeps its processor from the goroutine that it started")
	}
}

func TestAStreakGetsAShortSliceOnlyWhereBusyPollsFail(t *testing.T) {
	const lasting = math.MaxInt64 // as a time, it keeps a state from expiring during the test
	var s server
	s.streak.opens.Store(minStreakOpens)
	s.streak.lastAt.Store(lasting)
	s.busyPoll.endedAt.Store(-lasting)
	if !s.needsShortSlice() {
		t.Error("a server that cannot poll gets no short slice")
	}

	defer restUntil.Store(restUntil.Swap(0))
	s.busyPoll.endedAt.Store(lasting)
	if s.needsShortSlice() {
		t.Error("a server that polls undisturbed keeps to its thread")
	}
	restUntil.Store(lasting)
	if !s.needsShortSlice() {
		t.Error("a server on a crowded machine gets no short slice")
	}
}

func TestBusyPollsRestOnlyIfTheyKeepLosingTheirProcessor(t *testing.T) {
	defer restUntil.Store(restUntil.Load())
	defer suspectUntil.Store(suspectUntil.Swap(0))
	const slice, soon, later = 3 * time.Millisecond, crowdedGap / 2, 2 * crowdedGap
	now := time.Duration(0)
	for i, yield := range []struct {
		after time.Duration
		rests bool
	}{{later, false}, {later, false}, {soon, true}, {crowdedRest + soon, true}, {crowdedRest + later, false}} {
		now += yield.after + slice
		if rests := restIfCrowded(now-slice, now); rests != yield.rests {
			t.Errorf("after yield %d, resting is %v", i, rests)
		}
	}
}
