// Package bootclock reads the only clock that a promise may rest on (I9).
//
// It counts from the machine's boot. Nobody can step it, and unlike Go's
// monotonic clock it goes on while the machine is suspended.
package bootclock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now returns the time since boot.
func Now() time.Duration {
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread, as if the call could block.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0) // fails only on kernels too old for Go
	return time.Duration(now.Nano())
}
