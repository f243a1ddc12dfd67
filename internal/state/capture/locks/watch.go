package locks

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ringBytes holds some 600 locks for each CPU between two calls of Taken.
	ringBytes = 64 << 10
	// maxRecordBytes is more than a record takes, with any note of losses before it.
	maxRecordBytes = 512
	// A record has a header, the IDs of a process and a thread, a length, and then the tracepoint's fields.
	pidOffset, sampleOffset = 8, 20

	allProcesses, noGroup = -1, -1
)

// Watch records the fcntl write locks taken on one filesystem. The kernel writes
// each to a ring in shared memory before the app's call returns, which costs
// about a microsecond and wakes nobody. A Watch is not safe for concurrent use.
type Watch struct {
	tracepoint   tracepoint
	major, minor uint32
	cpus         string // that were online before the rings were opened
	rings        []ring // one for each CPU
	plugs        *hotplugs
	plugged      uint64 // their count before the rings were opened
	suspended    int64  // at most for how many nanoseconds the machine had been by then
}

type ring struct {
	memory  []byte
	control *unix.PerfEventMmapPage
	data    []byte
}

// NewWatch watches the filesystem with a device number. It needs a kernel with
// event tracing, and the right to use it.
func NewWatch(major, minor uint32) (*Watch, error) {
	if err := Check(); err != nil {
		return nil, err
	}
	return newWatch(major, minor)
}

func newWatch(major, minor uint32) (*Watch, error) {
	tracepoint, err := findTracepoint()
	if err != nil {
		return nil, err
	}
	const minorBits = 20 // in the kernel's own dev_t
	filter := fmt.Sprintf("s_dev == %d && %s == %d && ret == 0", major<<minorBits|minor, tracepoint.typeField, unix.F_WRLCK)
	w := &Watch{tracepoint: tracepoint, major: major, minor: minor, plugs: machinePlugs()}
	w.plugged = w.plugs.count()
	w.suspended = -clockLead(unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME)
	if w.cpus, err = onlineCPUs(); err != nil {
		return nil, err
	}
	for cpu := 0; ; cpu++ {
		switch r, err := openRing(tracepoint.id, cpu, filter); {
		case err == nil:
			w.rings = append(w.rings, r)
		case errors.Is(err, errNoSuchCPU) && len(w.rings) > 0:
			return w, nil
		case !errors.Is(err, unix.ENODEV): // that CPU is offline
			return nil, errors.Join(fmt.Errorf("trace locks on CPU %d: %w", cpu, err), w.Close())
		}
	}
}

// Check reports why this machine's kernel cannot tell which locks are taken, which it finds out by taking one.
//
// It also makes every later [NewWatch] quick. The kernel takes about 100 ms to switch a tracepoint on, which a new
// primary cannot spare, so this holds it on for the life of the process, with an event that records nothing.
func Check() error { return check() }

var check = sync.OnceValue(func() error {
	tracepoint, err := findTracepoint()
	if err != nil {
		return err
	}
	attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: tracepoint.id, Bits: unix.PerfBitDisabled}
	attr.Size = uint32(unsafe.Sizeof(attr))
	if fd, err := unix.PerfEventOpen(&attr, allProcesses, 0, noGroup, unix.PERF_FLAG_FD_CLOEXEC); err == nil {
		idleEvent.Store(&fd)
	}
	return tryWatch() // which reports any fault
})

func tryWatch() error {
	fd, err := unix.MemfdCreate("lock", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	defer func() { _ = unix.Close(fd) }()
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	w, err := newWatch(unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if err != nil {
		return err
	}
	defer func() { _ = w.Close() }()
	if err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return os.NewSyscallError("take a lock", err)
	}
	if _, by := w.Taken(); !by.shared {
		return errors.New("the kernel did not report a lock that was taken")
	}
	return nil
}

var errNoSuchCPU = errors.New("no such CPU")

func openRing(tracepointID uint64, cpu int, filter string) (ring, error) {
	attr := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_TRACEPOINT, Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})), Config: tracepointID,
		Sample: 1, Sample_type: unix.PERF_SAMPLE_TID | unix.PERF_SAMPLE_RAW,
	}
	fd, err := unix.PerfEventOpen(&attr, allProcesses, cpu, noGroup, unix.PERF_FLAG_FD_CLOEXEC)
	if errors.Is(err, unix.EINVAL) {
		return ring{}, errNoSuchCPU
	} else if err != nil {
		return ring{}, os.NewSyscallError("perf_event_open", err)
	}
	defer func() { _ = unix.Close(fd) }() // the mapping keeps the event
	cFilter := append([]byte(filter), 0)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.PERF_EVENT_IOC_SET_FILTER, uintptr(unsafe.Pointer(&cFilter[0]))); errno != 0 {
		return ring{}, os.NewSyscallError("set the filter", errno)
	}
	page := os.Getpagesize()
	memory, err := unix.Mmap(fd, 0, page+ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return ring{}, os.NewSyscallError("mmap", err)
	}
	return ring{memory, (*unix.PerfEventMmapPage)(unsafe.Pointer(&memory[0])), memory[page:]}, nil
}

// Taken returns the write locks granted since the last call, and to whom. A nil or closed
// Watch, or one that may have missed some, returns [Everything], and owners that are not all known.
func (w *Watch) Taken() (taken History, by Owners) {
	if w == nil || w.rings == nil {
		return Everything(), Owners{unknown: true}
	}
	var record [maxRecordBytes]byte
	for _, r := range w.rings {
		head, tail := atomic.LoadUint64(&r.control.Data_head), atomic.LoadUint64(&r.control.Data_tail)
		for at := tail; at < head && !by.unknown; {
			wrapped := copy(record[:], r.data[at%ringBytes:])
			copy(record[wrapped:], r.data)
			if binary.NativeEndian.Uint32(record[:]) != unix.PERF_RECORD_SAMPLE {
				by.unknown = true
			}
			taken.add(w.tracepoint.parse(record[sampleOffset:]))
			pid := int(binary.NativeEndian.Uint32(record[pidOffset:]))
			if by.Add(pid); w.tracepoint.ofOpenFile(record[sampleOffset:]) {
				by.shared = true
			}
			at += uint64(binary.NativeEndian.Uint16(record[6:]))
		}
		atomic.StoreUint64(&r.control.Data_tail, head)
		// The kernel tells of a loss only with the next record, which may be too late.
		if atomic.LoadUint64(&r.control.Data_head)-tail > ringBytes-maxRecordBytes {
			by.unknown = true
		}
	}
	if by.unknown = !w.coversAll() || by.unknown; by.unknown {
		taken = Everything()
	}
	return taken, by
}

// Close stops watching.
func (w *Watch) Close() (err error) {
	for _, r := range w.rings {
		err = errors.Join(err, unix.Munmap(r.memory))
	}
	w.rings = nil
	return err
}
