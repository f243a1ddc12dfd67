package capture

import (
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A move must undo what the reader has stored to its files, and only a flush shows which pages those are. All reads
// wait for that, through five wake-ups in a row. But most readers store only to small disposable files, which take far
// less time to overwrite whole. Their pages stay dirty, which also spares the app a fault. See journal/short-gates.md.

// planOverwrite returns the files to overwrite, and reports whether the kernel says that no other can need a flush.
// The caller holds flushMu.
func (m *Mount) planOverwrite(to *volume.View) (whole []span, ok bool) {
	programs := m.kernel.Load()
	if programs == nil {
		return nil, false
	}
	leftBytes := int64(flusher.MaxCopyBytes)
	for _, f := range m.tracked {
		inode := volume.Inode(f.Node)
		if !f.Writable || m.locks.locker.IsAtRest(f.Node, programs.RestOf) {
			continue
		}
		before, _ := m.fs.view.GetAttr(inode) // One that is gone is not disposable.
		after, err := to.GetAttr(inode)
		keepsShape := err == nil && after.Size == before.Size && after.Nlink == before.Nlink
		leftBytes -= after.Size
		if !keepsShape || leftBytes < 0 || !m.fs.isDisposable(inode) {
			return nil, false
		}
		whole = append(whole, span{inode: inode, length: after.Size})
	}
	return whole, true
}

// overwrite follows the move of the view. Writeback that has taken a page's old bytes must reach the undo list, and not
// the view. So unless there can be none on its way, a flush follows after all.
func (m *Mount) overwrite(whole []span) error {
	if err := m.refreshPages(whole); err != nil {
		return err
	}
	if len(whole) > 0 && !m.server.Idle() {
		return m.link.BeginPass()()
	}
	m.glances.Add(1)
	return nil
}
