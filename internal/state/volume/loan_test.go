package volume

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

func TestABlockOnLoanOutlivesItsPlaceInTheCache(t *testing.T) {
	v, head := newHead(t, crashdisk.New(1), Options{})
	file := must(head.Create(RootInode, "db", NewFile{Mode: 0o644}, 1)).Inode
	write := func(b byte) *Cut {
		must(head.WriteAt(file, filled(b, 8), 0, 1))
		cut := must(head.Seal())
		check(v.Commit(cut.Version(), nil))
		return cut
	}
	write(1).Release()
	cut := write(2)
	loan := cut.Base()
	defer loan.Close()
	scratch := make([]byte, BlockSize)
	block := must(loan.Block(file, 3, scratch))
	if &block[0] == &scratch[0] {
		t.Fatal("a block that is in memory was copied")
	}

	cut.Release()
	for b := range byte(20) {
		write(3 + b).Release()
		must(v.Checkpoint())
	}
	if !bytes.Equal(block, filled(1, 1)) {
		t.Error("the block's memory was used again")
	}
}
