package capture

// A write that syncs, by O_SYNC, O_DSYNC or a flag of its own, sends its pages to the mount and waits for them before
// it returns. So the mount can report it without answering fsync, which would cost every pass a round trip for every
// open file. The mount cannot make it wait for a cut: the kernel holds the file's lock meanwhile, which a pass needs.

import "github.com/driftwell/driftwell/internal/state/volume"

// OnSyncedWrite has report called before any write that syncs returns, once a cut would find its bytes.
// It may be called for other writes too. It must not wait for a cut.
func (m *Mount) OnSyncedWrite(report func()) { m.fs.onSyncedWrite.Store(&report) }

// ExpectSyncedWrites treats every file as if it had been opened with O_DSYNC, from now on. Nothing says which file
// such a write is for: an overlay shows another inode number, and another thread can replace the descriptor.
func (m *Mount) ExpectSyncedWrites() { m.fs.anyWriteMaySync.Store(true) }

// expectSyncedWrites holds until the file's last writable handle is released.
func (fs *fileSystem) expectSyncedWrites(inode volume.Inode) {
	fs.nodes.withNode(inode, func(n *node) { n.syncsWrites = n.writers > 0 })
}

func (fs *fileSystem) reportIfSynced(inode volume.Inode) {
	if report := fs.onSyncedWrite.Load(); report != nil {
		if n, _ := fs.nodes.get(inode); n.syncsWrites || fs.anyWriteMaySync.Load() {
			(*report)()
		}
	}
}
