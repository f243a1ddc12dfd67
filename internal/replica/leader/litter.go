package leader

import (
	"fmt"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/replica/sandbox"
)

// litterWatch tells the cuts of an app that only logs from those of one that works.
type litterWatch struct {
	mount sandbox.Mount
	// changes is the mount's count when the last cut was applied.
	changes atomic.Uint64
	// cuts counts those that have held only litter.
	cuts atomic.Uint64
}

// OnlyLitters must be called for each cut that is applied. It reports whether the app writes litter to its layer, and
// has changed nothing else since the last call. Such a cut is no reason to stay awake.
func (l *Leader) OnlyLitters() bool {
	w := l.litter.Load()
	if w == nil {
		return false
	}
	changes := w.mount.ChangesForReaders()
	only := w.changes.Swap(changes) == changes && w.mount.Stats().LastLitter.Path != ""
	if only {
		w.cuts.Add(1)
	}
	return only
}

// litterWarnings suggests `scratch` once litter has cost many commits.
func (l *Leader) litterWarnings() []string {
	const manyCuts = 200
	w := l.litter.Load()
	if w == nil || w.cuts.Load() < manyCuts {
		return nil
	}
	return []string{fmt.Sprintf("Many commits hold nothing but logs, caches or temporary files, such as %.200q. A read "+
		"that writes one waits for its commit. List their directories under `scratch`.", w.mount.Stats().LastLitter)}
}
