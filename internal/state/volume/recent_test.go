package volume

import (
	"slices"
	"testing"
)

func TestRecentCoversTwoPeriods(t *testing.T) {
	v, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "f", filled(1, 10))
	change := func(block int64) {
		must(head.WriteAt(ino, filled(2, 1), block*BlockSize, 0))
		commit(v, head)
	}
	expect := func(maxBlocks int, want ...Extent) {
		t.Helper()
		if got := v.Recent(maxBlocks); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	writeFile(head, SystemInode, "not the app's", filled(1, 1))
	commit(v, head)
	expect(4, Extent{ino, Range{0, 4}})
	v.Age()
	change(7)
	v.Age()
	change(2)
	expect(100, Extent{ino, Range{2, 1}}, Extent{ino, Range{7, 1}})
	v.Age()
	expect(100, Extent{ino, Range{2, 1}})
}
