package notify

import (
	"sync"
	"sync/atomic"
	"time"
)

// workerLinger keeps a busy Worker's goroutine, with the stack that it has grown. It is busy once it has needed
// busyStarts goroutines in that time. For a few calls, new goroutines cost less than being woken by the timer.
const workerLinger, busyStarts = 2 * time.Second, 8

// Worker calls a function, one call at a time, after each time that it is raised.
// It has a goroutine and a timer only while it is in use: a goroutine that waits
// takes several kilobytes, and a node has thousands of Workers.
type Worker struct {
	do   func()
	wake chan struct{}

	raised, expired, stopped atomic.Bool

	mu        sync.Mutex
	running   bool
	starts    int // since countedAt
	countedAt time.Time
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
		w.start()
	}
	Wake(w.wake)
}

// start needs mu.
func (w *Worker) start() {
	if now := time.Now(); now.Sub(w.countedAt) >= workerLinger {
		w.starts, w.countedAt = 0, now
	}
	w.running, w.starts = true, w.starts+1
	if w.starts >= busyStarts {
		w.goroutine.Go(w.run)
	} else {
		w.goroutine.Go(w.runBriefly)
	}
}

func (w *Worker) runBriefly() {
	for retired := false; !retired && !w.stopped.Load(); retired = w.retire() {
		if w.raised.Swap(false) {
			w.do()
		}
	}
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
