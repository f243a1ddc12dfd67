package capture

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// The kernel may write pages back at any time, so the test says for itself which are dirty.
func TestPromptCutsSweepAFileOnlyOnceMuchIsDirtyAndItIsAtRest(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "write", Text: "dirty"})
	p.commit()
	sweptBlocks := func(dirtyBlocks int, isWritten bool) int {
		p.flushMu.Lock()
		defer p.flushMu.Unlock()
		p.sweep = sweep{}
		p.fs.log.with(func() {
			for _, f := range p.fs.log.files {
				f.awaitWriteback(0, dirtyBlocks*volume.BlockSize)
				f.written = isWritten
			}
		})
		p.sweepOn(true)
		return p.sweep.all - len(p.sweep.blocks)
	}
	if n := sweptBlocks(urgentBlocks/2, false); n > 0 {
		t.Errorf("%d blocks were swept, though the kernel is far from its limit", n)
	}
	if n := sweptBlocks(urgentBlocks+100, true); n > 0 {
		t.Errorf("%d blocks were swept beside the app's writes", n)
	}
	if n := sweptBlocks(urgentBlocks+100, false); n < urgentBlocks/urgentSweepSteps {
		t.Errorf("only %d blocks were swept", n)
	}
}

// Such blocks would make every sweep urgent, and keep it from the files that are dirty.
func TestBlocksThatATruncationHasTakenDoNotCountAsDirty(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "write", Text: strings.Repeat("x", 8*volume.BlockSize)})
	p.must(call{Op: "ftruncate", Len: volume.BlockSize + 1})
	if dirty := p.fs.log.countDirty(); dirty > 2 && p.Stats().Fallbacks == 0 {
		t.Errorf("a file of 2 blocks has %d that are dirty", dirty)
	}
}
