package capture

import (
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// uncacheCounter is a disk that counts the bytes that it is told not to cache.
type uncacheCounter struct {
	disk.FS
	bytes atomic.Int64
}

type countedFile struct {
	disk.File
	counter *uncacheCounter
}

func (c *uncacheCounter) Create(path string) (disk.File, error) {
	f, err := c.FS.Create(path)
	return countedFile{f, c}, err
}

func (f countedFile) Uncache(_, length int64) { f.counter.bytes.Add(length) }

func TestOnlyWhatAnAppScansLeavesTheBlockFilesCache(t *testing.T) {
	const fileBytes = 64 << 20
	counter := &uncacheCounter{FS: crashdisk.New(1)}
	v, err := volume.Create(counter, "volume", volume.Options{MemoryBytes: volume.BlockSize})
	check(t, err)
	head, err := v.Head()
	check(t, err)
	file, err := head.Create(volume.RootInode, "db", volume.NewFile{Mode: syscall.S_IFREG | 0o666}, 1)
	check(t, err)
	_, err = head.WriteAt(file.Inode, call{Len: fileBytes}.data(), 0, 1)
	check(t, err)

	read := func(script string) {
		m := mountView(t, head, Options{})
		check(t, exec.Command("sh", "-c", script, "sh", filepath.Join(m.Dir(), "db")).Run())
		check(t, m.Close())
	}
	read(`for at in $(seq 60 -3 0); do dd if=$1 of=/dev/null bs=1M skip=$at count=1 || exit; done`)
	if dropped := counter.bytes.Load(); dropped > 0 {
		t.Errorf("scattered reads dropped %d bytes", dropped)
	}
	read(`cat $1 > /dev/null`)
	if dropped := counter.bytes.Load(); dropped < fileBytes*3/4 {
		t.Errorf("a scan of %d bytes dropped %d", fileBytes, dropped)
	}
}
