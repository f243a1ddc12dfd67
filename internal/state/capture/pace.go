package capture

import "sync/atomic"

// maxHalvings takes the limit on dirty pages down to 1 MiB.
const maxHalvings = 5

// pacing is how far [Mount.Pace] has lowered maxDirtyBytes.
type pacing struct {
	// settings is the mount's [writebackSettings]. Once someone has detached it, its directory leads to the node's disk.
	settings string
	halvings atomic.Int32
	// wasHeld says that there has been a [Mount.Hold] since the last cut.
	wasHeld atomic.Bool
}

// begin sets the usual limit on a new mount.
func (p *pacing) begin(dir string) error {
	settings, err := writebackSettings(dir)
	if err != nil {
		return err
	}
	p.settings = settings
	return limitDirtyPages(settings, maxDirtyBytes)
}

// Pace limits what the app can write ahead of a cut to about that much. Zero lifts the limit. Calls must not overlap.
func (m *Mount) Pace(allowanceBytes int64) {
	var halvings int32
	for allowanceBytes > 0 && halvings < maxHalvings && maxDirtyBytes>>halvings > allowanceBytes {
		halvings++
	}
	isOurs := m.pacing.settings != "" && m.fs.err() == nil // A later mount may get the number of one that has ended.
	if m.pacing.halvings.Swap(halvings) != halvings && isOurs {
		_ = limitDirtyPages(m.pacing.settings, maxDirtyBytes>>halvings) // see CheckDirtyLimit
	}
}

// beginCut returns for how many passes and bytes a cut may hope for a pause in the app's writes. Each pass lets a
// flood add to the cut, and a paced app that has just been held is sure to do so.
func (p *pacing) beginCut() (passes int, maxBytes uint64) {
	halvings := p.halvings.Load()
	if wasHeld := p.wasHeld.Swap(false); wasHeld && halvings > 0 {
		return 0, 0
	}
	return passesBeforeStilling, maxDirtyBytes / 2 >> halvings
}
