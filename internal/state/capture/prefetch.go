package capture

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// The first read of a small file would cost the app three round trips: a lookup, an
// open and a read. A later one would cost an open and a getattr, because under the writeback
// cache the kernel forgets an attribute at each close. Prefetching leaves only the open.
const (
	// After the kernel has asked about missesPerBatch files of one directory, it is given
	// whatever it lacks of the next batchEntries. Their ratio bounds the work and memory that
	// are wasted on an app which wanted no more. Fewer than minOffered are not worth a listing.
	missesPerBatch, batchEntries, minOffered = 8, 512, 16
	// A file of up to maxSmallFileBytes is put in the page cache when it is first opened.
	maxSmallFileBytes = 32 << 10
	// An open that took slowOpen had to wait for the disk, so the next one gets a goroutine.
	slowOpen = 500 * time.Microsecond
	// An app that has opened manySmallFiles keeps its state in them. A primary's mount then
	// prefetches the names and pages of all the others, as far as maxTreeFiles and maxTreeBytes go.
	manySmallFiles, maxTreeFiles, maxTreeBytes = 256, 1 << 16, 256 << 20
)

// prefetcher is the state of prefetching. The kernel accepts entries only as the answer
// to a listing, so the flusher lists the directory, and is answered from offered.
type prefetcher struct {
	due        chan volume.Inode // directories that have earned a batch
	treeDue    signal
	smallOpens atomic.Int64 // of files that had to be read
	diskBound  atomic.Bool  // the last small file was slow to read

	mu      sync.Mutex
	offered []volume.Entry
}

// dirCursor is how far a directory has been prefetched.
type dirCursor struct {
	misses int
	after  string
}

// noteLookup counts a lookup in dir, if the kernel did not have the file, or has closed it since.
func (fs *fileSystem) noteLookup(dir, file volume.Inode) {
	if n, known := fs.nodes.get(file); !known || n.staleAttrs {
		fs.noteMiss(dir)
	}
}

// noteGetAttr counts a getattr, if a close made it necessary.
func (fs *fileSystem) noteGetAttr(file volume.Inode) {
	if dir, stale := fs.nodes.refresh(file); stale {
		fs.noteMiss(dir)
	}
}

func (fs *fileSystem) noteMiss(dir volume.Inode) {
	fs.nodes.withNode(dir, func(n *node) {
		n.cursor.misses++
		if n.cursor.misses%missesPerBatch == 0 {
			select {
			case fs.prefetch.due <- dir:
			default: // later misses will ask again
			}
		}
	})
}

// keepPrefetching does whatever prefetching falls due, until the mount closes. It also lets answers last.
func (m *Mount) keepPrefetching() {
	for {
		select {
		case <-m.closing:
			return
		case dir := <-m.fs.prefetch.due:
			if batch := m.fs.nextBatch(dir); len(batch) >= minOffered {
				m.offer(dir, batch)
			}
		case inode := <-m.fs.calm:
			m.letAnswersLast(inode)
		case <-m.fs.prefetch.treeDue:
			m.prefetchTree()
		}
	}
}

// prefetchTree goes through the whole tree, breadth first.
func (m *Mount) prefetchTree() {
	files, bytes := 0, 0
	for dirs := []volume.Inode{volume.RootInode}; len(dirs) > 0; dirs = dirs[1:] {
		entries, _ := m.fs.view.ReadDir(dirs[0], "", maxTreeFiles-files) // a directory that is gone has none
		for batch := range slices.Chunk(m.fs.withoutLayers(dirs[0], slices.Clone(entries)), batchEntries) {
			if m.fs.err() != nil || bytes >= maxTreeBytes {
				return
			}
			m.offer(dirs[0], batch)
			for _, e := range batch {
				if e.Mode&syscall.S_IFMT == syscall.S_IFDIR {
					dirs = append(dirs, e.Inode)
				}
				bytes += m.fs.storeSmallFile(e.Inode)
			}
		}
		if files += len(entries); files == maxTreeFiles {
			return
		}
	}
}

// nextBatch moves a directory's cursor on, and returns the entries passed that the kernel lacks or has stale.
func (fs *fileSystem) nextBatch(dir volume.Inode) (batch []volume.Entry) {
	n, _ := fs.nodes.get(dir)
	entries, _ := fs.view.ReadDir(dir, n.cursor.after, batchEntries) // a directory that is gone has none
	next := ""
	if len(entries) == batchEntries {
		next = entries[len(entries)-1].Name
	}
	fs.nodes.withNode(dir, func(n *node) { n.cursor.after = next })
	for _, e := range fs.withoutLayers(dir, entries) {
		if n, known := fs.nodes.get(e.Inode); !known || n.staleAttrs && n.handles == 0 {
			batch = append(batch, e)
		}
	}
	return batch
}

// offer makes the kernel cache some entries of a directory that it knows, with their attributes.
func (m *Mount) offer(dir volume.Inode, entries []volume.Entry) {
	m.flushMu.Lock() // which keeps an advance from overtaking the listing
	defer m.flushMu.Unlock()
	var offset int64 // A following mount is asked for attributes only at the start.
	if !m.fs.opts.Follow {
		offset = offerOffset
		all, known := m.fs.regularFiles(entries)
		defer m.fs.keeper.endListing(all)
		if err := m.fs.keeper.beginListing(all, known); err != nil {
			m.fs.fail(err)
			return
		}
	}
	p := &m.fs.prefetch
	p.mu.Lock()
	p.offered = entries
	p.mu.Unlock()
	if err := m.link.List(uint64(dir), offset); err != nil {
		m.fs.opts.Logger.Debug("prefetching a directory", "error", err) // the next pass meets whatever is wrong
	}
}

// regularFiles returns those among entries, each once, and which of them the kernel has been told of.
func (fs *fileSystem) regularFiles(entries []volume.Entry) (all, known []volume.Inode) {
	for _, e := range entries {
		if e.Mode&syscall.S_IFMT == syscall.S_IFREG {
			all = append(all, e.Inode)
		}
	}
	slices.Sort(all)
	all = slices.Compact(all)
	return all, slices.DeleteFunc(slices.Clone(all), func(inode volume.Inode) bool {
		_, known := fs.nodes.get(inode)
		return !known
	})
}

// listOffered answers the flusher's listing. The app may have changed the directory since
// the offer, but cannot now, because the kernel has it locked.
func (fs *fileSystem) listOffered(dir volume.Inode, out *fuse.DirEntryList) fuse.Status {
	p := &fs.prefetch
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; len(p.offered) > 0; p.offered = p.offered[1:] {
		name := p.offered[0].Name
		attr, err := fs.view.Lookup(dir, name)
		if err != nil || attr.Inode != p.offered[0].Inode {
			continue
		}
		entry := out.AddDirLookupEntry(fuse.DirEntry{Name: name, Ino: uint64(attr.Inode), Mode: attr.Mode})
		if entry == nil {
			break
		}
		status := fs.enterFound(attr, dir, name, entry, func() fuse.Status {
			if !fs.keeper.isOpen(attr.Inode) {
				return fuse.EBUSY
			}
			return fuse.OK
		})
		if !status.Ok() { // the entry has no node ID, so the kernel passes over it
			continue
		}
		fs.nodes.refresh(attr.Inode)
		if fs.opts.Follow {
			entry.SetAttrTimeout(fs.attrTime(attr.Inode, cacheTime)) // no advance can overtake this answer
		} else if !attr.IsRegular() {
			entry.SetAttrTimeout(0) // the app can overtake this one
		}
	}
	return fuse.OK
}

// prefetchSmallFile must come before each answer to an open.
func (fs *fileSystem) prefetchSmallFile(inode volume.Inode) {
	p, began := &fs.prefetch, time.Now()
	if !fs.nodes.untouched(inode) {
		p.diskBound.Store(false)
		return
	}
	stored := fs.storeSmallFile(inode) > 0
	p.diskBound.Store(time.Since(began) > slowOpen)
	if stored {
		if p.smallOpens.Add(1) == manySmallFiles && !fs.opts.Follow {
			p.treeDue.raise()
		}
		return
	}
	fs.gate.RLock() // which waits for a store that another has begun
	defer fs.gate.RUnlock()
	fs.nodes.touch(inode)
}

// storeSmallFile puts a small file in the page cache, and returns its size. It leaves alone
// one that has been touched, since the cache may hold what the app wrote.
func (fs *fileSystem) storeSmallFile(inode volume.Inode) (bytes int) {
	attr, err := fs.view.GetAttr(inode)
	if err != nil || !attr.IsRegular() || attr.Size > maxSmallFileBytes || !fs.nodes.untouched(inode) {
		return 0
	}
	buffer := storeBuffers.Take()
	defer storeBuffers.Put(buffer)
	if bytes, err = fs.view.ReadAt(inode, buffer[:maxSmallFileBytes], 0); err != nil || bytes == 0 {
		return 0
	}
	fs.gate.Lock() // a file is first touched only under the gate
	defer fs.gate.Unlock()
	// That read was to wait for the disk. The kernel may since have changed the file, forgotten it and
	// looked it up again, all within one tick of the clock that gives files their times.
	if !fs.nodes.untouched(inode) {
		return 0
	}
	if bytes, err = fs.view.ReadAt(inode, buffer[:maxSmallFileBytes], 0); err != nil || bytes == 0 {
		return 0
	}
	fs.server.InodeNotifyStoreCache(uint64(inode), 0, buffer[:bytes]) // failing only leaves it cold
	fs.nodes.touch(inode)
	return bytes
}
