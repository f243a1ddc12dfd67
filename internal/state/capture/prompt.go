package capture

import (
	"context"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// CutPromptly is [Mount.Cut] for a version that no reader will be shown. It needs no pause in the app's logged
// writes, and so promises less: a disposable file may be as an earlier cut had it, and the locks are those of a
// moment later.
func (m *Mount) CutPromptly(ctx context.Context, freezer Freezer, seal func() error) error {
	return m.cut(ctx, freezer, true, seal)
}

// CanCutPromptly reports whether, at the last cut, some file was logged and all others that were open for writing
// were disposable.
func (m *Mount) CanCutPromptly() bool { return m.allLogged.Load() && m.fs.log.on.Load() }

// noteLogged follows a cut. The caller holds flushMu.
func (m *Mount) noteLogged() {
	if !m.fs.log.on.Load() {
		return
	}
	some, all := false, true
	for _, f := range m.tracked {
		switch inode := volume.Inode(f.Node); {
		case m.fs.log.isLogged(inode):
			some = true
		case m.fs.nodes.isWritable(inode) && !m.fs.mayBeStale(inode):
			all = false
		}
	}
	m.allLogged.Store(some && all)
}

// mayBeStale reports whether a file is disposable, and has not been renamed since it was found.
func (fs *fileSystem) mayBeStale(inode volume.Inode) bool {
	if !fs.isDisposable(inode) {
		return false
	}
	n, _ := fs.nodes.get(inode)
	attr, err := fs.view.Lookup(n.dir, n.name)
	return err == nil && attr.Inode == inode
}
