package writelog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

const (
	// maxDevices bounds the minor number of a watched mount's device. The kernel gives out the lowest that is free.
	maxDevices = 1 << 16
	maxLogs    = 4096
)

func ringSpec() *ebpf.MapSpec { return &ebpf.MapSpec{Type: ebpf.RingBuf, MaxEntries: ringBytes} }

// Programs are the programs, which serve all of a node's mounts. It is safe for concurrent use.
type Programs struct {
	layout layout
	rings  *ebpf.Map // by device

	onWrite, onFault, onLock, peeker, looker *ebpf.Program
	// pagesAt is what [Programs.locatePages] has found.
	pagesAt uint64
	// counters has, for each device, the records that found its ring full. The counts of faults and locks follow.
	counters []atomic.Uint64
	owned    resources

	// window is what the looker has last copied.
	windowMu sync.Mutex
	window   []byte

	mu sync.Mutex
	// logs says whose ring each device has. A device's number can pass to a new mount before the old log is closed.
	logs map[uint32]*Log
	// links attach the programs, while there is any log.
	links resources
}

// Load loads the programs, which run only while some [Log] is open.
// The error is [errors.ErrUnsupported] on a kernel that is too old.
func Load() (_ *Programs, err error) {
	var a assembler
	a.layout, err = readLayout()
	if err != nil {
		return nil, err
	}
	p := &Programs{layout: a.layout, logs: map[uint32]*Log{}}
	defer p.owned.closeIfFailed(&err)
	a.rings, err = ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.HashOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: maxLogs, InnerMap: ringSpec(),
	})
	if err != nil {
		return nil, fmt.Errorf("make the table of rings: %w", err)
	}
	p.rings, p.owned = a.rings, append(p.owned, a.rings)
	const counters = firstLockCounter + lockCounters
	a.counters, err = ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, Flags: unix.BPF_F_MMAPABLE, KeySize: 4, ValueSize: 8, MaxEntries: counters,
	})
	if err != nil {
		return nil, fmt.Errorf("make the table of counters: %w", err)
	}
	p.owned = append(p.owned, a.counters)
	memory, err := p.owned.mmap(a.counters, 0, 8*counters, unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	p.counters = unsafe.Slice(counterAt(memory), counters)
	if err := p.loadReaders(); err != nil {
		return nil, err
	}
	a.pagesAt = p.pagesAt
	p.onLock, err = p.load("writelog_lock", a.lockProgram())
	if err != nil {
		return nil, err
	}
	p.onWrite, err = p.load("writelog_write", a.writeProgram())
	if err != nil {
		return nil, err
	}
	p.onFault, err = p.load("writelog_fault", a.faultProgram())
	if err != nil {
		return nil, err
	}
	return p, nil
}

// loadReaders loads the programs by which this process reads the kernel's memory.
func (p *Programs) loadReaders() error {
	window, err := ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, Flags: unix.BPF_F_MMAPABLE, KeySize: 4, ValueSize: pageBytes, MaxEntries: 1,
	})
	if err != nil {
		return fmt.Errorf("make the window: %w", err)
	}
	p.owned = append(p.owned, window)
	p.window, err = p.owned.mmap(window, 0, pageBytes, unix.PROT_READ)
	if err == nil {
		p.looker, err = p.load("writelog_look", lookProgram(window))
	}
	if err == nil {
		p.peeker, err = p.load("writelog_peek", peekProgram())
	}
	if err == nil {
		p.pagesAt, err = p.locatePages()
	}
	return err
}

func (p *Programs) load(name string, instructions code) (*ebpf.Program, error) {
	program, err := bpf.Load(name, instructions)
	if err != nil {
		return nil, err
	}
	p.owned = append(p.owned, program)
	return program, nil
}

// attach has the programs run, unless they do already. The caller holds mu.
func (p *Programs) attach() (err error) {
	if p.links != nil {
		return nil
	}
	var links resources
	defer links.closeIfFailed(&err)
	for tracepoint, program := range map[string]*ebpf.Program{
		"iomap_iter": p.onWrite, "mm_filemap_fault": p.onFault, "mm_filemap_map_pages": p.onFault,
		"posix_lock_inode": p.onLock,
	} {
		attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: tracepoint, Program: program})
		if err != nil {
			return fmt.Errorf("attach a program to %s: %w", tracepoint, err)
		}
		links = append(links, attached)
	}
	p.links = links
	return nil
}

// detachIfUnused spares the machine the programs. The caller holds mu.
func (p *Programs) detachIfUnused() (err error) {
	if len(p.logs) == 0 {
		err, p.links = p.links.close(), nil
	}
	return err
}

func (p *Programs) skips() (uint64, error) { return bpf.Skips(p.onWrite, p.onFault) }

// Close unloads the programs. Every [Log] must have been closed.
func (p *Programs) Close() error { return p.owned.close() }

// resources are what has to be closed.
type resources []io.Closer

type mapping []byte

func (m mapping) Close() error { return unix.Munmap(m) }

func (r *resources) mmap(of *ebpf.Map, offset, bytes, protection int) ([]byte, error) {
	memory, err := unix.Mmap(of.FD(), int64(offset), bytes, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	*r = append(*r, mapping(memory))
	return memory, nil
}

func (r *resources) close() (err error) {
	for _, each := range *r {
		err = errors.Join(err, each.Close())
	}
	return err
}

func (r *resources) closeIfFailed(err *error) {
	if *err != nil {
		*err = errors.Join(*err, r.close())
	}
}

func counterAt(memory []byte) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&memory[0])) }
