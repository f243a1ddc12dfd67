package notify

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// The bubble fails the test if a goroutine is left behind.
func TestTryReturnsWhenItsErrandEndsOrItsPatienceDoes(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	for _, pool := range []*Pool{nil, {}} {
		testkit.Bubble(t, func(t *testing.T) {
			var callers sync.WaitGroup
			for caller := range uint64(20) {
				callers.Go(func() {
					random := rand.New(rand.NewPCG(seed, caller))
					draw := func() time.Duration { return time.Duration(random.IntN(20)) * recallGap / 2 }
					for range 200 {
						patience, length, began, runs := draw(), draw(), time.Now(), 0
						ended := pool.Try(patience, func() { time.Sleep(length); runs++ })
						took := time.Since(began)
						isRight := ended == nil && took == length || ended != nil && took >= patience
						if !isRight || took > patience+recallGap {
							t.Errorf("with %v for an errand of %v, it took %v; late: %v", patience, length, took, ended != nil)
						}
						if ended != nil {
							<-ended
						}
						if runs != 1 {
							t.Errorf("it ran %d times", runs)
						}
					}
				})
			}
			callers.Wait()
			time.Sleep(3 * idlePatience)
		})
	}
}

func TestAnErrandMayEndJustAsItsCallerIsRecalled(t *testing.T) {
	var pool Pool
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for i := range 500 {
				runs := 0
				if ended := pool.Try(0, func() { time.Sleep(time.Duration(i%50) * time.Microsecond); runs++ }); ended != nil {
					<-ended
				}
				if runs != 1 {
					t.Errorf("it ran %d times", runs)
				}
			}
		})
	}
	callers.Wait()
}
