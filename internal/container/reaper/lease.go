package reaper

// A command may have a lease, which the node renews over the report's socket. The reaper enforces it, since a node
// that is paused enforces nothing.

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leasePollMillis is how often the reaper of a command with a lease looks at the clock, and for dead orphans.
	leasePollMillis = 100
	// killPollMillis is the pause before it kills the orphans of those that it has just killed.
	killPollMillis = 10
)

// ErrLapsed is the end of a command whose lease was not renewed.
var ErrLapsed = errors.New("its node could no longer show that it is the primary")

// Now reads the clock of leases. It is the same in all processes, and goes on while the machine is suspended.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every supported kernel has it
	return time.Duration(now.Nano())
}

// Renew lets a command run until a later time on the clock of [Now].
func Renew(report io.Writer, until time.Duration) error {
	return binary.Write(report, binary.NativeEndian, until)
}

// outlastsLease waits for orphans until the command ends, which it tells onEnd, or else until its lease does.
// It makes its own system calls, since the runtime's poller has lost its files, and there may be no room for a thread.
func (r *reaper) outlastsLease(command, handle int, onEnd func(unix.WaitStatus)) bool {
	watched := []unix.PollFd{{Fd: int32(handle), Events: unix.POLLIN}}
	renewal := make([]byte, binary.Size(r.Lease))
	for {
		_, _ = unix.Poll(watched, leasePollMillis) // A signal only makes it look sooner.
		ended := false
		reap(command, unix.WNOHANG, func(status unix.WaitStatus) { ended = true; onEnd(status) })
		if ended {
			return false
		}
		now := Now()
		for n, _ := unix.Read(reportFD, renewal); n == len(renewal); n, _ = unix.Read(reportFD, renewal) {
			r.Lease = time.Duration(binary.NativeEndian.Uint64(renewal))
		}
		if now > r.Lease {
			return true
		}
	}
}

// killDescendants kills the reaper's children, and then theirs as they pass to it. It leaves to the node what is
// still there after a second, such as a process that is waiting for the node itself.
func killDescendants(command int) {
	_ = unix.Kill(-command, unix.SIGKILL) // Most are in its group.
	for giveUp, left := Now()+time.Second, true; left && Now() < giveUp; {
		left = false
		entries, _ := os.ReadDir("/proc") // Without them, the rest is left to the node.
		for _, entry := range entries {
			pid, err := strconv.Atoi(entry.Name())
			isChild := err == nil && unix.Waitid(unix.P_PID, pid, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
			if isChild {
				left = true
				_ = unix.Kill(pid, unix.SIGKILL) // it may be dead already
			}
		}
		_, _ = unix.Poll(nil, killPollMillis)
		reap(command, unix.WNOHANG, func(unix.WaitStatus) {})
	}
}
