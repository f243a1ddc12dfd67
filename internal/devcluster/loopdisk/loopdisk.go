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
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockBytes     = 4096
	releaseTimeout = 30 * time.Second
)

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
	if err := errors.Join(os.WriteFile(d.image(), nil, 0o600), os.Truncate(d.image(), sizeBytes)); err != nil {
		return err
	}
	mkfs, err := exec.LookPath("mkfs.ext4")
	if err != nil {
		mkfs = "/sbin/mkfs.ext4"
	}
	// The image reads as zeros, so nothing needs clearing, now or after mounting.
	// No blocks are kept back for root, which the node is.
	output, err := exec.Command(mkfs, "-q", "-F", "-b", fmt.Sprint(blockBytes), "-m", "0", "-O", "sparse_super2,^resize_inode",
		"-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0", d.image()).CombinedOutput()
	if err != nil {
		return fmt.Errorf("make a filesystem with mkfs.ext4, from e2fsprogs: %w: %s", err, output)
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
	device, err := attach(image)
	if err != nil {
		return fmt.Errorf("attach a loop device: %w", err)
	}
	defer func() { _ = device.Close() }()
	if err := os.MkdirAll(d.Root(), 0o700); err != nil {
		return err
	}
	if err := unix.Mount(device.Name(), d.Root(), "ext4", unix.MS_NOATIME, "discard,noinit_itable,errors=remount-ro"); err != nil {
		return fmt.Errorf("mount %s: %w", d.image(), err)
	}
	return nil
}

func attach(image *os.File) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = control.Close() }()
	// Direct I/O keeps each block from being cached twice. The kernel drops the flag where it cannot be had.
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Size: blockBytes}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	var attached *os.File
	err = retry(func() error {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return err
		}
		if attached, err = os.OpenFile(fmt.Sprintf("/dev/loop%d", number), os.O_RDWR, 0); err != nil {
			return err
		}
		if err := unix.IoctlLoopConfigure(int(attached.Fd()), &config); err != nil {
			return errors.Join(err, attached.Close())
		}
		return nil
	}, unix.EBUSY, unix.ENXIO) // someone else was offered the same one
	return attached, err
}

// retry repeats try, within releaseTimeout, while it fails in a passing way.
func retry(try func() error, passing ...error) error {
	deadline := time.Now().Add(releaseTimeout)
	for {
		err := try()
		again := false
		for _, p := range passing {
			again = again || errors.Is(err, p)
		}
		if !again || time.Now().After(deadline) {
			return err
		}
		time.Sleep(2 * time.Millisecond)
	}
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
	err = retry(func() error { return unix.Flock(int(image.Fd()), unix.LOCK_EX|unix.LOCK_NB) }, unix.EWOULDBLOCK)
	if err != nil {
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
