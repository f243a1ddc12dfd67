package container

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// faultSignals leaves out the signals with which an app ends its own helpers.
var faultSignals = []unix.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGABRT, unix.SIGILL, unix.SIGFPE, unix.SIGTRAP, unix.SIGSYS}

// A tracepoint is one of the kernel's, with a filter that picks out what is to be counted.
type tracepoint struct {
	id     func() (uint64, error)
	filter string
}

var (
	// A signal is delivered before any connection of the process that it kills is closed.
	signalDelivered = findTracepoint("signal/signal_deliver")
	// faultPoint has no number unless the kernel has been seen to count a death there.
	faultPoint = tracepoint{sync.OnceValues(func() (uint64, error) {
		if err := tryDeathCount(); err != nil {
			return 0, err
		}
		return signalDelivered()
	}), diesOf(faultSignals...)}
)

func diesOf(signals ...unix.Signal) (filter string) {
	var anySignal []string
	for _, signal := range signals {
		anySignal = append(anySignal, fmt.Sprintf("sig == %d", signal))
	}
	return "sa_handler == 0 && (" + strings.Join(anySignal, " || ") + ")"
}

// tryDeathCount uses SIGKILL, since a fault would leave a core file.
func tryDeathCount() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	event, err := tracepoint{signalDelivered, diesOf(unix.SIGKILL)}.open(unix.Gettid())
	if err != nil {
		return err
	}
	trial := counter{event: event}
	defer trial.close()
	if err := runKilledChild(); err != nil {
		return err
	}
	if n, _ := trial.count(); n == 0 {
		return errors.New("the kernel did not count a child's death")
	}
	return nil
}

// counter has the kernel count what befalls a process or any of its descendants, however many there are and however briefly they live.
type counter struct {
	mu    sync.Mutex
	event *os.File // nil if nothing is being counted
	// earlier is the count of the first processes that came before the present one, and last that of all.
	earlier, last uint64
}

// follow begins to count for a process that has run nothing yet.
func (f *counter) follow(pid int, point tracepoint) {
	event, _ := point.open(pid) // Whoever asks for the count is told that there is none.
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.event.Close()
	f.event, f.earlier = event, f.last
}

func (f *counter) count() (n uint64, counting bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var value [8]byte
	if _, err := io.ReadFull(f.event, value[:]); err == nil {
		f.last = f.earlier + binary.NativeEndian.Uint64(value[:])
	}
	return f.last, f.event != nil
}

func (f *counter) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.event.Close()
}

func (t tracepoint) open(pid int) (*os.File, error) {
	id, err := t.id()
	if err != nil {
		return nil, err
	}
	fd, err := openTracepoint(id, pid, unix.PerfBitInherit)
	if err != nil {
		return nil, err
	}
	if err = setFilter(fd, t.filter); err == nil {
		err = unix.IoctlSetInt(fd, unix.PERF_EVENT_IOC_ENABLE, 0)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("filter the kernel's count: %w", err)
	}
	return os.NewFile(uintptr(fd), "counter"), nil
}

func setFilter(fd int, text string) error {
	filter, err := unix.BytePtrFromString(text)
	if err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.PERF_EVENT_IOC_SET_FILTER, uintptr(unsafe.Pointer(filter))); errno != 0 {
		return errno
	}
	return nil
}

// openTracepoint returns a counter that is not yet enabled.
func openTracepoint(tracepoint uint64, pid int, bits uint64) (fd int, err error) {
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: tracepoint, Bits: bits | unix.PerfBitDisabled}
	attr.Size = uint32(unsafe.Sizeof(attr))
	fd, err = unix.PerfEventOpen(&attr, pid, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	return fd, os.NewSyscallError("perf_event_open", err)
}

// findTracepoint returns what gives the number of one of the kernel's tracepoints, if it can be counted.
func findTracepoint(name string) func() (uint64, error) {
	return sync.OnceValues(func() (uint64, error) {
		text, err := readTraceFile("events/" + name + "/id")
		if err != nil {
			return 0, fmt.Errorf("read tracefs: %w", err)
		}
		id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
		if err == nil {
			// This one stays open, since to close the last would hold up every container's start for a grace period of the kernel's.
			_, err = openTracepoint(id, os.Getpid(), 0)
		}
		return id, err
	})
}

// CheckFaults reports why this machine's kernel cannot count the crashes of apps' processes.
func CheckFaults() error {
	_, err := faultPoint.id()
	return err
}

// mountNowhere returns the root of a new mount that is attached nowhere, and lasts until that is closed.
func mountNowhere(filesystem string, attributes int) (root int, err error) {
	setup, err := unix.Fsopen(filesystem, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(setup) }()
	if err := unix.FsconfigCreate(setup); err != nil {
		return 0, err
	}
	return unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, attributes)
}

// readTraceFile uses a mount of its own, since the machine need not have one.
func readTraceFile(name string) (string, error) {
	root, err := mountNowhere("tracefs", unix.MOUNT_ATTR_RDONLY)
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
