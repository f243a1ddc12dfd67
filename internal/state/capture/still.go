package capture

// A cut that finds no pause in the app's writes stills the app: the mount keeps back the answer to a request that comes
// before each change, so the caller waits as for a slow disk. Unlike a freeze, which the kernel delivers as it does a
// signal, that interrupts no call. Only progress rests on it, and not the proof of the package comment.
//
// A pass takes the lock of each file that it flushes. So the only requests that wait are those which the kernel makes
// before it has locked a regular file:
//
//   - A write first refreshes its file's attributes if they have expired, so each pass expires them.
//   - A call that takes a path refreshes those of its directories, so each change expires the ones above it.
//   - ftruncate first asks for the file's capabilities.
//   - An open for writing, and an flock, take no such lock at all.
//
// A store through mmap comes with no such request. See journal/stilling.md.

import (
	"context"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// stillPasses is how many passes may find changes before the app is taken to be out of reach. Each of its threads
	// can spoil one or two, with a call that it had begun. A pass counts once more for each heavyPassBytes that it
	// brings, and at most maxPassWeight times.
	stillPasses, heavyPassBytes, maxPassWeight = 64, 256 << 10, 16
	// Files that rest may be many, so their attributes are expired only once, after so many passes.
	passesBeforeResting = 2
	// maxStill bounds the wait of one request, in case some kernel makes it with a lock that a pass needs.
	maxStill = 2 * time.Second
)

var allStills, allFreezes atomic.Uint64

// PauseTotals returns [Stats.Stills] and [Stats.Freezes] of all the mounts that this process has had.
func PauseTotals() (stills, freezes uint64) { return allStills.Load(), allFreezes.Load() }

// sealStill makes passes while the app's changes wait. The caller holds flushMu.
func (m *Mount) sealStill(ctx context.Context, c cutting) (sealed bool, err error) {
	m.stills.Add(1)
	allStills.Add(1)
	ended := make(chan struct{})
	m.fs.stillUntil.Store(&ended)
	defer close(ended)
	defer m.fs.stillUntil.Store(nil)
	c.appIsStopped = true
	for pass, left := 0, uint64(stillPasses); left > 0 && !sealed && err == nil; pass++ {
		// An answer from before the app was stilled may have reached the kernel since the last pass.
		for inode := range m.fs.nodes.openForWriting(pass == passesBeforeResting) {
			m.fs.outdateAttrs(inode)
		}
		before := m.fs.bytesWritten.Load()
		sealed, err = m.trySeal(ctx, 1, math.MaxUint64, c)
		if pass > 0 { // The first brings all that was cached.
			left -= min(1+(m.fs.bytesWritten.Load()-before)/heavyPassBytes, maxPassWeight, left)
		}
	}
	return sealed, err
}

// openForWriting returns the files that the app can write to and that have, or can get, a name.
func (t *nodeTable) openForWriting(withResting bool) map[volume.Inode]bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	files := map[volume.Inode]bool{}
	for inode, writable := range t.tracked {
		if writable {
			files[inode] = true
		}
	}
	if withResting {
		for inode := range t.resting {
			files[inode] = true
		}
	}
	return files
}

func (fs *fileSystem) isStill() bool { return fs.stillUntil.Load() != nil }

// awaitCut makes a request of the app's wait while the app is stilled, if it precedes a change.
func (fs *fileSystem) awaitCut(in *fuse.InHeader, precedesChange func() bool) fuse.Status {
	switch {
	case !fs.isStill(), in.Pid == 0, fs.fromFlusher(in), fs.keeper.sent(in):
	case !fs.server.IsApart(in.Unique):
		return fusedev.Again
	case precedesChange():
		fs.waitWhileStill()
	}
	return fuse.OK
}

// waitWhileStill is for a request that has a goroutine of its own.
func (fs *fileSystem) waitWhileStill() {
	if ended := fs.stillUntil.Load(); ended != nil {
		select {
		case <-*ended:
		case <-time.After(maxStill):
		}
	}
}

// expireWayTo follows a change that could not wait, so that its thread's next use of a path near that file does.
func (fs *fileSystem) expireWayTo(inode volume.Inode) {
	// Renames can make a loop of the places where directories were last found.
	for depth := 0; fs.isStill() && depth < syscall.PathMax; depth++ {
		n, known := fs.nodes.get(inode)
		if !known {
			return
		}
		if !n.isFile {
			fs.outdateAttrs(inode)
		}
		inode = n.dir
	}
}

func (g guarded) GetAttr(c <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if status := g.awaitCut(&in.InHeader, func() bool { return g.refreshPrecedesChange(in) }); !status.Ok() {
		return status
	}
	return g.fileSystem.GetAttr(c, in, out)
}

func (fs *fileSystem) refreshPrecedesChange(in *fuse.GetAttrIn) (isWritable bool) {
	if n, _ := fs.nodes.get(volume.Inode(in.NodeId)); !n.isFile {
		return true
	}
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 {
		fs.nodes.withHandle(in.Fh(), func(h *handle) { isWritable = h.writable })
	}
	return isWritable && !isInCall(in.Pid, unix.SYS_LSEEK) // which asks with the file locked
}

func (g guarded) GetXAttr(c <-chan struct{}, in *fuse.InHeader, name string, out []byte) (uint32, fuse.Status) {
	// A write asks too, but with the file locked.
	if status := g.awaitCut(in, func() bool { return isInCall(in.Pid, unix.SYS_FTRUNCATE) }); !status.Ok() {
		return 0, status
	}
	return g.fileSystem.GetXAttr(c, in, name, out)
}

func (g guarded) SetAttr(c <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if !g.fromFlusher(&in.InHeader) {
		defer g.expireWayTo(volume.Inode(in.NodeId))
	}
	return g.fileSystem.SetAttr(c, in, out)
}

func isInCall(thread uint32, number int) bool {
	call, _ := callOf(thread)
	return call == number
}
