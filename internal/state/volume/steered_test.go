package volume

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestABlockThatHashesToZeroIsNoHole(t *testing.T) {
	block := testkit.BlockThatHashesToZero()
	v, head := newHead(t, crashdisk.New(1), Options{})
	ino := writeFile(head, RootInode, "file", nil)
	must(head.WriteAt(ino, block, 0, 1))
	backup := must(Create(crashdisk.New(2), "backup", Options{}))
	cut := must(head.Seal())
	check(replicate(cut, backup))
	for _, v := range []*Volume{v, backup} {
		check(v.Commit(cut.Version(), nil))
		if got := must(readFile(v.View(), ino)); !bytes.Equal(got, block) {
			t.Errorf("the file begins %.8q", got)
		}
	}
}

// interruptedFile runs a function before its next read.
type interruptedFile struct {
	disk.File
	before func()
}

func (f *interruptedFile) ReadAt(p []byte, offset int64) (int, error) {
	if before := f.before; before != nil {
		f.before = nil
		before()
	}
	return f.File.ReadAt(p, offset)
}

func TestAReadDoesNotShowATwinThatTookItsSlot(t *testing.T) {
	plain, steered := testkit.TwinBlocks()
	if checksumOf(plain) != checksumOf(steered) {
		t.Fatal("the blocks are no twins")
	}
	v, head := newHead(t, crashdisk.New(1), Options{MemoryBytes: 1})
	ino := writeFile(head, RootInode, "victim", plain)
	v.store.file = &interruptedFile{v.store.file, func() {
		must(head.WriteAt(ino, filled('n', 1), 0, 1))
		writeFile(head, RootInode, "upload", steered)
	}}
	if got := must(readFile(head, ino)); !bytes.Equal(got, plain) && !bytes.Equal(got, filled('n', 1)) {
		t.Errorf("the file begins %.8q, which it never held", got)
	}
}
