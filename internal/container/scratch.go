package container

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"sync"
	"syscall"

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

// scratchDisk is shared by an app and its sidecars, so that one quota covers them all. It lasts until it is closed.
type scratchDisk struct{ root, image *os.File }

// mountScratch gives a container a directory of its app's disk, which the first to need it makes.
// No container has run yet, so the app's bundle is still there.
func (c *Container) mountScratch() (err error) {
	if len(c.config.Scratch)+len(c.config.RootScratch) == 0 {
		return nil
	}
	app := cmp.Or(c.app, c)
	disk := app.bundle.path("disk")
	if app.scratch == nil {
		if err := os.Mkdir(disk, 0o700); err != nil {
			return err
		}
		app.scratch, err = c.runtime.scratch.mount(disk, c.config.Resources.ScratchBytes)
		if err != nil {
			return err
		}
	}
	own := filepath.Join(disk, c.name)
	if err := makeDir(own, 0o755); err != nil {
		return err
	}
	return os.NewSyscallError("mount", unix.Mount(own, c.bundle.path("scratch"), "", unix.MS_BIND, ""))
}

// mount mounts an empty disk at dir.
// A size of zero means a quarter to a half of what is free.
func (d *scratchDisks) mount(dir string, sizeBytes int64) (*scratchDisk, error) {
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
	if err := d.format(image, sizeBytes); err != nil {
		return nil, errors.Join(err, image.Close())
	}
	if err := loop.Mount(image, dir, unix.MS_NOSUID|unix.MS_NODEV); err != nil {
		return nil, errors.Join(err, image.Close())
	}
	root, err := os.Open(dir)
	if err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return &scratchDisk{root, image}, nil
}

func (d *scratchDisk) close() { _, _ = d.root.Close(), d.image.Close() } // none of its data is wanted

// usage returns how much of the node's disk it has taken, and how much it will have once its cached writes are there too.
func (d *scratchDisk) usage() (takenBytes, dueBytes int64) {
	if info, err := d.image.Stat(); err == nil { // it may have been closed
		const statBlockBytes = 512
		takenBytes = info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
	}
	var stat unix.Statfs_t
	d.withRoot(func(fd int) error { return unix.Fstatfs(fd, &stat) })
	return takenBytes, max(takenBytes, int64(stat.Blocks-stat.Bfree)*stat.Bsize)
}

// abandon fails all further writes, and drops those that are cached.
func (d *scratchDisk) abandon() {
	const ext4Shutdown, withoutFlush = 0x8004587d, 2
	d.withRoot(func(fd int) error { return unix.IoctlSetPointerInt(fd, ext4Shutdown, withoutFlush) })
}

// withRoot does nothing once the disk is closed, and a call on an open one has no reason to fail.
func (d *scratchDisk) withRoot(call func(fd int) error) {
	if raw, err := d.root.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = call(int(fd)) })
	}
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
