package capture

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/writelog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A store may end a burst of writes by truncating the file to the size that it has. For the view to take that in order,
// the app would have to wait until the whole burst had been read from the log. But such a call is only a touch: it
// moves the file's times and nothing else. So it is answered at once, and the times follow with the log. If the file
// has left the log by then, the next cut finds them, as it compares the file's times with the kernel's.

// touches is safe for concurrent use, and never waits for the log.
type touches struct {
	mu sync.Mutex
	// files are those that are logged, and due has the last touch of any that the view has yet to be given.
	files map[volume.Inode]writelog.Inode
	due   map[volume.Inode]volume.Update
}

func (t *touches) with(use func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	use()
}

func (t *touches) expect(inode volume.Inode, kernels writelog.Inode) {
	t.with(func() {
		if t.files == nil {
			t.files = map[volume.Inode]writelog.Inode{}
		}
		t.files[inode] = kernels
	})
}

func (t *touches) forget(inode volume.Inode) { t.with(func() { delete(t.files, inode) }) }

func (t *touches) forgetAll() { t.with(func() { t.files, t.due = nil, nil }) }

func (t *touches) take() (due map[volume.Inode]volume.Update) {
	t.with(func() { due, t.due = t.due, nil })
	return due
}

// takeAsTouch answers a truncation, if it leaves a logged file's size as it is.
func (fs *fileSystem) takeAsTouch(in *fuse.SetAttrIn, out *fuse.AttrOut) bool {
	t, inode := &fs.log.touches, volume.Inode(in.NodeId)
	var file writelog.Inode
	t.with(func() { file = t.files[inode] })
	kernels, known := file.Attributes()
	// The call has the file locked, so its size stands still. What the kernel has let go of is not locked.
	keepsSize := known && kernels.Locked && kernels.Size == int64(in.Size)
	if !keepsSize || !fs.nodes.isWritable(inode) || fs.full.Load() {
		return false
	}
	attr, err := fs.view.GetAttr(inode)
	update := fs.attrUpdate(in, 0)
	clockWentBack := update.Ctime < attr.Ctime // It would then seem to have been overtaken.
	if err != nil || attr.Size > kernels.Size || clockWentBack || fs.err() != nil {
		return false
	}
	t.with(func() {
		if t.due == nil {
			t.due = map[volume.Inode]volume.Update{}
		}
		t.due[inode] = update
	})
	fs.activity.raise()
	attr.Size, attr.Mtime, attr.Ctime = kernels.Size, update.Mtime, update.Ctime
	out.Attr = fuseAttr(attr)
	out.SetTimeout(fs.unguardedAttrTime(attr))
	return true
}

// applyTouches leaves out any that a later write has overtaken. The view's ctime cannot tell, since a change of names
// moves that too, and leaves the mtime alone.
func (l *writeLog) applyTouches(due map[volume.Inode]volume.Update) {
	for inode, touch := range due {
		attr, err := l.fs.view.GetAttr(inode)
		if f := l.files[inode]; f != nil && f.logged && err == nil && f.writeCtime <= touch.Ctime {
			l.fs.status(l.fs.setTimes(inode, touch.Mtime, max(touch.Ctime, attr.Ctime)))
		}
	}
}
