package capture

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxStoreBytes is how much one Advance copies into the page cache, which saves
// the app a round trip for each page. Beyond it, pages are dropped instead.
const maxStoreBytes = 4 << 20

// Fewer spans than minSpansPerWorker take less time than waking a thread does.
const refreshWorkers, minSpansPerWorker = 6, 32

var (
	// ErrLockHeld means that the app holds a lock which the primary's does not,
	// so it may be in the middle of something. The mount has not moved.
	ErrLockHeld = errors.New("the reader holds a lock that the primary does not")
	// ErrOutdated means that what the app remembers can no longer be trusted.
	ErrOutdated = errors.New("the reader's app must start again")
)

// HoldLocks holds, in the name of the primary's app, the read locks of its report.
// The reader's app then never takes itself for a file's first or last user, who
// would recover or checkpoint it.
func (m *Mount) HoldLocks(held []locks.Lock) error {
	m.flushMu.Lock()
	defer m.flushMu.Unlock()
	return m.holdLocks(held)
}

func (m *Mount) holdLocks(held []locks.Lock) error {
	if err := m.fs.err(); err != nil || !m.fs.opts.Locks {
		return err
	}
	m.locks.proxies = held
	m.fs.flocks.SetProxies(held)
	ranges := slices.DeleteFunc(slices.Clone(held), func(l locks.Lock) bool { return l.Flock })
	if err := m.link.Hold(ranges); err != nil {
		m.fs.fail(fmt.Errorf("hold the primary's locks: %w", err))
	}
	return m.fs.err()
}

// Advance moves a following mount to the version of another view of its volume,
// undoing whatever the app changed, and brings the kernel's caches into line.
// The report's Held is that version's, and its Taken covers all versions since
// the mount's. The app must be serving no request. So that no background job of
// its sees half of the move, it can open no file and take no lock meanwhile.
//
// After any error but [ErrLockHeld], the app's answers must not be used.
func (m *Mount) Advance(to *volume.View, primary locks.Report) error {
	m.flushMu.Lock()
	defer m.flushMu.Unlock()
	m.fs.entryGate.Lock()
	defer m.fs.entryGate.Unlock()
	// The pass fences the app's files off with locks. It also brings the pages that
	// the app stored to into the view, or they would not be among those that
	// differ, and would stay in the cache.
	err := m.flush()
	if err == nil {
		err = m.checkLocks(primary)
	}
	if err != nil {
		return cmp.Or(m.holdLocks(m.locks.proxies), err)
	}
	changes, err := m.advanceView(to)
	if err == nil {
		err = m.refreshKernel(changes)
	}
	if err != nil {
		m.fs.fail(fmt.Errorf("advance to version %d: %w", to.Version(), err))
		return m.fs.err()
	}
	return cmp.Or(m.checkOpenFiles(changes), m.holdLocks(primary.Held))
}

func (m *Mount) checkLocks(primary locks.Report) error {
	held := m.locks.report.Held
	if i := slices.IndexFunc(held, func(l locks.Lock) bool { return !primary.Covers(l) }); i >= 0 {
		return fmt.Errorf("%w, on %s", ErrLockHeld, m.fs.describe(volume.Inode(held[i].Inode)))
	}
	if i := slices.IndexFunc(held, primary.Taken.Overlaps); i >= 0 {
		return fmt.Errorf("%w: the primary may have taken a write lock on %s where the reader holds a lock",
			ErrOutdated, m.fs.describe(volume.Inode(held[i].Inode)))
	}
	return nil
}

func (m *Mount) advanceView(to *volume.View) ([]volume.Change, error) {
	m.fs.gate.Lock()
	defer m.fs.gate.Unlock()
	return m.fs.view.Advance(to)
}

// checkOpenFiles fails if the app has a file open that has lost a name.
func (m *Mount) checkOpenFiles(changes []volume.Change) error {
	deadline := time.Now().Add(releaseGrace)
	check := func(inode volume.Inode) error {
		for {
			if n, _ := m.fs.nodes.get(inode); n.handles == 0 {
				return nil
			} else if time.Now().After(deadline) {
				return fmt.Errorf("%w: %q was removed or replaced while the reader had it open", ErrOutdated, n.name)
			}
			time.Sleep(releaseGrace / 200)
		}
	}
	var err error
	for _, c := range changes {
		if c.After.Mode == 0 {
			m.fs.tampering.disown(c.Inode)
			err = cmp.Or(err, check(c.Inode))
		}
		for _, e := range c.Entries {
			err = cmp.Or(err, check(e.Before))
		}
	}
	return err
}

// refreshKernel tells the kernel what differs. It holds no gate, because each
// notification may wait for a request of the app's to be answered.
func (m *Mount) refreshKernel(changes []volume.Change) error {
	var resized []flusher.File
	cached := changes[:0:0]
	for _, c := range changes {
		if _, known := m.fs.nodes.get(c.Inode); !known {
			continue
		}
		cached = append(cached, c)
		for _, e := range c.Entries {
			if err := notified(m.server.EntryNotify(uint64(c.Inode), e.Name)); err != nil {
				return err
			}
		}
		const attributesOnly = -1
		if err := notified(m.server.InodeNotify(uint64(c.Inode), attributesOnly, 0)); err != nil {
			return err
		}
		if c.After.IsRegular() && c.After.Size != c.Before.Size {
			resized = append(resized, flusher.File{Node: uint64(c.Inode)})
		}
	}
	// The kernel asks for no new size before a page fault, nor before a read
	// that falls within the old one.
	if len(resized) > 0 {
		if err := m.link.Stat(resized); err != nil {
			return err
		}
	}
	return m.refreshPages(cached)
}

// span is bytes of a file that the kernel must be given anew, or made to drop.
type span struct {
	inode          volume.Inode
	offset, length int64
	store          bool
}

// refreshPages shares out a large move, such as a database's checkpoint, since all reads wait for it.
func (m *Mount) refreshPages(changes []volume.Change) error {
	var spans []span
	budget := int64(maxStoreBytes)
	for _, c := range changes {
		for _, r := range c.Blocks {
			s := span{inode: c.Inode, offset: r.First * volume.BlockSize}
			if s.length = min(r.Count*volume.BlockSize, c.After.Size-s.offset); s.length <= 0 {
				continue
			}
			if s.store = s.length <= budget; s.store {
				budget -= s.length
			}
			spans = append(spans, s)
		}
	}
	share := max(minSpansPerWorker, (len(spans)+refreshWorkers-1)/refreshWorkers)
	if len(spans) <= share {
		return m.refreshSpans(spans)
	}
	var workers errgroup.Group
	for some := range slices.Chunk(spans, share) {
		workers.Go(func() error { return m.refreshSpans(some) })
	}
	return workers.Wait()
}

func (m *Mount) refreshSpans(spans []span) error {
	var buf []byte
	for _, s := range spans {
		var status fuse.Status
		if s.store {
			buf = slices.Grow(buf[:0], int(s.length))[:s.length]
			if _, err := m.fs.view.ReadAt(s.inode, buf, s.offset); err != nil {
				return err
			}
			status = m.server.InodeNotifyStoreCache(uint64(s.inode), s.offset, buf)
		} else {
			status = m.server.InodeNotify(uint64(s.inode), s.offset, s.length)
		}
		if err := notified(status); err != nil {
			return err
		}
	}
	return nil
}

// notified accepts the kernel's answer that it has nothing cached.
func notified(status fuse.Status) error {
	if status.Ok() || status == fuse.ENOENT {
		return nil
	}
	return fmt.Errorf("notify the kernel: %w", syscall.Errno(status))
}
