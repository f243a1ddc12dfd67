package capture

import (
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Tmpfile answers open(2) with O_TMPFILE.
//
// A link can give such a file a name at any moment, and a cut must then have all of its bytes. So passes flush it from
// the start, like a file with a name, though the view withholds its bytes until then. With O_EXCL the kernel refuses
// that link, and passes leave the file out.
//
// A layer has no such files. An overlay would use them to copy the image's files up, and a kernel without Linux's
// commit e348eecd4d8f would then look each copy up under its temporary name for ever, and fail with ESTALE.
func (fs *fileSystem) Tmpfile(_ <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if fs.isLayerNode(volume.Inode(in.NodeId)) {
		return fuse.ENOTSUP
	}
	if fs.nodes.crowded() {
		return errTooManyOpen
	}
	if fs.hasNoRoomForFile() {
		return fuse.Status(syscall.ENOSPC)
	}
	fs.listHot() // so that this file, which is open at once, cannot be among those to fill
	status := fs.change(func(now int64) error { return fs.makeTmpfile(in, now, &out.EntryOut) })
	if status.Ok() {
		out.OpenOut = fs.open(volume.Inode(out.NodeId), in.Flags)
	}
	return status
}

func (fs *fileSystem) makeTmpfile(in *fuse.CreateIn, now int64, out *fuse.EntryOut) error {
	dir := volume.Inode(in.NodeId)
	file := volume.NewFile{Mode: syscall.S_IFREG | in.Mode&0o7777, UID: in.Uid, GID: in.Gid, Born: kernelTime()}
	attr, err := fs.view.CreateUnnamed(dir, file, now)
	if err != nil {
		return err
	}
	defer fs.view.Release(attr.Inode)
	if err := fs.enter(attr, dir, fmt.Sprint("#", attr.Inode), out); err != nil { // as /proc shows it
		return err
	}
	fs.noteMade(attr.Inode)
	fs.nodes.withNode(attr.Inode, func(n *node) { n.touched, n.bornUnnamed = true, true })
	if in.Flags&syscall.O_EXCL != 0 {
		fs.nodes.orphan(attr.Inode)
	}
	// It counts as a file that was made and removed again.
	fs.noteCreation(attr)
	fs.tampering.noteRemoved(attr.Inode)
	return nil
}
