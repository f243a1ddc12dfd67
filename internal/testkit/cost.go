package testkit

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Cost is what one piece of work may use.
type Cost struct {
	// CPU is the time that its own goroutine runs, so a busy machine adds little to it.
	CPU time.Duration
	// AllocatedBytes counts all that the process allocates meanwhile, even if it is freed again.
	AllocatedBytes int
}

// Bound runs work, and fails the test if that costs more. No other test may be running.
func (c Cost) Bound(t T, work func()) {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := spent()
	work()
	after := spent()
	if used := (Cost{after.CPU - before.CPU, after.AllocatedBytes - before.AllocatedBytes}); used.CPU > c.CPU || used.AllocatedBytes > c.AllocatedBytes {
		t.Fatalf("the work cost %+v, and may cost %+v", used, c)
	}
}

func spent() Cost {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock) // every Linux has this clock
	return Cost{time.Duration(clock.Nano()), int(memory.TotalAlloc)}
}

// LiveBytes returns the size of the heap once its garbage is collected.
func LiveBytes() int64 {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}
