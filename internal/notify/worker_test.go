package notify

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// The bubble would report a goroutine that outlived it.
func TestAWorkerMissesNoRaiseAndLeavesNothingWhenIdle(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var wanted, done atomic.Int64
		w := NewWorker(func() { done.Store(wanted.Load()) })
		// Raises come at the very moments at which the goroutine would retire.
		for i := range 1000 {
			wanted.Add(1)
			w.Raise()
			synctest.Wait()
			if done.Load() != wanted.Load() {
				t.Fatalf("raise %d was missed", wanted.Load())
			}
			time.Sleep(time.Duration(i%4) * workerLinger)
		}
		time.Sleep(3 * workerLinger)
	})
}

// The bubble would report the goroutine, since its clock stops with the test.
func TestAWorkerThatIsSeldomRaisedDoesNotLinger(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var calls atomic.Int64
		w := NewWorker(func() { calls.Add(1) })
		for range 3 * busyStarts { // It lingers after these,
			w.Raise()
			synctest.Wait()
		}
		time.Sleep(3 * workerLinger)
		w.Raise() // but not after this.
		synctest.Wait()
		if calls.Load() != 3*busyStarts+1 {
			t.Errorf("%d calls", calls.Load())
		}
	})
}

func TestStopWaitsForTheLastCall(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var calls atomic.Int64
		w := NewWorker(func() { time.Sleep(time.Minute); calls.Add(1) })
		w.Raise()
		synctest.Wait()
		w.Raise()
		w.Stop()
		w.Raise()
		if ended := calls.Load(); ended != 1 {
			t.Errorf("%d calls had ended when Stop returned", ended)
		}
		time.Sleep(time.Hour)
		if calls.Load() != 1 {
			t.Error("a call began after Stop")
		}
	})
}
