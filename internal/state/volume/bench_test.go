package volume

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/disk"
)

var benchMiB = flag.Int64("mib", 256, "size of the state in benchmarks")

// BenchmarkDatabase works on one large file on the real disk.
func BenchmarkDatabase(b *testing.B) {
	b.Chdir(b.TempDir())
	v, head := newHead(b, disk.OS{}, Options{})
	rng, blocks := rand.New(rand.NewPCG(1, 1)), *benchMiB<<20/BlockSize
	db, log := writeFile(head, RootInode, "db", nil), writeFile(head, RootInode, "log", nil)
	for n := int64(0); n < blocks; n += 256 {
		must(head.WriteAt(db, randomBytes(rng, 256*BlockSize), n*BlockSize, 1))
	}
	commit(v, head)
	must(v.Checkpoint())

	b.Run("Cut", func(b *testing.B) { benchmarkCuts(b, v, head, db, log, blocks) })
	b.Run("Read", func(b *testing.B) {
		b.SetBytes(BlockSize)
		b.ReportAllocs()
		b.RunParallel(func(pb *testing.PB) {
			for page := make([]byte, BlockSize); pb.Next(); {
				must(head.ReadAt(db, page, rand.Int64N(blocks)*BlockSize))
			}
		})
	})
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			check(v.Close())
			v = must(Open(disk.OS{}, testDir, Options{}))
		}
	})
	check(v.Close())
}

// benchmarkCuts makes cuts of 20 pages, as a database with a write-ahead log does:
// half go round the log, unaligned, and half anywhere in the file.
func benchmarkCuts(b *testing.B, v *Volume, head *View, db, log Inode, blocks int64) {
	const pages, logFrames, frameBytes = 10, 1000, BlockSize + 24
	page, serial := filled(1, 1), int64(0)
	var checkpoints errgroup.Group
	checkpoints.SetLimit(1)
	b.SetBytes(2 * pages * BlockSize)
	b.ReportAllocs()
	for b.Loop() {
		for range pages {
			serial++
			binary.LittleEndian.PutUint64(page, rand.Uint64())
			copy(page[BlockSize-8:], page)
			must(head.WriteAt(log, page, serial%logFrames*frameBytes, serial))
			must(head.WriteAt(db, page, rand.Int64N(blocks)*BlockSize, serial))
		}
		cut := must(head.Seal())
		cut.Meta()
		cut.Len()
		check(v.Commit(cut.Version(), nil))
		cut.Release()
		if v.Stats().CheckpointDue {
			checkpoints.TryGo(func() error { return errorOf(v.Checkpoint()) })
		}
	}
	check(checkpoints.Wait())
	b.ReportMetric(float64(v.Stats().DiskBytes)/float64(v.Stats().StateBytes), "disk/state")
}

// BenchmarkSmallFiles makes 100,000 files in one directory, and a checkpoint of them.
func BenchmarkSmallFiles(b *testing.B) {
	for b.Loop() {
		b.Chdir(b.TempDir())
		v, head := newHead(b, disk.OS{}, Options{})
		for i := range 100_000 {
			name := fmt.Sprint("file", i)
			writeFile(head, RootInode, name, []byte(name))
		}
		commit(v, head)
		must(v.Checkpoint())
	}
}
