package container

// The kernel counts the exits in each container's control group, with a small program. It counts each before the
// process's files are closed. A [counter] would not do: before Linux 6.16 a process loses those before that tracepoint.

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

const (
	exitPoint = "sched/sched_process_exit"
	// maxGroupCounts bounds the control groups in a table of counts.
	maxGroupCounts = 1 << 16
)

func newGroupCounts() (*ebpf.Map, error) {
	return ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.Hash, Flags: unix.BPF_F_NO_PREALLOC, KeySize: 8, ValueSize: 8, MaxEntries: maxGroupCounts,
	})
}

// exitCounts returns the table of counts, by control group, once it has been seen to count a child's exit.
// The kernel counts only for the groups that are in it, and for as long as this process lives.
var exitCounts = sync.OnceValues(func() (*ebpf.Map, error) {
	own, err := cgroup.OwnID()
	if err != nil {
		return nil, err
	}
	counts, err := newGroupCounts()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(attachExitProgram(counts), tryExitCount(counts, own)); err != nil {
		return nil, errors.Join(err, counts.Close())
	}
	return counts, nil
})

func attachExitProgram(counts *ebpf.Map) error {
	format, err := readTraceFile("events/" + exitPoint + "/format")
	if err != nil {
		return fmt.Errorf("read tracefs: %w", err)
	}
	const key, lastThreadArgument = -8, 8
	var skipThreads asm.Instructions
	if strings.Contains(format, "group_dead") { // Before Linux 6.16 a thread's exit cannot be left out.
		skipThreads = asm.Instructions{
			asm.LoadMem(asm.R0, asm.R6, lastThreadArgument, asm.DWord), asm.JEq.Imm(asm.R0, 0, "end"),
		}
	}
	keeper, err := mountNowhere("bpf", 0)
	if err != nil {
		return fmt.Errorf("mount a filesystem for programs: %w", err)
	}
	return program{exitPoint, false, func(loadField) []asm.Instructions {
		return []asm.Instructions{skipThreads, {
			asm.FnGetCurrentCgroupId.Call(), asm.StoreMem(asm.RFP, key, asm.R0, asm.DWord),
			asm.LoadMapPtr(asm.R1, counts.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, key),
			asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"),
			asm.Mov.Imm(asm.R1, 1), asm.StoreXAdd(asm.R0, asm.R1, asm.DWord),
		}}
	}}.attach(keeper, nil)
}

func tryExitCount(counts *ebpf.Map, own uint64) error {
	var n uint64
	if err := errors.Join(counts.Put(own, n), runKilledChild(), counts.Lookup(own, &n), counts.Delete(own)); err != nil {
		return err
	}
	if n == 0 {
		return errors.New("the kernel did not count a child's exit")
	}
	return nil
}

// CheckExits reports why this machine's kernel cannot count the exits of apps' processes.
func CheckExits() error {
	_, err := exitCounts()
	return err
}

// groupCount is one container's entry in a table of counts, such as [exitCounts].
type groupCount struct {
	mu     sync.Mutex
	counts *ebpf.Map // nil if nothing is being counted
	cgroup uint64
	last   uint64
}

// follow begins to count for a group in which nothing has run yet. A later first process is in the same group.
func (e *groupCount) follow(counts *ebpf.Map, group cgroup.Group) {
	id, ok := group.ID()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.counts == nil && ok && counts.Put(id, e.last) == nil {
		e.counts, e.cgroup = counts, id
	}
}

func (e *groupCount) followExits(group cgroup.Group) {
	if counts, err := exitCounts(); err == nil {
		e.follow(counts, group)
	}
}

func (e *groupCount) count() (n uint64, counting bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	counting = e.counts != nil && e.counts.Lookup(e.cgroup, &e.last) == nil
	return e.last, counting
}

func (e *groupCount) close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.counts != nil {
		_ = e.counts.Delete(e.cgroup) // it fails only if there is no such entry
		e.counts = nil
	}
}

// Exits returns how many processes of the app and its sidecars have begun to exit, and whether all were counted.
func (c *Container) Exits() (total uint64, counted bool) {
	counted = true
	for _, each := range c.all() {
		n, counting := each.exits.count()
		total, counted = total+n, counted && counting
	}
	return total, counted
}
