package capture

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/reuse"
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxStoreBytes is how much one Advance copies into the page cache, which saves
// the app a round trip for each page. Beyond it, pages are dropped instead.
const maxStoreBytes, storeChunkBytes = 4 << 20, 64 << 10

// Fewer spans than minSpansPerWorker take less time than waking a thread does.
const refreshWorkers, minSpansPerWorker = 6, 32

var (
	// ErrLockHeld means that the app holds a lock which the primary's does not,
	// so it may be in the middle of something. The mount has not moved.
	ErrLockHeld = errors.New("the reader holds a lock that the primary does not")
	// ErrLockedFileGone comes with ErrLockHeld if the version to move to no longer has the file.
	ErrLockedFileGone = errors.New("the primary has removed that file")
	// ErrLockTaken means that the app relies on a lock to keep something from changing,
	// which has changed. The mount has not moved, and never can beneath this app.
	ErrLockTaken = errors.New("the primary may have taken a write lock where the reader holds a lock")
	// ErrFileReplaced means that the mount has moved, and a file that the app has open has lost a name, or what led to it has.
	ErrFileReplaced = errors.New("a file was removed or replaced while the reader had it open")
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
	if err := m.locks.locker.Hold(ranges); err != nil {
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
// After any error but [ErrLockHeld] and [ErrLockTaken], the app's answers must not be used.
func (m *Mount) Advance(to *volume.View, primary locks.Report) error {
	m.flushMu.Lock()
	defer m.flushMu.Unlock()
	m.fs.advancing.Store(true)
	defer m.fs.advancing.Store(false)
	m.server.AwaitQuickOpens() // one that met the gate would hold up the requests that the move needs
	m.fs.entryGate.Lock()
	defer m.fs.entryGate.Unlock()
	defer m.trackLockable(locks.History{})
	if err := m.fence(to, primary); err != nil {
		return cmp.Or(m.holdLocks(m.locks.proxies), err)
	}
	changes, err := m.move(to)
	if err != nil {
		m.fs.fail(fmt.Errorf("advance to version %d: %w", to.Version(), err))
		return m.fs.err()
	}
	return cmp.Or(m.fs.checkShown(changes), m.checkOpenFiles(changes), m.holdLocks(primary.Held))
}

// updateTracked brings the list of a following mount's open files up to date. The caller holds flushMu.
func (m *Mount) updateTracked() {
	if files, changed := m.fs.nodes.takeTracked(); changed {
		m.tracked, m.flusherBehind = files, true
		m.trackLockable(locks.History{})
	}
}

// trackLockable gives the locker its files. It opens them for writing, and the kernel executes no such file. So it
// does not get a script that the app only reads, unless the primary has write-locked that, and so may guard data by it.
func (m *Mount) trackLockable(taken locks.History) {
	m.locks.locker.Track(slices.DeleteFunc(slices.Clone(m.tracked), func(f flusher.File) bool {
		if f.Writable || taken.Overlaps(locks.Lock{Inode: f.Node, End: math.MaxInt64}) {
			return false
		}
		attr, err := m.fs.view.GetAttr(volume.Inode(f.Node))
		return err == nil && attr.Mode&0o111 != 0
	}))
}

// fence locks the app out of its files, and checks the locks that it holds.
func (m *Mount) fence(to *volume.View, primary locks.Report) error {
	if err := m.fs.err(); err != nil {
		return err
	}
	m.updateTracked()
	if m.flusherBehind {
		m.flusherBehind = false
		if _, _, err := m.link.Track(m.tracked); err != nil { // now, since the move may take some of them away
			m.fs.fail(err)
			return m.fs.err()
		}
	}
	if !m.fs.opts.Locks {
		return nil
	}
	m.trackLockable(primary.Taken)
	held, err := m.locks.locker.Fence()
	if errors.Is(err, syscall.EAGAIN) {
		return ErrLockHeld
	} else if err != nil {
		m.fs.fail(fmt.Errorf("fence the reader's files: %w", err))
		return m.fs.err()
	}
	held = locks.Merge(append(held, m.fs.flocks.Held()...))
	if i := slices.IndexFunc(held, func(l locks.Lock) bool { return !primary.Covers(l) }); i >= 0 {
		return m.explainHeldLock(to, held, held[i])
	}
	if i := slices.IndexFunc(held, primary.Taken.Overlaps); i >= 0 {
		return fmt.Errorf("%w, on %s", ErrLockTaken, m.fs.describe(volume.Inode(held[i].Inode)))
	}
	return nil
}

// explainHeldLock names the first of the app's locks that is on a removed file, or else the given one.
func (m *Mount) explainHeldLock(to *volume.View, held []locks.Lock, uncovered locks.Lock) error {
	for _, l := range held {
		if _, err := to.GetAttr(volume.Inode(l.Inode)); err != nil {
			return fmt.Errorf("%w, on %s: %w", ErrLockHeld, m.fs.describe(volume.Inode(l.Inode)), ErrLockedFileGone)
		}
	}
	return fmt.Errorf("%w, on %s", ErrLockHeld, m.fs.describe(volume.Inode(uncovered.Inode)))
}

// move changes the view and the kernel's caches. The pages that the app has stored to must be refreshed too.
// If it takes a flush to find them, that runs beside the rest, as it takes as long.
func (m *Mount) move(to *volume.View) ([]volume.Change, error) {
	m.fs.undo.begin()
	flushed := func() error { return nil }
	whole, overwrites := m.planOverwrite(to)
	if len(m.tracked) > 0 && !overwrites {
		flushed = m.link.BeginPass()
	}
	changes, err := m.advanceView(to)
	toFetch := m.fs.shortenAnswers(changes)
	if err == nil {
		err = m.refreshKernel(changes, flushed)
	}
	err = cmp.Or(flushed(), err)
	if overwrites && err == nil {
		err = m.overwrite(whole)
	}
	if stored := m.fs.undo.end(); err == nil {
		err = m.refreshPages(m.withinFiles(stored))
	}
	if err == nil && len(toFetch) > 0 {
		err = m.link.Stat(nodesOf(toFetch...))
	}
	return changes, err
}

// withinFiles makes whole blocks of spans, and drops what lies beyond the end of a file, or in one that is gone.
func (m *Mount) withinFiles(spans []span) (within []span) {
	for _, s := range spans {
		if attr, err := m.fs.view.GetAttr(s.inode); err == nil && s.offset < attr.Size {
			s.length = min((s.length+volume.BlockSize-1)/volume.BlockSize*volume.BlockSize, attr.Size-s.offset)
			within = append(within, s)
		}
	}
	return within
}

func (m *Mount) advanceView(to *volume.View) ([]volume.Change, error) {
	m.fs.gate.Lock()
	defer m.fs.gate.Unlock()
	return m.fs.view.Advance(to)
}

// checkOpenFiles fails if the app has a file open that may no longer be at the path by which it was opened.
func (m *Mount) checkOpenFiles(changes []volume.Change) error {
	displaced := map[volume.Inode]bool{}
	note := func(inode volume.Inode) {
		displaced[inode] = true
		m.fs.nodes.withNode(inode, func(n *node) { n.displaced = true })
	}
	for _, c := range changes {
		if c.After.Mode == 0 {
			note(c.Inode)
		}
		for _, e := range c.Entries {
			note(e.Before)
		}
	}
	for inode := range m.fs.tampering.takeRebuilt() { // The move has put the primary's bytes back.
		displaced[inode] = true
	}
	for deadline := time.Now().Add(releaseGrace); ; time.Sleep(releaseGrace / 200) {
		var held []volume.Inode
		if m.fs.opts.Processes != nil && m.fs.nodes.knowsAny(displaced) {
			var err error
			if held, err = m.heldByProcesses(); err != nil {
				return fmt.Errorf("find what the reader has open: %w", err)
			}
		}
		if name, used := m.fs.nodes.leadsToOpenFile(displaced, held); !used {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%w: %q", ErrFileReplaced, name)
		}
	}
}

// heldByProcesses returns the app's working directories and what its descriptors refer to, within the mount and apart from its root.
func (m *Mount) heldByProcesses() (held []volume.Inode, err error) {
	var root, found unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, m.dir, unix.AT_STATX_DONT_SYNC, 0, &root); err != nil { // asks the server nothing
		return nil, err
	}
	look := func(link string) {
		err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &found)
		if err == nil && found.Dev_major == root.Dev_major && found.Dev_minor == root.Dev_minor && found.Ino != root.Ino {
			held = append(held, volume.Inode(found.Ino))
		}
	}
	pids, err := m.fs.opts.Processes()
	for _, pid := range pids {
		if err := eachHeldLink(pid, look); err != nil {
			return nil, err
		}
	}
	return held, err
}

// eachHeldLink visits the links in /proc to a process's working directories and descriptors. Each thread may have its own, and the first may have ended.
func eachHeldLink(pid int, visit func(link string)) error {
	threads, err := listProc(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return err
	}
	var listed string // a thread whose descriptors have been visited
	for _, thread := range threads {
		dir := fmt.Sprintf("/proc/%d/task/%s/", pid, thread.Name())
		visit(dir + "cwd")
		if shareDescriptors(listed, thread.Name()) {
			continue
		}
		descriptors, err := listProc(dir + "fd")
		if err != nil {
			return err
		}
		for _, d := range descriptors {
			visit(dir + "fd/" + d.Name())
		}
		listed = thread.Name()
	}
	return nil
}

// listProc finds nothing in a process or a thread that has ended.
func listProc(dir string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESRCH) {
		return nil, nil
	}
	return entries, err
}

// shareDescriptors reports whether two threads are known to have one table of them.
func shareDescriptors(a, b string) bool {
	const compareFiles = 2 // the kernel's KCMP_FILES
	first, _ := strconv.Atoi(a)
	second, _ := strconv.Atoi(b)
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(first), uintptr(second), compareFiles, 0, 0, 0)
	return errno == 0 && order == 0
}

// errLookAgain makes the kernel resolve the app's path afresh, and repeat the call.
const errLookAgain = fuse.Status(syscall.ESTALE)

// keepUnlessDisplaced takes back a new handle if its file has lost a name since it was looked up.
// The app may have found it by that name just before an advance, too late for checkOpenFiles.
func (fs *fileSystem) keepUnlessDisplaced(in *fuse.InHeader, handle uint64) fuse.Status {
	if n, _ := fs.nodes.get(volume.Inode(in.NodeId)); !n.displaced {
		return fuse.OK
	}
	fs.nodes.release(handle)
	return errLookAgain
}

// refreshKernel tells the kernel what differs. It holds no gate, because each
// notification may wait for a request of the app's to be answered.
func (m *Mount) refreshKernel(changes []volume.Change, flushed func() error) error {
	var resized []flusher.File
	var spans []span
	budget := int64(maxStoreBytes)
	for _, c := range changes {
		if _, known := m.fs.nodes.get(c.Inode); !known {
			continue
		}
		for _, e := range c.Entries {
			if err := notified(m.server.EntryNotify(uint64(c.Inode), e.Name)); err != nil {
				return err
			}
		}
		if err := notified(m.server.InodeNotify(uint64(c.Inode), attributesOnly, 0)); err != nil {
			return err
		}
		sizeKnown := c.After.Size == c.Before.Size || !c.After.IsRegular()
		for _, r := range c.Blocks {
			s := span{inode: c.Inode, offset: r.First * volume.BlockSize}
			s.length = min(r.Count*volume.BlockSize, c.After.Size-s.offset)
			if s.length <= 0 {
				continue
			}
			s.drop = s.length > budget
			if !s.drop {
				budget -= s.length
				// Storing the last bytes of a file that has grown tells the kernel its size.
				sizeKnown = sizeKnown || c.After.Size > c.Before.Size && s.offset+s.length == c.After.Size
			}
			spans = append(spans, s)
		}
		if !sizeKnown {
			resized = append(resized, flusher.File{Node: uint64(c.Inode)})
		}
	}
	// The kernel asks for no new size before a page fault, nor before a read
	// that falls within the old one.
	if len(resized) > 0 {
		if err := flushed(); err != nil {
			return err
		}
		if err := m.link.Stat(resized); err != nil {
			return err
		}
	}
	return m.refreshPages(spans)
}

// span is bytes of a file that the kernel must be given anew, or made to drop.
type span struct {
	inode          volume.Inode
	offset, length int64
	drop           bool
}

// refreshPages shares out a large move, such as a database's checkpoint, since all reads wait for it.
func (m *Mount) refreshPages(spans []span) error {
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

// storeBuffers are small enough to stay in the processor's cache between the volume and the kernel.
var storeBuffers = reuse.Stack[[]byte]{New: func() []byte { return make([]byte, storeChunkBytes) }, Max: 4 * refreshWorkers}

func (m *Mount) refreshSpans(spans []span) error {
	buffer := storeBuffers.Take()
	defer storeBuffers.Put(buffer)
	for _, s := range spans {
		if s.drop {
			if err := notified(m.server.InodeNotify(uint64(s.inode), s.offset, s.length)); err != nil {
				return err
			}
			continue
		}
		for at, end := s.offset, s.offset+s.length; at < end; at += storeChunkBytes {
			chunk := buffer[:min(end-at, storeChunkBytes)]
			if _, err := m.fs.view.ReadAt(s.inode, chunk, at); err != nil {
				return err
			}
			if err := notified(m.server.InodeNotifyStoreCache(uint64(s.inode), at, chunk)); err != nil {
				return err
			}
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
