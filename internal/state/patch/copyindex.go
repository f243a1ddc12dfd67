package patch

import (
	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// CopyIndex builds an encoder's index from the blocks of a full copy as they arrive. The
// copy can then become the primary at once, and need not read them all again first.
type CopyIndex struct {
	// Complete says that every block of the copy was added. If not, [Encoder.BuildIndex] adds the rest.
	Complete bool

	tracker *tracker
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
}

// trackerFor returns the index as that of the finished copy. c may be nil.
func (c *CopyIndex) trackerFor(v *volume.Volume) *tracker {
	if c == nil {
		return newTracker(v)
	}
	t := c.tracker
	t.volume, t.ready = v, c.Complete
	t.version, _, _ = v.Committed()
	return t
}
