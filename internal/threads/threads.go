// Package threads keeps the number of threads that may run Go code at once near what
// the process needs, which on a large machine is far below the number of cores.
//
// Whenever a goroutine becomes ready and a processor is idle, the runtime wakes a thread,
// which searches every other processor for work before it sleeps again. A node handles
// each request in a few such steps. With processors to spare the searches cost more than
// the steps, and the kernel keeps the app waiting behind them.
//
// [Fit] starts the only goroutine.
package threads

import (
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// least leaves room for requests and heartbeats beside long computations. Half as many lengthened the tail.
	least = 8
	// interval is how long a sudden load may have to share too few threads.
	interval = 100 * time.Millisecond
	// headroom is the threads for each core in use.
	headroom = 2
	// patience is how many intervals must need fewer before there are fewer. A change stops the world.
	patience = 50
)

// Most returns how many threads the process may have at work: GOMAXPROCS as it was at the start.
func Most() int { return most }

var most = runtime.GOMAXPROCS(0)

// Fit adjusts GOMAXPROCS until stop is called, unless the environment sets it.
func Fit() (stop func()) {
	if os.Getenv("GOMAXPROCS") != "" || most <= least {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer runtime.SetDefaultGOMAXPROCS()
		g, at, used := governor{most: most, threads: most}, time.Now(), cpuTime()
		for tick := time.Tick(interval); ; {
			select {
			case <-stopping:
				return
			case <-tick:
			}
			now, total := time.Now(), cpuTime()
			if was := g.threads; g.observe((total-used).Seconds()/now.Sub(at).Seconds()) != was {
				runtime.GOMAXPROCS(g.threads)
			}
			at, used = now, total
		}
	}()
	return sync.OnceFunc(func() {
		close(stopping)
		<-stopped
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// governor decides. It reads no clock.
type governor struct {
	most, threads int
	// calm counts the intervals in a row that needed fewer threads, and peak is the most that one did.
	calm, peak int
}

// observe takes the cores that the last interval used, and returns the threads for the next.
func (g *governor) observe(cores float64) int {
	needed := min(max(int(math.Ceil(headroom*cores)), least), g.most)
	g.calm, g.peak = g.calm+1, max(g.peak, needed)
	if needed >= g.threads || g.calm == patience {
		g.threads, g.calm, g.peak = g.peak, 0, 0
	}
	return g.threads
}
