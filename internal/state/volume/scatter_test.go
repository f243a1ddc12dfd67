package volume

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestScatteredBlocksAreChargedForTheirMemory(t *testing.T) {
	const quota = 64 << 20
	v := must(Create(disk.OS{}, t.TempDir(), Options{QuotaBytes: quota, MemoryBytes: BlockSize}))
	defer func() { check(v.Close()) }()
	head := must(v.Head())
	empty, _, _ := head.Usage()
	ino, before := writeFile(head, RootInode, "sparse", nil), testkit.LiveBytes()
	var err error
	for n := int64(1); err == nil; n++ {
		_, err = head.WriteAt(ino, []byte{1}, (n<<15-1)*BlockSize, 0)
	}
	commit(v, head)
	if grown := testkit.LiveBytes() - before; !errors.Is(err, syscall.ENOSPC) || grown > quota/8 {
		t.Errorf("the heap grew by %d bytes before %v", grown, err)
	}
	runtime.KeepAlive(head)
	check(head.Unlink(RootInode, "sparse", 0))
	if used, _, _ := head.Usage(); used != empty || head.draft.trieBytes != [2]int64{} {
		t.Errorf("without the file, %d bytes are used and %v locate blocks", used, head.draft.trieBytes)
	}
}

// A call that failed at its second block would leave the first zeroed, while the kernel's cache kept the old bytes for the app.
func TestAPunchOrATruncationNeedsNoRoomHoweverScatteredTheStateIs(t *testing.T) {
	v, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: 1 << 20})
	data := slices.Concat(filled(1, 1), []byte{1}, make([]byte, BlockSize), []byte{1})
	file, sparse := writeFile(head, RootInode, "f", data), writeFile(head, RootInode, "sparse", nil)
	for n, err := int64(1), error(nil); err == nil; n++ {
		_, err = head.WriteAt(sparse, []byte{1}, (n<<15-1)*BlockSize, 0)
	}
	v.SetQuota(BlockSize)
	before := head.draft.trieBytes[RootInode.tree()]
	punched := head.Fallocate(file, FallocatePunchHole|FallocateKeepSize, 1, BlockSize, 1)
	truncated := head.Truncate(file, 2*BlockSize+1, 1)
	got := make([]byte, len(data))
	got = got[:must(head.ReadAt(file, got, 0))]
	if punched != nil || truncated != nil || !bytes.Equal(got, append([]byte{1}, make([]byte, 2*BlockSize)...)) {
		t.Errorf("the punch gave %v and the truncation %v, and %d bytes are not zero", punched, truncated, bytes.Count(got, []byte{1}))
	}
	if after := head.draft.trieBytes[RootInode.tree()]; after > before {
		t.Errorf("the memory that locates blocks grew from %d to %d bytes", before, after)
	}
}
