package capture

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func (fs *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name == "." || name == ".." {
		return fs.lookUpByHandle(in, name, out)
	}
	if fs.leadsIntoLayers(volume.Inode(in.NodeId), name) {
		return fs.lookUpInLayers(in, name, out)
	}
	if fs.refusesAccess(in) {
		return fuse.EACCES
	}
	if fs.opts.Follow { // so that no advance removes the file between finding and holding it
		fs.gate.RLock()
		defer fs.gate.RUnlock()
	}
	attr, err := fs.view.Lookup(volume.Inode(in.NodeId), name)
	if err != nil {
		fs.lookups.Add(1)
		return fs.answerAbsence(in, err, out)
	}
	fs.noteLookup(volume.Inode(in.NodeId), attr.Inode)
	status := fs.answerLookup(in, attr, name, out)
	if status.Ok() {
		fs.lookups.Add(1)
		if attr.IsRegular() {
			fs.files.Add(1)
			fs.noteFound(attr.Inode)
		}
	}
	return status
}

func (fs *fileSystem) answerAbsence(in *fuse.InHeader, err error, out *fuse.EntryOut) fuse.Status {
	fs.keeper.movedOn(in.Pid)
	if status := fs.status(err); status != fuse.ENOENT {
		return status
	}
	out.SetEntryTimeout(cacheTime) // with no node ID, the kernel caches the absence
	return fuse.OK
}

func (fs *fileSystem) answerLookup(in *fuse.InHeader, attr volume.Attr, name string, out *fuse.EntryOut) fuse.Status {
	dir, claimed := volume.Inode(in.NodeId), false
	status := fs.enterFound(attr, dir, name, out, func() fuse.Status {
		if claimed = true; fs.err() != nil {
			return fuse.EIO
		}
		return fs.keeper.claim(in.Pid, attr.Inode)
	})
	if !claimed {
		fs.keeper.movedOn(in.Pid)
	}
	return status
}

// noteMade passes over what a standby makes, since the head that it becomes numbers its files differently.
func (fs *fileSystem) noteMade(inode volume.Inode) {
	if !fs.standingBy.Load() {
		fs.firstMade.CompareAndSwap(0, uint64(inode))
	}
}

// noteFound counts a file that is older than the mount. A view numbers its new files upwards from above all others.
func (fs *fileSystem) noteFound(inode volume.Inode) {
	if first := fs.firstMade.Load(); first == 0 || uint64(inode) < first {
		keepExtreme(&fs.oldestFound, inode, func(known volume.Inode) bool { return known == 0 || inode < known })
		keepExtreme(&fs.newestFound, inode, func(known volume.Inode) bool { return inode > known })
		fs.noteFoundIn(inode)
		fs.found.Add(1)
	}
}

func keepExtreme(extreme *atomic.Uint64, inode volume.Inode, passes func(known volume.Inode) bool) {
	for known := extreme.Load(); passes(volume.Inode(known)); known = extreme.Load() {
		extreme.CompareAndSwap(known, uint64(inode))
	}
}

// lookUpByHandle lets the flusher lock or pin a file that the app has yet to open.
// Nobody else may reach an inode by its number: it could be the ledger's.
func (fs *fileSystem) lookUpByHandle(in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if in.NodeId == markerNode && fs.keeper.sent(in) {
		out.NodeId, out.Attr = markerNode, markerAttr
		return fuse.OK
	}
	allowed := fs.fromFlusher(in) && (fs.opts.Follow || fs.standingBy.Load()) || fs.keeper.mayLookUp(in)
	if name != "." || !allowed {
		return fuse.ENOENT
	}
	attr, err := fs.view.GetAttr(volume.Inode(in.NodeId))
	if err == nil {
		err = fs.enter(attr, 0, "", out)
	}
	return fs.status(err)
}

func (fs *fileSystem) create(in *fuse.InHeader, name string, file volume.NewFile, out *fuse.EntryOut) fuse.Status {
	if fs.hasNoRoomForFile() {
		return fuse.Status(syscall.ENOSPC)
	}
	file.UID, file.GID = in.Uid, in.Gid
	return fs.change(func(now int64) error {
		file.Born = kernelTime()
		attr, err := fs.view.Create(volume.Inode(in.NodeId), name, file, now)
		if err != nil {
			return err
		}
		if err := fs.markIfLayersDir(attr, name, now); err != nil {
			return err
		}
		fs.noteNewNames(volume.Inode(in.NodeId))
		fs.noteMade(attr.Inode)
		defer fs.noteCopyUp(attr, copyUp{volume.Inode(in.NodeId), name, in.Pid})
		defer fs.noteCreation(attr)
		defer fs.nodes.touch(attr.Inode)
		return fs.enter(attr, volume.Inode(in.NodeId), name, out)
	})
}

func (fs *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if fs.nodes.crowded() {
		return errTooManyOpen
	}
	fs.listHot() // so that this file, which is open at once, cannot be among those to fill
	create := fs.create
	if fs.makesUnnamed(name, in.Flags) {
		create = fs.createUnnamed
	}
	status := create(&in.InHeader, name, volume.NewFile{Mode: syscall.S_IFREG | in.Mode&0o7777}, &out.EntryOut)
	if status.Ok() {
		if !fs.isLayerNode(volume.Inode(in.NodeId)) {
			fs.files.Add(1)
		}
		out.OpenOut = fs.open(volume.Inode(out.NodeId), in.Flags)
	}
	return status
}

func (fs *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.create(&in.InHeader, name, volume.NewFile{Mode: syscall.S_IFDIR | in.Mode&0o7777}, out)
}

func (fs *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	kind := in.Mode & syscall.S_IFMT
	isDevice := kind == syscall.S_IFCHR || kind == syscall.S_IFBLK
	isWhiteout := kind == volume.WhiteoutMode && in.Rdev == 0 && fs.isInLayers(volume.Inode(in.NodeId))
	if isDevice && !isWhiteout {
		return fuse.EPERM
	}
	return fs.create(&in.InHeader, name, volume.NewFile{Mode: in.Mode}, out)
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.create(in, name, volume.NewFile{Mode: syscall.S_IFLNK | 0o777, Target: target}, out)
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	if fs.opts.Follow && fs.opts.Locks {
		fs.nodes.follow(volume.Inode(in.NodeId))
	}
	target, err := fs.view.Readlink(volume.Inode(in.NodeId))
	return []byte(target), fs.status(err)
}

func (fs *fileSystem) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.change(func(now int64) error {
		link := fs.view.Link
		if n, _ := fs.nodes.get(volume.Inode(in.Oldnodeid)); n.bornUnnamed && !n.orphan {
			link = fs.view.LinkUnnamed
		}
		attr, err := link(volume.Inode(in.Oldnodeid), volume.Inode(in.NodeId), name, now)
		if err != nil {
			return err
		}
		fs.noteNewNames(volume.Inode(in.NodeId))
		fs.awaitTimes(attr.Inode, in.Pid)
		defer fs.noteNameChange("linked", attr)
		return fs.enter(attr, volume.Inode(in.NodeId), name, out)
	})
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	dir := volume.Inode(in.NodeId)
	if fs.keepsName(dir, name) {
		return fuse.OK // The kernel will look the name up again.
	}
	return fs.change(func(now int64) error {
		return fs.displace(in.Pid, dir, name, func() error { return fs.view.Unlink(dir, name, now) })
	})
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	dir := volume.Inode(in.NodeId)
	return fs.change(func(now int64) error {
		return fs.displace(in.Pid, dir, name, func() error { return fs.view.Rmdir(dir, name, now) })
	})
}

func (fs *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	fromDir, toDir := volume.Inode(in.NodeId), volume.Inode(in.Newdir)
	if status := fs.admitCopy(in, from, to); status != fuse.OK {
		return status
	}
	for _, dir := range fs.listedAndMoving(in, from, to) {
		if !fs.server.IsApart(in.Unique) {
			return fusedev.Again
		}
		defer fs.dropListing(dir)
	}
	return fs.change(func(now int64) error {
		defer fs.noteNewNames(toDir)
		defer fs.noteArrival(fromDir, from) // A whiteout or an exchange leaves a file there.
		defer fs.noteArrival(toDir, to)
		return fs.displace(in.Pid, fromDir, from, func() error {
			return fs.displace(in.Pid, toDir, to, func() error { return fs.rename(in, from, to, now) })
		})
	})
}

// displace runs op, which takes a name from whatever file has it. The kernel
// has the directory and that file locked.
func (fs *fileSystem) displace(thread uint32, dir volume.Inode, name string, op func() error) error {
	attr, err := fs.view.Lookup(dir, name)
	if errors.Is(err, syscall.ENOENT) {
		return op()
	} else if err != nil {
		return err
	}
	if attr.Nlink > 1 && !attr.IsDir() && !fs.opts.Follow {
		fs.nodes.withCalls(attr.Inode, func(c *lastCalls, _ doubts) { c.unlinked = true })
	}
	if err := op(); err != nil {
		return err
	}
	fs.noteNewNames(dir)
	if !attr.IsRegular() { // the kernel keeps a regular file's ctime itself
		fs.outdateAttrs(attr.Inode)
	}
	fs.awaitTimes(attr.Inode, thread)
	if after, err := fs.view.GetAttr(attr.Inode); err != nil || after.Nlink > 0 {
		fs.noteNameChange(displacedVerb, attr)
	} else {
		fs.noteTampering(displacedVerb, attr.Inode)
		fs.nodes.orphan(attr.Inode)
		fs.keeper.orphan(attr.Inode)
		fs.tampering.noteRemoved(attr.Inode)
	}
	return nil
}
