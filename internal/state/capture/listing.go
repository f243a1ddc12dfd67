package capture

// A primary's mount has the kernel open directories by itself and keep their listings, so an unchanged directory costs
// no request. The kernel drops a listing when it changes the directory. A mount that moves beneath its app needs to
// hear of each listing and handle, and so has neither. See journal/file-work.md.

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// offerOffset is where the flusher lists a directory whose listing the kernel may keep. No name leads there, so the
// kernel asks, and does not take the answer for a part of that listing.
const offerOffset = 1 << (offsetBits + 1)

// listings is what a node knows of the listings of its directory.
type listings struct {
	begun bool
	// mixed says that the kernel may have parts of one from both sides of a change.
	mixed bool
}

func (fs *fileSystem) keepsListings() bool { return !fs.opts.Follow && !fs.standingBy.Load() }

// noteNewNames must come between a change to a directory and its answer.
func (fs *fileSystem) noteNewNames(dir volume.Inode) {
	fs.nodes.withNode(dir, func(n *node) { n.listings.mixed = n.listings.begun })
}

func (fs *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.keepsListings() && fs.visit.Load() == nil {
		return fuse.ENOSYS // The kernel never asks again.
	}
	if !fs.isLayerNode(volume.Inode(in.NodeId)) && !fs.admitsVisitor(&in.InHeader) {
		return fuse.EACCES
	}
	if fs.nodes.crowded() {
		return errTooManyOpen
	}
	out.Fh = fs.nodes.open(volume.Inode(in.NodeId), false)
	return fs.keepUnlessDisplaced(&in.InHeader, out.Fh)
}

func (fs *fileSystem) ReleaseDir(in *fuse.ReleaseIn) { fs.nodes.release(in.Fh) }

func (fs *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.readDir(in, fs.server.IsApart(in.Unique), out.AddDirEntry)
}

// ReadDirPlus gives the app names without attributes, as ReadDir does. If it goes
// on to look them up, they are prefetched, in a way that cannot race with an advance.
func (fs *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if fs.fromFlusher(&in.InHeader) {
		return fs.listOffered(volume.Inode(in.NodeId), out)
	}
	return fs.readDir(in, fs.server.IsApart(in.Unique), func(e fuse.DirEntry) bool {
		return out.AddDirLookupEntry(e) != nil
	})
}

// readDir adds the entries that follow a request's offset. If it has to wait and may not, it adds none.
func (fs *fileSystem) readDir(in *fuse.ReadIn, mayWait bool, add func(fuse.DirEntry) (fits bool)) fuse.Status {
	dir := volume.Inode(in.NodeId)
	if fs.isLayerNode(dir) && !fs.isProbe(&in.InHeader) {
		fs.show(dir, wholeListing)
	}
	attr, err := fs.view.GetAttr(dir)
	if err != nil {
		return fs.status(err)
	}
	s, status := fs.sortedFor(in, mayWait)
	if !status.Ok() {
		return status
	}
	var mixed bool
	fs.nodes.withNode(dir, func(n *node) { n.listings.begun, mixed = true, n.listings.mixed })
	dots := []fuse.DirEntry{
		{Name: ".", Ino: uint64(dir), Mode: syscall.S_IFDIR, Off: dotOffset},
		{Name: "..", Ino: uint64(max(attr.Parent, volume.RootInode)), Mode: syscall.S_IFDIR, Off: dotDotOffset},
	}
	ended := in.Offset >= dotDotOffset
	for _, e := range dots[min(in.Offset, dotDotOffset):] {
		if !add(e) {
			return fuse.OK
		}
	}
	for p := range s.after(in.Offset) {
		if attr, err := fs.view.Lookup(dir, p.name); err == nil && !fs.isLayersDir(dir, p.name) {
			ended = false
			if !add(fuse.DirEntry{Name: p.name, Ino: uint64(attr.Inode), Mode: attr.Mode, Off: p.offset}) {
				break
			}
		}
	}
	if ended && fs.keepsListings() && (mixed || fs.fillsLastPage(dir, s)) {
		if !mayWait {
			return fusedev.Again
		}
		fs.dropListing(dir)
	}
	return fuse.OK
}

// sortedFor returns at least the names that a directory has had ever since the request's listing began.
func (fs *fileSystem) sortedFor(in *fuse.ReadIn, mayWait bool) (sorted, fuse.Status) {
	dir := volume.Inode(in.NodeId)
	names, err := fs.view.Names(dir)
	if err != nil {
		return sorted{}, fs.status(err)
	}
	s, kept := fs.sortedDirs.get(dir)
	switch {
	case kept && (in.Offset > 0 || s.names == names):
	case !kept && !names.MoreThan(fewNames):
		s = s.movedTo(names)
	case !mayWait:
		return s, fusedev.Again
	default:
		s, err = fs.sortedDirs.sort(fs.view, dir)
	}
	return s, fs.status(err)
}

// fillsLastPage reports whether the kernel's copy of a listing would end just where a page does. It must not keep that.
// A thread that seeks an offset which the copy lacks, since that name has gone, would hear that the listing is over.
func (fs *fileSystem) fillsLastPage(dir volume.Inode, s sorted) bool {
	const headerBytes, alignment = 24, 8
	used := int64(2 * (headerBytes + alignment))
	for _, p := range s.places {
		if fs.isLayersDir(dir, p.name) {
			continue
		}
		bytes := int64(headerBytes+len(p.name)+alignment-1) / alignment * alignment
		if used+bytes > pageBytes {
			used = 0
		}
		used += bytes
	}
	return used == pageBytes
}

// dropListing can wait for a thread that is reading the kernel's copy.
func (fs *fileSystem) dropListing(dir volume.Inode) {
	fs.nodes.withNode(dir, func(n *node) { n.listings.mixed = false })
	fs.server.InodeNotify(uint64(dir), 0, 0) // It fails only if the kernel has forgotten the directory.
}

// listedAndMoving returns the directories that a rename gives another "..", if the kernel may have their listings.
func (fs *fileSystem) listedAndMoving(in *fuse.RenameIn, from, to string) (dirs []volume.Inode) {
	if in.NodeId == in.Newdir || !fs.keepsListings() {
		return nil
	}
	for dir, name := range map[uint64]string{in.NodeId: from, in.Newdir: to} {
		attr, err := fs.view.Lookup(volume.Inode(dir), name)
		if n, _ := fs.nodes.get(attr.Inode); err == nil && n.listings.begun {
			dirs = append(dirs, attr.Inode)
		}
	}
	return dirs
}
