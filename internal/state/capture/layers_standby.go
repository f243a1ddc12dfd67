package capture

// A container that waits on a standby has its root mounted already, and so has looked into its layer. The standby lets
// it, and fails as soon as anything that it was shown has changed.
//
// Mounting an overlay also writes: the kernel removes the directory work/work, makes another, and tries some calls in
// it. A standby's changes are undone whenever it catches up, but the overlay needs that directory for life. So the
// kernel is told that there is none, and is given the primary's when it makes one. The promotion empties it.

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// MountLayer calls mount, which may mount an overlay on a layer that a primary has mounted before.
func (s *Standby) MountLayer(mount func() error) error {
	fs := s.mount.fs
	fs.mountingLayer.Store(true)
	defer fs.mountingLayer.Store(false)
	return mount()
}

// isWorkshop reports whether a file is the work/work of a layer, or is in it.
func (fs *fileSystem) isWorkshop(inode volume.Inode) bool {
	below, inWork := layers.InWork(fs.nodes.path(inode))
	return inWork && below != ""
}

// namesWorkshop reports whether a request is one of a mounting overlay's, for its work/work.
func (fs *fileSystem) namesWorkshop(in *fuse.InHeader, name string) bool {
	if !fs.mountingLayer.Load() || name != layers.Work {
		return false
	}
	below, inWork := layers.InWork(fs.nodes.path(volume.Inode(in.NodeId)))
	return inWork && below == ""
}

// isProbe reports whether a request is one by which a mounting overlay finds out what a standby can do.
func (fs *fileSystem) isProbe(in *fuse.InHeader) bool {
	return fs.mountingLayer.Load() && fs.isWorkshop(volume.Inode(in.NodeId))
}

// lookUpOnStandby answers those lookups in the layers that a primary's mount would answer differently.
func (fs *fileSystem) lookUpOnStandby(in *fuse.InHeader, name string, out *fuse.EntryOut) (bool, fuse.Status) {
	dir := volume.Inode(in.NodeId)
	attr, err := fs.view.Lookup(dir, name)
	switch {
	case fs.namesWorkshop(in, name):
		return true, fuse.ENOENT
	case fs.isProbe(in) && err != nil:
		return true, fs.status(err)
	case fs.isProbe(in) && !attr.Inode.IsPrivate(): // The primary's overlay has chosen the same temporary name.
		return true, fuse.EBUSY
	case fs.isProbe(in):
		return true, fs.status(fs.enter(attr, dir, name, out))
	case fs.isWorkshop(dir):
		status := fs.awaitPromotion(in)
		return !status.Ok(), status
	case attr.IsRegular() && !layers.IsBytecode(name):
		// The primary is likely to change such a file, and each change would end the standby.
		status := fs.holdVisitor(in)
		return !status.Ok(), status
	}
	return false, fuse.OK
}

// lendWorkshop answers the mkdir of work/work on a standby. The kernel must ask again before it trusts the name.
func (fs *fileSystem) lendWorkshop(in *fuse.InHeader, out *fuse.EntryOut) fuse.Status {
	dir := volume.Inode(in.NodeId)
	fs.show(dir, layers.Work)
	attr, err := fs.view.Lookup(dir, layers.Work)
	if err == nil {
		err = fs.enter(attr, dir, layers.Work, out)
	}
	if err == nil {
		fs.lentWorkshops.Store(attr.Inode, nil)
	}
	out.SetEntryTimeout(0)
	out.SetAttrTimeout(0)
	return fs.status(err)
}

// emptyWorkshops removes what the last primary's overlays had there, as a mount would have.
func (fs *fileSystem) emptyWorkshops() (err error) {
	fs.lentWorkshops.Range(func(dir, _ any) bool {
		err = layers.Empty(fs.view, dir.(volume.Inode), time.Now().UnixNano())
		return err == nil
	})
	return err
}

// followLayers brings the kernel's attributes of the layers' directories into line with changes to a standby's view.
func (fs *fileSystem) followLayers(changes []volume.Change) error {
	for _, c := range changes {
		if c.After.IsDir() && fs.isLayerNode(c.Inode) {
			fs.outdateAttrs(c.Inode)
		}
	}
	return fs.checkShown(changes)
}

// holdVisitor is [fileSystem.admitsVisitor] for a request that may have no goroutine of its own yet.
func (fs *fileSystem) holdVisitor(in *fuse.InHeader) fuse.Status {
	switch {
	case fs.visit.Load() == nil:
	case !fs.server.IsApart(in.Unique):
		return fusedev.Again
	case !fs.admitsVisitor(in):
		return fuse.EACCES
	}
	return fuse.OK
}

// awaitPromotion must come before each change that needs no lookup in the state. A standby refuses it, unless it is
// a visitor's, which waits.
func (fs *fileSystem) awaitPromotion(in *fuse.InHeader) fuse.Status {
	if status := fs.holdVisitor(in); !status.Ok() {
		return status
	}
	if fs.standingBy.Load() && !fs.isProbe(in) {
		fs.refusals.Add(1)
		return fuse.Status(syscall.EROFS)
	}
	return fuse.OK
}

// guarded puts [fileSystem.awaitPromotion] before the changes that an overlay can ask for, and stills the app.
type guarded struct{ *fileSystem }

// after is for an open for writing.
func (g guarded) after(in *fuse.InHeader, change func() fuse.Status) fuse.Status {
	if status := g.awaitPromotion(in); !status.Ok() {
		return status
	}
	if status := g.awaitCut(in, func() bool { return true }); !status.Ok() {
		return status
	}
	return g.sparingMounter(in, change)
}

func (g guarded) Open(c <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if in.Flags&syscall.O_ACCMODE == syscall.O_RDONLY || g.fromFlusher(&in.InHeader) {
		return g.fileSystem.Open(c, in, out)
	}
	return g.after(&in.InHeader, func() fuse.Status { return g.fileSystem.Open(c, in, out) })
}

func (g guarded) Create(c <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return g.changing(&in.InHeader, func() fuse.Status { return g.fileSystem.Create(c, in, name, out) })
}

func (g guarded) Tmpfile(c <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return g.after(&in.InHeader, func() fuse.Status { return g.fileSystem.Tmpfile(c, in, out) })
}

func (g guarded) Mkdir(c <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	g.noteMkdir(&in.InHeader, name)
	if g.namesWorkshop(&in.InHeader, name) {
		return g.lendWorkshop(&in.InHeader, out)
	}
	return g.changing(&in.InHeader, func() fuse.Status { return g.fileSystem.Mkdir(c, in, name, out) })
}

func (g guarded) Mknod(c <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return g.changing(&in.InHeader, func() fuse.Status { return g.fileSystem.Mknod(c, in, name, out) })
}

func (g guarded) Symlink(c <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return g.changing(in, func() fuse.Status { return g.fileSystem.Symlink(c, in, target, name, out) })
}

func (g guarded) Link(c <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return g.changing(&in.InHeader, func() fuse.Status { return g.fileSystem.Link(c, in, name, out) })
}

func (g guarded) Unlink(c <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return g.changing(in, func() fuse.Status { return g.fileSystem.Unlink(c, in, name) })
}

func (g guarded) Rmdir(c <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return g.changing(in, func() fuse.Status { return g.fileSystem.Rmdir(c, in, name) })
}

func (g guarded) Rename(c <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	rename := func() fuse.Status { return g.fileSystem.Rename(c, in, from, to) }
	return g.changing(&in.InHeader, rename, g.renamed(in, from, to)...)
}

func (g guarded) SetXAttr(c <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return g.changing(&in.InHeader, func() fuse.Status { return g.fileSystem.SetXAttr(c, in, name, value) })
}

func (g guarded) RemoveXAttr(c <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return g.changing(in, func() fuse.Status { return g.fileSystem.RemoveXAttr(c, in, name) })
}
