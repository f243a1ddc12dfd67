package volume

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

const busyBlocks = 16

// numbered returns a block that says which it is. There are few generations, so
// that the same bytes keep coming back to the same slots.
func numbered(n int64, generation uint32) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32([]byte{1, 1, 1, byte(n)}, generation%3), BlockSize/8)
}

// checkNumbered reads the busy file, which in a sealed version is of one generation.
func checkNumbered(w *View, ino Inode, sealed bool) error {
	data, err := readFile(w, ino)
	for n := 0; err == nil && n < busyBlocks; n++ {
		sample := blockAt(data, n)
		if sealed {
			sample = data
		}
		if !bytes.Equal(blockAt(data, n), numbered(int64(n), binary.BigEndian.Uint32(sample[4:]))) {
			return fmt.Errorf("block %d of version %d is wrong", n, w.Version())
		}
	}
	return err
}

func TestEverythingAtOnce(t *testing.T) {
	forSeeds(t, 4, func(t *testing.T, rng *rand.Rand) {
		v, head := newHead(t, crashdisk.New(1), Options{MemoryBytes: pick[int64](rng, 1, 20*BlockSize, 0)})
		ino := writeFile(head, RootInode, "file", nil)
		rewrite := func(generation uint32) {
			for _, n := range rng.Perm(busyBlocks) {
				must(head.WriteAt(ino, numbered(int64(n), generation), int64(n)*BlockSize, 1))
			}
		}
		rewrite(0)
		commit(v, head)

		ctx, stop := context.WithCancel(t.Context())
		var group errgroup.Group
		follower := v.View()
		for _, work := range []func() error{
			func() error { return checkNumbered(head, ino, false) },
			func() error { return checkNumbered(head, ino, false) },
			func() error { return checkNumbered(follower, ino, true) },
			func() error { return errorOf(follower.Advance(nil)) },
			func() error { return errorOf(v.Checkpoint()) },
			func() error { v.Stats(); return errorOf(v.Scrub(BlockSize)) },
			func() error { view := v.View(); defer view.Close(); return checkNumbered(view, ino, true) },
		} {
			group.Go(func() (err error) {
				for err == nil && ctx.Err() == nil {
					err = work()
				}
				return err
			})
		}
		for generation := range uint32(300) {
			rewrite(generation)
			if rng.IntN(3) == 0 {
				commit(v, head)
			}
		}
		stop()
		check(group.Wait())
		check(v.Err())
		expectSlots(t, v, head, follower)
	})
}

// gatedDisk stops one kind of operation on the block file until it is let go.
type gatedDisk struct {
	disk.FS
	op               crashdisk.Op
	reached, proceed chan struct{}
	once             sync.Once
}

type gatedFile struct {
	disk.File
	disk *gatedDisk
}

func (d *gatedDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	if path.Base(name) == blocksName {
		file = gatedFile{file, d}
	}
	return file, err
}

func (d *gatedDisk) pass(op crashdisk.Op) {
	first := false
	if op == d.op {
		d.once.Do(func() { first = true })
	}
	if first {
		close(d.reached)
		<-d.proceed
	}
}

func (f gatedFile) Sync() error {
	f.disk.pass(crashdisk.Sync)
	return f.File.Sync()
}

func (f gatedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.pass(crashdisk.Read)
	return f.File.ReadAt(p, offset)
}

// While a checkpoint or a read waits for the disk, the head goes on. The read's
// slot is reused under it meanwhile, which must not be taken for damage.
func TestASlowDiskStallsNobodyElse(t *testing.T) {
	for _, op := range []crashdisk.Op{crashdisk.Sync, crashdisk.Read} {
		d := &gatedDisk{FS: crashdisk.New(1), op: op, reached: make(chan struct{}), proceed: make(chan struct{})}
		v, head := newHead(t, d, Options{MemoryBytes: 1})
		ino := writeFile(head, RootInode, "file", filled(1, 1))
		commit(v, head)
		var slow errgroup.Group
		slow.Go(func() error {
			if op == crashdisk.Sync {
				return errorOf(v.Checkpoint())
			}
			return errorOf(readFile(head, ino))
		})
		<-d.reached
		for fill := byte(2); fill < 10; fill++ {
			must(head.WriteAt(ino, filled(fill, 1), 0, 1))
			commit(v, head)
			if !bytes.Equal(must(readFile(head, ino)), filled(fill, 1)) {
				t.Fatal("wrong bytes")
			}
		}
		close(d.proceed)
		check(slow.Wait())
		check(v.Err())
	}
}
