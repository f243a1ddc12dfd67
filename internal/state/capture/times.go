package capture

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// applyAttrs makes an update, unless it is a writeback of times that a call of the app's has overtaken.
//
// The kernel writes times back without the file's lock: from its own threads, and whenever anybody closes
// the file. So it can read them while a truncation is on its way, and send them after it. It then takes the
// truncation's times for its own and counts the file as clean, so no flush would mend the view.
// A file has one writeback at a time, so only the first after the call can be such a one.
func (fs *fileSystem) applyAttrs(in *fuse.SetAttrIn, update volume.Update) (volume.Attr, error) {
	const times = fuse.FATTR_MTIME | fuse.FATTR_CTIME
	inode := volume.Inode(in.NodeId)
	if in.Valid&times != times { // only the writeback cache sends both
		return fs.view.SetAttr(inode, update)
	}
	fs.timesMu.Lock()
	defer fs.timesMu.Unlock()
	if in.Valid&^fuse.FATTR_FH == times {
		var setAt int64
		fs.nodes.withNode(inode, func(n *node) { setAt, n.timesSetAt = n.timesSetAt, 0 })
		// If the clock has been put back since, then an earlier time may be the newer one.
		if update.Ctime < setAt && setAt <= time.Now().UnixNano() {
			return fs.view.GetAttr(inode)
		}
		return fs.view.SetAttr(inode, update)
	}
	attr, err := fs.view.SetAttr(inode, update)
	if err == nil {
		fs.nodes.withNode(inode, func(n *node) { n.timesSetAt = update.Ctime })
	}
	return attr, err
}
