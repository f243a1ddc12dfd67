package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Options adjusts an import.
type Options struct {
	// Into is the directory that stands for the root. Zero means RootInode.
	Into volume.Inode
	// Skip lists directories, relative to the root, whose contents are left out.
	Skip []string
	// Now, in Unix nanoseconds, becomes every file's time of last status change.
	Now int64
}

// Import adds a stream's files to a view's tree.
func Import(ctx context.Context, view *volume.View, r io.Reader, o Options) error {
	t := &volumeTree{view: view, now: o.Now, dirs: map[string]volume.Inode{rootPath: cmp.Or(o.Into, volume.RootInode)}}
	if err := unpack(ctx, r, t, o.Skip); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	return nil
}

// maxSystemFiles is far more than Driftwell keeps. No quota covers that tree.
const maxSystemFiles = 4096

// ImportSystem is [Import] for the tree under SystemInode. The sizes of its files,
// holes included, may add up to maxBytes.
func ImportSystem(ctx context.Context, view *volume.View, r io.Reader, maxBytes int64) error {
	t := &systemTree{volumeTree: volumeTree{view: view, dirs: map[string]volume.Inode{rootPath: volume.SystemInode}}, freeBytes: maxBytes}
	return unpack(ctx, r, t, nil)
}

// systemTree takes a bounded number of plain files, of a bounded size.
type systemTree struct {
	volumeTree
	files     int
	freeBytes int64
}

var errNotSystem = errors.New("it is not one of Driftwell's own files")

func (t *systemTree) create(e entry) error {
	if t.files++; t.files > maxSystemFiles || !e.is(syscall.S_IFREG) {
		return errNotSystem
	}
	if e.size > t.freeBytes {
		return syscall.ENOSPC
	}
	t.freeBytes -= e.size
	return t.volumeTree.create(e)
}

func (t *systemTree) link(string, string) error { return errNotSystem }

type volumeTree struct {
	view    *volume.View
	now     int64
	dirs    map[string]volume.Inode
	current volume.Inode
}

func (t *volumeTree) lookup(name string) (volume.Attr, error) {
	if name == rootPath {
		return t.view.GetAttr(t.dirs[rootPath])
	}
	return t.view.Lookup(t.dirs[path.Dir(name)], path.Base(name))
}

// ownBase copies a path's last element for the volume to keep. A string from a tar
// header shares its memory with the whole header, which may have a megabyte.
func ownBase(name string) string { return strings.Clone(path.Base(name)) }

func (t *volumeTree) create(e entry) error {
	spec := volume.NewFile{Mode: e.mode, Target: strings.Clone(e.target)}
	attr, err := t.view.Create(t.dirs[path.Dir(e.path)], ownBase(e.path), spec, t.now)
	if errors.Is(err, syscall.EEXIST) && e.is(syscall.S_IFDIR) {
		if attr, err = t.lookup(e.path); err == nil && !attr.IsDir() {
			err = syscall.ENOTDIR
		}
	}
	switch {
	case err != nil:
		return err
	case attr.IsDir():
		t.dirs[strings.Clone(e.path)] = attr.Inode
	case attr.IsRegular():
		t.current = attr.Inode
		return t.view.Truncate(attr.Inode, e.size, 0)
	}
	return nil
}

func (t *volumeTree) writeAt(p []byte, offset int64) error {
	_, err := t.view.WriteAt(t.current, p, offset, 0)
	return err
}

func (t *volumeTree) link(oldPath, newPath string) error {
	attr, err := t.lookup(oldPath)
	if err == nil {
		_, err = t.view.Link(attr.Inode, t.dirs[path.Dir(newPath)], ownBase(newPath), t.now)
	}
	return err
}

func (t *volumeTree) setAttrs(e entry) error {
	attr, err := t.lookup(e.path)
	if err != nil {
		return err
	}
	_, err = t.view.SetAttr(attr.Inode, volume.Update{
		Fields: volume.SetMode | volume.SetUID | volume.SetGID | volume.SetAtime | volume.SetMtime | volume.SetCtime,
		Mode:   e.mode, UID: e.uid, GID: e.gid, Atime: e.mtime, Mtime: e.mtime, Ctime: t.now,
	})
	return err
}

// Export writes the tree under a view's RootInode or SystemInode as a stream. Nothing may
// write to the view meanwhile. The same tree always gives the same bytes.
func Export(ctx context.Context, view *volume.View, root volume.Inode, w io.Writer) error {
	p := newPacker(w)
	err := export(ctx, view, p, rootPath, root)
	if err == nil {
		err = p.out.Close()
	}
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	return nil
}

func export(ctx context.Context, view *volume.View, p *packer, name string, ino volume.Inode) error {
	e, err := volumeEntry(view, name, ino)
	if err == nil {
		err = p.add(ctx, e, volumeFile{view, ino})
	}
	var children []volume.Entry
	if err == nil && e.is(syscall.S_IFDIR) {
		children, err = view.ReadDir(ino, "", 0)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	for _, child := range children {
		if err := export(ctx, view, p, path.Join(name, child.Name), child.Inode); err != nil {
			return err
		}
	}
	return nil
}

func volumeEntry(view *volume.View, name string, ino volume.Inode) (entry, error) {
	if len(name) > maxPathBytes {
		return entry{}, syscall.ENAMETOOLONG
	}
	attr, err := view.GetAttr(ino)
	e := entry{
		path: name, mode: attr.Mode, uid: attr.UID, gid: attr.GID, mtime: attr.Mtime,
		size: attr.Size, storedBytes: attr.Blocks * volume.BlockSize,
	}
	if attr.Nlink > 1 && !attr.IsDir() {
		e.identity[0] = uint64(ino)
	}
	if attr.IsSymlink() {
		e.target, err = view.Readlink(ino)
	}
	return e, err
}

type volumeFile struct {
	view *volume.View
	ino  volume.Inode
}

func (f volumeFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.view.ReadAt(f.ino, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f volumeFile) nextData(offset int64) (start, end int64, err error) {
	return f.view.NextData(f.ino, offset)
}
