package notify

import (
	"sync"
	"sync/atomic"
	"time"
)

// workerLinger keeps a busy Worker's goroutine, with the stack that it has grown.
const workerLinger = 2 * time.Second

// Worker calls a function, one call at a time, after each time that it is raised.
// It has a goroutine and a timer only while it is in use: a goroutine that waits
// takes several kilobytes, and a node has thousands of Workers.
type Worker struct {
	do   func()
	wake chan struct{}

	raised, expired, stopped atomic.Bool

	mu        sync.Mutex
	running   bool
	goroutine sync.WaitGroup
}

// NewWorker returns a Worker that is not raised.
func NewWorker(do func()) *Worker { return &Worker{do: do, wake: make(chan struct{}, 1)} }

// Raise has a call begin after this one began. It never blocks.
func (w *Worker) Raise() {
	if w.raised.Swap(true) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.running && !w.stopped.Load() {
		w.running = true
		w.goroutine.Go(w.run)
	}
	Wake(w.wake)
}

// Stop returns once no call is running, and none will.
func (w *Worker) Stop() {
	w.mu.Lock()
	w.stopped.Store(true)
	Wake(w.wake)
	w.mu.Unlock()
	w.goroutine.Wait()
}

func (w *Worker) run() {
	linger := time.AfterFunc(workerLinger, func() { w.expired.Store(true); Wake(w.wake) })
	defer linger.Stop()
	for worked := false; ; {
		<-w.wake
		if w.stopped.Load() {
			return
		}
		if w.raised.Swap(false) {
			w.do()
			worked = true
		}
		if w.expired.Swap(false) {
			if !worked && w.retire() {
				return
			}
			worked = false
			linger.Reset(workerLinger)
		}
	}
}

func (w *Worker) retire() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running = w.raised.Load()
	return !w.running
}
