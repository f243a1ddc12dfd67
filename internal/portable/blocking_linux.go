package portable

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// The runtime keeps these two for packages outside the standard library: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// blockingCall makes a system call that is sure to wait, and gives up its processor first. An ordinary call keeps
// the processor, so the runtime's monitor thread wakes every 20 µs to see whether it should take it away.
//
//go:nosplit
//go:norace
func blockingCall(trap, argument uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, argument, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}
