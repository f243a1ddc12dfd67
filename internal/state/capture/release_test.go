package capture

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// On a busy machine the kernel's release of a closed file comes long after close has returned.
func TestALockEndsWithCloseThoughTheReleaseIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := fuse.InHeader{NodeId: 7}
		fs := newFileSystem(nil, Options{Locks: true})
		fs.nodes.remember(volume.Attr{Inode: 7, Mode: syscall.S_IFREG}, "lock")
		tryLock := func() (uint64, fuse.Status) {
			var opened fuse.OpenOut
			fs.Open(nil, &fuse.OpenIn{InHeader: file}, &opened)
			return opened.Fh, fs.SetLk(nil, &fuse.LkIn{InHeader: file, Fh: opened.Fh, Lk: fuse.FileLock{Typ: syscall.F_WRLCK}})
		}
		first, _ := tryLock()
		if _, status := tryLock(); status != fuse.EAGAIN {
			t.Fatalf("a lock that is held gave %v", status)
		}
		fs.Flush(nil, &fuse.FlushIn{InHeader: file, Fh: first})
		time.AfterFunc(200*time.Millisecond, func() { fs.Release(nil, &fuse.ReleaseIn{InHeader: file, Fh: first}) })
		if _, status := tryLock(); !status.Ok() {
			t.Errorf("the lock of a closed file gave %v", status)
		}
	})
}
