package capture

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// The kernel's cache is the truth, and every block of a logged file that changes is compared with it sooner or later.
// One that the kernel has dirtied is compared when it is written back. One that only the log has written stays
// unconfirmed, and a cut then reads it from the cache. So if the log is ever wrong, the view is right again within two
// auditGaps.

const (
	// A writeback that differs from the view is usually just older than the last call, which has dirtied the page again.
	// That is assumed for a block that the log has written within maxWritebackAge, up to maxExcuses times in a row.
	maxWritebackAge, maxExcuses = 20 * time.Millisecond, 3
	// maxWritebackDelay is how long writeback gives way to a prompt cut.
	maxWritebackDelay = 2 * time.Millisecond
)

type unconfirmedBlock struct {
	writtenAt time.Time
	excuses   int
}

// touchedBlocks yields the numbers of the blocks that a range touches.
func touchedBlocks(offset int64, length int) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for n := offset / volume.BlockSize; n*volume.BlockSize < offset+int64(length) && yield(n); {
			n++
		}
	}
}

func (f *loggedFile) awaitWriteback(offset int64, length int) {
	if f.unconfirmed == nil {
		f.unconfirmed = map[int64]unconfirmedBlock{}
	}
	now := time.Now()
	for n := range touchedBlocks(offset, length) {
		f.unconfirmed[n] = unconfirmedBlock{now, f.unconfirmed[n].excuses}
	}
}

func (f *loggedFile) confirm(offset int64, length int) {
	for n := range touchedBlocks(offset, length) {
		delete(f.unconfirmed, n)
	}
}

// forgetBeyond drops the blocks that a truncation has taken, since no writeback will confirm them.
func (f *loggedFile) forgetBeyond(size int64) {
	maps.DeleteFunc(f.unconfirmed, func(n int64, _ unconfirmedBlock) bool { return n*volume.BlockSize >= size })
}

// mayExcuse reports whether the view has every call that can have gone into a writeback of a file, so that one which
// differs must be the older. A call that is running may end opaque, and have written anywhere.
func (l *writeLog) mayExcuse(f *loggedFile) bool {
	return f.logged && f.running == 0 && !l.fs.opts.CompareWriteLog && l.log.Err() == nil
}

// excuse reports whether a writeback differs only in blocks that the log has just written. Those stay unconfirmed.
func (f *loggedFile) excuse(offset int64, theirs, ours []byte) bool {
	if len(theirs) != len(ours) || offset%volume.BlockSize != 0 {
		return false
	}
	for n := range touchedBlocks(offset, len(theirs)) {
		from := int(n*volume.BlockSize - offset)
		to, block := min(from+volume.BlockSize, len(theirs)), f.unconfirmed[n]
		switch {
		case bytes.Equal(theirs[from:to], ours[from:to]):
			delete(f.unconfirmed, n)
		case time.Since(block.writtenAt) > maxWritebackAge || block.excuses == maxExcuses:
			return false
		default:
			f.unconfirmed[n] = unconfirmedBlock{block.writtenAt, block.excuses + 1}
		}
	}
	return true
}

// audit asks for a cut that flushes each file with a block that has been unconfirmed for some time.
func (l *writeLog) audit(age time.Duration) {
	l.with(func() {
		for inode, f := range l.files {
			attr, _ := l.fs.view.GetAttr(inode) // A file that is gone has no blocks.
			f.forgetBeyond(attr.Size)
			for _, block := range f.unconfirmed {
				if time.Since(block.writtenAt) >= age {
					l.sendBack(f)
					l.fs.activity.raise()
					break
				}
			}
		}
	})
}

// doubtUnconfirmed takes a file that has been flushed, and has the next cut read the blocks that did not come.
func (l *writeLog) doubtUnconfirmed(inode volume.Inode, f *loggedFile) {
	for n := range f.unconfirmed {
		l.fs.nodes.withCalls(inode, func(_ *lastCalls, d doubts) { d.add(inode)[n], l.doubted = true, true })
	}
	f.unconfirmed = nil
}

// raiseDoubts asks for another cut, if the last has put blocks in doubt.
func (l *writeLog) raiseDoubts() {
	l.with(func() {
		if l.doubted {
			l.fs.activity.raise()
		}
		l.doubted = false
	})
}

// hasBytes reports whether a writeback would change nothing in a logged file. If not, the view must take it.
func (l *writeLog) hasBytes(inode volume.Inode, data []byte, offset int64) bool {
	has := l.judge(inode, func(f *loggedFile, d *dispute) bool {
		if f.logged {
			l.readUntil(func() bool { return f.running == 0 }, callSpin)
			if !f.logged {
				return false
			}
		}
		if underCall := f.running > 0 && f.from < offset+int64(len(data)) && offset < f.to; underCall {
			return false // The pages would be clean, and no writeback could correct what the log is about to say.
		}
		l.ours = slices.Grow(l.ours[:0], len(data))[:len(data)]
		n, err := l.fs.view.ReadAt(inode, l.ours, offset)
		if err == nil && bytes.Equal(l.ours[:n], data) {
			f.confirm(offset, len(data))
			return true
		}
		if err == nil && l.mayExcuse(f) && f.excuse(offset, data, l.ours[:n]) {
			return true
		}
		d.noteBytes(offset, bytes.Clone(l.ours[:n]), len(data))
		return false
	})
	l.with(func() {
		if f := l.files[inode]; f != nil && !has {
			f.confirm(offset, len(data))
		}
	})
	return has
}

// hasTimes reports whether the log has given a file the times of a writeback or later ones, or is about to.
// If that is wrong, the first pass to visit the file again compares its times with the kernel's.
func (l *writeLog) hasTimes(inode volume.Inode, update volume.Update) bool {
	return l.judge(inode, func(f *loggedFile, _ *dispute) bool {
		attr, err := l.fs.view.GetAttr(inode)
		same := attr.Mtime == update.Mtime && attr.Ctime == update.Ctime
		covered := same || update.Ctime < attr.Ctime || f.running > 0
		return covered && err == nil
	})
}

// deferWriteback keeps writeback from reading the log until resumeWriteback, since that would spoil a pass beside an
// app that is writing. It is only a hint, and lapses if the pass turns out to need the mount.
func (l *writeLog) deferWriteback() { l.sealed.Store(new(make(chan struct{}))) }

func (l *writeLog) resumeWriteback() {
	if sealed := l.sealed.Swap(nil); sealed != nil {
		close(*sealed)
	}
}

func (l *writeLog) awaitPromptCut() {
	if sealed := l.sealed.Load(); sealed != nil {
		select {
		case <-*sealed:
		case <-time.After(maxWritebackDelay):
			l.resumeWriteback()
		}
	}
}

// judge reads the log, and then sends a file back to passes unless it has what a writeback brings.
func (l *writeLog) judge(inode volume.Inode, has func(*loggedFile, *dispute) bool) (needless bool) {
	if !l.on.Load() {
		return false
	}
	l.awaitPromptCut()
	l.fs.gate.RLock()
	defer l.fs.gate.RUnlock()
	l.with(func() {
		f := l.files[inode]
		if f == nil || !f.logged && f.dispute == nil {
			return
		}
		l.catchUp()
		l.leaveIfMapped(f)
		if f.dispute != nil {
			has(f, f.dispute)
		} else if d := new(dispute); f.logged {
			if needless = has(f, d); !needless && f.logged {
				attr, _ := l.fs.view.GetAttr(inode) // A file that is gone is never judged.
				d.mtime, f.dispute = attr.Mtime, d  // The end of any call that is running drops it.
				l.sendBack(f)
			}
		}
	})
	return needless
}
