package volume

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

func TestAFileWithNoNameIsReplicatedOnlyOnceItGetsOne(t *testing.T) {
	forSeeds(t, 12, func(t *testing.T, rng *rand.Rand) {
		options := Options{MemoryBytes: pick[int64](rng, 1, 0), QuotaBytes: pick[int64](rng, 0, 1<<30)}
		primary, head := newHead(t, crashdisk.New(1), options)
		backup := must(Create(crashdisk.New(2), testDir, options))
		ship := func() (blocks int) {
			cut := must(head.Seal())
			if cut == nil {
				return 0
			}
			defer cut.Release()
			check(cut.Check())
			check(replicate(cut, backup))
			for _, v := range []*Volume{primary, backup} {
				check(v.Commit(cut.Version(), nil))
			}
			expectSlots(t, primary, head)
			return cut.Len()
		}
		change := func(ino Inode) {
			offset, length := rng.Int64N(200*BlockSize), 1+rng.Int64N(9*BlockSize)
			switch rng.IntN(6) {
			case 0:
				check(head.Truncate(ino, offset, 2))
			case 1:
				check(head.Fallocate(ino, pick[uint32](rng, 0, FallocatePunchHole|FallocateKeepSize), offset, length, 3))
			default:
				must(head.WriteAt(ino, bytes.Repeat([]byte{byte(rng.IntN(3))}, int(length)), offset, rng.Int64()))
			}
		}
		empty, _, _ := head.Usage()
		for range 20 {
			var ino Inode
			if rng.IntN(2) == 0 {
				ino = must(head.CreateUnnamed(RootInode, NewFile{}, 1)).Inode
			} else {
				ino = writeFile(head, RootInode, "temporary", []byte("first"))
				change(ino)
				check(head.Hold(ino))
				check(head.Unlink(RootInode, "temporary", 1))
			}
			if blocks := ship(); blocks > 0 {
				t.Fatalf("%d blocks of a file with no name are shipped", blocks)
			}
			for range rng.IntN(20) {
				change(ino)
				if head.Dirty() {
					t.Fatal("a write to a file with no name is a change")
				}
				if rng.IntN(3) == 0 {
					check(head.Truncate(writeFile(head, SystemInode, "other", nil), rng.Int64N(1<<30), 1))
					check(head.Unlink(SystemInode, "other", 1))
					ship()
				}
			}
			if attr := must(head.GetAttr(ino)); rng.IntN(2) == 0 {
				if used, _, _ := head.Usage(); used < (attr.Blocks+attr.Reserved)*BlockSize {
					t.Fatalf("%d bytes are charged for %+v", used, attr)
				}
				must(head.LinkUnnamed(ino, RootInode, "kept", 1))
				want := must(takePicture(head))
				ship()
				expectCommitted(t, "after a link", backup, want)
				check(head.Unlink(RootInode, "kept", 1))
			}
			head.Release(ino)
			ship()
			if used, _, _ := head.Usage(); used != empty || head.base.trieBytes != [2]int64{} {
				t.Fatalf("%d bytes are left in use, and %v of block lists", used-empty, head.base.trieBytes)
			}
		}
	})
}

func TestAWithheldFileOutlastsCheckpointsAndNothingElse(t *testing.T) {
	forSeeds(t, 12, func(t *testing.T, rng *rand.Rand) {
		d, options := crashdisk.New(rng.Uint64()), Options{MemoryBytes: pick[int64](rng, 1, 0)}
		v, head := newHead(t, d, options)
		ino, want := must(head.CreateUnnamed(RootInode, NewFile{}, 1)).Inode, make([]byte, 40*BlockSize)
		check(head.Truncate(ino, int64(len(want)), 1))
		for round := range 10 {
			offset, data := rng.IntN(30*BlockSize), randomBytes(rng, 1+rng.IntN(9*BlockSize))
			must(head.WriteAt(ino, data, int64(offset), 2))
			copy(want[offset:], data)
			writeFile(head, RootInode, fmt.Sprint(round), randomBytes(rng, 3*BlockSize))
			commit(v, head)
			must(v.Checkpoint())
			must(v.ScrubDisk(1 << 30))
			if !bytes.Equal(must(readFile(head, ino)), want) {
				t.Fatalf("the file is wrong after %d checkpoints", round+1)
			}
		}
		if rng.IntN(2) == 0 {
			must(head.LinkUnnamed(ino, RootInode, "kept", 1))
			commit(v, head)
			must(v.Checkpoint())
		}
		committed := must(takePicture(head))
		if rng.IntN(2) == 0 {
			d.Crash()
			v = must(Open(d, testDir, options))
		} else {
			head.Close()
			v.Rollback()
		}
		expectCommitted(t, "with a new head", v, committed)
		head = must(v.Head())
		must(head.Audit(t.Context()))
		expectSlots(t, v, head)
	})
}
