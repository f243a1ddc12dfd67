package fusedev

import (
	"math"
	"testing"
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
