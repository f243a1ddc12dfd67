package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

func expectError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestMisuseIsRefused(t *testing.T) {
	d := crashdisk.New(1)
	expectError(t, "opening nothing", errorOf(Open(d, testDir, Options{})), fs.ErrNotExist)
	v, head := newHead(t, d, Options{})
	ino := writeFile(head, RootInode, "file", filled(1, 1))
	commit(v, head)

	expectError(t, "creating twice", errorOf(Create(d, testDir, Options{})), fs.ErrExist)
	expectError(t, "a second head", errorOf(v.Head()), ErrBusy)
	expectError(t, "a builder beside a head", errorOf(v.Begin(1)), ErrBusy)
	expectError(t, "committing the future", v.Commit(2, nil), ErrVersion)
	expectError(t, "committing the past", v.Commit(0, nil), ErrVersion)
	expectError(t, "viewing the future", errorOf(v.ViewAt(2)), ErrVersion)
	expectError(t, "a device", errorOf(head.Create(RootInode, "sda", NewFile{Mode: syscall.S_IFBLK}, 1)), syscall.EPERM)
	expectError(t, "a slash", errorOf(head.Create(RootInode, "a/b", NewFile{}, 1)), syscall.EINVAL)
	expectError(t, "a long name", errorOf(head.Lookup(RootInode, string(filled('x', 1)))), syscall.ENAMETOOLONG)
	expectError(t, "a huge file", errorOf(head.WriteAt(ino, []byte{1}, MaxFileBytes, 1)), syscall.EFBIG)
	expectError(t, "a link between roots", errorOf(head.Link(ino, SystemInode, "x", 1)), syscall.EXDEV)
	expectError(t, "a move between roots", head.Rename(RootInode, "file", SystemInode, "x", 0, 1), syscall.EXDEV)
	expectError(t, "collapsing a range", head.Fallocate(ino, 0x08, 0, BlockSize, 1), syscall.EOPNOTSUPP)
	head.Close()
	expectError(t, "the wrong parent", errorOf(v.Begin(0)), ErrVersion)
}

func TestClosedViewsFail(t *testing.T) {
	for name, end := range map[string]func(*Volume, *View){
		"view closed":   func(_ *Volume, w *View) { w.Close() },
		"rolled back":   func(v *Volume, _ *View) { v.Rollback() },
		"volume closed": func(v *Volume, _ *View) { check(v.Close()) },
	} {
		v, head := newMemoryHead(t)
		ino := writeFile(head, RootInode, "file", filled(1, 1))
		end(v, head)
		for i, err := range []error{
			errorOf(head.GetAttr(ino)), errorOf(head.Lookup(RootInode, "file")), errorOf(head.ReadDir(RootInode, "", 0)),
			errorOf(head.ReadAt(ino, filled(0, 1), 0)), head.ReadBlock(ino, 0, filled(0, 1)), head.Hold(ino),
			errorOf(head.WriteAt(ino, []byte{1}, 0, 1)), head.Truncate(ino, 0, 1), head.Unlink(RootInode, "file", 1),
			errorOf(head.Seal()), errorOf(head.Digest(t.Context())),
		} {
			expectError(t, fmt.Sprintf("%s, call %d", name, i), err, ErrClosed)
		}
		check(v.Err())
	}
}

func TestWritingTheSameBytesIsNoChange(t *testing.T) {
	v, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "file", slices.Concat(filled(1, 2), filled(0, 1), []byte("tail")))
	commit(v, head)
	must(head.WriteAt(ino, must(readFile(head, ino)), 0, 99))
	must(head.SetAttr(ino, Update{Fields: SetMode | SetMtime, Mode: 0o644, Mtime: 1}))
	if head.Dirty() || must(head.Seal()) != nil {
		t.Fatal("the head has changed")
	}
}

func TestZerosAreHoles(t *testing.T) {
	_, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "file", filled(1, 5))
	must(head.WriteAt(ino, filled(0, 1), 0, 1))
	check(head.Fallocate(ino, FallocateZeroRange, 3*BlockSize-1, 1<<40, 1))
	must(head.WriteAt(ino, []byte{1}, 1<<30, 1))
	if attr := must(head.GetAttr(ino)); attr.Blocks != 3 || attr.Size != 1<<40+3*BlockSize-1 {
		t.Fatalf("got %+v", attr)
	}
	var runs []int64
	for offset := int64(0); ; {
		start, end, err := head.NextData(ino, offset)
		check(err)
		if start == end {
			break
		}
		runs, offset = append(runs, start, end), end
	}
	if want := []int64{BlockSize, 3 * BlockSize, 1 << 30, 1<<30 + BlockSize}; !slices.Equal(runs, want) {
		t.Fatalf("data lies at %v, want %v", runs, want)
	}
}

func TestUnlinkedFileLivesUntilReleaseOrTheNextHead(t *testing.T) {
	v, head := newMemoryHead(t)
	released, orphan := writeFile(head, RootInode, "a", []byte("a")), writeFile(head, RootInode, "b", []byte("b"))
	check(errors.Join(head.Hold(released), head.Hold(released), head.Hold(orphan)))
	check(errors.Join(head.Unlink(RootInode, "a", 1), head.Unlink(RootInode, "b", 1)))
	head.Release(released)
	commit(v, head)
	if got := must(readFile(head, released)); string(got) != "a" {
		t.Fatalf("read %q", got)
	}
	head.Release(released)
	expectError(t, "after the last release", errorOf(head.GetAttr(released)), syscall.ENOENT)

	v.Rollback()
	head = must(v.Head())
	expectError(t, "in the next head", errorOf(head.GetAttr(orphan)), syscall.ENOENT)
	if ino := writeFile(head, RootInode, "c", nil); ino <= orphan {
		t.Fatalf("inode %d comes after %d", ino, orphan)
	}
}

func TestQuotaSparesTheSystemTreeAndRewrites(t *testing.T) {
	v, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: 11 * BlockSize})
	ino := writeFile(head, RootInode, "file", filled(1, 10))
	expectError(t, "growing", errorOf(head.WriteAt(ino, filled(1, 1), 10*BlockSize, 1)), syscall.ENOSPC)
	expectError(t, "allocating", head.Fallocate(ino, 0, 0, 20*BlockSize, 1), syscall.ENOSPC)
	must(head.WriteAt(ino, filled(2, 10), 0, 1))
	writeFile(head, SystemInode, "ledger", filled(1, 100))
	v.SetQuota(0)
	must(head.WriteAt(ino, filled(1, 1), 10*BlockSize, 1))
}

func TestNamesTakeOnlyAPartOfTheQuotaInMemory(t *testing.T) {
	const quotaBytes = quotaPerMemory * minMetaBytes
	_, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: quotaBytes})
	link := NewFile{Mode: syscall.S_IFLNK | 0o777, Target: strings.Repeat("x", 4000)}
	var err error
	for i := 0; err == nil && i < 2*minMetaBytes/len(link.Target); i++ {
		_, err = head.Create(RootInode, fmt.Sprint(i), link, 1)
	}
	expectError(t, "one more link", err, syscall.ENOSPC)
}

func TestNamesAreBounded(t *testing.T) {
	_, head := newHead(t, crashdisk.New(1), Options{MetaBytes: 10_000})
	ino := writeFile(head, RootInode, "file", nil)
	usedBefore, _, _ := head.Usage()
	made := 0
	for ; errorOf(head.Link(ino, RootInode, fmt.Sprint(made), 1)) == nil; made++ {
		if made > 1000 {
			t.Fatal("there is no bound")
		}
	}
	expectError(t, "one more file", errorOf(head.Create(RootInode, "more", NewFile{}, 1)), syscall.ENOSPC)
	writeFile(head, SystemInode, "ledger", nil)
	for i := range made {
		check(head.Unlink(RootInode, fmt.Sprint(i), 1))
	}
	writeFile(head, RootInode, "more", filled(1, 1))
	check(head.Unlink(RootInode, "more", 1))
	if used, _, _ := head.Usage(); used != usedBefore {
		t.Fatalf("%d bytes are in use, want %d", used, usedBefore)
	}
}

func TestSetGroupIDIsInherited(t *testing.T) {
	_, head := newMemoryHead(t)
	must(head.SetAttr(RootInode, Update{Fields: SetMode | SetGID, Mode: 0o2775, GID: 7}))
	dir := must(head.Create(RootInode, "dir", NewFile{Mode: syscall.S_IFDIR | 0o755, GID: 1}, 1))
	file := must(head.Create(dir.Inode, "file", NewFile{Mode: 0o644, GID: 1}, 1))
	if dir.Mode != syscall.S_IFDIR|0o2755 || dir.GID != 7 || file.Mode != syscall.S_IFREG|0o644 || file.GID != 7 {
		t.Fatalf("got %+v and %+v", dir, file)
	}
}

func TestBuilderRefusesAWrongState(t *testing.T) {
	_, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "file", slices.Concat(filled(1, 1), filled(2, 1)))
	cut := must(head.Seal())
	backup := must(Create(crashdisk.New(1), testDir, Options{}))
	for what, blocks := range map[string][]byte{"missing": {1}, "swapped": {2, 1}, "wrong": {1, 3}, "extra": {1, 2, 3}} {
		b := must(backup.Begin(0))
		for n, fill := range blocks {
			check(b.PutBlock(ino, int64(n), filled(fill, 1)))
		}
		expectError(t, what, b.Finish(cut.Meta(), cut.Sum()), ErrDiverged)
		expectSlots(t, backup)
	}
	check(replicate(cut, backup))
}

func TestSumCoversMetadata(t *testing.T) {
	v, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "file", nil)
	changes := []func() error{func() error { return head.Rename(RootInode, "file", RootInode, "other", 0, 0) }}
	for field := SetMode; field <= SetCtime; field <<= 1 {
		changes = append(changes, func() error { return errorOf(head.SetAttr(ino, Update{field, 7, 7, 7, 7, 7, 7, 7})) })
	}
	commit(v, head)
	for i, change := range changes {
		sum, digest := head.Sum(), must(head.Digest(t.Context()))
		check(change())
		commit(v, head)
		if head.Sum() == sum || must(head.Digest(t.Context())) == digest {
			t.Errorf("change %d left the Sum or the digest as it was", i)
		}
	}
}

func TestLargeDirectory(t *testing.T) {
	const files = 20_000
	d := crashdisk.New(1)
	v, head := newHead(t, d, Options{})
	for i := range files {
		writeFile(head, RootInode, fmt.Sprintf("%06d", i), nil)
	}
	commit(v, head)
	must(v.Checkpoint())

	size := fileSize(d, indexName)
	check(head.Unlink(RootInode, "000000", 2))
	commit(v, head)
	must(v.Checkpoint())
	if grown := fileSize(d, indexName) - size; grown > 100 {
		t.Errorf("one unlink grew the index by %d bytes", grown)
	}

	d.Crash()
	view := must(Open(d, testDir, Options{})).View()
	next := 1
	for page := must(view.ReadDir(RootInode, "", 999)); len(page) > 0; page = must(view.ReadDir(RootInode, page[len(page)-1].Name, 999)) {
		for _, e := range page {
			if e.Name != fmt.Sprintf("%06d", next) {
				t.Fatalf("entry %d is %s", next, e.Name)
			}
			next++
		}
	}
	if next != files {
		t.Fatalf("the listing ends at %d", next)
	}
}

func TestHugeCutStaysInBoundedMemoryAndItsSpaceComesBack(t *testing.T) {
	const memoryBytes, stateBytes = 1 << 20, 32 << 20
	rng := rand.New(rand.NewPCG(1, 1))
	disks := []*crashdisk.Disk{crashdisk.New(1), crashdisk.New(2)}
	primary, head := newHead(t, disks[0], Options{MemoryBytes: memoryBytes})
	backup := must(Create(disks[1], testDir, Options{MemoryBytes: memoryBytes}))
	ino := writeFile(head, RootInode, "file", nil)
	for range 2 {
		data := randomBytes(rng, stateBytes)
		must(head.WriteAt(ino, data, 0, 1))
		cut := must(head.Seal())
		check(replicate(cut, backup))
		cut.Release()
		for i, v := range []*Volume{primary, backup} {
			if s := v.Stats(); s.MemoryBytes > memoryBytes || s.MemoryBytes+s.SpilledBytes != stateBytes || s.TentativeBytes < stateBytes {
				t.Fatalf("before the commit: %+v", s)
			}
			check(v.Commit(cut.Version(), nil))
			if s := v.Stats(); !s.CheckpointDue || s.DirtyBytes < stateBytes || s.TentativeBytes != 0 {
				t.Fatalf("after the commit: %+v", s)
			}
			must(v.Checkpoint())
			if s := v.Stats(); s.CheckpointDue || s.MemoryBytes != 0 || max(s.DiskBytes, disks[i].Used()) > stateBytes*5/4 {
				t.Fatalf("after the checkpoint: %d bytes on disk, %+v", disks[i].Used(), s)
			}
			view := v.View()
			if !bytes.Equal(must(readFile(view, ino)), data) {
				t.Fatal("wrong bytes")
			}
			view.Close()
		}
	}
}

func TestACheckpointIsDueForNewBlocksAndNotForRewrittenOnes(t *testing.T) {
	const memoryBlocks = 64
	v, head := newHead(t, crashdisk.New(1), Options{MemoryBytes: memoryBlocks * BlockSize})
	ino := writeFile(head, RootInode, "file", nil)
	for stride, wantDue := range []bool{false, true} {
		for i := range 2 * memoryBlocks {
			must(head.WriteAt(ino, filled(byte(1+i), 1), int64(stride*i*BlockSize), 1))
			cut := must(head.Seal())
			check(v.Commit(cut.Version(), nil))
			cut.Release()
		}
		if s := v.Stats(); s.CheckpointDue != wantDue {
			t.Errorf("after writes that were %d blocks apart: %+v", stride, s)
		}
	}
}
