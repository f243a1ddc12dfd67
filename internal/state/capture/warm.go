package capture

import (
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Warm has the kernel read these blocks into its cache in the background, each
// file's once the app has it open for writing. A new mount's cache is empty, and
// an app that fills it one miss at a time runs at a fraction of its speed.
func (m *Mount) Warm(extents []volume.Extent) {
	cold := map[uint64][]flusher.Span{}
	for _, e := range extents {
		cold[uint64(e.Inode)] = append(cold[uint64(e.Inode)], flusher.Span{Offset: e.First * volume.BlockSize, Length: e.Count * volume.BlockSize})
	}
	m.flushMu.Lock()
	defer m.flushMu.Unlock()
	m.cold = cold
	m.warmTracked()
}

// warmTracked hands the flusher what is cold of the files that it has open. The caller holds flushMu.
func (m *Mount) warmTracked() {
	for _, f := range m.tracked {
		if spans := m.cold[f.Node]; spans != nil {
			delete(m.cold, f.Node)
			if err := m.link.Prefetch(f, spans); err != nil {
				m.fs.opts.Logger.Debug("warming the cache", "error", err) // the next pass meets whatever is wrong
			}
		}
	}
}
