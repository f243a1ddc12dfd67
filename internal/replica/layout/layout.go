// Package layout makes the directories that a spec names in a service's volume, when
// the service is created and when a release adds one.
//
// Containers mount those directories by their paths, which the kernel resolves outside
// the container. So this package promises that no part of such a path is a symbolic link.
// That stays true, because no container can see the directories above its own.
//
// It starts no goroutines that outlive a call.
package layout

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Contents says what a new volume begins with.
type Contents struct {
	Spec  spec.Spec
	Image *image.Image
	// Stream, if set, holds files, laid out as in the volume. A directory that it lacks begins as
	// its image has it, as a new Docker volume does: packages install there what their programs need.
	Stream io.Reader
	// Restored says that Stream is from a backup, which may hold directories that a release has given up.
	Restored bool
	// MayCover says that Stream goes with the spec's mounts, or that its owner lets those hide its layers' files.
	MayCover bool
}

// Populate fills a new volume.
func Populate(ctx context.Context, head *volume.View, c Contents) error {
	if !c.Restored {
		if err := CheckApart(head, c.Spec, c.Image, nil); err != nil {
			return err
		}
	}
	t := newTree(head, c.Spec, c.Image)
	switch {
	case c.Restored:
		defer restoring(head)()
		if err := t.restore(ctx, c.Stream); err != nil {
			return err
		}
	case c.Stream != nil:
		options := tarball.Options{Skip: c.Spec.Scratch, Now: t.now, LayersDir: t.layersDir()}
		if err := tarball.Import(ctx, head, c.Stream, options); err != nil {
			return err
		}
		if err := cmp.Or(t.checkForStrays(volume.RootInode, "."), t.checkNotNested(), t.checkImported()); err != nil {
			return err
		}
	}
	if c.Stream != nil && !c.MayCover {
		if err := t.checkUncovered(); err != nil {
			return err
		}
	}
	for _, dir := range c.Spec.Directories() {
		if err := t.provide(ctx, dir, c.Stream == nil); err != nil {
			return err
		}
	}
	if err := cmp.Or(t.makeListed(), t.provideLayersDir()); err != nil {
		return err
	}
	return t.makeScratch()
}

// Check is [Populate] for the state in a backup, apart from what needs the image. It reads back no file's bytes.
func Check(ctx context.Context, head *volume.View, s spec.Spec, stream io.Reader) error {
	t := newTree(head, s.WithLayers(), &image.Image{})
	defer restoring(head)()
	if err := t.restore(ctx, stream); err != nil {
		return err
	}
	for _, dir := range s.Directories() {
		if _, _, err := t.makeAll(dir.InVolume, image.User{}); err != nil {
			return fmt.Errorf("state directory %s: %w", dir, err)
		}
	}
	return t.makeScratch()
}

// restoring lets a view take any state that a primary could have committed.
func restoring(head *volume.View) (done func()) {
	head.AllowOverdraft(volume.UsualOverdraftBytes)
	return head.Restoring()
}

// restore leaves nothing out. What lies under a scratch directory was there before that was named, and may have other names.
func (t *tree) restore(ctx context.Context, stream io.Reader) error {
	t.restored = true
	err := tarball.Import(ctx, t.view, stream, tarball.Options{Now: t.now, LayersDir: t.layersDir()})
	if quota := t.spec.Resources.DiskBytes; errors.Is(err, syscall.ENOSPC) && quota > 0 {
		return fmt.Errorf("%w (unless the disk is full, the state needs more than a resources.disk of %s: give a spec with more, by --spec)", err, spec.FormatSize(quota))
	}
	return err
}

// Grows reports whether the volume of a release with the spec old lacks something that next needs.
func Grows(old, next spec.Spec) bool {
	had := old.MadeInState()
	isNew := func(dir spec.MadeDirectory) bool { return !slices.Contains(had, dir) }
	nests := old.SingleDirectory() && !next.SingleDirectory()
	mountsMore := len(added(old, next))+len(newlyMounted(old, next)) > 0
	return nests || mountsMore || slices.ContainsFunc(next.MadeInState(), isNew)
}

func added(old, next spec.Spec) []spec.Directory {
	return slices.DeleteFunc(next.Directories(), func(dir spec.Directory) bool {
		return slices.ContainsFunc(old.Directories(), func(had spec.Directory) bool { return had.InVolume == dir.InVolume })
	})
}

type tree struct {
	view  *volume.View
	spec  spec.Spec
	image *image.Image
	now   int64
	// restored says that the directories which are there must stay as they are.
	restored bool
}

func newTree(view *volume.View, s spec.Spec, img *image.Image) tree {
	return tree{view: view, spec: s, image: img, now: time.Now().UnixNano()}
}

// provide makes a directory from its image, if it is missing or known to be empty.
func (t tree) provide(ctx context.Context, dir spec.Directory, empty bool) error {
	attr, created, err := t.makeAll(dir.InVolume, image.User{})
	if err != nil {
		return fmt.Errorf("state directory %s: %w", dir, err)
	}
	fresh := created || empty
	if fresh {
		if err := t.copyFromImage(ctx, dir, attr.Inode); err != nil {
			return fmt.Errorf("copy the image's %s: %w", dir, err)
		}
	}
	return t.claim(dir, attr.Inode, fresh)
}

// claim gives a fresh directory to a `user` of the spec's. Otherwise it goes to the image's user, unless it has another
// owner than root. An app that starts as root may have given it to a group, and keeps that.
func (t tree) claim(dir spec.Directory, inode volume.Inode, fresh bool) error {
	img, user, err := t.image.For(t.spec, dir.Sidecar)
	if err != nil || t.restored && !fresh {
		return err
	}
	attr, err := t.view.GetAttr(inode)
	if err != nil {
		return err
	}
	unclaimed := attr.UID == 0 && (user.UID != 0 || fresh && attr.GID == 0)
	replacesOwner := fresh && user.UID != 0 && user.UID != img.User.UID
	if unclaimed || replacesOwner {
		_, err = t.view.SetAttr(attr.Inode, volume.Update{
			Fields: volume.SetUID | volume.SetGID | volume.SetMtime | volume.SetCtime,
			UID:    uint32(user.UID), GID: uint32(user.GID), Mtime: t.now, Ctime: t.now,
		})
	}
	return err
}

func (t tree) importing(dir spec.Directory, into volume.Inode) tarball.Options {
	return tarball.Options{Into: into, Skip: t.spec.ScratchIn(dir), Now: t.now}
}

func (t tree) copyFromImage(ctx context.Context, dir spec.Directory, into volume.Inode) error {
	img, err := t.image.OfContainer(t.spec, dir.Sidecar)
	if err != nil {
		return err
	}
	at, options := dir.Path, t.importing(dir, into)
	isSeed := slices.ContainsFunc(t.spec.Container(dir.Sidecar).Seeds, func(s spec.File) bool { return s.Path == at })
	if isSeed {
		if img, at = t.image.Files(), image.SeedPath(dir.Sidecar, dir.Path); img == nil {
			return errors.New("the release was packed without its seed")
		}
	} else if !hasFiles(img, at) {
		if sharer, there := t.sharerWithFiles(dir); sharer != nil {
			img, at = sharer, there
		}
	}
	found, _, err := root{image: img}.resolve(at)
	switch {
	case err != nil || found.kind == 0:
		return err
	case isSeed && found.kind == syscall.S_IFREG:
		packed, err := os.Open(img.Root + found.path)
		if err != nil {
			return err
		}
		content := io.NewSectionReader(img.Checked(found.path, packed), 0, math.MaxInt64)
		return errors.Join(tarball.Import(ctx, t.view, bufio.NewReader(content), options), packed.Close())
	case !found.isDir():
		return syscall.ENOTDIR
	default:
		return t.copyDir(ctx, img, found.path, options)
	}
}

// copyDir copies a directory of an image, and fails if any of that is damaged.
func (t tree) copyDir(ctx context.Context, img *image.Image, dir string, options tarball.Options) error {
	if err := img.CheckForms(dir); err != nil {
		return err
	}
	direct, done := img.Reading()
	defer done()
	check := func(name string, content io.ReaderAt) io.ReaderAt { return img.Checked(path.Join(dir, name), content) }
	stream, stop := tarball.PackedChecking(ctx, img.Root+dir, direct, check, options.Skip...)
	defer stop()
	return tarball.Import(ctx, t.view, stream, options)
}

// sharerWithFiles returns the first image that has files where its container shares a directory, and that path.
// Docker too fills a volume that is still empty from any container that mounts it.
func (t tree) sharerWithFiles(dir spec.Directory) (*image.Image, string) {
	for _, c := range t.spec.Containers() {
		for _, share := range c.Shares {
			if !share.Shows(dir) {
				continue
			}
			// A container that lacks its image or its user says so as it starts.
			if img, _, err := t.image.For(t.spec, c.Name); err == nil && hasFiles(img, share.Path) {
				return img, share.Path
			}
		}
	}
	return nil, ""
}

func hasFiles(img *image.Image, dir string) bool {
	found, _, err := root{image: img}.resolve(dir)
	if err != nil || !found.showsImage {
		return false
	}
	entries, _ := os.ReadDir(img.Root + found.path) // The copy meets any fault.
	return len(entries) > 0
}

// makeListed makes the spec's `directories`. If the app has put a file or a link in the way of one, that stays.
func (t tree) makeListed() error {
	for _, dir := range t.spec.MadeInState() {
		_, user, err := t.image.For(t.spec, dir.Sidecar)
		if err == nil {
			_, _, err = t.makeAll(dir.InVolume, user)
		}
		if err != nil && !errors.Is(err, syscall.ENOTDIR) {
			return fmt.Errorf("make the directory %s: %w", dir.InVolume, err)
		}
	}
	return nil
}

// makeScratch makes the mount points of the scratch directories.
func (t tree) makeScratch() error {
	for _, dir := range t.spec.Scratch {
		// A running service may have a link on the way. Its container follows that, inside its own root, and makes the mount point.
		if met, _, err := t.makeAll(dir, t.image.User); err != nil && (!t.restored || met.Mode&syscall.S_IFMT != syscall.S_IFLNK) {
			return fmt.Errorf("scratch directory %s: %w", dir, err)
		}
	}
	return nil
}

// makeAll returns the directory at a path, and whether it had to be made. It follows no link.
func (t tree) makeAll(name string, owner image.User) (dir volume.Attr, created bool, err error) {
	if dir, err = t.view.GetAttr(volume.RootInode); err != nil || name == "." {
		return dir, false, err
	}
	for element := range strings.SplitSeq(name, "/") {
		parent := dir.Inode
		dir, err = t.view.Lookup(parent, element)
		if created = errors.Is(err, fs.ErrNotExist); created {
			dir, err = t.view.Create(parent, element, volume.NewFile{Mode: syscall.S_IFDIR | 0o755, UID: uint32(owner.UID), GID: uint32(owner.GID)}, t.now)
		}
		if err == nil && !dir.IsDir() {
			err = syscall.ENOTDIR
		}
		if err != nil {
			return dir, false, err
		}
	}
	return dir, created, nil
}

// moveRootTo moves all that is in the root into a new directory with the root's attributes. No data is copied.
func (t tree) moveRootTo(name string) error {
	root, err := t.view.GetAttr(volume.RootInode)
	if err != nil {
		return err
	}
	entries, err := t.view.ReadDir(volume.RootInode, "", 0)
	if err != nil {
		return err
	}
	// The root may have an entry with the name that the new path begins with.
	interim := rand.Text()
	moved, err := t.view.Create(volume.RootInode, interim, volume.NewFile{Mode: root.Mode, Born: root.Btime}, t.now)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name == layers.Dir {
			continue
		}
		if err := t.view.Rename(volume.RootInode, entry.Name, moved.Inode, entry.Name, 0, t.now); err != nil {
			return err
		}
	}
	const ownerAndMode = volume.SetUID | volume.SetGID | volume.SetMode
	if _, err := t.view.SetAttr(moved.Inode, volume.Update{
		Fields: ownerAndMode | volume.SetAtime | volume.SetMtime,
		UID:    root.UID, GID: root.GID, Mode: root.Mode, Atime: root.Atime, Mtime: root.Mtime,
	}); err != nil {
		return err
	}
	if err := t.moveXattrs(volume.RootInode, moved.Inode); err != nil {
		return err
	}
	if _, err := t.view.SetAttr(volume.RootInode, volume.Update{Fields: ownerAndMode, Mode: syscall.S_IFDIR | 0o755}); err != nil {
		return err
	}
	parent, _, err := t.makeAll(path.Dir(name), image.User{})
	if err != nil {
		return err
	}
	return t.view.Rename(volume.RootInode, interim, parent.Inode, path.Base(name), 0, t.now)
}

func (t tree) moveXattrs(from, to volume.Inode) error {
	moving, err := t.view.Xattrs(from)
	if err != nil || len(moving) == 0 {
		return err
	}
	// They go first, since they count against the quota.
	if err := t.view.EditXattrs(from, t.now, func(all map[string]string) error { clear(all); return nil }); err != nil {
		return err
	}
	return t.view.EditXattrs(to, t.now, func(all map[string]string) error { maps.Copy(all, moving); return nil })
}

// checkForStrays returns an error if there is anything at or below a path that no container would see.
func (t tree) checkForStrays(inode volume.Inode, name string) error {
	var known []string
	for _, dir := range t.spec.Directories() {
		known = append(known, dir.InVolume)
	}
	if slices.Contains(known, name) || name == t.layersDir() {
		return nil
	}
	if name != "." && !slices.ContainsFunc(known, func(dir string) bool { return strings.HasPrefix(dir, name+"/") }) {
		return fmt.Errorf("no container would see the imported %q: with this spec, an import holds only the directories %s", name, strings.Join(known, ", "))
	}
	entries, err := t.view.ReadDir(inode, "", 0)
	if err != nil {
		return fmt.Errorf("the imported %q: %w", name, err)
	}
	for _, entry := range entries {
		if err := t.checkForStrays(entry.Inode, path.Join(name, entry.Name)); err != nil {
			return err
		}
	}
	return nil
}

// checkNotNested refuses the tree of several directories as the content of a lone one, where the app would not find
// its files.
func (t tree) checkNotNested() error {
	if !t.spec.SingleDirectory() {
		return nil
	}
	entries, err := t.view.ReadDir(volume.RootInode, "", 0)
	isOwn := func(entry volume.Entry) bool {
		return !slices.Contains([]string{"app", "sidecars", layers.Dir}, entry.Name)
	}
	if err != nil || slices.ContainsFunc(entries, isOwn) {
		return err
	}
	nested, dir := spec.NestedPath("", t.spec.State[0]), volume.Attr{Inode: volume.RootInode}
	for element := range strings.SplitSeq(nested, "/") {
		if dir, err = t.view.Lookup(dir.Inode, element); errors.Is(err, fs.ErrNotExist) || err == nil && !dir.IsDir() {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the import is laid out like the export of a service that has had several directories, so the "+
		"app would not find its files: import its %s, or if the app expects this tree, put any file beside app", nested)
}
