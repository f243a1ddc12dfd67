package volume

import (
	"errors"
	"runtime"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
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
