package container

// An image, a spec and an app choose paths and links, and the node opens those as root. None may lead out of its root.

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"
)

// resolveIn returns the absolute path to which the links of an image lead another. A loop is an error.
// It is only for a tree that cannot change.
func resolveIn(root, name string) (string, error) {
	resolved, err := securejoin.SecureJoin(root, name)
	if errors.Is(err, unix.ELOOP) {
		return "", unix.ELOOP // without the node's own path
	} else if err != nil {
		return "", err
	}
	return filepath.Join("/", strings.TrimPrefix(resolved, filepath.Clean(root))), nil
}

// openWithoutLinks opens a relative path for use as a path only. It must lead into root by way of no symbolic link.
func openWithoutLinks(root, name string) (*os.File, error) {
	dir, err := os.OpenFile(root, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(int(dir.Fd()), name, &how)
	if err != nil {
		return nil, os.NewSyscallError("openat2", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

func existsWithoutLinks(root, name string) bool {
	file, err := openWithoutLinks(root, name)
	return err == nil && file.Close() == nil
}
