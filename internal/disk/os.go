package disk

import (
	"errors"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/portable"
)

// OS is the machine's own filesystem. What it creates only its owner can read.
type OS struct{}

// Open implements [FS].
func (OS) Open(path string) (File, error) { return openFile(path, os.O_RDWR) }

// Create implements [FS].
func (OS) Create(path string) (File, error) { return openFile(path, os.O_RDWR|os.O_CREATE) }

// Rename implements [FS].
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// Remove implements [FS].
func (OS) Remove(path string) error { return os.Remove(path) }

// RemoveAll implements [FS].
func (OS) RemoveAll(path string) error { return os.RemoveAll(path) }

// MkdirAll implements [FS].
func (OS) MkdirAll(path string) error { return os.MkdirAll(path, 0o700) }

// List implements [FS].
func (OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

// SyncDir implements [FS].
func (OS) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Free implements [FS].
func (OS) Free(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return int64(stat.Bavail * uint64(stat.Bsize)), nil
}

type osFile struct{ *os.File }

func openFile(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadOnceAt is plain ReadAt before Linux 6.14, on some filesystems, and to report a failure.
func (f osFile) ReadOnceAt(p []byte, offset int64) (n int, err error) {
	err = f.control("preadv2", func(fd int) (err error) {
		n, err = portable.ReadUncached(fd, p, offset)
		return err
	})
	if err != nil || n < len(p) {
		return f.ReadAt(p, offset)
	}
	return n, nil
}

// ReadDiskAt is ReadOnceAt on a filesystem that has no direct reads, and past the end of the file.
func (f osFile) ReadDiskAt(p []byte, offset int64) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	aligned := p
	if uintptr(unsafe.Pointer(&p[0]))%pageBytes != 0 {
		aligned = make([]byte, max(len(p), windowBytes))[:len(p)]
	}
	err = f.control("read directly", func(fd int) error {
		direct, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fd), unix.O_RDONLY|portable.OpenDirect|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer func() { _ = unix.Close(direct) }() // nothing was written
		n, err = unix.Pread(direct, aligned, offset)
		return err
	})
	if errors.Is(err, unix.EIO) {
		return 0, err
	} else if err != nil || n < len(p) {
		return f.ReadOnceAt(p, offset)
	}
	return copy(p, aligned), nil
}

func (f osFile) Uncache(offset, length int64) {
	_ = f.control("fadvise", func(fd int) error { return portable.Uncache(fd, offset, length) }) // only advice
}

// Sync leaves out the file's times, which would cost a journal commit.
func (f osFile) Sync() error { return f.control("fdatasync", portable.SyncData) }

// Allocate only extends the file on a filesystem that cannot reserve space.
func (f osFile) Allocate(offset, length int64) error {
	err := f.fallocate(portable.Allocate, offset, length)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	size, err := f.Size()
	if err != nil || size >= offset+length {
		return err
	}
	return f.Truncate(offset + length)
}

// Punch writes zeros on a filesystem that has no holes.
func (f osFile) Punch(offset, length int64) error {
	err := f.fallocate(portable.Punch, offset, length)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	size, err := f.Size()
	zeros := make([]byte, min(length, 1<<20))
	for end := min(offset+length, size); offset < end && err == nil; offset += int64(len(zeros)) {
		_, err = f.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset)
	}
	return err
}

func (f osFile) fallocate(call func(fd int, offset, length int64) error, offset, length int64) error {
	if length == 0 {
		return nil
	}
	return f.control("fallocate", func(fd int) error { return call(fd, offset, length) })
}

// control makes a system call on the descriptor, safely against a concurrent Close.
func (f osFile) control(op string, call func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = unix.EINTR
	err = conn.Control(func(fd uintptr) {
		for errors.Is(callErr, unix.EINTR) {
			callErr = call(int(fd))
		}
	})
	if err == nil {
		err = callErr
	}
	if err != nil {
		return &os.PathError{Op: op, Path: f.Name(), Err: err}
	}
	return nil
}
