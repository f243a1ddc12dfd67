package capture

import (
	"bytes"
	"fmt"
	"maps"
	"os"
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
// Such a request fails in two ways. The mount refuses it, and then knows where the strays may be. Or the kernel
// withdraws it because its thread is killed, and the mount sees only that some request is missing. Then all of
// each file that can be written through is suspect.
//
// The mount has the kernel drop what it refuses, before the call returns. That leaves out a last page that is
// written in part, and a withdrawn request.
//
// A cut compares the cached pages of a suspect range with the view, and puts those that differ in doubt (see
// overtaking.go). It takes them rather than drop them, since the app may have read them. A range past the end of its
// file stays suspect, because strays there come into sight when the file grows.

// spansAtOnce bounds what the flusher reads in one call.
const spansAtOnce = 64

// dropPatience is how long a refusal waits for the kernel to drop its pages.
const dropPatience = 2 * time.Second

type byteRange struct{ from, to int64 }

func hasSetID(attr volume.Attr) bool {
	return attr.IsRegular() && attr.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0
}

// expectWriteThrough holds until a cut has found the file with no writable handle.
func (fs *fileSystem) expectWriteThrough(inode volume.Inode) {
	if !fs.opts.Follow {
		fs.nodes.withNode(inode, func(*node) { fs.nodes.writtenThrough[inode] = true })
	}
}

// partWithinFile returns how much to take of a write to a set-ID file that has no room as a whole. The app can
// read that part already, and the kernel might drop it before a cut. So the write falls short, as on a full disk.
func (fs *fileSystem) partWithinFile(in *fuse.WriteIn) int64 {
	inode, start := volume.Inode(in.NodeId), int64(in.Offset)
	attr, _ := fs.view.GetAttr(inode) // A file that is gone has no bytes.
	end := min(attr.Size, start+int64(in.Size))
	if in.Flags&syscall.O_DIRECT != 0 || end <= start || !fs.hasRoomFor(inode, start, end) {
		return 0
	}
	return end - start
}

// noteRefusedWrite counts as a change, so that a pass which has not seen it is not the last.
func (fs *fileSystem) noteRefusedWrite(inode volume.Inode, refused byteRange) {
	fs.change(func(int64) error {
		fs.log.leave(inode, false) // The kernel has moved its times all the same.
		fs.nodes.suspectStrays(inode, refused)
		return nil
	})
}

// dropStrays keeps the app from reading bytes that the kernel could take back before the next cut.
//
// The writer keeps a last page locked that it fills only in part, so that is left out. A kernel with larger pages could
// have locked more. The wait is therefore bounded, and they are then dropped after the answer.
func (fs *fileSystem) dropStrays(inode volume.Inode, refused byteRange) {
	pageBytes := int64(os.Getpagesize())
	bytes := refused.to/pageBytes*pageBytes - refused.from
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
	t.withNode(inode, func(*node) {
		if old, has := t.suspect[inode]; has {
			r = byteRange{min(r.from, old.from), max(r.to, old.to)}
		}
		t.suspect[inode] = r
	})
}

// takeWrittenThrough lists the files that can be written through. With prune, it forgets those that are closed.
func (t *nodeTable) takeWrittenThrough(prune bool) []volume.Inode {
	t.mu.Lock()
	defer t.mu.Unlock()
	files := slices.Collect(maps.Keys(t.writtenThrough))
	maps.DeleteFunc(t.writtenThrough, func(inode volume.Inode, _ bool) bool { return prune && !t.tracked[inode] })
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
	if len(files) == 0 {
		return true, nil
	}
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
		return true, nil
	}
	for _, inode := range append(files, m.fs.nodes.takeWrittenThrough(false)...) {
		m.fs.nodes.suspectStrays(inode, byteRange{0, volume.MaxFileBytes})
	}
	return false, nil
}

// findStrays begins a pass. The caller holds flushMu.
func (m *Mount) findStrays() error {
	for inode, r := range m.fs.nodes.takeSuspects() {
		// If the kernel's size is larger, then this pass will not be empty.
		attr, _ := m.fs.view.GetAttr(inode) // A file that is gone has no bytes.
		if r.to > attr.Size {
			m.fs.nodes.suspectStrays(inode, byteRange{max(r.from, attr.Size), r.to})
		}
		if r.from >= attr.Size {
			continue
		}
		if err := m.compareCache(inode, byteRange{r.from, min(r.to, attr.Size)}); err != nil {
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
