// Package dirtied tells which of many files have been written to or locked, at a cost that does not depend on
// their number.
//
// One program for each [Event] serves the whole process. It runs while any [Watch] is open, and raises a flag in
// shared memory. So nothing can overflow. Files may share a flag, and one is then reported for the other's sake.
//
// The package starts no goroutines.
package dirtied

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

type tracer struct {
	event   Event
	program *ebpf.Program
	board   *board // in the kernel's memory

	// attaching is held for the milliseconds that the kernel can take over that.
	attaching sync.Mutex
	attached  link.Link
	watches   int

	mu     sync.Mutex
	byFlag map[uint32][]watched
	skips  uint64
}

type watched struct {
	watch *Watch
	inode uint64
}

var machineTracers = map[Event]func() (*tracer, error){Written: tracerOnce(Written), Locked: tracerOnce(Locked)}

func tracerOnce(event Event) func() (*tracer, error) {
	return sync.OnceValues(func() (*tracer, error) {
		t, err := newTracer()
		if err != nil {
			return nil, err
		}
		t.event = event
		return t, t.try()
	})
}

func newTracer() (*tracer, error) {
	const boardBytes = unsafe.Sizeof(board{})
	shared, err := ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Array, Flags: unix.BPF_F_MMAPABLE, KeySize: 4, ValueSize: uint32(boardBytes), MaxEntries: 1,
	})
	if err != nil {
		return nil, fmt.Errorf("make the flags: %w", err)
	}
	defer func() { _ = shared.Close() }() // The program and the mapping keep it.
	instructions, err := program(shared)
	if err != nil {
		return nil, err
	}
	loaded, err := bpf.Load("dirtied", instructions)
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(shared.FD(), 0, int(boardBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), loaded.Close())
	}
	return &tracer{program: loaded, board: (*board)(unsafe.Pointer(&memory[0])), byFlag: map[uint32][]watched{}}, nil
}

// try changes the times of a pipe and locks it, and looks for its report.
func (t *tracer) try() error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("pipe", err)
	}
	defer func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }()
	fd := pipe[0]
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	w, err := t.watch(unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if err != nil {
		return err
	}
	defer w.Close()
	w.Add(stat.Ino)
	if err := unix.Futimes(fd, nil); err != nil {
		return os.NewSyscallError("futimes", err)
	}
	if err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	if len(w.Take()) == 0 {
		return errors.New("the kernel did not report a file that was changed")
	}
	return nil
}

// Watch has some files of one filesystem. It is safe for concurrent use.
type Watch struct {
	tracer  *tracer
	device  uint32
	dirtied []uint64 // The tracer's mu guards it.
}

// NewWatch needs a kernel with BPF and BTF, and the right to use them. The first call takes a fraction of a second.
func NewWatch(event Event, major, minor uint32) (*Watch, error) {
	t, err := machineTracers[event]()
	if err != nil {
		return nil, err
	}
	return t.watch(major, minor)
}

func (t *tracer) watch(major, minor uint32) (*Watch, error) {
	if major != 0 {
		return nil, fmt.Errorf("the files on device %d:%d cannot be watched", major, minor)
	}
	t.attaching.Lock()
	defer t.attaching.Unlock()
	if t.watches == 0 {
		attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: string(t.event), Program: t.program})
		if err != nil {
			return nil, fmt.Errorf("attach a program to %s: %w", t.event, err)
		}
		t.attached = attached
	}
	t.watches++
	return &Watch{tracer: t, device: minor}, nil
}

// Add watches a file until [Watch.Take] has returned it, or it is removed.
func (w *Watch) Add(inode uint64) {
	t, flag := w.tracer, flagOf(w.device, inode)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byFlag[flag] = append(t.byFlag[flag], watched{w, inode})
}

// Remove undoes [Watch.Add]. The next [Watch.Take] may still return the file.
func (w *Watch) Remove(inode uint64) {
	w.tracer.mu.Lock()
	defer w.tracer.mu.Unlock()
	w.tracer.remove(flagOf(w.device, inode), func(f watched) bool { return f == watched{w, inode} })
}

// Take returns at least the files that have had the event between their Add and this call.
func (w *Watch) Take() (inodes []uint64) {
	t := w.tracer
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.board.summary {
		for j := range lower(&t.board.summary[i]) {
			word := uint32(i)*wordBits + j
			for k := range lower(&t.board.flags[word]) {
				t.report(word*wordBits + k)
			}
		}
	}
	if skips, err := bpf.Skips(t.program); err != nil || skips != t.skips {
		t.skips = skips
		for flag := range t.byFlag {
			t.report(flag)
		}
	}
	inodes, w.dirtied = w.dirtied, nil
	return inodes
}

// Close ends the watch. It must be called once.
func (w *Watch) Close() {
	t := w.tracer
	t.mu.Lock()
	for flag := range t.byFlag {
		t.remove(flag, func(f watched) bool { return f.watch == w })
	}
	t.mu.Unlock()
	t.attaching.Lock()
	defer t.attaching.Unlock()
	t.watches--
	if t.watches == 0 {
		_ = t.attached.Close() // If the program stayed, it would only raise flags.
	}
}

// The caller of report and remove holds mu.
func (t *tracer) report(flag uint32) {
	for _, f := range t.byFlag[flag] {
		f.watch.dirtied = append(f.watch.dirtied, f.inode)
	}
	delete(t.byFlag, flag)
}

func (t *tracer) remove(flag uint32, which func(watched) bool) {
	t.byFlag[flag] = slices.DeleteFunc(t.byFlag[flag], which)
	if len(t.byFlag[flag]) == 0 {
		delete(t.byFlag, flag)
	}
}

// lower clears a word, and yields the bits that were set.
func lower(word *uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if atomic.LoadUint64(word) == 0 {
			return
		}
		for set := atomic.SwapUint64(word, 0); set != 0 && yield(uint32(bits.TrailingZeros64(set))); {
			set &= set - 1
		}
	}
}
