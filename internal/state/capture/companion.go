package capture

// Some stores make an empty file in order to read, beside one that the spec calls disposable.
// Such a companion may hold data at the primary, so a reader may put no byte in it.
// But even an empty file says something by being there. So a reader's has no name: the call that makes it gets a
// descriptor, and every lookup and listing still shows the committed version.

import (
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// IsCompanion reports whether a name is not among the disposable ones, but differs from one of them only after its
// last hyphen.
func IsCompanion(name string, disposable []string) bool {
	stemOf := func(name string) string { return name[:strings.LastIndexByte(name, '-')+1] }
	hasSameStem := func(declared string) bool { return stemOf(declared) == stemOf(name) }
	return stemOf(name) != "" && slices.ContainsFunc(disposable, hasSameStem) && !slices.Contains(disposable, name)
}

// makesUnnamed reports whether a reader's new file is to have no name. With O_EXCL it may be a lock, which needs one.
func (fs *fileSystem) makesUnnamed(name string, flags uint32) bool {
	return fs.opts.UnnamedCompanions && flags&syscall.O_EXCL == 0 && IsCompanion(name, fs.opts.Disposable)
}

// keepsName reports whether a reader's removal of a file is to do nothing, since the file is an empty companion.
func (fs *fileSystem) keepsName(dir volume.Inode, name string) bool {
	if !fs.opts.UnnamedCompanions || !IsCompanion(name, fs.opts.Disposable) {
		return false
	}
	attr, err := fs.view.Lookup(dir, name)
	return err == nil && attr.IsRegular() && attr.Size == 0 && !attr.Inode.IsPrivate()
}

// createUnnamed makes a file and takes its name away again. The kernel has the directory locked meanwhile.
func (fs *fileSystem) createUnnamed(
	in *fuse.InHeader, name string, file volume.NewFile, out *fuse.EntryOut,
) fuse.Status {
	dir := volume.Inode(in.NodeId)
	file.UID, file.GID = in.Uid, in.Gid
	return fs.change(func(now int64) error {
		attr, err := fs.view.Create(dir, name, file, now)
		if err == nil {
			err = fs.enter(attr, dir, name, out)
		}
		if err != nil {
			return err
		}
		out.SetEntryTimeout(0)
		fs.nodes.touch(attr.Inode)
		fs.nodes.orphan(attr.Inode)
		return fs.view.Unlink(dir, name, now)
	})
}

// leavesCompanionEmpty reports whether a change is one that a store makes to a companion in order to read.
func (fs *fileSystem) leavesCompanionEmpty(t Tampering) bool {
	if t.Named || !t.created && t.Verb != displacedVerb && t.Verb != attributesVerb {
		return false
	}
	if n, _ := fs.nodes.get(t.inode); !IsCompanion(n.name, fs.opts.Disposable) {
		return false
	}
	attr, err := fs.view.GetAttr(t.inode)
	couldShow := fs.opts.UnnamedCompanions && attr.Nlink > 0
	isOwn := !fs.opts.Follow || t.inode.IsPrivate()
	return err == nil && attr.IsRegular() && attr.Size == 0 && isOwn && !couldShow
}
