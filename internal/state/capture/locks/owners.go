package locks

import (
	"slices"

	"github.com/driftwell/driftwell/internal/procstat"
)

// maxOwners bounds an Owners, and so the time that [Owners.Prune] takes.
const maxOwners = 256

// Owners is the processes that took write locks during some stretch of time. A lock goes with its
// process, so only their fate tells work that was finished from work that was killed. The zero value is empty.
type Owners struct {
	pids    []int
	unknown bool // there may be others
	shared  bool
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

// AddShared is Add for a lock that belongs to an open file. Any process may have inherited that, or been sent it.
func (o *Owners) AddShared(pid int) {
	o.Add(pid)
	o.shared = true
}

// Shared reports whether the end of any process at all may have been the end of a lock.
func (o Owners) Shared() bool { return o.shared }

// Merge adds another stretch of time.
func (o *Owners) Merge(other Owners) {
	o.unknown, o.shared = o.unknown || other.unknown, o.shared || other.shared
	for _, pid := range other.pids {
		o.Add(pid)
	}
}

// Empty reports whether no write lock was taken.
func (o Owners) Empty() bool { return !o.unknown && len(o.pids) == 0 }

// Prune keeps those that are known to live, and reports whether there were others. A process
// is seen to exit before it loses its locks. Asking can wait for the mount, so never do it inside a cut.
func (o *Owners) Prune() (lostAny bool) {
	living := slices.DeleteFunc(o.pids, procstat.Exiting)
	lostAny = o.unknown || len(living) < len(o.pids)
	o.pids, o.unknown = living, false
	return lostAny
}
