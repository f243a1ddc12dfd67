package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// On a mount with a write log, passes spare two kinds of file: those that are logged, and small disposable ones that
// cannot be, such as a database's mapped index. To flush the latter would take a second pass, and cost the app a page
// fault at its next store. So a usual cut copies them out of the kernel's cache, and a prompt cut leaves them out.

// maxCopiedFiles bounds what a pass has to read.
const maxCopiedFiles = 8

// sparing is the files that are open for writing, and that passes do not flush. A Mount's flushMu guards it.
type sparing struct {
	spared map[volume.Inode]bool
	// sparedTimes is what the kernel said of them in the last pass.
	sparedTimes []flusher.Times
	// copied are those of them that are not logged, and copies is what the last pass read of them.
	copied   []flusher.File
	copies   []flusher.Copy
	copying  copying
	glancing glancing
	// Of the files that are open for writing, these count those that passes flush, those that are logged, and those
	// that are neither logged nor copied.
	flushed, logged, unlogged int
}

// copying decides when disposable files are flushed after all. A store can tear any copy, so one failure means little.
type copying struct {
	// failures counts the passes that have lacked a copy, and cuts those that have been sealed since it reached its limit.
	failures, cuts int
}

// After maxCopyFailures in one cut, the files are flushed for uncopiedCuts.
const maxCopyFailures, uncopiedCuts = 2, 16

func (c *copying) hasFailed() bool { return c.failures >= maxCopyFailures }

// noteCut reports whether it is time to try copies again.
func (c *copying) noteCut() (retries bool) {
	c.cuts++
	hadFailed := c.hasFailed()
	if !hadFailed || c.cuts >= uncopiedCuts {
		*c = copying{}
	}
	return hadFailed && !c.hasFailed()
}

// CutPromptly is [Mount.Cut] for a version that no reader will be shown. It needs no pause in the app's logged
// writes, and usually no word with the flusher. So it promises less: a disposable file may be as an earlier cut had
// it, and so may the list of held locks. All else is as of an instant after the call, so responses may leave with it.
func (m *Mount) CutPromptly(ctx context.Context, freezer Freezer, seal func() error) error {
	return m.cut(ctx, freezer, cutting{seal: seal, prompt: true})
}

// CanCutPromptly reports whether a prompt cut is likely to need no flush.
func (m *Mount) CanCutPromptly() bool { return m.prompting.offered.Load() && m.fs.log.on.Load() }

// These are in cuts.
const minPromptPause, maxPromptPause = 4, 512

// prompting decides whether prompt cuts are offered. Some apps keep only logged files open between two writes, but make
// a journal during each. A cut in mid-write must flush and ship that, so each one that does doubles a pause.
type prompting struct {
	offered atomic.Bool
	// A Mount's flushMu guards these.
	pause, pauseLeft int
}

// noteCut takes the files of a cut that is being sealed.
func (p *prompting) noteCut(files *sparing, prompt bool) {
	switch {
	case prompt && files.unlogged > 0:
		p.pause = min(max(2*p.pause, minPromptPause), maxPromptPause)
		p.pauseLeft = p.pause
	case prompt:
		p.pause = max(p.pause-1, 0)
	default:
		p.pauseLeft = max(p.pauseLeft-1, 0)
	}
	p.offered.Store(files.logged > 0 && files.unlogged == 0 && p.pauseLeft == 0)
}

// listFiles brings the files that a pass visits up to date, and reports whether they have changed.
// The caller holds flushMu.
func (m *Mount) listFiles() (changed bool) {
	if !m.isListStale() {
		return false
	}
	files, _ := m.fs.nodes.takeTracked()
	m.tracked, m.sparing = files, sparing{spared: map[volume.Inode]bool{}, copying: m.copying}
	for i, f := range files {
		inode := volume.Inode(f.Node)
		switch logged := m.fs.log.isLogged(inode); {
		case !f.Writable:
		case logged && m.fs.opts.CompareWriteLog:
			m.flushed, m.logged = m.flushed+1, m.logged+1
		case logged:
			files[i].Writable, m.spared[inode], m.logged = false, true, m.logged+1
		case len(m.copied) < maxCopiedFiles && m.canCopy(f):
			files[i].Writable, m.spared[inode], m.copied = false, true, append(m.copied, f)
		default:
			m.flushed, m.unlogged = m.flushed+1, m.unlogged+1
		}
	}
	return true
}

func (m *Mount) isListStale() bool {
	if slices.ContainsFunc(m.copied, func(f flusher.File) bool { return !m.canCopy(f) }) {
		m.fs.nodes.relist()
	}
	return m.fs.nodes.hasChanged()
}

// canCopy reports whether a file is small, disposable and not for the log,
// and has not been renamed since it was found.
func (m *Mount) canCopy(f flusher.File) bool {
	fs, inode := m.fs, volume.Inode(f.Node)
	if fs.opts.FlushesDisposable || m.copying.hasFailed() || fs.full.Load() {
		return false
	}
	if !fs.log.cannotLog(inode) || !fs.isDisposable(inode) {
		return false
	}
	n, _ := fs.nodes.get(inode)
	attr, err := fs.view.Lookup(n.dir, n.name)
	return err == nil && attr.Inode == inode && attr.Size <= flusher.MaxCopyBytes
}

// sparedWithKnownTimes returns the spared files about whose times the flusher need not be asked. A copy brings its own.
func (m *Mount) sparedWithKnownTimes() map[volume.Inode]bool {
	known, l := make(map[volume.Inode]bool, len(m.spared)), &m.fs.log
	for _, f := range m.copied {
		known[volume.Inode(f.Node)] = true
	}
	l.with(func() {
		for inode := range m.spared {
			if f := l.files[inode]; f != nil && f.logged {
				attr, err := m.fs.view.GetAttr(inode)
				kernels, ok := f.kernels.Attributes()
				known[inode] = err == nil && ok && kernels.Mtime == attr.Mtime && kernels.Ctime == attr.Ctime
			}
		}
	})
	return known
}

// storeCopies ends a pass that was empty. No writeback has come since the copies were read, so a page that has changed
// since is still dirty. The caller holds the gate exclusively.
func (m *Mount) storeCopies() error {
	for _, c := range m.copies {
		inode := volume.Inode(c.Node)
		_, writeErr := m.fs.view.WriteAt(inode, c.Data, 0, 0)
		if err := errors.Join(refusedLate(writeErr), m.fs.setTimes(inode, c.Mtime, c.Ctime)); err != nil {
			m.fs.fail(fmt.Errorf("copy %s: %w", m.fs.describe(inode), err))
		}
	}
	if m.copying.noteCut() {
		m.fs.nodes.relist()
	}
	return m.fs.err()
}

func (fs *fileSystem) setTimes(inode volume.Inode, mtime, ctime int64) error {
	_, err := fs.view.SetAttr(inode, volume.Update{Fields: volume.SetMtime | volume.SetCtime, Mtime: mtime, Ctime: ctime})
	return err
}
