package locks

// The list of online CPUs does not show one that left and came back between two looks, though its ring is then dead
// for good. But the kernel announces the first change before it makes the second.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// hotplugs counts those announcements. It is safe for concurrent use, and a nil one hears none.
type hotplugs struct {
	socket int

	mu    sync.Mutex
	heard uint64
}

// machinePlugs lasts as long as the process. It is nil if that may not listen to the kernel.
var machinePlugs = sync.OnceValue(func() *hotplugs {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_KOBJECT_UEVENT)
	if err != nil {
		return nil
	}
	const kernelsGroup = 1
	if keepOnlyPlugs(socket) != nil || unix.Bind(socket, &unix.SockaddrNetlink{Groups: kernelsGroup}) != nil {
		_ = unix.Close(socket)
		return nil
	}
	return &hotplugs{socket: socket}
})

// keepOnlyPlugs keeps other announcements, of which each mount makes some, from overflowing a socket.
func keepOnlyPlugs(socket int) error {
	const ifEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	steps := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: ifEqual, K: binary.BigEndian.Uint32([]byte("online")), Jt: 1},
		{Code: ifEqual, K: binary.BigEndian.Uint32([]byte("offline")), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
	return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
}

// count returns a number that rises whenever a CPU may have come or gone.
func (h *hotplugs) count() uint64 {
	if h == nil {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var subject [64]byte
	for {
		switch n, _, err := unix.Recvfrom(h.socket, subject[:], unix.MSG_DONTWAIT); {
		case errors.Is(err, unix.EAGAIN):
			return h.heard
		case err != nil: // Some may have been lost.
			h.heard++
			return h.heard
		case bytes.Contains(subject[:n], []byte("@/devices/system/cpu/")):
			h.heard++
		}
	}
}
