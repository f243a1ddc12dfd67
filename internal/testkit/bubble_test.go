package testkit

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test in place of Bubble, this crashes the race detector.
func TestDueTimersMayFireSideBySideInABubble(t *testing.T) {
	Bubble(t, func(t *testing.T) {
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for range 20_000 {
					timer := time.NewTimer(time.Nanosecond)
					timer.Reset(0)
					select {
					case <-timer.C:
					case <-t.Context().Done():
					}
				}
			})
		}
		all.Wait()
	})
}
