package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A streak is at least minStreakOpens opens, each within maxStreakGap of the last.
	minStreakOpens, maxStreakGap = 16, 20 * time.Millisecond
	// shortSlice is the least time slice that the kernel grants.
	shortSlice = 100 * time.Microsecond
)

// streak notices an app that opens one file after another, and so waits for the server
// over and over. On a crowded machine each of those waits can last for a stranger's whole
// time slice, so the server then stays on one thread, which is scheduled more promptly.
type streak struct {
	opens, lastAt atomic.Int64 // the time is since the epoch
}

func (s *streak) noteOpen() {
	now := int64(time.Since(epoch))
	if now-s.lastAt.Swap(now) > int64(maxStreakGap) {
		s.opens.Store(0)
	}
	s.opens.Add(1)
}

func (s *streak) running() bool {
	return s.opens.Load() >= minStreakOpens && int64(time.Since(epoch))-s.lastAt.Load() < int64(maxStreakGap)
}

// shortenSlice keeps the calling goroutine on its thread, and gives that a short time slice,
// until restore is called. From Linux 6.12 on such a thread preempts others when it wakes,
// without getting a larger share of the processor. Earlier kernels ignore the request.
func shortenSlice() (restore func()) {
	runtime.LockOSThread()
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil || attr.Policy != unix.SCHED_NORMAL {
		return runtime.UnlockOSThread
	}
	set := func(slice time.Duration) {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(0, attr, 0) // only speed depends on it
	}
	set(shortSlice)
	return func() {
		set(0) // the default
		runtime.UnlockOSThread()
	}
}
