package notify

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm wakes a goroutine on time. Go's own timers wait in epoll, which counts whole
// milliseconds; an Alarm is a timerfd, which epoll reports at once.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an Alarm that is not set. The caller must close it.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// Set replaces the time at which the Alarm rings. It does nothing after Close.
func (a *Alarm) Set(at time.Time) {
	_ = a.raw.Control(func(fd uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(at)), 1))} // zero would disarm it
		// The call never blocks, so it need not tell Go's scheduler. It can fail only on a bad descriptor or time.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Until calls done at once and then each time that the Alarm rings, until it
// returns true or the Alarm is closed. One goroutine at a time may use it.
func (a *Alarm) Until(done func() bool) {
	_ = a.raw.Read(func(uintptr) bool { return done() }) // setting the timer resets it, so it need not be read
}

// Close ends [Alarm.Until].
func (a *Alarm) Close() { _ = a.file.Close() }
