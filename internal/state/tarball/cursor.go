package tarball

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/portable"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// cursor moves about a tree on disk, one directory at a time and with one descriptor, so the tree may have any depth.
// It stays inside even if another process moves a directory, or swaps one for a link.
type cursor struct {
	fd int
	// dir is nil until the cursor has been told of the root.
	dir *directory
}

const directoryFlags = portable.OpenPath | unix.O_DIRECTORY | unix.O_CLOEXEC

func newCursor(root string) (*cursor, error) {
	c := &cursor{}
	if err := uninterrupted(func() (err error) { c.fd, err = unix.Open(root, directoryFlags, 0); return err }); err != nil {
		return nil, &fs.PathError{Op: "open", Path: root, Err: err}
	}
	return c, nil
}

func (c *cursor) close() error { return unix.Close(c.fd) }

func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// at makes a system call in the directory that holds a place's name.
func (c *cursor) at(p place, call func(dir int) error) error {
	if err := c.moveTo(p.dir); err != nil {
		return err
	}
	return uninterrupted(func() error { return call(c.fd) })
}

// open follows no link, and waits for no pipe.
func (c *cursor) open(p place, flags int) (file *os.File, err error) {
	err = c.at(p, func(dir int) error {
		fd, err := unix.Openat(dir, p.name, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0o600)
		if err == nil {
			file = os.NewFile(uintptr(fd), p.name)
		}
		return err
	})
	return file, err
}

// moveTo takes nil for the root.
func (c *cursor) moveTo(target *directory) error {
	depth := func(d *directory) int {
		if d == nil {
			return 0
		}
		return d.depth
	}
	var down []*directory
	for c.dir != target && depth(c.dir)+depth(target) > 0 {
		if depth(target) > depth(c.dir) {
			down, target = append(down, target), target.dir
		} else if err := c.step("..", c.dir.dir); err != nil {
			return err
		}
	}
	if len(down) > 0 && target.inode == 0 { // the root must be known on the way back
		if err := c.step(".", target); err != nil {
			return err
		}
	}
	for _, dir := range slices.Backward(down) {
		if err := c.step(dir.name, dir); err != nil {
			return err
		}
	}
	return nil
}

// step goes to a name, which must lead where it did before.
func (c *cursor) step(name string, to *directory) error {
	var fd int
	if err := uninterrupted(func() (err error) { fd, err = unix.Openat(c.fd, name, directoryFlags|unix.O_NOFOLLOW, 0); return err }); err != nil {
		return err
	}
	var stat unix.Stat_t
	err := uninterrupted(func() error { return unix.Fstat(fd, &stat) })
	if err == nil && to.inode != 0 && to.inode != volume.Inode(stat.Ino) {
		err = errors.New("a directory was moved meanwhile")
	}
	if err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	err = c.close()
	c.fd, c.dir, to.inode = fd, to, volume.Inode(stat.Ino)
	return err
}
