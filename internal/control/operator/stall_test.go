package operator

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACopyThatKeepsStartingOverIsNoProgress(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		stall := NewStall(time.Minute)
		for i, done := range []int64{0, 10, 20, 30, 0, 10, 30} {
			time.Sleep(25 * time.Second)
			stall.Advances(Progress{Phase: "copying", Done: done})
			if stall.Over() != (i == 6) {
				t.Errorf("at step %d the wait is over: %t", i, stall.Over())
			}
		}
	})
}
