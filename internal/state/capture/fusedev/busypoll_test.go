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
