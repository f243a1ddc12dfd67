package blockset

import (
	"maps"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func extent(inode volume.Inode, first, count int64) volume.Extent {
	return volume.Extent{Inode: inode, Range: volume.Range{First: first, Count: count}}
}

func TestASetAgreesWithAMap(t *testing.T) {
	r := testkit.NewRand(t)
	var set Set
	model := map[volume.Extent]bool{}
	forget := func(extents []volume.Extent) {
		for inode, block := range Blocks(extents...) {
			if !model[extent(inode, block, 1)] {
				t.Fatalf("block %d of inode %d was never there", block, inode)
			}
			delete(model, extent(inode, block, 1))
		}
	}
	for range 5000 {
		switch inode, block, n := volume.Inode(r.IntN(3)), r.Int64N(200), r.IntN(200); {
		case n < 1:
			forget(set.RemoveFile(inode))
		case n < 3:
			forget(set.Take())
		case n < 50:
			set.Remove(inode, block)
			delete(model, extent(inode, block, 1))
		default:
			set.Add(inode, block)
			model[extent(inode, block, 1)] = true
		}
		listed := map[volume.Extent]bool{}
		for inode, block := range Blocks(set.Extents()...) {
			listed[extent(inode, block, 1)] = set.Has(inode, block)
		}
		if set.Len() != len(model) || !maps.Equal(listed, model) {
			t.Fatalf("the set has %d blocks, %v, and should have %v", set.Len(), listed, model)
		}
	}
}

func TestRecentForgetsTheOldestBlocks(t *testing.T) {
	const half = MaxRecentBlocks / 2
	var r Recent
	r.Add(extent(1, 0, half), extent(3, 0, half-1), extent(1, 7, 1), extent(5, 0, 2))
	if got, want := r.Extents(), []volume.Extent{extent(5, 0, 2), extent(1, 7, 1), extent(3, 0, half-1)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode([]volume.Extent{extent(5, 100, 2), extent(3, 0, 1), extent(3, 1<<31, 64)}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		extents, err := Decode(encoded)
		if err != nil {
			return
		}
		new(Recent).Add(extents...)
		if again, err := Decode(Encode(extents)); err != nil || !slices.Equal(again, extents) {
			t.Errorf("%v came back as %v, %v", extents, again, err)
		}
	})
}
