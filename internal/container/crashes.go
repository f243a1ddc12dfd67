package container

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// maxWatched bounds the descriptors, and the time that a look takes.
const maxWatched = 64

// crashes watches processes that are not the node's children, and counts those that die of a fault.
// It stands in for a [counter] where the kernel offers none.
type crashes struct {
	mu sync.Mutex
	// watched has a descriptor for each process's ID, by which its status outlives it.
	watched map[int]int
	// dying have been counted, and are still in the control group.
	dying  []int
	count  uint64
	closed bool
}

// Crashes returns how many processes have died of a fault such as SIGSEGV. It counts each before its connections close.
// Without the kernel's tracepoints it counts only some that were alive at an earlier call, and
// before Linux 6.15 then misses one whose parent has already waited for it.
func (c *Container) Crashes() (total uint64) {
	counted := true
	for _, each := range c.all() {
		n, counting := each.faults.count()
		total, counted = total+n, counted && counting
	}
	if !counted {
		total += c.crashes.look(c.cgroup.Pids)
	}
	return total
}

// look lists the processes under its lock, since an older list could bring back one that has been counted.
func (w *crashes) look(list func() ([]int, error)) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watched == nil {
		w.watched = map[int]int{}
	}
	pids, err := list() // Without them, those that are known are still watched.
	w.dying = slices.DeleteFunc(w.dying, func(pid int) bool { return err == nil && !slices.Contains(pids, pid) })
	for _, pid := range pids {
		if _, known := w.watched[pid]; !known && !w.closed && len(w.watched) < maxWatched && !slices.Contains(w.dying, pid) {
			if fd, err := unix.PidfdOpen(pid, 0); err == nil {
				w.watched[pid] = fd
			}
		}
	}
	for pid, fd := range w.watched {
		status, gone := exitStatus(pid, fd)
		if slices.Contains(faultSignals, status.Signal()) {
			w.count, w.dying = w.count+1, append(w.dying, pid)
		} else if !gone {
			continue
		}
		_ = unix.Close(fd)
		delete(w.watched, pid)
	}
	return w.count
}

// exitStatus returns zero for a process that has not begun to exit. It is gone once its parent has waited for it.
func exitStatus(pid, fd int) (status unix.WaitStatus, gone bool) {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(fd, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return unix.WaitStatus(info.Exit_code), true
	}
	const exitCodeField = 52 - 3 // counted from the one after the name
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if err != nil || len(fields) <= exitCodeField {
		return 0, true
	}
	code, _ := strconv.ParseUint(string(fields[exitCodeField]), 10, 32)
	return unix.WaitStatus(code), false
}

func (w *crashes) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, fd := range w.watched {
		_ = unix.Close(fd)
	}
	w.watched, w.closed = nil, true
}
