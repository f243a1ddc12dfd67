package patch

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

var largeGiB = flag.Int64("gib", 1, "the size of the state in BenchmarkLargeState")

// BenchmarkLargeState times all that grows with the size of a state, but for its
// blocks' own I/O: they are never stored, so 64 GiB need only 3 GB of memory and a few minutes.
func BenchmarkLargeState(b *testing.B) {
	const changedBlocks = 12_000 // what the example app leaves for one checkpoint at its peak
	dir, blocks := b.TempDir(), *largeGiB<<30/volume.BlockSize
	timed := func(name string, f func()) {
		began := time.Now()
		f()
		b.ReportMetric(float64(time.Since(began).Milliseconds()), name+"-ms")
	}
	v, err := volume.Create(madeUpDisk{}, dir, volume.Options{MemoryBytes: 1})
	check(b, err)
	head, err := v.Head()
	check(b, err)
	file, err := head.Create(volume.RootInode, "db", volume.NewFile{Mode: 0o100644}, 1)
	check(b, err)
	write := func(first int64, data []byte) {
		_, err := head.WriteAt(file.Inode, data, first*volume.BlockSize, 1)
		check(b, err)
	}
	checkpoint := func() {
		cut, err := head.Seal()
		check(b, err)
		check(b, v.Commit(cut.Version(), nil))
		cut.Release()
		_, err = v.Checkpoint()
		check(b, err)
	}
	data := make([]byte, 256*volume.BlockSize)
	for n := int64(0); n < blocks; n += 256 {
		makeUp(data, n*volume.BlockSize)
		write(n, data)
	}
	timed("first-checkpoint", checkpoint)
	check(b, v.Close())
	timed("open", func() { v, err = volume.Open(madeUpDisk{}, dir, volume.Options{}) })
	check(b, err)
	head = nil
	b.ReportMetric(liveMegabytes(), "tree-MB")

	encoder := NewEncoder(v, Options{})
	timed("index", func() { check(b, encoder.BuildIndex(b.Context())) })
	b.ReportMetric(float64(encoder.Stats().IndexBytes)/1e6, "index-MB")
	timed("collection", runtime.GC)

	head, err = v.Head()
	check(b, err)
	for range changedBlocks {
		write(rand.Int64N(blocks), data[:volume.BlockSize])
	}
	timed("checkpoint", checkpoint)
	timed("recent", func() { v.Recent(changedBlocks) })
	check(b, v.Close())
}

func liveMegabytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// makeUp fills whole blocks with random bytes that follow from their offset.
func makeUp(p []byte, offset int64) {
	for at := 0; at < len(p); at += volume.BlockSize {
		random := rand.NewPCG(uint64(offset)+uint64(at), 1)
		for i := at; i < at+volume.BlockSize; i += 8 {
			binary.LittleEndian.PutUint64(p[i:], random.Uint64())
		}
	}
}

// madeUpDisk has a block file that is all holes, and reads as if a new volume had been filled in order.
type madeUpDisk struct{ disk.OS }

func (d madeUpDisk) Open(path string) (disk.File, error)   { return madeUp(path, d.OS.Open) }
func (d madeUpDisk) Create(path string) (disk.File, error) { return madeUp(path, d.OS.Create) }

func madeUp(path string, open func(string) (disk.File, error)) (disk.File, error) {
	file, err := open(path)
	if err != nil || filepath.Base(path) != "blocks" {
		return file, err
	}
	return madeUpFile{file}, nil
}

type madeUpFile struct{ disk.File }

func (f madeUpFile) WriteAt(p []byte, offset int64) (int, error) {
	size, err := f.Size()
	if end := offset + int64(len(p)); err == nil && end > size {
		err = f.Truncate(end)
	}
	return len(p), err
}

func (f madeUpFile) ReadAt(p []byte, offset int64) (int, error) {
	makeUp(p, offset)
	return len(p), nil
}

func (f madeUpFile) ReadOnceAt(p []byte, offset int64) (int, error) { return f.ReadAt(p, offset) }
