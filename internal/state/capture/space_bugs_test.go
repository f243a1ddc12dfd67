package capture

import (
	"os"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// These are the open bugs of an app that removes a file to make room. See journal/open.md.

// The overlay first makes a whiteout, which the mount takes for a new file of the app's.
func TestAFileOfTheImageCanBeRemovedAtAFullQuota(t *testing.T) {
	if testkit.KnownBug(t, "the removal failed: no space left") {
		return
	}
	opts := withLayers
	opts.OverdraftBytes = 2 << 20
	p := startInOverlay(t, opts)
	p.fs.mounter.changesLeft.Store(0) // Unlike a real app, the puppet may go on in the thread that has mounted.
	p.must(create(0, "edited"), call{Op: "write", Len: 8 << 20, Seed: 1}, call{Op: "close"})
	p.must(call{Op: "put", Path: "own", Text: "x"})
	p.commit()
	p.volume.SetQuota(1 << 20) // So far past it, nothing that the kernel lets go of late can become room.
	p.commit()
	p.must(call{Op: "unlink", Path: "own"})
	p.mustFail(syscall.ENOSPC, call{Op: "open", Path: "new", Flags: os.O_CREATE})
	if errno := p.try(call{Op: "unlink", Path: "edited"}).Errno; errno != 0 {
		t.Errorf("the removal failed: %v", errno)
	}
}

// The flusher keeps the old file open until its next pass, and IsUncut keeps the mount from beginning one.
func TestTheRoomOfADeletedFileIsFreeAtOnce(t *testing.T) {
	if testkit.KnownBug(t, "the replacement was refused: no space left") {
		return
	}
	const quotaBytes, fileBytes = 32 << 20, 24 << 20
	v := newVolume(t, volume.Options{QuotaBytes: quotaBytes})
	p := startPrimary(t, v, Options{OverdraftBytes: 2 << 20, IsUncut: func() bool { return true }})
	allocate := call{Op: "fallocate", Len: fileBytes}
	p.must(create(0, "old"), allocate, call{Op: "write", Text: "first"})
	p.commit()
	p.must(call{Op: "close"}, call{Op: "unlink", Path: "old"}, create(0, "new"))
	if errno := p.try(allocate).Errno; errno != 0 {
		t.Errorf("the replacement was refused: %v", errno)
	}
}
