package blockset

import (
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

// MaxRecentBlocks is the most that a [Recent] remembers: 1 GiB.
const MaxRecentBlocks = 1 << 30 / volume.BlockSize

// Recent remembers the blocks that were added last: at least half of [MaxRecentBlocks].
// The zero value is empty, and it is safe for concurrent use.
type Recent struct {
	mu           sync.Mutex
	newer, older Set
}

// Add notes that the blocks of some extents have just been used.
func (r *Recent) Add(extents ...volume.Extent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for inode, block := range Blocks(extents...) {
		if r.newer.Len() == MaxRecentBlocks/2 {
			r.newer, r.older = Set{}, r.newer
		}
		r.newer.Add(inode, block)
		r.older.Remove(inode, block)
	}
}

// Extents returns the newer half of the blocks, and then the older.
func (r *Recent) Extents() []volume.Extent {
	r.mu.Lock()
	newer, older := r.newer.clone(), r.older.clone() // sorting takes too long to hold up a read for
	r.mu.Unlock()
	return append(newer.Extents(), older.Extents()...)
}

// Encode returns extents in a form that takes some three bytes for each, if they are mostly in order.
func Encode(extents []volume.Extent) []byte {
	var w wire.Writer
	var last volume.Extent
	for _, e := range extents {
		w.Int(int64(e.Inode - last.Inode))
		w.Int(e.First - last.First)
		w.Uint(uint64(e.Count))
		last = e
	}
	return w
}

// Decode undoes [Encode]. It refuses more than [MaxRecentBlocks], and blocks that no file can have.
func Decode(encoded []byte) (extents []volume.Extent, err error) {
	const fileBlocks = volume.MaxFileBytes / volume.BlockSize
	r, left := wire.NewReader(encoded), uint64(MaxRecentBlocks)
	for e := (volume.Extent{}); r.Len() > 0; {
		e.Inode += volume.Inode(r.Int())
		e.First += r.Int()
		count := r.Uint()
		if count == 0 || count > left || e.First < 0 || e.First > fileBlocks-int64(count) {
			return nil, wire.ErrMalformed
		}
		e.Count, left = int64(count), left-count
		extents = append(extents, e)
	}
	return extents, r.Finish()
}
