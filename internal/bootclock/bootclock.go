// Package bootclock reads the only clock that a promise may rest on (I9).
//
// It counts from the machine's boot. Nobody can step it, and unlike Go's
// monotonic clock it goes on while the machine is suspended.
package bootclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since boot.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // fails only on kernels too old for Go
	return time.Duration(now.Nano())
}
