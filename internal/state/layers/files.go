package layers

import (
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// walkStep bounds the entries of one directory that a walk holds.
const walkStep = 1024

// maxPathBytes is the kernel's PATH_MAX.
const maxPathBytes = 4096

// Find returns the file at a path of the volume. It follows no link.
func Find(view *volume.View, name string) (volume.Attr, error) {
	attr, err := view.GetAttr(volume.RootInode)
	for element := range strings.SplitSeq(path.Clean(name), "/") {
		if err == nil && element != "." {
			attr, err = view.Lookup(attr.Inode, element)
		}
	}
	return attr, err
}

// IsAbsent reports whether an error says that a path leads nowhere.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Walk visits all that lies below a directory of the volume, if there is one, with parents first. Like
// [fs.WalkDir] it obeys [fs.SkipAll], and [fs.SkipDir] for a directory.
func Walk(view *volume.View, dir string, visit func(name string, attr volume.Attr) error) error {
	top, err := Find(view, dir)
	if err == nil {
		err = walk(view, dir, top.Inode, visit)
	}
	if IsAbsent(err) || errors.Is(err, fs.SkipAll) {
		return nil
	}
	return err
}

func walk(view *volume.View, dir string, inode volume.Inode, visit func(string, volume.Attr) error) error {
	if len(dir) > maxPathBytes { // An app can nest directories without end.
		return nil
	}
	for after := ""; ; {
		entries, err := view.ReadDir(inode, after, walkStep)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			name := path.Join(dir, entry.Name)
			attr, err := view.GetAttr(entry.Inode)
			if err == nil {
				err = visit(name, attr)
			}
			if err == nil && attr.IsDir() {
				err = walk(view, name, attr.Inode, visit)
			}
			if err != nil && !errors.Is(err, fs.SkipDir) {
				return err
			}
		}
		after = entries[len(entries)-1].Name
	}
}

// Empty removes all that is in a directory. The kernel must know none of those names.
func Empty(view *volume.View, dir volume.Inode, now int64) error {
	type level struct {
		inode volume.Inode
		name  string
	}
	for open := []level{{inode: dir}}; ; {
		inner := open[len(open)-1]
		entries, err := view.ReadDir(inner.inode, "", 1)
		switch {
		case err != nil || len(entries) == 0 && len(open) == 1:
			return err
		case len(entries) == 0:
			open = open[:len(open)-1]
			err = view.Rmdir(open[len(open)-1].inode, inner.name, now)
		case entries[0].Mode&syscall.S_IFMT == syscall.S_IFDIR:
			open = append(open, level{entries[0].Inode, entries[0].Name})
		default:
			err = view.Unlink(inner.inode, entries[0].Name, now)
		}
		if err != nil {
			return err
		}
	}
}

// Content is equal for two files of one type with the same bytes or target. The zero Content is that of no file.
type Content struct {
	kind uint32
	sum  [sha256.Size]byte
}

// Emptied returns the content of a directory that hides the image's files, given that of one which does not.
func (c Content) Emptied() Content {
	c.sum = [sha256.Size]byte{}
	return c
}

func contentOf(mode uint32, bytes io.Reader) (Content, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, bytes)
	return Content{mode & syscall.S_IFMT, [sha256.Size]byte(hash.Sum(nil))}, err
}

// MaxComparedBytes is the size of the largest file that has a [Content].
const MaxComparedBytes = 64 << 20

// ErrTooLarge is the error for a larger one.
var ErrTooLarge = errors.New("the file is too large to compare")

// ContentIn returns that of the file at a path of the volume.
func ContentIn(view *volume.View, name string) (Content, error) {
	attr, err := Find(view, name)
	var target string
	switch {
	case IsAbsent(err):
		return Content{}, nil
	case attr.Size > MaxComparedBytes:
		return Content{}, ErrTooLarge
	case attr.IsRegular():
		return contentOf(attr.Mode, io.NewSectionReader(viewFile{view, attr.Inode}, 0, attr.Size))
	case attr.IsSymlink():
		target, err = view.Readlink(attr.Inode)
	}
	if err != nil {
		return Content{}, err
	}
	return contentOf(attr.Mode, strings.NewReader(target))
}

type viewFile struct {
	view  *volume.View
	inode volume.Inode
}

func (f viewFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.view.ReadAt(f.inode, p, offset)
}

// ContentAt returns that of the file at an absolute path within a directory of the node's.
func ContentAt(root *os.Root, name string) (Content, error) {
	info, err := root.Lstat("." + name)
	var target string
	switch {
	case IsAbsent(err):
		return Content{}, nil
	case err != nil:
	case info.Size() > MaxComparedBytes:
		return Content{}, ErrTooLarge
	case info.Mode().IsRegular():
		file, err := root.OpenFile("."+name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // It may be a pipe by now.
		if err != nil {
			return Content{}, err
		}
		defer func() { _ = file.Close() }() // it was only read
		return contentOf(syscall.S_IFREG, io.NewSectionReader(file, 0, info.Size()))
	case info.Mode()&fs.ModeSymlink != 0:
		target, err = root.Readlink("." + name)
	}
	if err != nil {
		return Content{}, err
	}
	mode := uint32(info.Sys().(*syscall.Stat_t).Mode) //nolint:unconvert // for macOS
	return contentOf(mode, strings.NewReader(target))
}
