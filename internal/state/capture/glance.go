package capture

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/capture/writelog"
)

// A pass that has nothing to flush only lists locks and copies disposable files. The app's writes wait for it, and a
// trip to the flusher takes several times as long as that work. So the mount reads both out of the kernel's memory
// itself, which is a glance. Whatever a glance cannot be sure of, it leaves to the flusher. See journal/short-gates.md.

const (
	// To find a file in the kernel takes a trip too. So glances begin once the same files have had passesBeforeGlance.
	passesBeforeGlance, maxGlancedFiles = 4, 64
	// A lock that comes or goes spoils the listing of its file.
	glanceTries = 3
	// Only a trip shows that the flusher has died or is held.
	maxTripGap = 250 * time.Millisecond
)

// glancing belongs to one list of tracked files. A Mount's flushMu guards it.
type glancing struct {
	passes int
	tripAt time.Time
	inodes map[uint64]writelog.Inode
	buffer []byte
}

// passOverSameFiles is [flusher.Link.Pass].
func (m *Mount) passOverSameFiles(copied []flusher.File) (held []locks.Lock, copies []flusher.Copy, err error) {
	ok := m.flushed == 0 && len(m.tracked) <= maxGlancedFiles && m.findInKernel()
	ok = ok && time.Since(m.glancing.tripAt) < maxTripGap
	if ok {
		held, ok = m.glanceAtLocks()
	}
	if ok {
		copies, ok = m.glancing.copy(copied)
	}
	if !ok {
		defer func() { m.glancing.tripAt = time.Now() }()
		return m.link.Pass(copied...)
	}
	m.glances.Add(1)
	return held, copies, nil
}

// findInKernel reports whether the tracked files have been looked for. The flusher keeps them where they are.
func (m *Mount) findInKernel() bool {
	g := &m.glancing
	g.passes++
	if g.inodes != nil || g.passes < passesBeforeGlance || !m.fs.log.on.Load() {
		return g.inodes != nil
	}
	programs := m.fs.opts.WriteLog()
	g.inodes = make(map[uint64]writelog.Inode, len(m.tracked))
	for _, f := range m.tracked { // One that is not found fails each glance, and the pass then meets what is wrong.
		_ = m.link.WithPath(f.Node, func(fd int) { g.inodes[f.Node] = programs.InodeOf(fd) })
	}
	return true
}

func (m *Mount) glanceAtLocks() (held []locks.Lock, ok bool) {
	if !m.fs.opts.Locks {
		return nil, true
	}
	m.fs.log.with(func() {
		for _, f := range m.tracked {
			before := held
			for try := 0; try == 0 || !ok && try < glanceTries; try++ {
				held, ok = m.fs.log.log.AppendLocks(before, m.glancing.inodes[f.Node])
			}
			if !ok {
				return
			}
		}
	})
	return held, ok
}

// copy reads each file twice, as the flusher does. The copies are valid until the next call.
func (g *glancing) copy(files []flusher.File) (copies []flusher.Copy, ok bool) {
	g.buffer = g.buffer[:0]
	for _, f := range files {
		// The view may have a truncation that the cache has not, for as long as the file is locked.
		inode := g.inodes[f.Node]
		unlocked, known := inode.Attributes()
		if !known || unlocked.Locked || unlocked.Size > flusher.MaxCopyBytes {
			return nil, false
		}
		start, size := len(g.buffer), int(unlocked.Size)
		g.buffer = slices.Grow(g.buffer, 2*size)[:start+size]
		first, second := g.buffer[start:], g.buffer[start+size:start+2*size]
		isWhole := inode.Read(first, unlocked) && inode.Read(second, unlocked) && bytes.Equal(first, second)
		if after, _ := inode.Attributes(); !isWhole || after != unlocked {
			return nil, false
		}
		times := flusher.Times{Node: f.Node, Mtime: unlocked.Mtime, Ctime: unlocked.Ctime}
		copies = append(copies, flusher.Copy{Times: times, Data: first})
	}
	return copies, true
}
