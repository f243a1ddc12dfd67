// Package bootclock reads the only clock that a promise may rest on (I9).
//
// It counts from the machine's boot. Nobody can step it, and unlike Go's
// monotonic clock it goes on while the machine is suspended.
package bootclock

import (
	"math/rand/v2"
	"os"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Now returns the time since boot.
func Now() time.Duration {
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread, as if the call could block.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0) // fails only on kernels too old for Go
	return time.Duration(now.Nano())
}

// ID returns a number that is not zero, and is different after each boot. Readings of [Now] can be compared only under the same ID.
// If the kernel will not say which boot this is, it is different at each call.
func ID() uint64 {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Uint64() | 1
	}
	return xxh3.Hash(text) | 1
}
