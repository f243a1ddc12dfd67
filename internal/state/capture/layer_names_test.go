package capture

import (
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// These are the open bugs of an overlay whose upper directory is on FUSE. See journal/open.md.

func startInOverlay(t *testing.T, opts Options) *primary {
	p := startPrimary(t, newVolume(t, volume.Options{}), opts)
	p.must(call{Op: "overlay", Path: makeImage(t)})
	return p
}

// reclaimNames has the kernel drop the unused names of the working directory's file system, as it does for memory.
func reclaimNames() error {
	config, err := unix.Fspick(unix.AT_FDCWD, ".", unix.FSPICK_CLOEXEC)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(config) }()
	return unix.FsconfigReconfigure(config)
}

func TestAHardLinkInALayerOutlivesItsFirstName(t *testing.T) {
	if testkit.KnownBug(t, "stale") {
		return
	}
	p := startInOverlay(t, withLayers)
	p.must(call{Op: "put", Path: "a", Text: "x"}, call{Op: "link", Path: "a", To: "b"}, call{Op: "cat", Path: "b"})
	p.must(call{Op: "unlink", Path: "a"}, call{Op: "cat", Path: "b"})
}

func TestAFileInALayerIsFoundWhileARenameReplacesIt(t *testing.T) {
	if testkit.KnownBug(t, "stale") {
		return
	}
	var holdsChange atomic.Bool
	changed, resume, opts := make(chan struct{}), make(chan struct{}), withLayers
	defer close(resume)
	opts.OnChange = func() {
		if holdsChange.Swap(false) {
			close(changed)
			<-resume
		}
	}
	p := startInOverlay(t, opts)
	reader := startApp(t, "puppet", fmt.Sprintf("/proc/%d/cwd", p.cmd.Process.Pid))
	p.must(call{Op: "put", Path: "new", Text: "new"}, call{Op: "put", Path: "document", Text: "old"})
	p.commit()
	// A directory's first change is made on a goroutine of its own, so the mount goes on serving.
	files := filesIn(p.head, volume.RootInode, "")
	p.fs.nodes.withNode(files["layers/upper"].Inode, func(n *node) { n.expiry = expiry{} })
	holdsChange.Store(true)
	p.send(call{Op: "rename", Path: "new", To: "document"})
	<-changed
	// A pass opens files by their handles, which makes the kernel doubt their names.
	p.fs.fetchAttrs([]volume.Inode{files["layers/upper/document"].Inode})
	reader.must(call{Op: "cat", Path: "document"})
}

// The kernel keeps a watch of inotify on the file that had the first number.
func TestAChangedFileOfTheImageStaysTheSameFileWhenMemoryIsShort(t *testing.T) {
	if testkit.KnownBug(t, "has become another") {
		return
	}
	p := startInOverlay(t, withLayers)
	p.must(call{Op: "chmod", Path: "edited", Mode: 0o600})
	before := p.must(call{Op: "stats"}).Stats["edited"]
	if after := p.must(call{Op: "reclaimNames"}, call{Op: "stats"}).Stats["edited"]; after.Ino != before.Ino {
		t.Errorf("file %d has become another, %d", before.Ino, after.Ino)
	}
}
