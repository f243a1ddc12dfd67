//go:build linux

package socket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func read(fd uintptr, p []byte) (int, syscall.Errno) {
	n, errno := call(unix.SYS_RECVFROM, fd, p, 0)
	noteRead()
	return n, errno
}

func write(fd uintptr, p []byte) (int, syscall.Errno) {
	noteWrite()
	return call(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

func call(trap, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// ready is poll(2) with no waiting.
func ready(fd uintptr, wanted int16) int16 {
	for {
		polled, now := unix.PollFd{Fd: int32(fd), Events: wanted}, unix.Timespec{}
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
		if errno == 0 {
			return polled.Revents
		} else if errno != unix.EINTR {
			return unix.POLLERR
		}
	}
}
