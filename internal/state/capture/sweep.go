package capture
import "github.com/driftwell/driftwell/internal/lab"

import (
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// No pass flushes a logged file, so the kernel would let thousands of its pages become dirty, and then queue them all
// at once. The app's reads from the mount and its stores to mapped pages would wait behind them, and so would a cut
// that has to flush the file after all. So each cut begins the writeback of a few pages instead.

const (
	// A file is swept once it has minSweptBlocks that have been left alone for sweepAge. A journal that is overwritten
	// sooner than that is not worth writing back.
	sweepAge, minSweptBlocks = 200 * time.Millisecond, 24
	// A sweep takes at most sweepSteps cuts.
	sweepSteps = 48
)

// sweep is the writeback of one logged file. A Mount's flushMu guards it.
type sweep struct {
	inode    volume.Inode
	blocks   []int64 // that are left, in order
	step     int
	chosenAt time.Time
}

// sweepOn follows a cut. The caller holds flushMu.
func (m *Mount) sweepOn() {
	if lab.K("nosweep",0)==1 {return}
	s := &m.sweep
	if len(s.blocks) == 0 && time.Since(s.chosenAt) > sweepAge/4 {
		s.inode, s.blocks = m.fs.log.chooseSweep()
		s.step, s.chosenAt = max(minSweptBlocks, len(s.blocks)/sweepSteps+1), time.Now()
	}
	if n := min(s.step, len(s.blocks)); n > 0 {
		from, to := s.blocks[0]*volume.BlockSize, (s.blocks[n-1]+1)*volume.BlockSize
		s.blocks = s.blocks[n:]
		// The next pass meets whatever is wrong.
		_ = m.link.WriteBack(uint64(s.inode), flusher.Span{Offset: from, Length: to - from})
	}
}

// chooseSweep returns the file that has most blocks which have been left alone, with all of its dirty ones.
func (l *writeLog) chooseSweep() (chosen volume.Inode, blocks []int64) {
	l.with(func() {
		most, before := minSweptBlocks-1, time.Now().Add(-sweepAge)
		for inode, f := range l.files {
			alone := 0
			for _, block := range f.unconfirmed {
				if block.writtenAt.Before(before) {
					alone++
				}
			}
			if alone > most {
				most, chosen = alone, inode
			}
		}
		if chosen != 0 {
			blocks = slices.Sorted(maps.Keys(l.files[chosen].unconfirmed))
		}
	})
	return chosen, blocks
}
