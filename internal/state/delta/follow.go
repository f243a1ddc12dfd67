package delta

import "slices"

// A store's log goes round and round over the same blocks, and on a copy that encodes nothing it would be half of the
// index's work. So a block that gets wholly new bytes there is put off: the index forgets it, and ignores further
// writes to it, until the caller takes it back with [Index.TakePutOff].

// maxPutOff bounds what a copy must read before it encodes its first cut.
const maxPutOff = 2048

// putOff is the record of such a block. No anchor has that key.
var putOff = keys{1}

// Followed is [Changes] without the blocks that have been put off.
func (x *Index) Followed(w *Window) []Change {
	var ignored [MaxBlocks]bool
	x.mu.RLock()
	x.contents.prefetch(w.Blocks)
	for i, b := range w.Blocks {
		ignored[i] = x.contents.of(b) == putOff
	}
	x.mu.RUnlock()
	changes := make([]Change, 0, len(w.Blocks))
	for i := range w.Blocks {
		if !ignored[i] {
			c := w.change(i)
			c.mayBePutOff = true
			changes = append(changes, c)
		}
	}
	return changes
}

// TakePutOff returns up to so many of the blocks that have been put off, the oldest first.
// The caller must give their [Changes] to [Index.Apply].
func (x *Index) TakePutOff(most int) []Block {
	x.mu.Lock()
	defer x.mu.Unlock()
	taken := slices.Clone(first(x.putOff, most))
	x.putOff = x.putOff[len(taken):]
	return taken
}
