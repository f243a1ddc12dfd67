package main

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel looks at the first thread's mask.
func init() {
	if slices.Contains(os.Args, "take-signal") {
		runtime.LockOSThread()
	}
}

// sigaction is the kernel's. Its zero value is the default action.
type sigaction struct{ handler, flags, restorer, mask uint64 }

func swapAction(sig unix.Signal, next *sigaction) (old sigaction) {
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION,
		uintptr(sig), uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(&old)), 8, 0, 0)
	return old
}

// takeSignal takes its stop signal in one of the ways that other languages have, and exits with 42 if it has saved.
// The ways that block the signal use SIGUSR1, since Go's threads unblock SIGTERM.
func takeSignal(way string) {
	const resetHandler = 0x80000000
	var mask, before unix.Sigset_t
	mask.Val[0] = 1 << (unix.SIGUSR1 - 1)
	caught := make(chan os.Signal, 1)
	switch way {
	case "none", "spin":
		swapAction(unix.SIGTERM, &sigaction{})
		swapAction(unix.SIGURG, &sigaction{}) // Go preempts with this one, in a handler that blocks all others
	case "ignore":
		signal.Ignore(unix.SIGTERM)
	case "quit":
		swapAction(unix.SIGTERM, &sigaction{})
		signal.Notify(caught, unix.SIGQUIT)
	case "raise-and-go-on":
		signal.Notify(caught, unix.SIGTERM)
	case "once", "raise":
		signal.Notify(caught, unix.SIGTERM)
		action := swapAction(unix.SIGTERM, nil)
		action.flags |= resetHandler
		swapAction(unix.SIGTERM, &action)
	case "sigwait", "signalfd":
		check(unix.PthreadSigmask(unix.SIG_BLOCK, &mask, &before))
		if before.Val[0]&mask.Val[0] == 0 { // All threads of the next program inherit the mask.
			check(syscall.Exec(os.Args[0], os.Args, nil))
		}
		swapAction(unix.SIGUSR1, &sigaction{})
	}
	fmt.Println("ready")
	switch way {
	case "spin":
		for {
			runtime.KeepAlive(way)
		}
	case "sigwait":
		for errno := unix.EINTR; errno != 0; {
			_, _, errno = unix.Syscall6(unix.SYS_RT_SIGTIMEDWAIT, uintptr(unsafe.Pointer(&mask)), 0, 0, 8, 0, 0)
		}
	case "signalfd":
		fd, err := unix.Signalfd(-1, &mask, 0)
		check(err)
		_, err = os.NewFile(uintptr(fd), "signals").Read(make([]byte, 128))
		check(err)
	case "raise":
		<-caught
		check(unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGTERM))
		time.Sleep(time.Hour)
	case "raise-and-go-on": // as Uvicorn does, before Python's exit handlers run
		<-caught
		swapAction(unix.SIGTERM, &sigaction{})
		check(unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGTERM))
		time.Sleep(time.Second)
	default:
		<-caught
	}
	time.Sleep(50 * time.Millisecond)
	os.Exit(42)
}
