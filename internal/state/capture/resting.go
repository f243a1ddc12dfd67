package capture

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/dirtied"
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// An app may keep thousands of files open for writing, and write to few. So a file that is left alone rests: passes
// treat it as closed, until the kernel reports that it is dirty. The proof of the package comment holds, because a file
// that still rests when a pass lists the files was clean at that pass's instant.
//
//   - It was watched before the last pass that flushed it began. So whatever has made it dirty since has been reported.
//   - A write or a store is reported before it changes a byte, since it first moves the file's times. The kernel leaves
//     that out within one tick of the last change, so a file rests only once it has been watched for longer.
//
// See journal/idle-files.md.

const (
	// A mount begins to watch its files once a pass has had to visit manyFiles. So many may also stay logged, however
	// idle they are. A logged file has to be flushed before it can rest, which is dear after a burst.
	manyFiles = 32
	// restAfter is three ticks of the slowest clock that Linux gives files.
	restAfter = 30 * time.Millisecond
)

// rest is what a node remembers for the sake of resting.
type rest struct {
	watchedAt time.Time // zero unless it is watched
	resting   bool
	// writtenThrough keeps its place in [nodeTable.writtenThrough] while it rests.
	writtenThrough bool
}

// watchFiles begins the watch, which a mount does at most once. Without one, passes visit every file.
func (m *Mount) watchFiles() { m.keepWatch(dirtied.Written, &m.fs.nodes.watch) }

// keepWatch returns when the mount closes.
func (m *Mount) keepWatch(event dirtied.Event, in *atomic.Pointer[dirtied.Watch]) {
	var root unix.Statx_t
	var watch *dirtied.Watch
	err := unix.Statx(unix.AT_FDCWD, m.dir, unix.AT_STATX_DONT_SYNC, 0, &root) // asks the server nothing
	if m.fs.err() != nil {
		return // The directory may be another mount's by now.
	} else if err == nil {
		watch, err = dirtied.NewWatch(event, root.Dev_major, root.Dev_minor)
	}
	if err != nil {
		m.fs.opts.Logger.Warn("idle files cannot be told from others, so each cut visits them all", "error", err)
		return
	}
	in.Store(watch)
	<-m.closing
	watch.Close()
}

// restFiles ends a pass that began at some time. The caller holds flushMu.
func (m *Mount) restFiles(began time.Time) {
	nodes := m.fs.nodes
	if m.fs.opts.Follow || m.fs.err() != nil {
		return
	}
	if nodes.watch.Load() == nil {
		if m.flushed+m.logged >= manyFiles && !m.watching {
			m.watching = true
			go m.watchFiles()
		}
		return
	}
	// The locks and the copies of a pass are true of its instant only if no file has changed meanwhile. A stranger's file
	// can wake one too, so it is left to [Mount.compareTimes] to tell.
	nodes.wakeDirtied()
	idleLogged := map[volume.Inode]time.Duration{}
	for _, f := range m.tracked {
		inode := volume.Inode(f.Node)
		isCopied := slices.ContainsFunc(m.copied, func(c flusher.File) bool { return c.Node == f.Node })
		if isCopied || !f.Writable && !m.spared[inode] {
			continue
		}
		idle := nodes.restIfIdle(inode, began, f.Writable)
		if m.spared[inode] && idle > restAfter && m.logged > manyFiles {
			idleLogged[inode] = idle
		}
	}
	idlest := slices.SortedFunc(maps.Keys(idleLogged), func(a, b volume.Inode) int {
		return cmp.Compare(idleLogged[b], idleLogged[a])
	})
	for _, inode := range idlest[:max(0, min(len(idlest), m.logged-manyFiles))] {
		m.fs.log.leave(inode, false)
	}
}

// restIfIdle returns for how long a file had been left alone when a pass began.
func (t *nodeTable) restIfIdle(inode volume.Inode, began time.Time, flushed bool) (idle time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.nodes[inode]
	if !t.tracked[inode] || n == nil {
		return 0
	}
	if n.rest.watchedAt.IsZero() {
		t.watch.Load().Add(uint64(inode))
		n.rest.watchedAt = time.Now()
	}
	idle = began.Sub(n.rest.watchedAt)
	if flushed && idle > restAfter {
		t.resting[inode], t.closed[inode] = true, true
		t.update(inode, func(n *node) { n.rest.resting = true })
	}
	return idle
}

// wakeDirtied wakes the files that the kernel has reported.
func (t *nodeTable) wakeDirtied() {
	watch := t.watch.Load()
	if watch == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, inode := range watch.Take() {
		t.update(volume.Inode(inode), func(n *node) { t.endRest(volume.Inode(inode), n) })
	}
}

// wake must come before a request changes a file, since the kernel can then move its times and report nothing.
func (t *nodeTable) wake(inode volume.Inode) {
	if t.watch.Load() != nil {
		t.withNode(inode, func(*node) { t.update(inode, func(n *node) { t.endRest(inode, n) }) })
	}
}

// endRest stops watching a file. It is part of a [nodeTable.update].
func (t *nodeTable) endRest(inode volume.Inode, n *node) {
	if n.rest.watchedAt.IsZero() {
		return
	}
	t.watch.Load().Remove(uint64(inode))
	if n.rest.writtenThrough {
		t.writtenThrough[inode] = true
	}
	n.rest = rest{}
	delete(t.resting, inode)
}

// shrunk returns a map that is as quick to go through as its present size allows. A map never shrinks by itself.
func shrunk[V any](m map[volume.Inode]V, sizeBefore int) map[volume.Inode]V {
	if sizeBefore < manyFiles || 2*len(m) > sizeBefore {
		return m
	}
	return maps.Collect(maps.All(m))
}
