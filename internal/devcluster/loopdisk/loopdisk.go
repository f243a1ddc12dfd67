// Package loopdisk is a small disk that can be made to fail: an ext4 filesystem
// in a sparse file, mounted through a loop device.
//
// A [Disk] keeps nothing in memory, so any process can clean up after one that
// was killed. The loop device frees itself when the filesystem is let go. Calls
// on one disk must not overlap. The package starts no goroutines.
package loopdisk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/loop"
)

const releaseTimeout = 30 * time.Second

// Disk is the directory that holds a disk's image and its mount point.
type Disk string

// Root returns the mount point.
func (d Disk) Root() string { return filepath.Join(string(d), "disk") }

func (d Disk) image() string { return filepath.Join(string(d), "disk.img") }
func (d Disk) saved() string { return filepath.Join(string(d), "saved.img") }

// Format replaces the disk, if there is one, with an empty one, and mounts it.
func (d Disk) Format(sizeBytes int64) error {
	if err := d.Unmount(); err != nil {
		return err
	}
	image, err := os.OpenFile(d.image(), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(loop.Format(image, sizeBytes), image.Close()); err != nil {
		return err
	}
	return d.mount()
}

// Remount unmounts and mounts the disk, which ends any failure and replays its journal.
func (d Disk) Remount() error {
	if err := d.Unmount(); err != nil {
		return err
	}
	return d.mount()
}

func (d Disk) mount() error {
	image, err := os.OpenFile(d.image(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { _ = image.Close() }()
	// The loop device inherits the lock, and so tells Unmount when it is gone.
	if err := unix.Flock(int(image.Fd()), unix.LOCK_EX); err != nil {
		return os.NewSyscallError("flock", err)
	}
	if err := os.MkdirAll(d.Root(), 0o700); err != nil {
		return err
	}
	return loop.Mount(image, d.Root(), 0)
}

// Unmount returns once neither a mount nor a loop device refers to the image.
// The disk need not be mounted or even exist.
func (d Disk) Unmount() error {
	image, err := os.Open(d.image())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = image.Close() }()
	d.Thaw()
	// Whether these worked shows below. Every mount namespace made since the disk
	// was mounted has a copy of it; removing the mount point detaches those too.
	_ = unix.Unmount(d.Root(), unix.MNT_DETACH)
	_ = os.Remove(d.Root())
	if err := disk.Lock(image, releaseTimeout); err != nil {
		return fmt.Errorf("some process still has files open in %s: %w", d.Root(), err)
	}
	// Only now, or unmounting would write out what a failed disk must lose.
	return setImmutable(image, false)
}

// mounted reports whether Root is the disk rather than a directory of the host,
// which must never be frozen, filled or shut down in its place.
func (d Disk) mounted(root *os.File) bool {
	var inner, outer unix.Statx_t
	return unix.Statx(int(root.Fd()), "", unix.AT_EMPTY_PATH, 0, &inner) == nil &&
		unix.Statx(unix.AT_FDCWD, d.image(), 0, 0, &outer) == nil &&
		inner.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 && inner.Dev_major == loopMajor &&
		(inner.Dev_major != outer.Dev_major || inner.Dev_minor != outer.Dev_minor)
}

const loopMajor = 7

// withRoot runs work on a descriptor of the mounted filesystem's root.
func (d Disk) withRoot(work func(fd int) error) error {
	root, err := os.Open(d.Root())
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	if !d.mounted(root) {
		return fmt.Errorf("no disk is mounted at %s", d.Root())
	}
	return work(int(root.Fd()))
}
