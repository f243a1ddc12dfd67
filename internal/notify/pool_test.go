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
		idle := func() int {
			p.mu.Lock()
			defer p.mu.Unlock()
			return len(p.idle)
		}
		for range 2 {
			var begun atomic.Int64
			finish := make(chan struct{})
			for range 2 * maxIdle {
				p.Go(func() { begun.Add(1); <-finish })
			}
			synctest.Wait()
			if begun.Load() != 2*maxIdle || idle() != 0 {
				t.Fatalf("%d have begun, and %d goroutines are idle", begun.Load(), idle())
			}
			close(finish)
			synctest.Wait()
			if idle() != maxIdle {
				t.Fatalf("%d goroutines were kept", idle())
			}
		}
		<-time.After(3 * idlePatience)
	})
}
