package patch

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// tracker keeps an index in step with a volume. An index that has missed cuts is
// thrown away, because nothing would ever remove its entries for what they overwrote.
type tracker struct {
	volume *volume.Volume // nil while it is still being copied

	mu        sync.Mutex // never held while calling the index, which calls fileBlocks
	index     *delta.Index
	version   id.Version // the newest that index has been told of
	ready     bool
	disabled  bool
	tentative map[uint64]extent // by file
}

// extent is how far cuts that may be uncommitted have written a file, and the last of them.
type extent struct {
	blocks  int64
	version id.Version
}

func newTracker(v *volume.Volume) *tracker {
	return &tracker{volume: v, tentative: map[uint64]extent{}}
}

// follow returns the index for the cut after parent, or nil if there is none.
func (t *tracker) follow(parent id.Version) *delta.Index {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reach(parent)
	t.version = parent + 1
	return t.index
}

func (t *tracker) reach(version id.Version) {
	if !t.disabled && (t.index == nil || version > t.version) {
		t.index, t.version, t.ready = delta.NewIndex(t.fileBlocks), version, false
	}
}

// learn applies the changes of a whole cut to the index that follow gave for it.
func (t *tracker) learn(index *delta.Index, version id.Version, changes [][]delta.Change) {
	if index == nil {
		return
	}
	committed, _, _ := t.volume.Committed()
	t.mu.Lock()
	maps.DeleteFunc(t.tentative, func(_ uint64, e extent) bool { return e.version <= committed })
	for _, part := range changes {
		for i, c := range part {
			if b := c.Block; i+1 == len(part) || part[i+1].Block.File != b.File {
				t.tentative[b.File] = extent{max(t.tentative[b.File].blocks, b.Number+1), version}
			}
		}
	}
	t.mu.Unlock()
	for _, part := range changes {
		index.Apply(part)
	}
}

// catchUp indexes up to so many of the blocks that the index has put off.
func catchUp(index *delta.Index, most int, read delta.Base) error {
	var w delta.Window
	for b := range slices.Chunk(index.TakePutOff(most), 1) {
		w.Blocks, w.Data = b, slices.Grow(w.Data[:0], delta.BlockSize)[:delta.BlockSize]
		if err := read(b[0], w.Data); err != nil {
			return err
		}
		index.Apply(delta.Changes(&w))
	}
	return nil
}

// fileBlocks returns how long a file is, counting cuts that are not yet committed.
func (t *tracker) fileBlocks(file uint64) int64 {
	if t.volume == nil {
		return math.MaxInt64
	}
	t.mu.Lock()
	tentative := t.tentative[file].blocks
	t.mu.Unlock()
	return max(tentative, t.volume.FileBlocks(volume.Inode(file)))
}

func (t *tracker) build(ctx context.Context) error {
	view := t.volume.View()
	defer view.Close()
	t.mu.Lock()
	t.reach(view.Version())
	index, ready := t.index, t.ready
	t.mu.Unlock()
	if index == nil || ready {
		return nil
	}
	err := view.Scan(ctx, func(ino volume.Inode, n int64, block []byte) error {
		index.Add(delta.Block{File: uint64(ino), Number: n}, block)
		return nil
	})
	if err != nil {
		return fmt.Errorf("build the delta index: %w", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ready = t.ready || t.index == index
	return nil
}

func (t *tracker) status() (bytes int64, ready bool) {
	t.mu.Lock()
	index, ready := t.index, t.ready
	t.mu.Unlock()
	if index == nil {
		return 0, false
	}
	return index.Bytes(), ready
}

func (t *tracker) disable() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.index, t.disabled = nil, true
}
