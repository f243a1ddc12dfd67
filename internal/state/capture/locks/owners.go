package locks

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// maxOwners bounds an Owners, and so the time that [Owners.Prune] takes.
const maxOwners = 256

// Owners is the processes that took write locks during some stretch of time. A lock goes with its
// process, so only their fate tells work that was finished from work that was killed. The zero value is empty.
type Owners struct {
	pids    []int
	unknown bool // there may be others
	// parents took a lock that belongs to an open file, and may have left the last descriptor of that to a child.
	parents []int
}

// Add takes a process's ID. Zero stands for any that are not known.
func (o *Owners) Add(pid int) {
	switch {
	case slices.Contains(o.pids, pid):
	case pid == 0 || len(o.pids) == maxOwners:
		o.unknown = true
	default:
		o.pids = append(o.pids, pid)
	}
}

func (o *Owners) addParent(pid int) {
	switch {
	case slices.Contains(o.parents, pid):
	case len(o.parents) == maxOwners:
		o.unknown = true
	default:
		o.parents = append(o.parents, pid)
	}
}

// Merge adds another stretch of time.
func (o *Owners) Merge(other Owners) {
	o.unknown = o.unknown || other.unknown
	for _, pid := range other.pids {
		o.Add(pid)
	}
	for _, pid := range other.parents {
		o.addParent(pid)
	}
}

// Empty reports whether no write lock was taken.
func (o Owners) Empty() bool { return !o.unknown && len(o.pids) == 0 }

// Prune keeps those that are known to live, and reports whether there were others, or a child that may have had a lock has ended. A process
// is seen to exit before it loses its locks. Asking can wait for the mount, so never do it inside a cut.
func (o *Owners) Prune() (lostAny bool) {
	living := slices.DeleteFunc(o.pids, exiting)
	parents := slices.DeleteFunc(o.parents, lostDescendant)
	lostAny = o.unknown || len(living) < len(o.pids) || len(parents) < len(o.parents)
	*o = Owners{pids: living, parents: parents}
	return lostAny
}

func exiting(pid int) bool {
	const flagExiting = 0x4 // the kernel's PF_EXITING
	process, err := procfs.NewProc(pid)
	if err != nil {
		return true
	}
	stat, err := process.Stat()
	return err != nil || stat.Flags&flagExiting != 0
}

// lostDescendant reports whether any descendant of a process may ever have ended. It says no of a process that is gone.
func lostDescendant(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", pid, thread.Name())) // the thread may have ended
		for field := range strings.FieldsSeq(string(children)) {
			if child, _ := strconv.Atoi(field); lostDescendant(child) || exiting(child) {
				return true
			}
		}
	}
	// This comes last, since a child leaves those lists only once it has been counted here.
	const childFaults, ignoredSignals = 8, 30 // among the fields that follow the name
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= ignoredSignals {
		return false
	}
	ignored, _ := strconv.ParseUint(fields[ignoredSignals], 10, 64)
	return fields[childFaults] != "0" || ignored&(1<<(syscall.SIGCHLD-1)) != 0 // One who ignores them is left no count.
}
