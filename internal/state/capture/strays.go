package capture

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A cut assumes that a clean page equals the view. Two kinds of write break that: one to a file with a set-ID bit, and
// the rest of a direct write that fell short. The kernel writes those through. It copies the bytes into the cached
// pages, leaves them clean, and only then sends the request. If that fails, the app can read stray bytes, which no
// flush brings.
//
// So the mount takes from such a request all that lies within the file, room or no room. What it refuses lies past
// the end, where nobody can have read it, and is dropped before the call returns.
//
// But the kernel withdraws the request of a thread that is killed, and the mount sees only that some request is
// missing. Then all of each file that can be written through is suspect. A cut compares the cached pages of a suspect
// range with the view, and puts those that differ in doubt (see overtaking.go). It takes them rather than drop them,
// since the app may have read them. A range past the end of its file stays suspect, because strays there come into
// sight when the file grows. killed.go deals with strays that the kernel may drop first.

// spansAtOnce bounds what the flusher reads in one call.
const spansAtOnce = 64

// dropPatience is how long a refusal waits for the kernel to drop its pages.
const dropPatience = 2 * time.Second

func hasSetID(attr volume.Attr) bool {
	return attr.IsRegular() && attr.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0
}

// expectWriteThrough holds until a cut has found the file with no writable handle.
func (fs *fileSystem) expectWriteThrough(inode volume.Inode) {
	if !fs.opts.Follow {
		fs.watchUnanswered()
		fs.nodes.withNode(inode, func(*node) { fs.nodes.writtenThrough[inode] = true })
	}
}

// isFromCache reports whether the kernel has put a write's bytes into its cache. A direct write names its lock's owner.
func isFromCache(in *fuse.WriteIn) bool { return in.WriteFlags&fuse.WRITE_LOCKOWNER == 0 }

// storeReadable takes a write that is sent through the cache, and has no room as a whole. The part that the app can
// read already comes out of the overdraft, as any cached write does. The call then falls short, as on a full disk.
func (fs *fileSystem) storeReadable(in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	start, size := int64(in.Offset), fs.sizeOf(volume.Inode(in.NodeId))
	end := start + int64(len(data))
	if end > pageEnd(size) { // A last page that is written in part could not be dropped.
		end = size
	}
	if end <= start {
		return 0, fuse.Status(syscall.ENOSPC)
	}
	n, status := fs.store(in, data[:end-start])
	if int64(n) < end-start {
		fs.fail(fmt.Errorf("write through to inode %d: %w", in.NodeId, refusedLate(syscall.ENOSPC)))
		return 0, fuse.EIO
	}
	if n == in.Size && mayGoOn(in) && end == pageEnd(end) {
		n -= uint32(min(pageBytes, int64(n)-1)) // Only a short answer ends the call, whose rest would take more.
	}
	return n, status
}

// noteRefusedWrite counts as a change, so that a pass which has not seen it is not the last.
func (fs *fileSystem) noteRefusedWrite(inode volume.Inode, refused byteRange) {
	fs.change(func(int64) error {
		fs.log.leave(inode, false) // The kernel has moved its times all the same.
		fs.nodes.suspectStrays(inode, refused)
		return nil
	})
}

// dropStrays keeps refused bytes from coming into sight when their file grows.
//
// The writer keeps a last page locked that it fills only in part, so that is left out. A kernel with larger pages could
// have locked more. The wait is therefore bounded, and they are then dropped after the answer.
func (fs *fileSystem) dropStrays(inode volume.Inode, refused byteRange) {
	bytes := pageStart(refused.to) - refused.from
	if bytes <= 0 {
		return
	}
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		fs.server.InodeNotify(uint64(inode), refused.from, bytes) // If it fails, the cut still finds them.
	}()
	select {
	case <-dropped:
	case <-time.After(dropPatience):
	}
}

func (t *nodeTable) suspectStrays(inode volume.Inode, r byteRange) {
	t.withNode(inode, func(*node) { t.suspect[inode] = t.suspect[inode].spanning(r) })
}

// takeWrittenThrough lists the files that can be written through. With prune, it forgets those that are closed or rest.
func (t *nodeTable) takeWrittenThrough(prune bool) []volume.Inode {
	t.mu.Lock()
	defer t.mu.Unlock()
	files := slices.Collect(maps.Keys(t.writtenThrough))
	for _, inode := range files {
		if prune && !t.tracked[inode] {
			delete(t.writtenThrough, inode)
			if t.resting[inode] {
				t.nodes[inode].rest.writtenThrough = true
			}
		}
	}
	t.writtenThrough = shrunk(t.writtenThrough, len(files))
	return files
}

func (t *nodeTable) takeSuspects() (suspects map[volume.Inode]byteRange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.suspect) > 0 {
		suspects, t.suspect = t.suspect, map[volume.Inode]byteRange{}
	}
	return suspects
}

// checkWithdrawals ends an empty pass, and reports whether no write that began before the pass can have been withdrawn.
func (m *Mount) checkWithdrawals() (none bool, err error) {
	files := m.fs.nodes.takeWrittenThrough(true)
	if len(files) == 0 && !m.fs.openCalls.hasAny.Load() {
		return true, nil
	}
	ended := m.fs.openCalls.endedCalls()
	for _, inode := range files {
		if m.spared[inode] && err == nil { // The pass has not waited for the end of its call.
			_, _, err = m.link.Cached(uint64(inode), nil)
		}
	}
	if err == nil {
		err = m.link.Ping() // Only a later request shows that one is missing.
	}
	if err != nil {
		m.fs.fail(fmt.Errorf("look for withdrawn writes: %w", err))
		return false, m.fs.err()
	}
	if !m.server.TakeWithdrawn() {
		m.fs.openCalls.forget(ended)
		return true, nil
	}
	m.fs.nodes.wakeDirtied()
	if err := m.failIfAWriteWasKilled(); err != nil {
		return false, err
	}
	for _, inode := range append(files, m.fs.nodes.takeWrittenThrough(false)...) {
		m.fs.nodes.suspectStrays(inode, byteRange{0, volume.MaxFileBytes})
	}
	return false, nil
}

func (fs *fileSystem) sizeOf(inode volume.Inode) int64 {
	attr, _ := fs.view.GetAttr(inode)
	return attr.Size
}

// findStrays begins a pass. The caller holds flushMu.
func (m *Mount) findStrays() error {
	for inode, r := range m.fs.nodes.takeSuspects() {
		// If the kernel's size is larger, then this pass will not be empty.
		size := m.fs.sizeOf(inode)
		if r.to > size {
			m.fs.nodes.suspectStrays(inode, byteRange{max(r.from, size), r.to})
		}
		if r.from >= size {
			continue
		}
		if err := m.compareCache(inode, byteRange{r.from, min(r.to, size)}); err != nil {
			m.fs.fail(fmt.Errorf("compare the kernel's cache of %s: %w", m.fs.describe(inode), err))
			return m.fs.err()
		}
	}
	return nil
}

// compareCache puts the blocks of a range in doubt in which the app would not read what the view has.
func (m *Mount) compareCache(inode volume.Inode, r byteRange) error {
	resident, err := m.link.Resident(uint64(inode), flusher.Span{Offset: r.from, Length: r.to - r.from})
	if err != nil {
		return err
	}
	for spans := range slices.Chunk(resident, spansAtOnce) {
		cached, _, err := m.link.CachedAfterLease(uint64(inode), spans)
		if err != nil {
			return err
		}
		for i, data := range cached.Data {
			m.fs.doubtDifferences(inode, spans[i].Offset/volume.BlockSize, data)
		}
	}
	return nil
}

func (fs *fileSystem) doubtDifferences(inode volume.Inode, block int64, cached []byte) {
	ours := make([]byte, volume.BlockSize)
	for theirs := range slices.Chunk(cached, volume.BlockSize) {
		if n, err := fs.view.ReadAt(inode, ours, block*volume.BlockSize); err != nil || !bytes.Equal(ours[:n], theirs) {
			fs.countChange(inode)
			fs.nodes.withCalls(inode, func(_ *lastCalls, d doubts) { d.add(inode)[block] = true })
		}
		block++
	}
}
