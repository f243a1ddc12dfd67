package capture

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A write with O_DIRECT reaches the mount before it returns, so it can be refused, and needs no overdraft.
// But the kernel splits a large one into requests. If one after the first is refused, older kernels put the rest
// into the cache, and tell the app that all was written. So the first request is judged for the whole call.
//
// The length of a vectored or asynchronous call is not known. Its rest then has the overdraft, as any cached write has.

// maxCallBytes is more than the kernel writes in one call.
const maxCallBytes = 2 << 30

// directCall is the part of a file's last direct write that has been admitted and has yet to arrive.
// The kernel makes one such call at a time.
type directCall struct{ next, end int64 }

// admitDirect refuses a direct write for which the primary's state has no room.
func (fs *fileSystem) admitDirect(in *fuse.WriteIn) fuse.Status {
	if !fs.oneCallCanFill() {
		return fuse.OK
	}
	inode, start := volume.Inode(in.NodeId), int64(in.Offset)
	rest := directCall{next: start + int64(in.Size)}
	var last directCall
	fs.nodes.withNode(inode, func(n *node) { last = n.direct })
	if continues := last.next == start && rest.next <= last.end; continues {
		rest.end = last.end
	} else if mayGoOn(in) && !fs.server.IsApart(in.Unique) { // see caller.go
		return fusedev.Again
	} else {
		rest.end = start + directBytes(in)
		if !fs.hasRoomFor(inode, start, rest.end) {
			return fuse.Status(syscall.ENOSPC)
		}
	}
	fs.nodes.withNode(inode, func(n *node) { n.direct = rest })
	return fuse.OK
}

// mayGoOn reports whether a request is as large as one can be, given that its buffer may begin within a page.
func mayGoOn(in *fuse.WriteIn) bool { return in.Size > fusedev.MaxDataBytes-volume.BlockSize }

// directBytes returns how much the call that begins with a request writes, as far as that can be told.
func directBytes(in *fuse.WriteIn) int64 {
	bytes := uint64(in.Size)
	if mayGoOn(in) {
		if call, args := callOf(in.Pid); call == unix.SYS_WRITE || call == unix.SYS_PWRITE64 {
			bytes = max(bytes, min(args[2], maxCallBytes))
		}
	}
	return int64(bytes)
}

// hasRoomFor reports whether a range of a file can be written. As in [fileSystem.grant], only one within
// the file may use the overdraft.
func (fs *fileSystem) hasRoomFor(inode volume.Inode, start, end int64) bool {
	attr, err := fs.view.GetAttr(inode)
	if err != nil || end > volume.MaxFileBytes {
		return true // the write itself says what is wrong
	}
	bytes := fs.view.HoleBytes(inode, start, end)
	fs.room.mu.Lock()
	defer fs.room.mu.Unlock()
	used, quota, _ := fs.view.Usage()
	limit := max(quota, fs.room.limit())
	if end <= attr.Size {
		limit = max(limit, fs.ceiling(quota))
	}
	return bytes == 0 || used+bytes <= limit
}
