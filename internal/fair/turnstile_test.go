package fair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAPrioritySemaphoreLetsTheBusiestThroughFirst(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		gate := NewPrioritySemaphore(1)
		leave := gate.Enter(t.Context(), func() int64 { return 0 })
		busyness := []int64{1, 5, 0, 3}
		var order []int
		for i := range busyness {
			go func() {
				defer gate.Enter(t.Context(), func() int64 { return busyness[i] })()
				order = append(order, i)
			}()
		}
		gaveUp, cancel := context.WithCancel(t.Context())
		cancel()
		gate.Enter(gaveUp, func() int64 { return 100 })()
		synctest.Wait()
		busyness[2] = 4 // a request has come for it meanwhile
		leave()
		synctest.Wait()
		if !slices.Equal(order, []int{1, 2, 3, 0}) || gate.places-gate.running != 1 {
			t.Errorf("they went through as %v, and left %d places free", order, gate.places-gate.running)
		}
	})
}
