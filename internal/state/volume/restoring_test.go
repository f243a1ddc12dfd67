package volume

import (
	"errors"
	"fmt"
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

func TestStoredNamesAreAdmittedWhicheverWayTheyArrive(t *testing.T) {
	errNoMemory := errors.New("no memory")
	small := Options{AdmitNames: func(bytes int64) error {
		if bytes > 4<<10 {
			return errNoMemory
		}
		return nil
	}}
	fill := func(head *View) (err error) {
		defer head.Restoring()()
		for i := 0; i < 100 && err == nil; i++ {
			_, err = head.Create(RootInode, fmt.Sprint(i), NewFile{}, 1)
		}
		return err
	}
	fsys := crashdisk.New(1)
	v, head := newHead(t, fsys, Options{})
	check(fill(head))
	cut := must(head.Seal())
	built := must(must(Create(crashdisk.New(1), testDir, small)).Begin(0)).Finish(cut.Meta(), cut.Sum())
	cut.Release()
	check(v.Commit(1, nil))
	leapt := applyFrames(must(Create(crashdisk.New(1), testDir, small)), leapFrames(v))
	must(v.Checkpoint())
	check(v.Close())
	_, imported := newHead(t, crashdisk.New(1), small)
	for way, err := range map[string]error{
		"an import": fill(imported), "a cut": built, "a leap": leapt, "an opening": errorOf(Open(fsys, testDir, small)),
	} {
		if !errors.Is(err, errNoMemory) || errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", way, err)
		}
	}
	check(must(Open(fsys, testDir, Options{})).Close())
}
