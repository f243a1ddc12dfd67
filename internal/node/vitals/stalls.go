package vitals

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// probeGap is the mean time between probes. Each gap is drawn at random, so that no rhythm of a host's is missed.
	probeGap = 50 * time.Millisecond
	// probeTick is how finely lateness is measured, and leastStall how much of it is more than waking takes.
	probeTick  = time.Millisecond
	leastStall = 3 * time.Millisecond
)

// probeStalls finds out, again and again until ctx ends, whether this process could have run at some moment.
//
// A thread waits for a timer, and sees how late it wakes. The time for which it waited behind the machine's other
// threads is taken off, so load does not count. What is left is time for which the host ran somebody else.
// The kernel measures both, since Go's scheduler would add delays of its own.
func probeStalls(ctx context.Context, found func(stalled bool)) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	schedstat, err := os.Open("/proc/thread-self/schedstat")
	if err != nil {
		return err
	}
	defer func() { _ = schedstat.Close() }()
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	defer func() { _ = unix.Close(timer) }()
	for ctx.Err() == nil {
		before, beforeErr := timeQueued(schedstat)
		late, sleepErr := oversleep(timer, probeGap/2+rand.N(probeGap))
		after, afterErr := timeQueued(schedstat)
		if err := errors.Join(beforeErr, sleepErr, afterErr); err != nil {
			return err
		}
		found(late-(after-before) >= leastStall)
	}
	return nil
}

// oversleep sleeps, and returns how late the thread ran again. The timer ticks on until it is read, and counts.
func oversleep(timer int, length time.Duration) (time.Duration, error) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(length)), Interval: unix.NsecToTimespec(int64(probeTick))}
	if err := unix.TimerfdSettime(timer, 0, &setting, nil); err != nil {
		return 0, os.NewSyscallError("timerfd_settime", err)
	}
	var ticks [8]byte
	if _, err := unix.Read(timer, ticks[:]); err != nil {
		return 0, os.NewSyscallError("read", err)
	}
	return time.Duration(binary.NativeEndian.Uint64(ticks[:])-1) * probeTick, nil
}

// timeQueued returns how long a thread has waited for a processor in all its life.
func timeQueued(schedstat *os.File) (queued time.Duration, err error) {
	var text [64]byte
	n, err := schedstat.ReadAt(text[:], 0)
	if errors.Is(err, io.EOF) {
		var ran time.Duration
		_, err = fmt.Sscan(string(text[:n]), &ran, &queued)
	}
	return queued, err
}
