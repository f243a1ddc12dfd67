// Package locks keeps the fcntl and flock locks of one mount in user space, so
// that a cut can say which of them the primary's app holds, and a live reader's
// mount can hold them in that app's name.
//
// A [Table] follows the kernel's rules, but does not detect deadlocks (EDEADLK).
// The package starts no goroutines and never blocks.
package locks

import (
	"slices"
	"sync"
	"syscall"
)

// maxLocks bounds a table. Past it, locking fails with ENOLCK.
const maxLocks = 1 << 14

// Holder says whose a lock is.
type Holder struct {
	Owner  uint64 // the kernel's name for a process, or for an open file description
	Handle uint64 // the open file that the lock was taken through
	PID    uint32
}

// Holding is a lock with its holder. One held by proxy has the zero Holder.
type Holding struct {
	Lock
	Holder
}

// Table is the locks of one mount. The zero value is empty, and it is safe for
// concurrent use.
type Table struct {
	mu      sync.Mutex
	files   map[uint64][]Holding
	count   int
	proxies []Lock
	taken   History
	freed   chan struct{} // closed when a lock goes; nil while nobody waits
}

// Conflict returns a lock of somebody else's that keeps want from being granted.
func (t *Table) Conflict(want Holding) (Holding, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.conflict(want)
}

func (t *Table) conflict(want Holding) (Holding, bool) {
	for _, h := range t.files[want.Inode] {
		if h.Owner != want.Owner && h.overlaps(want.Lock) && (h.Write || want.Write) {
			return h, true
		}
	}
	for _, l := range t.proxies {
		if l.overlaps(want.Lock) && (l.Write || want.Write) {
			return Holding{Lock: l}, true
		}
	}
	return Holding{}, false
}

// Acquire grants want, in place of what its owner holds of that range. If a lock
// is in the way it returns EAGAIN, and a channel that is closed when it is worth
// trying again.
func (t *Table) Acquire(want Holding) (retry <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count >= maxLocks-1 {
		return nil, syscall.ENOLCK
	}
	_, blocked := t.conflict(want)
	if !blocked || want.Flock { // flock(2) gives up the old lock even if it must wait
		t.carve(want)
	}
	if blocked {
		if t.freed == nil {
			t.freed = make(chan struct{})
		}
		return t.freed, syscall.EAGAIN
	}
	t.store(want.Inode, append(t.files[want.Inode], want))
	if want.Write {
		t.taken.add(want.Lock)
	}
	return nil, nil
}

// Release drops what the owner holds of a range.
func (t *Table) Release(r Holding) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	splits := func(h Holding) bool { return h.Owner == r.Owner && h.Start < r.Start && r.End < h.End }
	if t.count >= maxLocks && slices.ContainsFunc(t.files[r.Inode], splits) {
		return syscall.ENOLCK
	}
	t.carve(r)
	return nil
}

// carve removes a range from its owner's locks, which adds at most one lock.
func (t *Table) carve(r Holding) {
	var ends []Holding
	kept := slices.DeleteFunc(t.files[r.Inode], func(h Holding) bool {
		if h.Owner != r.Owner || !h.overlaps(r.Lock) {
			return false
		}
		if left := h; h.Start < r.Start {
			left.End = r.Start - 1
			ends = append(ends, left)
		}
		if right := h; r.End < h.End {
			right.Start = r.End + 1
			ends = append(ends, right)
		}
		t.wake()
		return true
	})
	t.store(r.Inode, append(kept, ends...))
}

// ReleaseHandle drops the locks that end with an open file description.
func (t *Table) ReleaseHandle(inode, handle uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.count
	t.store(inode, slices.DeleteFunc(t.files[inode], func(h Holding) bool { return h.Handle == handle }))
	if t.count < before {
		t.wake()
	}
}

func (t *Table) store(inode uint64, locks []Holding) {
	t.count += len(locks) - len(t.files[inode])
	if len(locks) == 0 {
		delete(t.files, inode)
		return
	}
	if t.files == nil {
		t.files = make(map[uint64][]Holding)
	}
	t.files[inode] = locks
}

func (t *Table) wake() {
	if t.freed != nil {
		close(t.freed)
		t.freed = nil
	}
}

// SetProxies replaces the locks that are held for an app on another machine.
func (t *Table) SetProxies(locks []Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.proxies = locks
	t.wake()
}

// Held returns the local app's locks, sorted and merged.
func (t *Table) Held() []Lock {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held()
}

func (t *Table) held() []Lock {
	locks := make([]Lock, 0, t.count)
	for _, file := range t.files {
		for _, h := range file {
			locks = append(locks, h.Lock)
		}
	}
	return merged(locks)
}

// Report returns the local app's locks, and the write locks that it has taken
// since the last call.
func (t *Table) Report() Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := Report{Held: t.held(), Taken: t.taken}
	t.taken = History{}
	return r
}
