package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Replace puts what write writes at path, atomically and durably, in a file that only its
// owner can read. If write fails, whatever was there before stays.
func Replace(path string, write func(*os.File) error) error { return replace(path, 0o600, write) }

// WriteNew makes a file that appears whole or not at all. If path exists, the error is [fs.ErrExist].
func WriteNew(path string, mode fs.FileMode, content []byte) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return replace(path, mode, func(file *os.File) error { _, err := file.Write(content); return err })
}

func replace(path string, mode fs.FileMode, write func(*os.File) error) error {
	dir := filepath.Dir(path)
	name := filepath.Join(dir, fmt.Sprintf(".%s-%d", filepath.Base(path), rand.Uint32()))
	temporary, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = write(temporary); err == nil {
		err = temporary.Sync()
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return OS{}.SyncDir(dir)
}

// Resolve returns what [Replace] must be given for a path that a user has named, so that it replaces no link, pipe or device.
func Resolve(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	named, err := os.Stat(path) // The kernel may refuse to follow a stranger's link.
	if err != nil {
		return "", err
	} else if !named.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	if found, err := os.Lstat(target); err != nil || !os.SameFile(named, found) {
		return "", fmt.Errorf("%s no longer leads to %s", path, target)
	}
	return target, nil
}

// WriteFile opens a file for writing with further flags, such as [os.O_EXCL], and copies content to it. It does not sync.
func WriteFile(path string, flags int, mode fs.FileMode, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

// NextData returns the first stretch of a sparse file, at or after offset, that is not a hole. It is empty if there is none.
func NextData(file *os.File, offset int64) (start, end int64, err error) {
	start, err = file.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return 0, 0, nil
	}
	if err == nil {
		end, err = file.Seek(start, unix.SEEK_HOLE)
	}
	return start, end, err
}

// Lock takes an exclusive lock on a file, until that is closed. If another still
// holds it when the timeout has passed, the error is [unix.EWOULDBLOCK].
func Lock(file *os.File, timeout time.Duration) error {
	const poll = 2 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(poll) {
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			return err
		}
	}
}
