package capture

// What an overlay needs of the file system that holds its upper and work directories. See journal/overlay-upper.md.

import (
	"cmp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// originXattr is where an overlay notes which file of the image it has copied up.
const originXattr = "user.overlay.origin"

// isInLayers reports whether a directory is [Options.LayersDir], or lies below it.
func (fs *fileSystem) isInLayers(dir volume.Inode) bool {
	layers, err := fs.view.Lookup(volume.RootInode, fs.opts.LayersDir) // The empty name is never found.
	return err == nil && fs.view.IsWithin(dir, layers.Inode)
}

// markIfLayersDir follows the making of a file, within the same change.
func (fs *fileSystem) markIfLayersDir(made volume.Attr, name string, now int64) error {
	if made.Parent != volume.RootInode || name != fs.opts.LayersDir {
		return nil
	}
	if err := layers.Mark(fs.view, made.Inode, now); err != nil {
		return cmp.Or(fs.view.Rmdir(volume.RootInode, name, now), err)
	}
	return nil
}

// isOverlayOrigin reports whether an attribute is to be stored empty, which to an overlay means "origin unknown".
// Its value is a handle of a file on this node's disk. On another node it could name a different file.
func (fs *fileSystem) isOverlayOrigin(inode volume.Inode, name string) bool {
	if name != originXattr {
		return false
	}
	n, _ := fs.nodes.get(inode)
	return fs.isInLayers(n.dir)
}

// rename gives the view a rename, which may leave a whiteout under the old name.
func (fs *fileSystem) rename(in *fuse.RenameIn, from, to string, now int64) error {
	fromDir, toDir := volume.Inode(in.NodeId), volume.Inode(in.Newdir)
	if in.Flags&unix.RENAME_WHITEOUT == 0 {
		return fs.view.Rename(fromDir, from, toDir, to, in.Flags, now)
	}
	if !fs.isInLayers(fromDir) {
		return syscall.EINVAL // as from any file system that lacks the flag
	}
	whiteout := volume.NewFile{Mode: volume.WhiteoutMode, UID: in.Uid, GID: in.Gid, Born: kernelTime()}
	return fs.view.RenameLeaving(whiteout, fromDir, from, toDir, to, in.Flags&^unix.RENAME_WHITEOUT, now)
}
