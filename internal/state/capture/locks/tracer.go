package locks

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

const (
	// maxDevices bounds the minor number of a watched mount's device. The kernel gives out the lowest that is free.
	maxDevices = 1 << 16
	// maxWaiting is how many locks of one mount can wait to be read. The ring has room for ten such mounts.
	maxWaiting, ringBytes = 4096, 2 << 20
)

// tracer is the programs that record locks, with the one ring that they write to. No other program can keep an event
// from one on a raw tracepoint, and it runs on every CPU that the machine will ever have.
type tracer struct {
	programs []*ebpf.Program
	attached []link.Link
	holders  *ebpf.Map // see directories.go
	accounts []account // by device, in the kernel's memory

	mu      sync.Mutex
	ring    *ringbuf.Reader
	sample  ringbuf.Record
	watches map[uint32]*Watch
}

// machineTracer serves all of the process's mounts, for as long as that lives.
var machineTracer = sync.OnceValues(func() (*tracer, error) {
	t, err := newTracer(tracepoint)
	if err != nil {
		return nil, err
	}
	return t, t.try()
})

// Check reports why this machine's kernel cannot tell which locks are taken, which it finds out by taking one.
// It also makes every later [NewWatch] quick.
func Check() error {
	_, err := machineTracer()
	return err
}

func newTracer(tracepoint string) (*tracer, error) {
	l, err := readLayout()
	if err != nil {
		return nil, err
	}
	namespace, err := ownPidNamespace()
	if err != nil {
		return nil, err
	}
	const accountBytes = uint32(unsafe.Sizeof(account{}))
	accounts, err := ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, Flags: unix.BPF_F_MMAPABLE, KeySize: 4, ValueSize: accountBytes, MaxEntries: maxDevices,
	})
	if err != nil {
		return nil, fmt.Errorf("make the table of devices: %w", err)
	}
	defer func() { _ = accounts.Close() }() // the program and the mapping keep it
	ring, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.RingBuf, MaxEntries: ringBytes})
	if err != nil {
		return nil, fmt.Errorf("make a ring: %w", err)
	}
	// After a failure, the library closes whatever is collected as garbage.
	t := &tracer{watches: map[uint32]*Watch{}}
	t.holders, err = ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Hash, KeySize: uint32(unsafe.Sizeof(holder{})), ValueSize: 1, MaxEntries: maxHolders,
	})
	if err != nil {
		return nil, fmt.Errorf("make the table of locked directories: %w", err)
	}
	ofFlocks := slices.Concat(l.keepHolders(accounts, t.holders), l.program(accounts, ring, namespace))
	err = errors.Join(t.attach(tracepoint, l.program(accounts, ring, namespace)), t.attach(flockTracepoint, ofFlocks))
	if err != nil {
		return nil, err
	}
	t.ring, err = ringbuf.NewReader(ring)
	if err != nil {
		return nil, fmt.Errorf("read the ring: %w", err)
	}
	t.ring.SetDeadline(time.Now()) // The program wakes nobody, and only what is there is ever read.
	const tableBytes = int(maxDevices * accountBytes)
	shared, err := unix.Mmap(accounts.FD(), 0, tableBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	t.accounts = unsafe.Slice((*account)(unsafe.Pointer(&shared[0])), maxDevices)
	return t, nil
}

func (t *tracer) attach(tracepoint string, instructions code) error {
	program, err := bpf.Load("locks", instructions)
	if err != nil {
		return err
	}
	attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: tracepoint, Program: program})
	if err != nil {
		return fmt.Errorf("attach a program to %s: %w", tracepoint, err)
	}
	t.programs, t.attached = append(t.programs, program), append(t.attached, attached)
	return nil
}

// try takes a lock, and looks for its record.
func (t *tracer) try() error {
	fd, err := unix.MemfdCreate("lock", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	defer func() { _ = unix.Close(fd) }()
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	w, err := t.watch(unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if err != nil {
		return err
	}
	defer w.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: 7, Len: 1}
	if err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &lock); err != nil {
		return os.NewSyscallError("take a lock", err)
	}
	// Other processes may be locking such files too.
	taken, by := w.Taken()
	isOwn := by.shared && slices.Contains(by.pids, os.Getpid())
	if !taken.Overlaps(Lock{Inode: stat.Ino, Start: 7, End: 7}) || !isOwn && !by.unknown {
		return errors.New("the kernel did not report a lock that was taken")
	}
	return nil
}

// drain gives each watch the records that are in the ring by now. The caller holds mu.
func (t *tracer) drain() error {
	const recordBytes = unix.BPF_RINGBUF_HDR_SZ + int(unsafe.Sizeof(record{}))
	for range t.ring.AvailableBytes() / recordBytes {
		if err := t.ring.ReadInto(&t.sample); err != nil {
			return err
		}
		r := (*record)(unsafe.Pointer(&t.sample.RawSample[0]))
		atomic.AddInt32(&t.accounts[r.device].room, 1)
		if w := t.watches[r.device]; w != nil {
			w.add(r)
		}
	}
	return nil
}
