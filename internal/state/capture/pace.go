package capture

import "sync/atomic"

// maxHalvings takes the limit on dirty pages down to 1 MiB.
const maxHalvings = 5

// pacing is how far [Mount.Pace] has lowered maxDirtyBytes.
type pacing struct {
	halvings atomic.Int32
	// wasHeld says that there has been a [Mount.Hold] since the last cut.
	wasHeld atomic.Bool
}

// Pace limits what the app can write ahead of a cut to about that much. Zero lifts the limit. Calls must not overlap.
func (m *Mount) Pace(allowanceBytes int64) {
	var halvings int32
	for allowanceBytes > 0 && halvings < maxHalvings && maxDirtyBytes>>halvings > allowanceBytes {
		halvings++
	}
	if m.pacing.halvings.Swap(halvings) != halvings {
		_ = limitDirtyPages(m.dir, maxDirtyBytes>>halvings) // see CheckDirtyLimit
	}
}

// beginCut returns for how many passes and bytes a cut may hope for a pause in the app's writes. Each pass lets a
// flood add to the cut, and a paced app that has just been held is sure to do so.
func (p *pacing) beginCut() (passes int, maxBytes uint64) {
	halvings := p.halvings.Load()
	if wasHeld := p.wasHeld.Swap(false); wasHeld && halvings > 0 {
		return 0, 0
	}
	return passesBeforeFreeze, maxDirtyBytes / 2 >> halvings
}
