package capture

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// maxListed bounds the entries that open directories hold, beyond the latest to be read.
	maxListed = 1 << 20
	// While they hold less than roomyListed, a directory is read in long steps, and its handle
	// keeps what it has passed. Otherwise it keeps only one or two short steps.
	roomyListed, longStep, shortStep = maxListed / 4, 1 << 14, 64
)

// listCursor is how far a handle has read its directory, which it does in the order of names. An offset counts the
// entries that it has read, so offsets stay good while entries come and go. Only a seek to an entry
// that the handle no longer holds has to count them afresh.
type listCursor struct {
	first uint64 // the offset of the handle's first entry
	after string // the last name that was read
	ended bool
}

// readDir relies on the kernel to send one request at a time for a handle.
func (fs *fileSystem) readDir(in *fuse.ReadIn, add func(fuse.DirEntry) (fits bool)) fuse.Status {
	dir := volume.Inode(in.NodeId)
	if fs.isLayerNode(dir) && !fs.isProbe(&in.InHeader) {
		fs.show(dir, wholeListing)
	}
	var h handle
	fs.nodes.withHandle(in.Fh, func(open *handle) { h = *open })
	if h.entries == nil || in.Offset == 0 || in.Offset < h.cursor.first {
		attr, err := fs.view.GetAttr(dir)
		if err != nil {
			return fs.status(err)
		}
		h.cursor, h.entries = listCursor{}, []volume.Entry{
			{Name: ".", Inode: dir, Mode: syscall.S_IFDIR},
			{Name: "..", Inode: max(attr.Parent, volume.RootInode), Mode: syscall.S_IFDIR},
		}
	}
	for !h.cursor.ended && len(h.entries)-h.indexOf(in.Offset) < shortStep {
		if status := fs.readStep(in, &h); !status.Ok() {
			return status
		}
	}
	for _, e := range h.entries[h.indexOf(in.Offset):] {
		if !add(fuse.DirEntry{Name: e.Name, Ino: uint64(e.Inode), Mode: e.Mode}) {
			break
		}
	}
	return fuse.OK
}

// indexOf returns how many of the handle's entries lie before an offset.
func (h *handle) indexOf(offset uint64) int {
	return int(min(offset-h.cursor.first, uint64(len(h.entries))))
}

// readStep adds entries to h, which is a copy of the request's handle, and then to the handle.
func (fs *fileSystem) readStep(in *fuse.ReadIn, h *handle) fuse.Status {
	step := shortStep
	if fs.nodes.reserveListing(longStep) {
		step = longStep
		defer fs.nodes.reserveListing(-longStep)
	} else {
		passed := h.indexOf(in.Offset)
		h.entries = append([]volume.Entry{}, h.entries[passed:]...)
		h.cursor.first += uint64(passed)
	}
	more, err := fs.view.ReadDir(h.inode, h.cursor.after, step)
	if err != nil {
		return fs.status(err)
	}
	h.cursor.ended = len(more) < step
	if !h.cursor.ended {
		h.cursor.after = more[step-1].Name
	}
	h.entries = append(h.entries, fs.withoutLayers(h.inode, more)...)
	if !fs.nodes.keepListing(in.Fh, h.entries) {
		return errTooManyOpen
	}
	fs.nodes.withHandle(in.Fh, func(open *handle) { open.cursor = h.cursor })
	return fuse.OK
}

// reserveListing counts entries that are about to be read, if there is plenty of room. A negative number undoes that.
func (t *nodeTable) reserveListing(entries int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if entries > 0 && t.listed+entries > roomyListed {
		return false
	}
	t.listed += entries
	return true
}
