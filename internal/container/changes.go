package container

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// emptyDirBytes is the size of an empty directory on a tmpfs.
const emptyDirBytes = 40

// A Change is a file, a removal or an empty directory that a container has in memory, above a read-only [Layer].
// It is equal to an earlier one only if no call has changed that file since.
type Change struct {
	// Sidecar is empty for the app.
	Sidecar, Path string

	isDir        bool
	inode        uint64
	size         int64
	changedNanos int64
}

// Size is zero for a removal or a directory.
func (c Change) Size() int64 { return c.size }

// IsEmptyDir reports whether the change is a directory.
func (c Change) IsEmptyDir() bool { return c.isDir }

// Changes lists them for the app and its sidecars, apart from the files and directories that skip names.
// If there are too many, the last has the path [Unlisted].
func (c *Container) Changes(skip func(path string) bool) (changes []Change, err error) {
	for _, each := range c.all() {
		if !each.config.Layer.ReadOnly {
			continue
		}
		if isEmptyInMemory(each.upper) {
			continue // Most readers write nothing, and each of their answers comes here.
		}
		l := changeList{skip: skip, sidecar: each.sidecarName(), entriesLeft: maxListedEntries}
		if err := withRootOf(each.upper, func(root *os.Root) error { return l.addDir(root, "/") }); err != nil {
			return nil, fmt.Errorf("list the container's files: %w", err)
		}
		changes = append(changes, l.found...)
	}
	return changes, nil
}

// isEmptyInMemory takes a directory on a tmpfs. The call cannot block there, so it need not wake Go's monitor thread.
func isEmptyInMemory(dir *os.File) bool {
	var info unix.Stat_t // Its size stays zero at a failure.
	stat := func(fd uintptr) { _, _, _ = unix.RawSyscall(unix.SYS_FSTAT, fd, uintptr(unsafe.Pointer(&info)), 0) }
	raw, err := dir.SyscallConn()
	return err == nil && raw.Control(stat) == nil && info.Size == emptyDirBytes
}

// WithChanged calls use with the directory that has a change's file.
func (c *Container) WithChanged(change Change, use func(*os.Root) error) error {
	for _, each := range c.all() {
		if each.sidecarName() == change.Sidecar {
			return withRootOf(each.upper, use)
		}
	}
	return os.ErrNotExist
}

func (c *Container) sidecarName() string {
	if c.app == nil {
		return ""
	}
	return c.config.Name
}

// withRootOf has every path resolved within a directory, since the app may swap any name for a link meanwhile.
func withRootOf(dir *os.File, use func(*os.Root) error) error {
	raw, err := dir.SyscallConn()
	if err != nil {
		return err
	}
	var root *os.Root
	held := raw.Control(func(fd uintptr) { root, err = os.OpenRoot(fmt.Sprintf("/proc/self/fd/%d", fd)) })
	if err = errors.Join(held, err); err != nil {
		return err
	}
	return errors.Join(use(root), root.Close())
}

type changeList struct {
	skip        func(path string) bool
	sidecar     string
	entriesLeft int
	found       []Change
}

// addDir counts a name that vanishes meanwhile as a change.
func (l *changeList) addDir(root *os.Root, name string) error {
	if l.entriesLeft <= 0 || strings.Count(name, "/") > maxListedDepth {
		l.found = append(l.found, Change{Sidecar: l.sidecar, Path: Unlisted})
		return nil
	}
	dir, err := root.OpenFile("."+name, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	names, err := dir.Readdirnames(l.entriesLeft)
	_ = dir.Close() // it was only read
	if errors.Is(err, io.EOF) && name != "/" {
		l.found = append(l.found, Change{Sidecar: l.sidecar, Path: name, isDir: true})
	}
	l.entriesLeft -= len(names)
	if l.entriesLeft == 0 {
		l.found = append(l.found, Change{Sidecar: l.sidecar, Path: Unlisted})
	}
	for _, base := range names {
		if child := path.Join(name, base); !l.skip(child) {
			l.add(root, child)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (l *changeList) add(root *os.Root, name string) {
	change := Change{Sidecar: l.sidecar, Path: name}
	info, err := root.Lstat("." + name)
	if err == nil && info.IsDir() && l.addDir(root, name) == nil {
		return
	}
	if err == nil {
		stat := info.Sys().(*syscall.Stat_t)
		change.inode, change.size, change.changedNanos = stat.Ino, stat.Size, stat.Ctim.Nano()
	}
	l.found = append(l.found, change)
}
