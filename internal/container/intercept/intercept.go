// Package intercept makes some system calls of a process wait for another process to answer them, by seccomp's
// notifications. The kernel allows a process only one listener, so all that is to be intercepted is named at once.
//
// Once a call has been received, only its answer or its caller's death ends the wait. A signal or a freeze does not.
// Before that they withdraw it, and it fails with EINTR if the signal has a handler without SA_RESTART.
// The package starts no goroutines.
package intercept

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Rule names calls to intercept.
type Rule struct {
	Number uint32
	// Flags, unless it is zero, limits the rule to the calls that have any of these bits in the argument FlagsAt.
	Flags, FlagsAt uint32
}

// Call is one thread's wait. It is the kernel's seccomp_notif.
type Call struct {
	ID     uint64
	Thread uint32
	_      uint32 // flags
	Number uint32
	_      [12]byte // the architecture, and the call's address
	Args   [6]uint64
}

// reply and offer are the kernel's seccomp_notif_resp and seccomp_notif_addfd.
type (
	reply struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
	offer struct {
		id            uint64
		flags         uint32
		ours, callers uint32 // descriptors
		_             uint32 // the new one's flags
	}
)

// Listener is the descriptor at which calls arrive.
type Listener int

// Install applies rules to the calling thread, and to all that it becomes or starts.
// No two rules may have one number. Another filter must deny foreign architectures.
func Install(rules []Rule) (Listener, error) {
	const (
		load, ret     = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_RET | unix.BPF_K
		equals, hasIn = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K
		// These are offsets in seccomp_data. An argument's lower half comes first.
		numberAt, argumentsAt = 0, 16
	)
	var filter []unix.SockFilter
	for _, rule := range rules {
		var steps []unix.SockFilter
		if rule.Flags != 0 {
			steps = []unix.SockFilter{{Code: load, K: argumentsAt + 8*rule.FlagsAt}, {Code: hasIn, K: rule.Flags, Jf: 1}}
		}
		steps = append(steps, unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_USER_NOTIF})
		filter = append(filter, unix.SockFilter{Code: load, K: numberAt})
		filter = append(filter, unix.SockFilter{Code: equals, K: rule.Number, Jf: uint8(len(steps))})
		filter = append(filter, steps...)
	}
	filter = append(filter, unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without the second flag, a signal would make a caller repeat a call that has had its effect.
	// Libseccomp has that flag only from 2.6.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return -1, os.NewSyscallError("seccomp", errno)
	}
	return Listener(fd), nil
}

// Receive waits for a call. [unix.ENOENT] means that a signal has withdrawn the one that was there.
func (l Listener) Receive() (call Call, err error) {
	err = ioctl(l, unix.SECCOMP_IOCTL_NOTIF_RECV, &call)
	return call, err
}

// Answer ends a call with a value or an error, and the kernel does not perform it.
func (l Listener) Answer(call Call, value int64, errno unix.Errno) {
	l.send(reply{id: call.ID, value: value, errno: -int32(errno)})
}

// Allow lets the kernel perform a call after all.
func (l Listener) Allow(call Call) {
	l.send(reply{id: call.ID, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
}

func (l Listener) send(r reply) {
	_ = ioctl(l, unix.SECCOMP_IOCTL_NOTIF_SEND, &r) // the caller may have been killed
}

// Waits reports whether a call's thread is still waiting in it.
func (l Listener) Waits(call Call) bool {
	return ioctl(l, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &call.ID) == nil
}

// Wake makes a waiting thread run for a moment, by offering it a descriptor under a number that no process can have.
func (l Listener) Wake(call Call, anyDescriptor int) {
	refused := offer{id: call.ID, flags: unix.SECCOMP_ADDFD_FLAG_SETFD, ours: uint32(anyDescriptor)}
	refused.callers = math.MaxInt32
	_ = ioctl(l, unix.SECCOMP_IOCTL_NOTIF_ADDFD, &refused) // the caller has refused it, or is dead
}

func ioctl[T any](l Listener, request uintptr, arg *T) error {
	for {
		switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(l), request, uintptr(unsafe.Pointer(arg))); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return errno
		}
	}
}
