package locks

// A watch can miss locks with no sign of a loss. It has no ring on a CPU that came online after it began.
// And any BPF program on its tracepoint, whoever attached that, decides which events all of the rings get.

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

var cpuList = sync.OnceValues(func() (*os.File, error) { return os.Open("/sys/devices/system/cpu/online") })

// onlineCPUs returns the kernel's list, such as "0-3,6".
func onlineCPUs() (string, error) {
	file, err := cpuList()
	if err != nil {
		return "", err
	}
	var text [4096]byte
	n, err := file.ReadAt(text[:], 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return string(text[:n]), err
}

// idleEvent is the descriptor with which [Check] holds the tracepoint on, if it could.
var idleEvent atomic.Pointer[int]

// isFiltered reports whether a program is attached to the tracepoint.
func isFiltered() bool {
	fd := idleEvent.Load()
	if fd == nil {
		return false
	}
	var query struct{ roomForIDs, programs uint32 }
	// A kernel without such programs leaves the count at zero.
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(*fd), unix.PERF_EVENT_IOC_QUERY_BPF, uintptr(unsafe.Pointer(&query)))
	return query.programs > 0
}

// clockLead returns a lower bound on how far one clock is ahead of another, in nanoseconds.
func clockLead(one, other int32) int64 {
	var first, second unix.Timespec
	_ = errors.Join(unix.ClockGettime(one, &first), unix.ClockGettime(other, &second)) // Every kernel has both.
	return first.Nano() - second.Nano()
}

// coversAll reports whether the rings can have had every lock since the last call. If the CPUs
// have changed, it opens new rings for the next.
func (w *Watch) coversAll() bool {
	// A suspension takes CPUs offline unannounced.
	stayedUp := clockLead(unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC) <= w.suspended
	if cpus, err := onlineCPUs(); err == nil && cpus == w.cpus && w.plugs.count() == w.plugged && stayedUp {
		return !isFiltered()
	}
	if renewed, err := newWatch(w.major, w.minor); err == nil { // Otherwise the next call tries again.
		*w, *renewed = *renewed, *w
		go func() { _ = renewed.Close() }() // The kernel takes 100 ms over the old rings.
	}
	return false
}
