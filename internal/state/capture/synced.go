package capture

// A write that syncs, by O_SYNC, O_DSYNC or a flag of its own, sends its pages to the mount and waits for them before
// it returns. So the mount can report it without answering fsync, which would cost every pass a round trip for every
// open file. The mount cannot make it wait for a cut: the kernel holds the file's lock meanwhile, which a pass needs.

import "github.com/driftwell/driftwell/internal/state/volume"

// OnSyncedWrite has report called before any write that syncs returns, once a cut would find its bytes.
// It may be called for other writes to the same file too. It must not wait for a cut.
func (m *Mount) OnSyncedWrite(report func()) { m.fs.onSyncedWrite.Store(&report) }

// ExpectSyncedWrite treats a file that is open for writing as if it had been opened with O_DSYNC.
func (m *Mount) ExpectSyncedWrite(inode uint64) { m.fs.expectSyncedWrites(volume.Inode(inode)) }

// expectSyncedWrites holds until the file's last writable handle is released.
func (fs *fileSystem) expectSyncedWrites(inode volume.Inode) {
	fs.nodes.withNode(inode, func(n *node) { n.syncsWrites = n.writers > 0 })
}

func (fs *fileSystem) reportIfSynced(inode volume.Inode) {
	if report := fs.onSyncedWrite.Load(); report != nil {
		if n, _ := fs.nodes.get(inode); n.syncsWrites {
			(*report)()
		}
	}
}
