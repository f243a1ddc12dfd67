package layout

// What becomes of containers' layers from one release to the next.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const overlayXattrs = "user.overlay."

// LayerOf returns where the volume has the layer of one of a spec's containers. It is empty if that has none.
func LayerOf(s spec.Spec, img *image.Image, container string) string {
	c := s.Container(container)
	if c.Name != container || !s.HasLayer(c) {
		return ""
	}
	own, err := img.OfContainer(s, container)
	if err != nil {
		return "" // The container's start will say why.
	}
	return layers.Path(container, own.Digest)
}

// LitterOf returns what counts as litter in a spec's layers.
func LitterOf(s spec.Spec) layers.Litter { return layers.Litter{BesideState: s.HasState()} }

// MakeLayers makes those of a release that are missing, as its first start would. The view may be mounted, since no
// container sees these names, provided that it has had some layer before.
func MakeLayers(view *volume.View, s spec.Spec, img *image.Image) error {
	t := newTree(view, s, img)
	for _, c := range s.Containers() {
		layer := LayerOf(s, img, c.Name)
		for _, dir := range []string{layers.Upper, path.Join(layers.Work, layers.Work)} {
			if layer == "" {
				continue
			}
			if _, _, err := t.makeAll(path.Join(layer, dir), image.User{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasData reports whether anything is stored under `state`.
func HasData(view *volume.View) (found bool) {
	_ = layers.Walk(view, ".", func(name string, attr volume.Attr) error { // a fault of the volume ends its member
		if name == layers.Dir {
			return fs.SkipDir
		}
		if found = attr.IsRegular() && attr.Blocks > 0; found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}

// Change is the step from one release to the next.
type Change struct {
	Old, Next spec.Spec
	Image     *image.Image
	// OldImage may be nil. The old layers are then left as they are.
	OldImage *image.Image
	// SetAsideAs, if set, gives every container an empty layer. The one that it had gets this suffix.
	SetAsideAs string
	// ErasesOld erases every layer that no container of either release has.
	ErasesOld bool
	// OnCarry, if set, is called when files are about to move from an old layer into a state directory.
	OnCarry func()
}

// Displaces reports whether the old release could not go on with a volume to which the change has been applied.
func (c Change) Displaces() bool { return Grows(c.Old, c.Next) || c.SetAsideAs != "" }

// Rearranges reports whether [Change.Apply] has anything to do.
func (c Change) Rearranges() bool { return c.Displaces() || c.ErasesOld }

// Apply is [Grow], and also moves into each new state directory what the container's layer has at that path.
func (c Change) Apply(ctx context.Context, view *volume.View) error {
	arriving := newlyMounted(c.Old, c.Next)
	isNew := map[spec.Directory]bool{}
	for _, dir := range arriving {
		_, err := layers.Find(view, dir.InVolume)
		isNew[dir] = layers.IsAbsent(err) || dir.InVolume == "." && !c.Old.HasState()
	}
	if err := Grow(ctx, view, c.Old, c.Next, c.Image); err != nil {
		return err
	}
	t := newTree(view, c.Next, c.Image)
	for _, dir := range arriving {
		if err := c.carry(t, dir, isNew[dir]); err != nil {
			return fmt.Errorf("move the files at %s into `state`: %w", dir, err)
		}
	}
	if err := c.setAside(t); err != nil || !c.ErasesOld {
		return err
	}
	return c.eraseOld(t)
}

// newlyMounted returns the state directories at whose paths the containers have had their own roots until now.
func newlyMounted(old, next spec.Spec) []spec.Directory {
	return slices.DeleteFunc(next.Directories(), func(dir spec.Directory) bool {
		return !old.Layered || slices.Contains(old.Container(dir.Sidecar).State, dir.Path)
	})
}

func (c Change) oldLayer(container string) string {
	if c.OldImage == nil {
		return ""
	}
	return LayerOf(c.Old, c.OldImage, container)
}

// carry lets the layer's files replace those of a new directory, which are the image's. In any other they replace none.
func (c Change) carry(t tree, dir spec.Directory, isNew bool) error {
	layer := c.oldLayer(dir.Sidecar)
	if layer == "" {
		return nil
	}
	own, err := c.OldImage.OfContainer(c.Old, dir.Sidecar)
	if err != nil {
		return err
	}
	from, err := layers.Find(t.view, layers.File{Layer: layer, Path: mountPoint(own, dir)}.InVolume())
	if layers.IsAbsent(err) || err == nil && !from.IsDir() {
		return nil
	} else if err != nil {
		return err
	}
	to, err := layers.Find(t.view, dir.InVolume)
	if err != nil {
		return err
	}
	if first, _ := t.view.ReadDir(from.Inode, "", 1); len(first) > 0 && c.OnCarry != nil { // merge meets any fault
		c.OnCarry()
	}
	return t.merge(from, to.Inode, isNew)
}

// merge moves what a directory of a layer has into one of the state, which then shows what the overlay did.
func (t tree) merge(from volume.Attr, to volume.Inode, replaces bool) error {
	if replaces {
		if err := t.adopt(from, to); err != nil {
			return err
		}
	}
	entries, err := t.view.ReadDir(from.Inode, "", 0)
	for _, entry := range entries {
		if err == nil && (to != volume.RootInode || entry.Name != layers.Dir) {
			err = t.mergeEntry(from.Inode, to, entry.Name, replaces)
		}
	}
	return err
}

// adopt gives a directory the owner and mode of a layer's, and empties it if that one hides the image's files.
func (t tree) adopt(from volume.Attr, to volume.Inode) error {
	xattrs, err := t.view.Xattrs(from.Inode)
	if err != nil {
		return err
	}
	if xattrs[overlayXattrs+"opaque"] == "y" {
		entries, err := t.view.ReadDir(to, "", 0)
		for _, entry := range entries {
			if err == nil && (to != volume.RootInode || entry.Name != layers.Dir) {
				err = t.removeAll(to, entry.Name)
			}
		}
		if err != nil {
			return err
		}
	}
	update := volume.Update{Fields: volume.SetUID | volume.SetGID | volume.SetMode, UID: from.UID, GID: from.GID}
	update.Mode = from.Mode
	_, err = t.view.SetAttr(to, update)
	return err
}

func (t tree) mergeEntry(fromDir, toDir volume.Inode, name string, replaces bool) error {
	from, err := t.view.Lookup(fromDir, name)
	if err != nil {
		return err
	}
	switch to, err := t.view.Lookup(toDir, name); {
	case layers.IsAbsent(err):
	case err != nil:
		return err
	case from.IsDir() && to.IsDir():
		return t.merge(from, to.Inode, replaces)
	case !replaces:
		return nil
	default:
		if err := t.removeAll(toDir, name); err != nil {
			return err
		}
	}
	if from.IsWhiteout() {
		return nil
	}
	if err := t.view.Rename(fromDir, name, toDir, name, 0, t.now); err != nil {
		return err
	}
	if !from.IsDir() && !from.IsRegular() {
		return nil
	}
	return t.dropOverlayMarks(from.Inode)
}

// dropOverlayMarks removes the whiteouts and the overlay's attributes from a tree that has left its layer.
func (t tree) dropOverlayMarks(top volume.Inode) error {
	isOverlays := func(name, _ string) bool { return strings.HasPrefix(name, overlayXattrs) }
	for left := []volume.Inode{top}; len(left) > 0; left = left[1:] {
		err := t.view.EditXattrs(left[0], 0, func(all map[string]string) error {
			maps.DeleteFunc(all, isOverlays)
			return nil
		})
		entries, _ := t.view.ReadDir(left[0], "", 0) // Any other kind of file has none.
		for _, entry := range entries {
			switch kind := entry.Mode & syscall.S_IFMT; {
			case err != nil:
			case kind == volume.WhiteoutMode:
				err = t.view.Unlink(left[0], entry.Name, t.now)
			case kind == syscall.S_IFDIR || kind == syscall.S_IFREG:
				left = append(left, entry.Inode)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t tree) removeAll(dir volume.Inode, name string) error {
	attr, err := t.view.Lookup(dir, name)
	if err != nil || !attr.IsDir() {
		return t.view.Unlink(dir, name, t.now)
	}
	if err := layers.Empty(t.view, attr.Inode, t.now); err != nil {
		return err
	}
	return t.view.Rmdir(dir, name, t.now)
}

// setAside may be repeated for one release, whose earlier attempt may have committed.
func (c Change) setAside(t tree) error {
	for _, container := range c.Next.Containers() {
		layer := LayerOf(c.Next, c.Image, container.Name)
		parent, err := layers.Find(t.view, path.Dir(layer))
		if c.SetAsideAs == "" || layer == "" || layers.IsAbsent(err) {
			continue
		}
		if name := path.Base(layer); err == nil {
			err = t.view.Rename(parent.Inode, name, parent.Inode, name+c.SetAsideAs, volume.RenameNoReplace, t.now)
		}
		if err != nil && !layers.IsAbsent(err) && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("set the layer %s aside: %w", layer, err)
		}
	}
	return nil
}

func (c Change) eraseOld(t tree) error {
	return layers.Walk(t.view, layers.Dir, func(name string, attr volume.Attr) error {
		file, isLayer := layers.Locate(path.Join(name, layers.Upper))
		if !isLayer || !attr.IsDir() {
			return nil
		}
		if name != LayerOf(c.Next, c.Image, file.Container) && name != c.oldLayer(file.Container) {
			if err := t.removeAll(attr.Parent, path.Base(name)); err != nil {
				return fmt.Errorf("erase the layer %s: %w", name, err)
			}
		}
		return fs.SkipDir
	})
}
