package notify

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// The bubble fails if a goroutine is left in it.
func TestPoolRunsAllAtOnceKeepsAFewAndThenNone(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var p Pool
		for range 2 {
			var begun atomic.Int64
			finish := make(chan struct{})
			for range 2 * maxIdle {
				p.Go(func() { begun.Add(1); <-finish })
			}
			synctest.Wait()
			if begun.Load() != 2*maxIdle || len(p.idle) != 0 {
				t.Fatalf("%d have begun, and %d goroutines are idle", begun.Load(), len(p.idle))
			}
			close(finish)
			synctest.Wait()
			if len(p.idle) != maxIdle {
				t.Fatalf("%d goroutines were kept", len(p.idle))
			}
		}
		<-time.After(3 * idlePatience)
	})
}
