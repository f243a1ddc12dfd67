package leader

import (
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/replica/sandbox"
)

// litterWatch tells the cuts of an app that only logs from those of one that works.
type litterWatch struct {
	mount sandbox.Mount
	// changes is the mount's count when the last cut was applied.
	changes atomic.Uint64
}

// OnlyLitters must be called for each cut that is applied. It reports whether the app writes litter to its layer, and
// has changed nothing else since the last call. Such a cut is no reason to stay awake.
func (l *Leader) OnlyLitters() bool {
	w := l.litter.Load()
	if w == nil {
		return false
	}
	changes := w.mount.Changes()
	return w.changes.Swap(changes) == changes && w.mount.Stats().Littered
}
