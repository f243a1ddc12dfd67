package archive

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// PackDir writes a directory as a stream. It follows no symbolic link inside it.
// Nothing may write to the directory meanwhile.
func PackDir(ctx context.Context, dir string, w io.Writer) error { return packDir(ctx, dir, w, false) }

func packDir(ctx context.Context, dir string, w io.Writer, direct bool) error {
	p := newPacker(w)
	var uncached disk.DirectReader
	err := walk(dir, func(root *os.Root, e entry) error {
		if !e.is(syscall.S_IFREG) {
			return p.add(ctx, e, nil)
		}
		file, err := root.Open(e.path)
		if err != nil {
			return err
		}
		content := diskFile{file, file}
		if direct {
			content.ReaderAt = uncached.Of(file)
		}
		return errors.Join(p.add(ctx, e, content), file.Close())
	})
	if err == nil {
		err = p.out.Close()
	}
	if err != nil {
		return fmt.Errorf("pack %s: %w", dir, err)
	}
	return nil
}

// Packed returns the stream that [PackDir] would write, which is made as it is read. The caller must call stop.
// direct keeps the files out of the page cache.
func Packed(ctx context.Context, dir string, direct bool) (stream io.Reader, stop func()) {
	r, w := io.Pipe()
	var packing sync.WaitGroup
	packing.Go(func() {
		buffered := bufio.NewWriterSize(w, pipeBytes)
		w.CloseWithError(cmp.Or(packDir(ctx, dir, buffered, direct), buffered.Flush()))
	})
	return r, func() {
		r.CloseWithError(context.Canceled)
		packing.Wait()
	}
}

// DirBytes estimates the length of the stream that [PackDir] would write.
func DirBytes(dir string) (total int64, err error) {
	const entryBytes = 3 * 512 // a header, and the PAX header with the exact time
	seen := map[[2]uint64]bool{}
	err = walk(dir, func(_ *os.Root, e entry) error {
		total += entryBytes
		switch {
		case !e.is(syscall.S_IFREG) || seen[e.identity]:
		case e.size-e.storedBytes >= minHoleBytes:
			total += e.storedBytes
		default:
			total += (e.size + 511) / 512 * 512
		}
		seen[e.identity] = e.identity != [2]uint64{}
		return nil
	})
	return total + endMarkerBytes, err
}

func walk(dir string, visit func(*os.Root, entry) error) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	return errors.Join(walkFrom(root, rootPath, visit), root.Close())
}

// walkFrom stands in for fs.WalkDir, which refuses names that are not UTF-8.
func walkFrom(root *os.Root, name string, visit func(*os.Root, entry) error) error {
	e, err := diskEntry(root, name)
	if err != nil {
		return err
	}
	if err := visit(root, e); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if !e.is(syscall.S_IFDIR) {
		return nil
	}
	dir, err := root.Open(name)
	if err != nil {
		return err
	}
	children, err := dir.Readdirnames(0)
	if err := errors.Join(err, dir.Close()); err != nil {
		return err
	}
	slices.Sort(children)
	for _, child := range children {
		if err := walkFrom(root, path.Join(name, child), visit); err != nil {
			return err
		}
	}
	return nil
}

func diskEntry(root *os.Root, name string) (entry, error) {
	info, err := root.Lstat(name)
	if err != nil {
		return entry{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	e := entry{
		path: name, mode: stat.Mode, uid: stat.Uid, gid: stat.Gid, mtime: info.ModTime().UnixNano(),
		size: stat.Size, storedBytes: stat.Blocks * 512,
	}
	if stat.Nlink > 1 && !info.IsDir() {
		e.identity = [2]uint64{stat.Dev, stat.Ino}
	}
	if e.is(syscall.S_IFLNK) {
		e.target, err = root.Readlink(name)
	}
	return e, err
}

type diskFile struct {
	io.ReaderAt
	file *os.File
}

func (f diskFile) nextData(offset int64) (start, end int64, err error) {
	return disk.NextData(f.file, offset)
}

// UnpackDir writes a stream's files into a directory, which it makes if need be.
// A user who may not give files away keeps them. No file gets a set-ID bit: those
// do nothing in a container, but here they would let a tenant run a program as root.
func UnpackDir(ctx context.Context, r io.Reader, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	t := &diskTree{root: root}
	if err := errors.Join(unpack(ctx, r, t, nil), t.closeCurrent(), root.Close()); err != nil {
		return fmt.Errorf("unpack into %s: %w", dir, err)
	}
	return nil
}

// diskTree goes through an os.Root, so that it stays inside even if another
// process swaps a directory for a link.
type diskTree struct {
	root    *os.Root
	current *os.File
}

func (t *diskTree) closeCurrent() error {
	file := t.current
	if t.current = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (t *diskTree) create(e entry) (err error) {
	if err := t.closeCurrent(); err != nil {
		return err
	}
	switch {
	case e.is(syscall.S_IFDIR):
		return t.makeDir(e.path)
	case e.is(syscall.S_IFLNK):
		return t.root.Symlink(e.target, e.path)
	case e.is(syscall.S_IFIFO):
		return t.inParent(e.path, func(dir int, name string) error { return unix.Mkfifoat(dir, name, 0o600) })
	}
	if t.current, err = t.root.OpenFile(e.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	return t.current.Truncate(e.size)
}

func (t *diskTree) makeDir(name string) error {
	err := t.root.Mkdir(name, 0o755)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := t.root.Lstat(name)
	if err == nil && !info.IsDir() {
		return syscall.ENOTDIR
	}
	return err
}

// inParent runs a system call that os.Root lacks on a path's last element.
func (t *diskTree) inParent(name string, call func(dir int, name string) error) error {
	dir, err := t.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	return errors.Join(call(int(dir.Fd()), path.Base(name)), dir.Close())
}

var zeroBlock [volume.BlockSize]byte

// writeAt leaves out the blocks that are all zeros, so that they stay holes.
func (t *diskTree) writeAt(p []byte, offset int64) error {
	for start := 0; start < len(p); {
		end := start
		for end < len(p) && !bytes.HasPrefix(zeroBlock[:], p[end:min(end+len(zeroBlock), len(p))]) {
			end = min(end+len(zeroBlock), len(p))
		}
		if _, err := t.current.WriteAt(p[start:end], offset+int64(start)); err != nil {
			return err
		}
		start = end + len(zeroBlock)
	}
	return nil
}

func (t *diskTree) link(oldPath, newPath string) error { return t.root.Link(oldPath, newPath) }

func (t *diskTree) setAttrs(e entry) error {
	if !e.is(syscall.S_IFDIR) {
		e.mode &^= syscall.S_ISUID | syscall.S_ISGID
	}
	err := t.root.Lchown(e.path, int(e.uid), int(e.gid))
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EINVAL) {
		e.mode &^= syscall.S_ISUID | syscall.S_ISGID
	} else if err != nil {
		return err
	}
	return t.inParent(e.path, func(dir int, name string) error {
		when := unix.NsecToTimespec(e.mtime)
		err := unix.UtimesNanoAt(dir, name, []unix.Timespec{when, when}, unix.AT_SYMLINK_NOFOLLOW)
		if err != nil || e.is(syscall.S_IFLNK) {
			return err
		}
		return t.root.Chmod(e.path, (&tar.Header{Mode: int64(e.mode & 0o7777)}).FileInfo().Mode())
	})
}
