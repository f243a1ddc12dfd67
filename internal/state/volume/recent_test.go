package volume

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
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

func TestRecentOutlivesAReopeningOnceTheIndexHasBeenRewritten(t *testing.T) {
	fsys := crashdisk.New(1)
	v, head := newHead(t, fsys, Options{})
	ino := writeFile(head, RootInode, "f", filled(1, 10))
	reopen := func(want ...Extent) {
		t.Helper()
		commit(v, head)
		must(v.Checkpoint())
		check(v.Close())
		v = must(Open(fsys, v.index.dir, Options{}))
		head = must(v.Head())
		if got := v.Recent(100); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	reopen()
	check(v.index.rewrite(v.durable))
	must(head.WriteAt(ino, filled(2, 1), 7*BlockSize, 0))
	reopen(Extent{ino, Range{7, 1}})
	check(v.Close())
}
