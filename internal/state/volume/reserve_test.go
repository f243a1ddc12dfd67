package volume

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// The model is a disk of the app's own, on which a block takes room from when it is written or allocated until it is punched or cut off.
func TestAFileIsChargedForWhatWasWrittenOrAllocated(t *testing.T) {
	forSeeds(t, 4, func(t *testing.T, rng *rand.Rand) {
		const maxBlocks = 40 * wordBlocks
		fsys := crashdisk.New(1)
		v, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: 1 << 30})
		backup, file := must(Create(fsys, testDir, Options{})), writeFile(head, RootInode, "f", nil)
		empty, _, _ := head.Usage()
		var size int64
		taken := make([]bool, 2*maxBlocks+1)
		mark := func(first, end int64, is bool) {
			for n := first; n < end; n++ {
				taken[n] = is
			}
		}
		for range 300 {
			start, length := rng.Int64N(maxBlocks*BlockSize), 1+rng.Int64N(pick[int64](rng, 2, 100, maxBlocks)*BlockSize)
			switch mode := pick[uint32](rng, 0, FallocateKeepSize, FallocateZeroRange, FallocateZeroRange|FallocateKeepSize); rng.IntN(5) {
			case 0, 1:
				length = min(length, 100*BlockSize)
				must(head.WriteAt(file, slices.Repeat([]byte{pick[byte](rng, 0, 1)}, int(length)), start, 1))
				size = max(size, start+length)
				mark(start/BlockSize, blocksFor(start+length), true)
			case 2:
				check(head.Fallocate(file, mode, start, length, 1))
				if mode&FallocateKeepSize == 0 {
					size = max(size, start+length)
				}
				if start < size {
					mark(start/BlockSize, blocksFor(min(size, start+length)), true)
				}
			case 3:
				check(head.Fallocate(file, FallocatePunchHole|FallocateKeepSize, start, length, 1))
				mark(blocksFor(start), (start+length)/BlockSize, false)
			case 4:
				size = start
				check(head.Truncate(file, size, 1))
				mark(blocksFor(size), int64(len(taken)), false)
			}
			if cut := must(head.Seal()); cut != nil {
				check(replicate(cut, backup))
				check(v.Commit(cut.Version(), nil))
				check(backup.Commit(cut.Version(), nil))
				cut.Release()
			}
			copied := backup.View()
			var want, listed int64
			for n, is := range taken {
				if free := copied.HoleBytes(file, int64(n)*BlockSize, int64(n+1)*BlockSize) > 0; free == is {
					t.Fatalf("block %d is free: %v", n, free)
				} else if is {
					want++
				}
			}
			for run := range copied.Reserved(file) {
				listed += run.Count
			}
			if attr := must(copied.GetAttr(file)); attr.Blocks+attr.Reserved != want || listed != attr.Reserved {
				t.Fatalf("%+v lists %d reserved blocks, and should be charged for %d in all", attr, listed, want)
			}
			copied.Close()
		}
		check(head.Unlink(RootInode, "f", 1))
		if used, _, _ := head.Usage(); used >= empty {
			t.Errorf("%d bytes are left, and an empty file took %d", used, empty)
		}
	})
}

func TestReservedBlocksAreWithinTheQuotaAndTakeNoDisk(t *testing.T) {
	v, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: 1 << 40})
	file := writeFile(head, RootInode, "f", nil)
	check(head.Fallocate(file, 0, 0, 1<<30, 1))
	commit(v, head)
	if stats := v.Stats(); stats.StateBytes > 1<<20 || stats.DiskBytes > 1<<20 {
		t.Errorf("%+v", stats)
	}
	v.SetQuota(1 << 30)
	expectError(t, "more room", head.Fallocate(file, 0, 1<<30, 1, 1), syscall.ENOSPC)
	_, err := head.WriteAt(file, []byte{0}, 1<<30, 1)
	expectError(t, "more zeros", err, syscall.ENOSPC)
	check(head.Fallocate(file, 0, 0, 1<<30, 1))
	must(head.WriteAt(file, filled(1, 100), 1<<29, 1))
}

// Any spec may name such a quota, even the one in a backup that is only being checked.
func TestAHugeQuotaDoesNotLetOneCallTakeTheHeap(t *testing.T) {
	_, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: 1 << 60})
	check(head.Fallocate(writeFile(head, RootInode, "f", nil), 0, 0, 2<<40, 1))
	if reserved := head.ReservedBytes(); reserved > 1<<40 {
		t.Errorf("%d GiB are reserved", reserved>>30)
	}
}

// One sparse file, such as a table of compressed pages, must not take away the room that was made in others.
func TestRoomCanBeFilledBesideAScatteredFile(t *testing.T) {
	const quotaBytes, roomBlocks = 16 << 20, 1024
	for _, gap := range []int64{4, 16, 1024} {
		_, head := newHead(t, crashdisk.New(1), Options{QuotaBytes: quotaBytes})
		head.AllowOverdraft(1 << 20)
		room, sparse := writeFile(head, RootInode, "room", nil), writeFile(head, RootInode, "sparse", nil)
		check(head.Fallocate(room, 0, 0, roomBlocks*BlockSize, 1))
		for n, err := int64(0), error(nil); err == nil; n += gap {
			_, err = head.WriteAt(sparse, filled(1, 1), n*BlockSize, 1)
		}
		for n := range int64(roomBlocks) {
			if _, err := head.WriteAt(room, filled(2, 1), n*37%roomBlocks*BlockSize, 1); err != nil {
				t.Errorf("with gaps of %d blocks, the room was not there after %d: %v", gap, n, err)
				break
			}
		}
	}
}
