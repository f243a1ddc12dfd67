package locks

import (
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/notify"
)

// Table is the flock locks of one mount. Each belongs to an open file, named by
// its handle, which bounds their number. The zero value is empty, and it is safe
// for concurrent use.
type Table struct {
	mu      sync.Mutex
	files   map[uint64]map[uint64]bool // by inode and handle; true for a write lock
	proxies []Lock
	taken   History
	owners  Owners        // of taken
	freed   notify.Signal // when a lock goes
}

func wholeFile(inode uint64, write bool) Lock {
	return Lock{Inode: inode, End: EndOfFile, Write: write, Flock: true}
}

// Acquire locks a file, and returns nil if it could, or else a channel that is closed when it
// is worth trying again. As in the kernel, a handle's old lock is gone even if it could not.
func (t *Table) Acquire(inode, handle uint64, pid int, write bool) (retry <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.release(inode, handle)
	for _, otherWrites := range t.files[inode] {
		if write || otherWrites {
			return t.freed.Wait()
		}
	}
	if write && slices.Contains(t.proxies, wholeFile(inode, false)) {
		return t.freed.Wait()
	}
	if t.files == nil {
		t.files = make(map[uint64]map[uint64]bool)
	}
	if t.files[inode] == nil {
		t.files[inode] = make(map[uint64]bool)
	}
	t.files[inode][handle] = write
	if write {
		t.taken.add(wholeFile(inode, true))
		t.owners.AddShared(pid)
	}
	return nil
}

// Release drops a handle's lock, if it has one.
func (t *Table) Release(inode, handle uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.release(inode, handle)
}

func (t *Table) release(inode, handle uint64) {
	if _, held := t.files[inode][handle]; !held {
		return
	}
	delete(t.files[inode], handle)
	if len(t.files[inode]) == 0 {
		delete(t.files, inode)
	}
	t.freed.Broadcast()
}

// SetProxies replaces the read locks that are held for an app on another machine.
func (t *Table) SetProxies(held []Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.proxies = held
	t.freed.Broadcast()
}

// Held returns the local app's locks.
func (t *Table) Held() (held []Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for inode, handles := range t.files {
		for _, write := range handles {
			held = append(held, wholeFile(inode, write))
		}
	}
	return held
}

// Taken returns the write locks granted since the last call, and to whom.
func (t *Table) Taken() (taken History, by Owners) {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken, by = t.taken, t.owners
	t.taken, t.owners = History{}, Owners{}
	return taken, by
}
