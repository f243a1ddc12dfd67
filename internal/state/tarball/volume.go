package tarball

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Options adjusts an import.
type Options struct {
	// Into is the directory that stands for the root. Zero means RootInode.
	Into volume.Inode
	// Skip lists directories, relative to the root, whose contents are left out.
	Skip []string
	// LayersDir, if set, names the directory in the root below which the stream may have whiteouts.
	// Set it only once the cluster's version allows layers.
	LayersDir string
	// Now, in Unix nanoseconds, becomes every file's time of last status change.
	Now int64
}

// Import adds a stream's files to a view's tree.
func Import(ctx context.Context, view *volume.View, r io.Reader, o Options) error {
	t := &volumeTree{view: view, now: o.Now, root: cmp.Or(o.Into, volume.RootInode), layersDir: o.LayersDir}
	u := newUnpacker(t, o.Skip)
	add := func(ctx context.Context, h *tar.Header, data io.Reader) error {
		if h.Typeflag == typeLayer {
			return t.addLayer(ctx, h.Name, data)
		}
		return u.add(ctx, h, data)
	}
	if err := u.run(ctx, r, add); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	return nil
}

// maxSystemFiles is as many as the ledger of a terabyte has, and then as many again. No quota covers that tree.
const maxSystemFiles = 1 << 15

// ImportSystem is [Import] for the tree under SystemInode. The sizes of its files,
// holes included, may add up to maxBytes.
func ImportSystem(ctx context.Context, view *volume.View, r io.Reader, maxBytes int64) error {
	t := &systemTree{volumeTree: volumeTree{view: view, root: volume.SystemInode}, freeBytes: maxBytes}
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
	t.files++
	if t.files > maxSystemFiles || !e.is(syscall.S_IFREG) {
		return errNotSystem
	}
	if e.size > t.freeBytes {
		return syscall.ENOSPC
	}
	t.freeBytes -= e.size
	return t.volumeTree.create(e)
}

func (t *systemTree) makeDir(*directory) error { return errNotSystem }
func (t *systemTree) link(place, place) error  { return errNotSystem }

// volumeTree is both a tree and a source.
type volumeTree struct {
	view          *volume.View
	now           int64
	root, current volume.Inode
	layersDir     string
}

// allowsWhiteoutsIn reports whether a directory is the one for layers, or lies below it.
func (t *volumeTree) allowsWhiteoutsIn(d *directory) bool {
	layers, err := t.view.Lookup(volume.RootInode, t.layersDir)
	return err == nil && t.view.IsWithin(t.inodeOf(d), layers.Inode)
}

func (t *volumeTree) whyNoWhiteoutIn(d *directory) error {
	if t.layersDir == "" && d.depth == 1 && d.name == layers.Dir {
		return errNoLayers
	}
	return errDevice
}

func (t *volumeTree) inodeOf(d *directory) volume.Inode { return cmp.Or(d.inode, t.root) }

func (t *volumeTree) lookup(at place) (volume.Attr, error) {
	if at == rootPlace {
		return t.view.GetAttr(t.root)
	}
	return t.view.Lookup(t.inodeOf(at.dir), at.name)
}

func (t *volumeTree) makeDir(d *directory) error {
	attr, err := t.view.Create(t.inodeOf(d.dir), d.name, volume.NewFile{Mode: syscall.S_IFDIR | 0o755}, t.now)
	if errors.Is(err, syscall.EEXIST) {
		if attr, err = t.lookup(d.place); err == nil && !attr.IsDir() {
			err = syscall.ENOTDIR
		}
	}
	d.inode = attr.Inode
	return err
}

func (t *volumeTree) create(e entry) error {
	if e.whiteout && !t.allowsWhiteoutsIn(e.dir) {
		return t.whyNoWhiteoutIn(e.dir)
	}
	// A string from a tar header shares its memory with the whole header, which may have a megabyte.
	attr, err := t.view.Create(t.inodeOf(e.dir), e.name, volume.NewFile{Mode: e.mode, Target: strings.Clone(e.target)}, t.now)
	if err != nil || !attr.IsRegular() {
		return err
	}
	t.current = attr.Inode
	return t.view.Truncate(attr.Inode, e.size, 0)
}

func (t *volumeTree) writeAt(p []byte, offset int64) error {
	_, err := t.view.WriteAt(t.current, p, offset, 0)
	return err
}

func (t *volumeTree) ended(context.Context) error { return nil }

func (t *volumeTree) reserve(offset, length int64) error {
	return t.view.Fallocate(t.current, volume.FallocateKeepSize, offset, length, 0)
}

func (t *volumeTree) link(from, to place) error {
	attr, err := t.lookup(from)
	if attr.IsWhiteout() && !t.allowsWhiteoutsIn(to.dir) {
		return errDevice
	}
	if err == nil {
		_, err = t.view.Link(attr.Inode, t.inodeOf(to.dir), to.name, t.now)
	}
	return err
}

func (t *volumeTree) setAttrs(e entry) error {
	attr, err := t.lookup(e.place)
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
	t := &volumeTree{view: view, root: root}
	return export(ctx, t, t, w)
}

// export writes the part of a tree that is shown.
func export(ctx context.Context, t *volumeTree, shown source, w io.Writer) error {
	p := newPacker(w)
	if err := t.pack(ctx, shown, p); err != nil {
		return err
	}
	return p.out.Close()
}

func (t *volumeTree) pack(ctx context.Context, shown source, p *packer) error {
	if err := walk(shown, func(e entry) error { return p.add(ctx, e, volumeFile{t.view, t.current}) }); err != nil {
		return fmt.Errorf("export: %w", err)
	}
	return nil
}

// describe makes the file the current one.
func (t *volumeTree) describe(at place) (entry, error) {
	attr, err := t.lookup(at)
	e := entry{
		place: at, mode: attr.Mode, uid: attr.UID, gid: attr.GID, mtime: attr.Mtime,
		size: attr.Size, storedBytes: attr.Blocks * volume.BlockSize, whiteout: attr.IsWhiteout(),
	}
	t.current = attr.Inode
	if attr.Nlink > 1 && !attr.IsDir() {
		e.identity[0] = uint64(attr.Inode)
	}
	if attr.IsSymlink() {
		e.target, err = t.view.Readlink(attr.Inode)
	} else if err == nil {
		e.xattrs, err = t.view.Xattrs(attr.Inode)
	}
	return e, err
}

func (t *volumeTree) list(d *directory) ([]string, error) {
	attr, err := t.lookup(d.place)
	if err != nil {
		return nil, err
	}
	d.inode = attr.Inode
	entries, err := t.view.ReadDir(d.inode, "", 0)
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name
	}
	return names, err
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

func (f volumeFile) reserved() []volume.Range { return slices.Collect(f.view.Reserved(f.ino)) }

func (f volumeFile) nextData(offset int64) (start, end int64, err error) {
	return f.view.NextData(f.ino, offset)
}
