package capture

// To mount an overlay, the kernel makes a few files and removes them again. If a full state refused those, its app
// could never start, and so never free any room.

import (
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxMountChanges is more than one mount makes. It bounds what an app could gain by getting the mounter's thread ID.
const maxMountChanges = 24

// mounter is the thread that last began to mount an overlay.
type mounter struct {
	thread      atomic.Uint32
	changesLeft atomic.Int32
	// isServed is set during each of its changes.
	isServed atomic.Bool
}

// noteMkdir takes a thread for a mounter if it makes a directory where no container can reach.
func (fs *fileSystem) noteMkdir(in *fuse.InHeader, name string) {
	dir := volume.Inode(in.NodeId)
	if !fs.leadsIntoLayers(dir, name) || fs.isWorkshop(dir) {
		return
	}
	if _, inUpper := layers.Locate(fs.nodes.path(dir)); !inUpper {
		fs.mounter.thread.Store(in.Pid)
		fs.mounter.changesLeft.Store(maxMountChanges)
	}
}

// sparingMounter runs a change, beyond the quota if it is the mounter's.
func (fs *fileSystem) sparingMounter(in *fuse.InHeader, change func() fuse.Status) fuse.Status {
	m := &fs.mounter
	if m.changesLeft.Load() <= 0 || in.Pid != m.thread.Load() {
		return change()
	}
	m.changesLeft.Add(-1)
	m.isServed.Store(true)
	defer m.isServed.Store(false)
	defer fs.view.AllowAnyNames()()
	return change()
}

// hasNoRoomForFile is for a new one, which the view counts at once.
func (fs *fileSystem) hasNoRoomForFile() bool {
	return !fs.mounter.isServed.Load() && fs.stillFull() && !fs.grant(0, false)
}
