package container

// A start uses tens of milliseconds of CPU, and a request a few slivers, each of which would wait for the end of the
// start's time slice. Since Linux 6.12 a thread that wakes may preempt one whose slice is longer. So a start asks for a
// long slice. Its share of the processors stays the same, so unlike a low priority this cannot starve it while it holds
// one of the kernel's locks. On a busy machine it does take longer. Older kernels ignore the request.

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// startSlice is longer than any kernel's usual one.
const startSlice = 20 * time.Millisecond

// setSlice takes zero for the calling thread, and for the usual slice.
func setSlice(thread int, slice time.Duration, onlyIf func(now time.Duration) bool) (changed bool) {
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil || attr.Policy != unix.SCHED_NORMAL || !onlyIf(time.Duration(attr.Runtime)) {
		return false
	}
	attr.Runtime = uint64(slice)
	return unix.SchedSetAttr(thread, attr, 0) == nil
}

func isStarting(slice time.Duration) bool { return slice == startSlice }

// givingWay runs work with a long slice, which the processes that it starts inherit.
func givingWay(work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if setSlice(0, startSlice, func(time.Duration) bool { return true }) {
		defer setSlice(0, 0, isStarting)
	}
	return work()
}

// EndStart gives the threads of an app that is ready their usual slice.
func (c *Container) EndStart() {
	if !c.config.GivesWay {
		return
	}
	const passes = 8 // A thread may have made another since it was listed.
	for again, pass := true, 0; again && pass < passes; pass++ {
		threads, _ := c.cgroup.Threads() // It may be ending.
		again = false
		for _, thread := range threads {
			again = thread > 0 && setSlice(thread, 0, isStarting) || again
		}
	}
}
