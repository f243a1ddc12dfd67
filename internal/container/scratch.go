package container

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/loop"
)

const (
	leastScratchBytes = 64 << 20
	mostScratchBytes  = 1 << 40
	// maxBlankDisks bounds the sizes that are remembered.
	maxBlankDisks = 16
)

// scratchDisks makes the disks that bound containers' scratch directories. Each
// is a filesystem in a sparse file without a name, so a full one says ENOSPC to
// its own app alone, and nothing is left of it however the node ends.
type scratchDisks struct {
	dir string

	mu     sync.Mutex
	blanks map[int64][]extent // by size: a new filesystem, so that a start need not run mkfs
}

type extent struct {
	offset int64
	data   []byte
}

// mount mounts an empty disk at dir, and returns its root, which keeps it.
// A size of zero means a quarter to a half of what is free.
func (d *scratchDisks) mount(dir string, sizeBytes int64) (*os.File, error) {
	if sizeBytes == 0 {
		var stat unix.Statfs_t
		if err := unix.Statfs(d.dir, &stat); err != nil {
			return nil, os.NewSyscallError("statfs", err)
		}
		sizeBytes = 1 << bits.Len64(stat.Bavail*uint64(stat.Bsize)/4)
	}
	sizeBytes = min(max(sizeBytes, leastScratchBytes), mostScratchBytes)
	image, err := os.OpenFile(d.dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = image.Close() }()
	if err := d.format(image, sizeBytes); err != nil {
		return nil, err
	}
	if err := loop.Mount(image, dir, unix.MS_NOSUID|unix.MS_NODEV); err != nil {
		return nil, err
	}
	return os.Open(dir)
}

func (d *scratchDisks) format(image *os.File, sizeBytes int64) error {
	d.mu.Lock()
	blank := d.blanks[sizeBytes]
	d.mu.Unlock()
	if blank != nil {
		err := image.Truncate(sizeBytes)
		for _, e := range blank {
			_, failure := image.WriteAt(e.data, e.offset)
			err = errors.Join(err, failure)
		}
		return err
	}
	if err := loop.Format(image, sizeBytes, "-O", "^has_journal"); err != nil {
		return err
	}
	blank, err := readExtents(image)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil && len(d.blanks) < maxBlankDisks {
		d.blanks[sizeBytes] = blank
	}
	return nil
}

// readExtents returns all of a sparse file but its holes, if that is little.
func readExtents(file *os.File) (extents []extent, err error) {
	const maxBytes = 4 << 20
	for start, end, total := int64(0), int64(0), int64(0); ; {
		if start, end, err = disk.NextData(file, end); err != nil || start == end {
			return extents, err
		}
		if total += end - start; total > maxBytes {
			return nil, fmt.Errorf("more than %d bytes are not holes", maxBytes)
		}
		extents = append(extents, extent{start, make([]byte, end-start)})
		if _, err := file.ReadAt(extents[len(extents)-1].data, start); err != nil {
			return nil, err
		}
	}
}
