package capture

import (
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/state/capture/dirtied"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// An app may keep read locks on thousands of idle files. So among many, a pass lists only the files whose locks may
// have changed since they were last listed. The kernel reports a change before its call returns. So a lock that is not
// reported by the time of the listing has had no work done under it at the pass's instant. A write lock of which the
// tracer of locks has told is looked for in any case, since the pass will hear no more of it.

// relisting is part of a [lockState].
type relisting struct {
	watch    atomic.Pointer[dirtied.Watch]
	watching bool
	// watched has the files that have been listed since they were added to the watch.
	watched map[uint64]bool
	// taken has the write locks since the last pass.
	taken locks.History
}

// keepIdleLocks comes just before a pass that the flusher is sure to make if there are many files.
// The caller holds flushMu.
func (m *Mount) keepIdleLocks(filesChanged bool) {
	r := &m.locks.relisting
	taken, takenAreKnown := r.taken.Files()
	r.taken = locks.History{}
	hasMany := m.fs.opts.Locks && !m.fs.opts.Follow && len(m.tracked) > maxGlancedFiles
	if hasMany && !r.watching {
		r.watching = true
		go m.keepWatch(dirtied.Locked, &r.watch)
	}
	watch := r.watch.Load()
	if watch == nil {
		return
	} else if !hasMany {
		r.watchOnly(watch, nil)
		return
	}
	var stale []uint64
	for _, inode := range watch.Take() {
		if r.watched[inode] {
			watch.Remove(inode) // It may have been removed and added since it was reported.
			watch.Add(inode)
			stale = append(stale, inode)
		}
	}
	if filesChanged || len(r.watched) == 0 {
		tracked := make(map[uint64]bool, len(m.tracked))
		for _, f := range m.tracked {
			tracked[f.Node] = true
		}
		stale = append(stale, r.watchOnly(watch, tracked)...)
	}
	if takenAreKnown {
		m.link.KeepLocks(append(stale, taken...))
	}
}

// watchOnly returns the files that are new to the watch.
func (r *relisting) watchOnly(watch *dirtied.Watch, files map[uint64]bool) (added []uint64) {
	for inode := range r.watched {
		if !files[inode] {
			watch.Remove(inode)
		}
	}
	for inode := range files {
		if !r.watched[inode] {
			watch.Add(inode)
			added = append(added, inode)
		}
	}
	r.watched = files
	return added
}
