package capture

// The kernel keeps the attributes of every file but a regular one as the mount last gave them. It is not enough that
// it forgets them after a change. It would still accept older ones that are on their way to another thread. And when
// it accepts newer ones, it calls them valid before it has stored them, while stat takes no lock. So the kernel is
// given the new attributes before the change is answered. See journal/bugs/a-directory-kept-its-old-mtime.md.

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// changing is [guarded.after] for a change to the attributes of the request's file, and perhaps of others.
func (g guarded) changing(in *fuse.InHeader, change func() fuse.Status, others ...volume.Inode) fuse.Status {
	files := append(others, volume.Inode(in.NodeId))
	slices.Sort(files)
	files = slices.DeleteFunc(slices.Compact(files), func(inode volume.Inode) bool {
		n, known := g.nodes.get(inode)
		return !known || n.isFile
	})
	if status := g.awaitPromotion(in); !status.Ok() {
		return status
	}
	// No client is shown what a reader or a standby has changed.
	fetches := len(files) > 0 && !g.opts.Follow && !g.standingBy.Load()
	if fetches && !g.server.IsApart(in.Unique) {
		return fusedev.Again
	}
	status := g.sparingMounter(in, change)
	if !status.Ok() {
		return status
	}
	for _, inode := range files {
		g.outdateAttrs(inode)
	}
	if fetches {
		g.fetchAttrs(files)
	}
	return status
}

// renamed returns the other directory of a rename, and the files that keep a name.
func (fs *fileSystem) renamed(in *fuse.RenameIn, from, to string) []volume.Inode {
	moved, _ := fs.view.Lookup(volume.Inode(in.NodeId), from) // The rename itself reports a failure.
	files := []volume.Inode{volume.Inode(in.Newdir), moved.Inode}
	if in.Flags&unix.RENAME_EXCHANGE != 0 {
		other, _ := fs.view.Lookup(volume.Inode(in.Newdir), to)
		files = append(files, other.Inode)
	}
	return files
}

// outdateAttrs makes the kernel forget a file's attributes, and drop any that are on their way.
func (fs *fileSystem) outdateAttrs(inode volume.Inode) {
	fs.server.InodeNotify(uint64(inode), attributesOnly, 0) // it fails only if the kernel has forgotten the file
}

// fetchAttrs returns when the kernel has stored attributes that it has just been made to forget. It uses a link of
// the keeper's, since a pass may be waiting for the directory, which the change has locked.
func (fs *fileSystem) fetchAttrs(files []volume.Inode) {
	k := fs.keeper
	k.linkMu.Lock()
	defer k.linkMu.Unlock()
	if k.links == nil {
		return
	}
	// A flusher that has no descriptor to spare is no reason to stop the app.
	if err := k.links[0].Stat(nodesOf(files...)); err != nil && !errors.Is(err, flusher.ErrRefused) {
		fs.fail(err)
	}
}

// fetchChangedAttrs is [fileSystem.fetchAttrs] for an advance, which changes the attributes of regular files too.
func (m *Mount) fetchChangedAttrs(changes []volume.Change) error {
	var files []volume.Inode
	for _, c := range changes {
		if _, known := m.fs.nodes.get(c.Inode); known && c.After.Mode != 0 {
			files = append(files, c.Inode)
		}
	}
	if len(files) == 0 {
		return nil
	}
	return m.link.Stat(nodesOf(files...))
}
