// Package threads keeps the number of threads that may run Go code at once near what
// the process needs, which is usually far below the number of cores.
//
// Whenever a goroutine becomes ready and a processor is idle, the runtime wakes a thread,
// which searches every other processor for work before it sleeps again. A node handles
// each request in a few such steps. With processors to spare the wake-ups cost more than
// the steps, above all in a virtual machine, and the app waits behind them.
//
// A small node under load has the opposite need. Its threads share their cores with the app, and one that waits
// for a core, or for the kernel, keeps its goroutines waiting too, even while another core is idle.
//
// [Fit] also slows down the runtime's monitor thread (monitor.go), and starts the only goroutine.
package threads

import (
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// interval is how long a sudden load may have to share too few threads.
	interval = 100 * time.Millisecond
	// The threads are doubled after an interval in which they were busy for more than fullShare
	// of the time, or kept a goroutine waiting for maxWait. On a crowded machine only the second shows.
	fullShare, maxWait = 0.9, 5 * time.Millisecond
	// After patience intervals without that, they are set so that they would have been busy for usualShare.
	// A change stops the world. A larger share saves CPU, and leaves too few threads for a large cut.
	patience, usualShare = 20, 0.5
	// burstPerThread is how many goroutines of a burst one thread gets through in a few milliseconds.
	burstPerThread = 256
	// leastCeiling is how many threads a process may come to have, even with fewer cores than that.
	leastCeiling = 6
)

// Most returns how many threads the process can run side by side: GOMAXPROCS as it was at the start.
func Most() int { return most }

var most = runtime.GOMAXPROCS(0)

// RunQueue returns how many goroutines are waiting to run, for each of [Most] threads.
func RunQueue() int { return runnable() / most }

func runnable() int { return int(readMetric("/sched/goroutines/runnable:goroutines")) }

var burst atomic.Int64

// JoinBurst counts a goroutine that may become ready at the same moment as all the others that are counted, as do those
// of the streams to which an app broadcasts. Such a burst is over before [Fit] could notice it, so threads are kept for it.
func JoinBurst() (leave func()) {
	burst.Add(1)
	return func() { burst.Add(-1) }
}

// Fit keeps GOMAXPROCS between least and [Most], or a few more on a small machine, until stop is called.
// It does nothing if the environment sets GOMAXPROCS, or if the machine is too small for least.
func Fit(least int) (stop func()) {
	if os.Getenv("GOMAXPROCS") != "" || max(most, leastCeiling) < least {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer runtime.SetDefaultGOMAXPROCS()
		monitor, hurried := findMonitor(), 0
		defer monitor.setSlowed(false)
		g, at, used := newGovernor(least, most), time.Now(), CPUTime()
		for timer := time.NewTimer(interval); ; timer.Reset(time.Until(at.Add(interval))) {
			select {
			case <-stopping:
				return
			case <-timer.C:
			}
			now, total := time.Now(), CPUTime()
			took := now.Sub(at)
			g.least = max(least, int(burst.Load()/burstPerThread))
			if was := g.threads; g.observe((total-used).Seconds()/took.Seconds(), took-interval) != was {
				runtime.GOMAXPROCS(g.threads)
			}
			// Goroutines that queue may be waiting for the monitor to free a processor.
			if hurried = max(hurried-1, 0); runnable() > 2*g.threads {
				hurried = patience
			}
			monitor.setSlowed(hurried == 0)
			at, used = now, total
		}
	}()
	return sync.OnceFunc(func() {
		close(stopping)
		<-stopped
	})
}

// CPUTime returns what the process has used so far.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// governor decides. It reads no clock.
type governor struct {
	least, most, threads int
	// calm counts the intervals since the last decision, and used adds up their cores.
	calm int
	used float64
}

func newGovernor(least, cores int) governor {
	return governor{least: least, most: max(cores, leastCeiling), threads: cores}
}

// observe takes the cores that the last interval used and how late it ended, and returns the threads for the next.
func (g *governor) observe(cores float64, late time.Duration) int {
	g.calm, g.used = g.calm+1, g.used+cores
	switch {
	case cores > fullShare*float64(g.threads) || late > maxWait:
		g.threads *= 2
	case g.calm == patience:
		g.threads = int(math.Ceil(g.used / patience / usualShare))
	case g.threads >= min(g.least, g.most):
		return g.threads
	}
	g.threads, g.calm, g.used = min(max(g.threads, g.least), g.most), 0, 0
	return g.threads
}
