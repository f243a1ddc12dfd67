package capture

import (
	"errors"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// minSweep is how many threads the keeper knows before it looks for those that have ended.
const minSweep = 16

// keeper stops the kernel forgetting a file while an answer that describes it is on its way.
//
// Under the writeback cache the kernel takes a file's size and times from the answer that makes
// its inode, and never from a later one. An answer is used whenever the thread that asked runs again.
// If by then the app has changed the file and the kernel has reclaimed it, the old size comes
// back, and the next append overwrites the last.
//
// That cannot happen to a file that has one name and that the kernel lacks: whoever else wants it
// waits for the same lookup. Any other file is first kept, that is, opened by the flusher. The answer
// then meets an inode that is there already. The file is kept until the answer has been used, which
// is so when the thread asks for another name or has ended, when the flusher's listing has returned,
// and when the file has no name left.
type keeper struct {
	due signal // raised when there is a file to let go

	// The links are not the one that makes passes, since those can wait for a thread that waits for a lookup.
	// The first is to the node's flusher. Once that has no descriptors to spare, a second is to one of the mount's own.
	linkMu sync.Mutex
	links  []*flusher.Link
	dir    string

	mu       sync.Mutex
	threads  []uint32 // the links'
	files    map[volume.Inode]*keptFile
	byThread map[uint64]volume.Inode // the file of each thread's last lookup, if it had to be kept
	sweepAt  int
	wanted   map[volume.Inode]bool // by a lookup that waits
	idle     map[volume.Inode]bool // that may have lost their last use
}

type keptFile struct {
	uses    int // threads and listings
	open    bool
	link    int  // through which it is open
	refused bool // the flusher could not open it
	orphan  bool
}

func newKeeper() *keeper {
	return &keeper{
		due: newSignal(), files: map[volume.Inode]*keptFile{}, byThread: map[uint64]volume.Inode{},
		wanted: map[volume.Inode]bool{}, idle: map[volume.Inode]bool{},
	}
}

func (k *keeper) attach(dir string) error {
	link, err := flusher.Attach(dir, flusher.IgnoreLocks)
	if err != nil {
		return err
	}
	k.linkMu.Lock()
	defer k.linkMu.Unlock()
	k.dir = dir
	k.addLink(link)
	return nil
}

// The caller of addLink holds linkMu.
func (k *keeper) addLink(link *flusher.Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.links, k.threads = append(k.links, link), append(k.threads, link.Thread())
}

// ensureOwnFlusher reports whether there is a second link, after trying to make one. The caller holds linkMu.
func (k *keeper) ensureOwnFlusher() bool {
	if len(k.links) == 1 {
		link, err := flusher.AttachAlone(k.dir, flusher.IgnoreLocks)
		if err != nil {
			return false
		}
		k.addLink(link)
	}
	return true
}

func (k *keeper) close() (err error) {
	k.linkMu.Lock()
	defer k.linkMu.Unlock()
	for _, link := range k.links {
		err = errors.Join(err, link.Close())
	}
	k.links = nil
	return err
}

// unnamedThread marks the askers of another PID namespace, which all have the number zero.
// Nothing shows that they have gone on, so there is one for each file.
const unnamedThread = 1 << 63

// claim is told that a thread's lookup has found a file that must be kept. It says whether to answer.
func (k *keeper) claim(pid uint32, inode volume.Inode) fuse.Status {
	thread := uint64(pid)
	if pid == 0 {
		thread = unnamedThread | uint64(inode)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byThread[thread] != inode {
		k.endLookup(thread)
		k.byThread[thread] = inode
		k.use(inode)
	}
	switch f := k.files[inode]; {
	case f.open:
		return fuse.OK
	case f.refused:
		f.refused = false
		k.endLookup(thread)
		return errTooManyOpen
	}
	k.wanted[inode] = true
	return fusedev.Again
}

// movedOn is told that a thread's lookup has found no such file.
func (k *keeper) movedOn(pid uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.endLookup(uint64(pid))
}

// The caller of endLookup, use, endUse and sweep holds mu.
func (k *keeper) endLookup(thread uint64) {
	if inode, ok := k.byThread[thread]; ok {
		delete(k.byThread, thread)
		k.endUse(inode)
	}
}

func (k *keeper) use(inode volume.Inode) {
	if k.files[inode] == nil {
		k.files[inode] = new(keptFile)
	}
	k.files[inode].uses++
}

func (k *keeper) endUse(inode volume.Inode) {
	f := k.files[inode]
	f.uses--
	if f.uses == 0 {
		k.idle[inode] = true
		k.due.raise()
	}
}

func (k *keeper) sweep() {
	if len(k.byThread) < k.sweepAt {
		return
	}
	for thread := range k.byThread {
		if thread&unnamedThread == 0 && errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) {
			k.endLookup(thread)
		}
	}
	k.sweepAt = max(minSweep, 2*len(k.byThread))
}

// orphan lets go of a file that has lost its last name, so that its space is freed.
func (k *keeper) orphan(inode volume.Inode) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if f := k.files[inode]; f != nil {
		f.orphan, k.idle[inode] = true, true
		k.due.raise()
	}
}

// isOpen reports whether a file is kept. That lasts for as long as the caller has a use of it.
func (k *keeper) isOpen(inode volume.Inode) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.files[inode] != nil && k.files[inode].open
}

// mayLookUp reports whether a lookup by number is the keeper's, for a lookup by name that waits.
// Only then is every way to the file shut until the kernel has used the answer.
func (k *keeper) mayLookUp(in *fuse.InHeader) bool {
	if !k.sent(in) {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.wanted[volume.Inode(in.NodeId)]
}

// sent reports whether a request comes from one of the keeper's links.
func (k *keeper) sent(in *fuse.InHeader) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return in.Pid != 0 && slices.Contains(k.threads, in.Pid)
}

// beginListing makes a listing a user of files, and keeps those of known that the kernel still has.
func (k *keeper) beginListing(all, known []volume.Inode) error {
	k.mu.Lock()
	for _, inode := range all {
		k.use(inode)
	}
	k.mu.Unlock()
	return k.update(known)
}

func (k *keeper) endListing(all []volume.Inode) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, inode := range all {
		k.endUse(inode)
	}
}

// update closes the files that are of no more use. It opens those that lookups want, and any others.
func (k *keeper) update(others []volume.Inode) error {
	k.linkMu.Lock()
	defer k.linkMu.Unlock()
	if k.links == nil {
		return ErrClosed
	}
	unused, wanted, missing := k.takeWork(others)
	for link, inodes := range unused {
		if err := k.links[link].Unpin(nodesOf(inodes...)); err != nil {
			return err
		}
	}
	if len(missing) == 0 {
		return nil
	}
	err := k.open(missing)
	if refused := slices.DeleteFunc(slices.Clone(wanted), k.isOpen); err == nil && len(k.links) == 1 && len(refused) > 0 {
		// If there can be no further process, the lookups fail, and the next ones try again.
		if k.ensureOwnFlusher() {
			err = k.open(refused)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, inode := range wanted {
		k.files[inode].refused = !k.files[inode].open
		delete(k.wanted, inode)
	}
	return err
}

// open opens as many of the files as the newest link can. The caller holds linkMu.
func (k *keeper) open(inodes []volume.Inode) error {
	link := len(k.links) - 1
	opened, err := k.links[link].TryPin(nodesOf(inodes...))
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, f := range opened {
		kept := k.files[volume.Inode(f.Node)]
		kept.open, kept.link = true, link
	}
	return err
}

// takeWork returns the unused files by their links.
func (k *keeper) takeWork(others []volume.Inode) (unused map[int][]volume.Inode, wanted, missing []volume.Inode) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sweep()
	unused = map[int][]volume.Inode{}
	for inode := range k.idle {
		f := k.files[inode]
		if f.open && (f.uses == 0 || f.orphan) {
			f.open, unused[f.link] = false, append(unused[f.link], inode)
		}
		if f.uses == 0 {
			delete(k.files, inode)
			delete(k.wanted, inode)
		}
	}
	clear(k.idle)
	for inode := range k.wanted {
		if k.files[inode].open {
			delete(k.wanted, inode)
		} else {
			wanted, missing = append(wanted, inode), append(missing, inode)
		}
	}
	for _, inode := range others {
		if !k.files[inode].open && !k.wanted[inode] {
			missing = append(missing, inode)
		}
	}
	return unused, wanted, missing
}

// updateKept fails the mount if the flusher has gone, and with it whatever it kept.
func (fs *fileSystem) updateKept() {
	if err := fs.keeper.update(nil); err != nil {
		fs.fail(err)
	}
}

// letGoOfKeptFiles does so until the mount closes.
func (m *Mount) letGoOfKeptFiles() {
	for {
		select {
		case <-m.closing:
			return
		case <-m.fs.keeper.due:
			m.fs.updateKept()
		}
	}
}

// enterFound is enter for a file that a lookup or a listing has found, and that may change before the kernel
// uses the answer. If the file has to be kept, it gives no answer unless kept says that it is.
func (fs *fileSystem) enterFound(attr volume.Attr, dir volume.Inode, name string, out *fuse.EntryOut, kept func() fuse.Status) fuse.Status {
	if fs.opts.Follow {
		return fs.status(fs.enter(attr, dir, name, out))
	}
	if err := fs.view.Hold(attr.Inode); err != nil {
		return fs.status(err)
	}
	// The attributes are read again, since the kernel may have changed the file and forgotten it just now.
	if now, alone := fs.nodes.rememberAlone(attr.Inode, dir, name, fs.view.GetAttr); alone {
		fs.describeEntry(now, out)
		return fuse.OK
	}
	defer fs.view.Release(attr.Inode)
	if attr.IsRegular() {
		if status := kept(); !status.Ok() {
			return status
		}
	}
	status := fs.status(fs.enter(attr, dir, name, out))
	fs.guardLinks(attr.Inode)
	if !attr.IsRegular() { // of which the kernel believes every answer, so it need only ask again
		out.SetAttrTimeout(0)
	}
	return status
}
