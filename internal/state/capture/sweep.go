package capture

import (
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// No pass flushes a logged file, so the kernel would let thousands of its pages become dirty, and then queue them all
// at once. It does that as the app dirties more, which is the worst time: the app's reads from the mount, its stores to
// mapped pages and its truncations all wait behind them. So each cut begins the writeback of a few pages instead.

const (
	// A file is swept once it has minSweptBlocks that have been left alone for sweepAge. A journal that is overwritten
	// sooner than that is not worth writing back.
	sweepAge, minSweptBlocks = 200 * time.Millisecond, 24
	// The kernel begins by itself at half of maxDirtyBytes. From urgentBlocks on, any file that is at rest is swept.
	urgentBlocks = maxDirtyBytes * 5 / 16 / volume.BlockSize
	// A sweep takes at most so many cuts.
	sweepSteps, urgentSweepSteps = 48, 8
	// Each step wakes the flusher and the server, which costs as much as twenty pages.
	minStepBlocks = 64
)

// sweep is the writeback of one logged file. A Mount's flushMu guards it.
type sweep struct {
	inode    volume.Inode
	blocks   []int64 // that are left, in order
	chosenAt time.Time
	// all is how many it began with.
	all int
}

// sweepOn follows a cut. The caller holds flushMu.
func (m *Mount) sweepOn(prompt bool) {
	s, l := &m.sweep, &m.fs.log
	defer l.beginRest()
	urgent, steps, gap := l.countDirty() >= urgentBlocks, sweepSteps, sweepAge/4
	if urgent {
		steps, gap = urgentSweepSteps, sweepAge/40
	} else if prompt {
		return
	}
	if len(s.blocks) == 0 && time.Since(s.chosenAt) > gap {
		s.inode, s.blocks = l.chooseSweep(urgent)
		s.all, s.chosenAt = len(s.blocks), time.Now()
	}
	if prompt && !l.isAtRest(s.inode) { // Writeback would contend with the app, which may be in a burst.
		return
	}
	if n := min(max(minStepBlocks, s.all/steps+1), len(s.blocks)); n > 0 {
		from, to := s.blocks[0]*volume.BlockSize, (s.blocks[n-1]+1)*volume.BlockSize
		s.blocks = s.blocks[n:]
		// The next pass meets whatever is wrong.
		_ = m.link.WriteBack(uint64(s.inode), flusher.Span{Offset: from, Length: to - from})
	}
}

// countDirty returns how many blocks of logged files the kernel has yet to write back.
func (l *writeLog) countDirty() (blocks int) {
	l.with(func() {
		for _, f := range l.files {
			blocks += len(f.unconfirmed)
		}
	})
	return blocks
}

// beginRest has each file count as at rest until its next write.
func (l *writeLog) beginRest() {
	l.with(func() {
		for _, f := range l.files {
			f.written = false
		}
	})
}

func (l *writeLog) isAtRest(inode volume.Inode) (is bool) {
	l.with(func() { is = l.files[inode] != nil && !l.files[inode].written })
	return is
}

// chooseSweep returns the file that has most blocks which are due, with all of its dirty ones.
func (l *writeLog) chooseSweep(urgent bool) (chosen volume.Inode, blocks []int64) {
	l.with(func() {
		most, before := minSweptBlocks-1, time.Now().Add(-sweepAge)
		for inode, f := range l.files {
			due := len(f.unconfirmed)
			if !urgent || f.written {
				due = f.countWrittenBefore(before)
			}
			if due > most {
				most, chosen = due, inode
			}
		}
		if chosen != 0 {
			blocks = slices.Sorted(maps.Keys(l.files[chosen].unconfirmed))
		}
	})
	return chosen, blocks
}

func (f *loggedFile) countWrittenBefore(t time.Time) (blocks int) {
	for _, block := range f.unconfirmed {
		if block.writtenAt.Before(t) {
			blocks++
		}
	}
	return blocks
}
