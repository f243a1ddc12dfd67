package loopdisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/loop"
)

// From linux/fs.h.
const (
	ioctlShutdown   = 0x8004587d
	ioctlFreeze     = 0xc0045877
	ioctlThaw       = 0xc0045878
	shutdownNoFlush = 2
	flagImmutable   = 0x10
)

const ballastName = "ballast"

// CutPower stops the filesystem at once, without writing its journal or any
// cached data. Every call on it fails until [Disk.Remount].
func (d Disk) CutPower() error {
	return d.withRoot(func(fd int) error {
		return os.NewSyscallError("shut down filesystem", unix.IoctlSetPointerInt(fd, ioctlShutdown, shutdownNoFlush))
	})
}

// Fail makes the device refuse writes until [Disk.Remount]. As with a real one,
// writes to the cache still succeed, syncs fail, and ext4 soon turns read-only.
// Unless the image itself is on ext4, it has the effect of [Disk.CutPower].
func (d Disk) Fail() error {
	image, err := os.Open(d.image())
	if err != nil {
		return err
	}
	defer func() { _ = image.Close() }()
	var host unix.Statfs_t
	if err := unix.Fstatfs(int(image.Fd()), &host); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	if host.Type != unix.EXT4_SUPER_MAGIC { // others check the flag only on opening
		return d.CutPower()
	}
	return setImmutable(image, true)
}

func setImmutable(file *os.File, on bool) error {
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	if err != nil && !on {
		return nil // a filesystem that has no such flags
	}
	if err == nil && on != (flags&flagImmutable != 0) {
		err = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags^flagImmutable))
	}
	return os.NewSyscallError("set file flags", err)
}

// Fill takes all the free space but about leaveBytes, at no cost to the host's
// disk. Space that is freed later can be used again.
func (d Disk) Fill(leaveBytes int64) error {
	return d.withRoot(func(root int) error {
		fd, err := unix.Openat(root, ballastName, unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
		if err != nil {
			return os.NewSyscallError("create ballast", err)
		}
		defer func() { _ = unix.Close(fd) }()
		var stat unix.Stat_t
		if err := unix.Fstat(fd, &stat); err != nil {
			return os.NewSyscallError("fstat", err)
		}
		size := stat.Size
		for step := int64(1 << 30); step >= loop.BlockBytes; {
			switch err := unix.Fallocate(fd, 0, size, step); {
			case err == nil:
				size += step
			case errors.Is(err, unix.ENOSPC):
				step /= 2
			case !errors.Is(err, unix.EINTR):
				return os.NewSyscallError("fallocate", err)
			}
		}
		return errors.Join(unix.Ftruncate(fd, max(size-leaveBytes, 0)), unix.Fsync(fd))
	})
}

// Free gives back what [Disk.Fill] took, durably.
func (d Disk) Free() error {
	if err := os.Remove(filepath.Join(d.Root(), ballastName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.withRoot(func(root int) error { return os.NewSyscallError("fsync", unix.Fsync(root)) })
}

// Save keeps a copy of the disk as it is at one instant. Writers wait meanwhile.
func (d Disk) Save() error {
	if err := d.Freeze(); err != nil {
		return err
	}
	defer d.Thaw()
	return copySparse(d.saved(), d.image())
}

// Freeze makes every write wait until [Disk.Thaw]. Those who wait cannot even be killed.
func (d Disk) Freeze() error {
	return d.withRoot(func(fd int) error {
		return os.NewSyscallError("freeze filesystem", unix.IoctlSetInt(fd, ioctlFreeze, 0))
	})
}

// Thaw undoes [Disk.Freeze], or a [Disk.Save] whose process was killed.
func (d Disk) Thaw() {
	_ = d.withRoot(func(fd int) error { return unix.IoctlSetInt(fd, ioctlThaw, 0) }) // fails if it is not frozen
}

// Saved reports whether there is a copy to restore.
func (d Disk) Saved() bool { return disk.Exists(d.saved()) }

// Restore replaces the disk with the copy from the last [Disk.Save], and mounts it.
func (d Disk) Restore() error {
	if err := d.Unmount(); err != nil {
		return err
	}
	return errors.Join(copySparse(d.image(), d.saved()), d.mount())
}

// copySparse replaces the file at to, whole or not at all.
func copySparse(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	target, err := os.OpenFile(to+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(copyData(target, source), target.Close()); err != nil {
		return fmt.Errorf("copy %s: %w", from, errors.Join(err, os.Remove(target.Name())))
	}
	return os.Rename(target.Name(), to)
}

func copyData(target, source *os.File) error {
	size, err := source.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	for start, end := int64(0), int64(0); ; {
		if start, end, err = disk.NextData(source, end); err != nil || start == end {
			return errors.Join(err, target.Truncate(size))
		}
		if _, err := io.Copy(io.NewOffsetWriter(target, start), io.NewSectionReader(source, start, end-start)); err != nil {
			return err
		}
	}
}
