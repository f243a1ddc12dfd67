package capture

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxQuickSeekBytes is the size of the largest file that is searched while other requests wait.
const maxQuickSeekBytes = 16 << 20

// Lseek finds holes and data. The kernel has the file locked, but has not written it back. So before a hole of the
// view's counts as one, the kernel is made to give up any pages that it has there.
func (fs *fileSystem) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	inode, offset := volume.Inode(in.NodeId), int64(in.Offset)
	n, _ := fs.nodes.get(inode)
	mayBeDirty := n.writers > 0
	if offset < 0 || offset >= volume.MaxFileBytes {
		return fuse.Status(syscall.ENXIO)
	}
	if (mayBeDirty || fs.sizeOf(inode) > maxQuickSeekBytes) && !fs.server.IsApart(in.Unique) {
		return fusedev.Again
	}
	hole, err := fs.nextHole(inode, offset, in.Whence)
	if mayBeDirty && fs.opts.Follow { // It cannot wait for writeback, and may take any hole for data.
		hole = byteRange{fs.sizeOf(inode), volume.MaxFileBytes}
	}
	for checked := (byteRange{}); mayBeDirty && !fs.opts.Follow && err == nil && !checked.covers(hole); {
		checked = hole
		err = notified(fs.server.InodeNotify(in.NodeId, hole.from, hole.to-hole.from))
		if err == nil {
			err = fs.awaitWriteback()
		}
		if err == nil {
			hole, err = fs.nextHole(inode, offset, in.Whence)
		}
	}
	size, found := fs.sizeOf(inode), max(offset, hole.from)
	if in.Whence == unix.SEEK_DATA {
		found = offset
		if hole.from <= offset {
			found = hole.to
		}
	}
	if err == nil && (offset >= size || found > size) {
		err = syscall.ENXIO
	}
	out.Offset = uint64(found)
	return fs.status(err)
}

// nextHole returns the hole of the view's on which a seek's answer rests. That is empty for a seek that is at data
// already. The last hole has no end.
func (fs *fileSystem) nextHole(inode volume.Inode, offset int64, whence uint32) (hole byteRange, err error) {
	start, end, err := fs.view.NextData(inode, offset)
	hole.from = offset
	if start == offset && end > start {
		if whence == unix.SEEK_DATA {
			return byteRange{offset, offset}, err
		}
		hole.from = end
		start, end, err = fs.view.NextData(inode, end)
	}
	hole.to = start
	if start == end {
		hole.to = volume.MaxFileBytes
	}
	return hole, err
}
