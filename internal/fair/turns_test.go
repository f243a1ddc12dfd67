package fair

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTurnsRotateAmongTenants(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		turns := Turns{Places: func() int { return 1 }, Lapse: time.Hour}
		end, _ := turns.Await(t.Context(), "a", func() { t.Error("the first has to wait") })
		var order []string
		for _, tenant := range []string{"a", "a", "a", "b", "b", "c"} {
			go func() {
				end, _ := turns.Await(t.Context(), tenant, func() {})
				order = append(order, tenant)
				end()
				end()
			}()
			synctest.Wait()
		}
		gone, cancel := context.WithCancel(t.Context())
		if _, err := turns.Await(gone, "d", cancel); !errors.Is(err, context.Canceled) || len(order) > 0 {
			t.Fatalf("with the place taken, %v have had turns, and one that left got %v", order, err)
		}
		end()
		synctest.Wait()
		if !slices.Equal(order, []string{"a", "b", "c", "a", "b", "a"}) {
			t.Errorf("the order is %v", order)
		}
	})
}

func TestATurnComesWhenPlacesGrowOrAnotherLapses(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var places, begun atomic.Int64
		turns := Turns{Places: func() int { return int(places.Load()) }, Lapse: time.Minute}
		for range 3 {
			go func() {
				if _, err := turns.Await(t.Context(), "a", func() {}); err == nil {
					begun.Add(1)
				}
			}()
		}
		wantAfter := func(wait time.Duration, want int64) {
			t.Helper()
			time.Sleep(wait)
			if begun.Load() != want {
				t.Errorf("%d have begun, want %d", begun.Load(), want)
			}
		}
		wantAfter(time.Second, 1)
		places.Store(2)
		wantAfter(time.Second, 2)
		wantAfter(time.Minute, 3)
	})
}

func TestOneTenantsStalledWorkKeepsNoOtherWaiting(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		turns := Turns{Places: func() int { return 4 }, Lapse: time.Hour}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		begun := make(chan string, 32)
		for _, tenant := range append(slices.Repeat([]string{"a"}, 16), "b", "b", "c") {
			go func() {
				if _, err := turns.Await(ctx, tenant, func() {}); err == nil {
					begun <- tenant
				}
			}()
			synctest.Wait()
		}
		var order []string
		for len(begun) > 0 {
			order = append(order, <-begun)
		}
		if !slices.Equal(order, []string{"a", "a", "a", "a", "b"}) {
			t.Errorf("%v have begun", order)
		}
	})
}
