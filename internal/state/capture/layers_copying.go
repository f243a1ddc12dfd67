package capture

// An overlay copies a file of the image up under a name in its work/work, and removes that name if it fails. But the
// kernel withdraws the requests of a thread that is killed. No app can reach the half copy, so the next cut removes it.

import (
	"github.com/driftwell/driftwell/internal/procstat"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// copyUp is a file that an overlay has begun to make.
type copyUp struct {
	dir    volume.Inode
	name   string
	thread uint32
}

// noteCopyUp is told of each new file.
func (fs *fileSystem) noteCopyUp(attr volume.Attr, c copyUp) {
	isCut := !fs.opts.Follow && !fs.standingBy.Load()
	if isCut && attr.IsRegular() && fs.isLayerNode(c.dir) && fs.isWorkshop(c.dir) {
		fs.copyUps.Store(attr.Inode, c)
	}
}

// dropKilledCopyUps comes before a cut's first pass, which meets any failure.
func (fs *fileSystem) dropKilledCopyUps() {
	fs.copyUps.Range(func(key, value any) bool {
		inode, c := key.(volume.Inode), value.(copyUp)
		if attr, err := fs.view.Lookup(c.dir, c.name); err != nil || attr.Inode != inode {
			fs.copyUps.Delete(inode)
		} else if !fs.nodes.isWritable(inode) && procstat.Killed(int(c.thread)) {
			fs.change(func(now int64) error { return fs.dropCopyUp(inode, c, now) })
		}
		return true
	})
}

// dropCopyUp takes the name first, so that a rename which is under way either has the whole file, or fails.
// It then empties the file, which the kernel may hold for as long as it has memory.
func (fs *fileSystem) dropCopyUp(inode volume.Inode, c copyUp, now int64) error {
	if err := fs.view.Hold(inode); err != nil {
		return err
	}
	defer fs.view.Release(inode)
	unlink := func() error { return fs.view.Unlink(c.dir, c.name, now) }
	if err := fs.displace(c.thread, c.dir, c.name, unlink); err != nil {
		return err
	}
	if attr, err := fs.view.GetAttr(inode); err != nil || attr.Nlink > 0 {
		return err
	}
	fs.log.leave(inode, false)
	_, err := fs.view.SetAttr(inode, volume.Update{Fields: volume.SetSize})
	return err
}
