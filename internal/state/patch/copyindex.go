package patch

import (
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// CopyIndex builds an encoder's index from the blocks of a full copy as they arrive. The
// copy can then become the primary at once, and need not read them all again first.
type CopyIndex struct {
	tracker    *tracker
	addedBytes atomic.Int64
}

// NewCopyIndex returns an empty index, which must be given to one [NewEncoder] at most.
func NewCopyIndex() *CopyIndex {
	t := newTracker(nil)
	t.reach(0)
	return &CopyIndex{tracker: t}
}

// Add indexes the bytes of an extent, in place of any that it had before. It is safe for concurrent use.
func (c *CopyIndex) Add(e volume.Extent, data []byte) {
	w := delta.Window{Data: data, Blocks: make([]delta.Block, e.Count)}
	for i := range e.Count {
		w.Blocks[i] = delta.Block{File: uint64(e.Inode), Number: e.First + i}
	}
	c.tracker.index.Apply(delta.Changes(&w))
	c.addedBytes.Add(int64(len(data)))
}

// Finish is told the size of the finished copy. If less than that was added, because
// an older copy's blocks were reused, [Encoder.BuildIndex] still has to read it all.
func (c *CopyIndex) Finish(totalBytes int64) { c.tracker.ready = c.addedBytes.Load() >= totalBytes }

// trackerFor returns the index as that of the finished copy. c may be nil.
func (c *CopyIndex) trackerFor(v *volume.Volume) *tracker {
	if c == nil {
		return newTracker(v)
	}
	t := c.tracker
	t.volume = v
	t.version, _, _ = v.Committed()
	return t
}
