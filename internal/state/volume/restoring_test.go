package volume

import (
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// The blocks themselves are within the quota, so only the bound on their lists can refuse them.
func TestARestoreBoundsTheMemoryOfScatteredBlocks(t *testing.T) {
	const quotaBytes = 64 << 20
	_, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: quotaBytes, MetaBytes: 1 << 20})
	defer head.Restoring()()
	file := writeFile(head, RootInode, "sparse", nil)
	var err error
	for n := int64(0); err == nil && n < quotaBytes/BlockSize/2; n++ {
		_, err = head.WriteAt(file, []byte{1}, (n+1)<<30-1, 1)
	}
	expectError(t, "scattered blocks", err, syscall.ENOSPC)
}

func TestANodesWantOfMemoryRefusesNoNamesThatAreRestored(t *testing.T) {
	_, head := newHead(t, crashdisk.New(1), Options{MayGrowNames: func(int64, int64) bool { return false }})
	done := head.Restoring()
	writeFile(head, RootInode, "stored", nil)
	done()
	writeFile(head, SystemInode, "ledger", nil)
	expectError(t, "a new file", errorOf(head.Create(RootInode, "new", NewFile{}, 1)), syscall.ENOSPC)
}
