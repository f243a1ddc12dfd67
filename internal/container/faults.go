package container

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// faultSignals leaves out the signals with which an app ends its own helpers.
var faultSignals = []unix.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGABRT, unix.SIGILL, unix.SIGFPE, unix.SIGTRAP, unix.SIGSYS}

// faultCounter has the kernel count the faults that kill a process or any of its descendants, however many there are
// and however briefly they live. It counts each as its signal is delivered, which is before any connection closes.
type faultCounter struct {
	mu    sync.Mutex
	event *os.File // nil if nothing is being counted
	// earlier is the count of the first processes that came before the present one, and last that of all.
	earlier, last uint64
}

// follow begins to count for a process that has run nothing yet.
func (f *faultCounter) follow(pid int) {
	event, _ := openFaultEvent(pid) // Without one, the processes are watched.
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.event.Close()
	f.event, f.earlier = event, f.last
}

func (f *faultCounter) count() (n uint64, counting bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var value [8]byte
	if _, err := io.ReadFull(f.event, value[:]); err == nil {
		f.last = f.earlier + binary.NativeEndian.Uint64(value[:])
	}
	return f.last, f.event != nil
}

func (f *faultCounter) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.event.Close()
}

func openFaultEvent(pid int) (*os.File, error) {
	tracepoint, err := signalTracepoint()
	if err != nil {
		return nil, err
	}
	fd, err := openTracepoint(tracepoint, pid, unix.PerfBitInherit)
	if err != nil {
		return nil, err
	}
	var anyFault []string
	for _, signal := range faultSignals {
		anyFault = append(anyFault, fmt.Sprintf("sig == %d", signal))
	}
	filter, err := unix.BytePtrFromString("sa_handler == 0 && (" + strings.Join(anyFault, " || ") + ")")
	if err == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.PERF_EVENT_IOC_SET_FILTER, uintptr(unsafe.Pointer(filter))); errno != 0 {
			err = errno
		}
	}
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.PERF_EVENT_IOC_ENABLE, 0)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("filter the kernel's count of signals: %w", err)
	}
	return os.NewFile(uintptr(fd), "faults"), nil
}

// openTracepoint returns a counter that is not yet enabled.
func openTracepoint(tracepoint uint64, pid int, bits uint64) (fd int, err error) {
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: tracepoint, Bits: bits | unix.PerfBitDisabled}
	attr.Size = uint32(unsafe.Sizeof(attr))
	fd, err = unix.PerfEventOpen(&attr, pid, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	return fd, os.NewSyscallError("perf_event_open", err)
}

// signalTracepoint returns the number of the kernel's tracepoint for the delivery of a signal, if it can be counted.
var signalTracepoint = sync.OnceValues(func() (uint64, error) {
	text, err := readTraceFile("events/signal/signal_deliver/id")
	if err != nil {
		return 0, fmt.Errorf("read tracefs: %w", err)
	}
	tracepoint, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err == nil {
		// This one stays open, since to close the last would hold up every container's start for a grace period of the kernel's.
		_, err = openTracepoint(tracepoint, os.Getpid(), 0)
	}
	return tracepoint, err
})

// CheckFaults reports why this machine's kernel cannot count the crashes of apps' processes.
func CheckFaults() error {
	event, err := openFaultEvent(os.Getpid())
	if err != nil {
		return err
	}
	return event.Close()
}

// readTraceFile uses a mount that is attached nowhere, since the machine need not have one.
func readTraceFile(name string) (string, error) {
	setup, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return "", err
	}
	defer func() { _ = unix.Close(setup) }()
	if err := unix.FsconfigCreate(setup); err != nil {
		return "", err
	}
	root, err := unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return "", err
	}
	defer func() { _ = unix.Close(root) }()
	fd, err := unix.Openat(root, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	file := os.NewFile(uintptr(fd), name)
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(file)
	return string(text), err
}
