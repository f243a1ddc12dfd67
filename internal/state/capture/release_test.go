package capture

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// On a busy machine the kernel's release of a closed file comes long after close has returned.
func TestALockEndsWithCloseThoughTheReleaseIsLate(t *testing.T) {
	t.Run("behind many quick requests", func(t *testing.T) { releaseLate(t, 200*time.Millisecond, time.Microsecond) })
	t.Run("behind slow requests", func(t *testing.T) { releaseLate(t, 3*time.Second, 20*time.Millisecond) })
}

func releaseLate(t *testing.T, delay, eachRequest time.Duration) {
	testkit.Bubble(t, func(t *testing.T) {
		file := fuse.InHeader{NodeId: 7}
		fs := newFileSystem(nil, Options{Locks: true})
		fs.nodes.remember(volume.Attr{Inode: 7, Mode: syscall.S_IFREG}, volume.RootInode, "lock")
		var releasing atomic.Bool
		idle := func() bool { return !releasing.Load() }
		began := time.Now()
		answered := func() int64 { return int64(time.Since(began) / eachRequest) }
		tryLock := func() (uint64, fuse.Status) {
			opened := fs.open(7, syscall.O_RDONLY)
			lock := &fuse.LkIn{InHeader: file, Fh: opened.Fh, Lk: fuse.FileLock{Typ: syscall.F_WRLCK}}
			return opened.Fh, fs.tryFlock(lock, idle, answered)
		}
		first, _ := tryLock()
		if _, status := tryLock(); status != fuse.EAGAIN {
			t.Fatalf("a lock that is held gave %v", status)
		}
		releasing.Store(true)
		time.AfterFunc(delay, func() { fs.Release(nil, &fuse.ReleaseIn{InHeader: file, Fh: first}) })
		if _, status := tryLock(); !status.Ok() {
			t.Errorf("the lock of a closed file gave %v", status)
		}
	})
}

func TestALockIsFreeThoughItsReleaseIsQueuedBehindWriteback(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.cacheInFull()
	p.must(call{Op: "put", Path: "lock", Text: "x"}, call{Op: "relock", Path: "lock"})
	writer, release := startApp(t, "puppet", p.Dir()), p.Hold()
	writer.send(call{Op: "put", Path: "large", Len: 2 * maxBackgroundRequests * fusedev.MaxDataBytes})
	eventually(t, "the kernel's queue is full", func() bool { return p.server.Requests()["write"] > maxBackgroundRequests })
	p.send(call{Op: "relock", Path: "lock", Repeat: 2})
	eventually(t, "the second lock is asked for", func() bool { return p.server.Requests()["setlk"] == 3 })
	release()
	if errno := p.receive().Errno; errno != 0 {
		t.Errorf("the lock of a closed file gave %v", errno)
	}
}
