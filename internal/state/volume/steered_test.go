package volume

import (
	"bytes"
	"slices"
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

func TestAManifestListsATwinThatTookItsBlocksSlot(t *testing.T) {
	for _, checkpointed := range []bool{false, true} {
		plain, steered := testkit.TwinBlocks()
		v, head := newHead(t, crashdisk.New(1), Options{})
		ino := writeFile(head, RootInode, "file", slices.Concat(plain, filled('u', 1)))
		commit := func(block []byte, checkpoint bool) ref {
			must(head.WriteAt(ino, block, 0, 1))
			cut := must(head.Seal())
			check(v.Commit(cut.Version(), nil))
			cut.Release()
			if checkpoint {
				must(v.Checkpoint())
			}
			return v.committed.block(ino, 0)
		}
		describer, r := v.NewDescriber(), must(NewRestorer(t.Context(), crashdisk.New(2), testDir, Options{}))
		describe := func() {
			must(describer.Next(func(frame []byte) error { _, err := r.Apply(frame); return err })).Close()
			must(r.Plan())
		}
		before := commit(plain, true)
		describe()
		check(r.PutFresh(Extent{ino, Range{0, 2}}, must(readFile(head, ino))))
		commit(filled('n', 1), true)
		if commit(steered, checkpointed) != before {
			t.Fatal("the twin has another slot")
		}
		describe()
		if !slices.Equal(r.Unsure(), []Extent{{ino, Range{0, 1}}}) {
			t.Errorf("the restorer is unsure of %v", r.Unsure())
		}
		describer.Close()
		if len(v.described) > 0 {
			t.Error("the volume still tracks a manifest")
		}
	}
}
