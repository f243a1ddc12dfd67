// Package bootclock reads the only clock that a promise may rest on (I9).
//
// It counts from the machine's boot. Nobody can step it, and unlike Go's
// monotonic clock it goes on while the machine is suspended.
package bootclock

import (
	"math/rand/v2"
	"os"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/portable"
)

// Now returns the time since boot.
func Now() time.Duration {
	now := portable.BootTime()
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
