package layout

// What becomes of containers' layers from one release to the next.

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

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
func HasData(view *volume.View) bool { return HasDataIn(view, ".") }

// HasDataIn is [HasData] for one directory of the volume.
func HasDataIn(view *volume.View, dir string) (found bool) {
	_ = layers.Walk(view, dir, func(name string, attr volume.Attr) error { // a fault of the volume ends its member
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
	// Rewrites give the new settings to files that have the old ones. Made is what the old release's start writes.
	Rewrites []Rewrite
	Made     Made
	// OnCarry, if set, is called when files are about to move from an old layer into a state directory.
	OnCarry func()

	// [Change.Survey] sets the rest. stale is to be set aside, and returning is in layers that come back.
	past           Past
	stale          []layers.File
	returning      []Entry
	lacksLayersDir bool
}

// Displaces reports whether the old release could not go on with a volume to which the change has been applied.
func (c Change) Displaces() bool {
	return Grows(c.Old, c.Next) || c.SetAsideAs != "" || len(c.Rewrites) > 0
}

// Rearranges reports whether [Change.Apply] has anything to do.
func (c Change) Rearranges() bool {
	return c.Displaces() || c.ErasesOld || len(c.stale) > 0 || c.lacksLayersDir
}

// Apply prepares a view that is not mounted for the next release. A directory that an earlier release gave up comes
// back with what it held.
func (c Change) Apply(ctx context.Context, view *volume.View) error {
	t := newTree(view, c.Next, c.Image)
	if err := c.rewrite(t); err != nil {
		return err
	}
	if err := c.setStaleAside(t); err != nil {
		return err
	}
	if err := c.grow(ctx, t); err != nil {
		return err
	}
	if err := c.setAside(t); err != nil || !c.ErasesOld {
		return err
	}
	return c.eraseOld(t)
}

func (c Change) grow(ctx context.Context, t tree) error {
	if c.Old.SingleDirectory() && !c.Next.SingleDirectory() {
		if err := t.moveRootTo(spec.NestedPath("", c.Old.State[0])); err != nil {
			return fmt.Errorf("make room beside %s: %w", c.Old.State, err)
		}
	}
	arriving := newlyMounted(c.Old, c.Next)
	for _, dir := range arriving {
		if err := c.arrive(ctx, t, dir); err != nil {
			return fmt.Errorf("move the files at %s into `state`: %w", dir, err)
		}
	}
	for _, dir := range added(c.Old, c.Next) {
		if slices.Contains(arriving, dir) {
			continue
		}
		if err := t.provide(ctx, dir, dir.InVolume == "."); err != nil {
			return err
		}
	}
	if err := t.makeListed(); err != nil {
		return err
	}
	return t.provideLayersDir()
}

// needsLayersDir reports whether the app could start before any layer is made. It sees the volume's root, and the
// runtime can hide from it only a name that exists.
func needsLayersDir(s spec.Spec) bool {
	return s.Layered && s.SingleDirectory() && !s.HasLayer(s.Container(""))
}

func (t tree) provideLayersDir() error {
	if !needsLayersDir(t.spec) {
		return nil
	}
	dir, _, err := t.makeAll(layers.Dir, image.User{})
	if err != nil {
		return fmt.Errorf("make the directory %s: %w", layers.Dir, err)
	}
	return layers.Mark(t.view, dir.Inode, t.now)
}

func (c Change) oldLayer(container string) string {
	if c.OldImage == nil {
		return ""
	}
	return LayerOf(c.Old, c.OldImage, container)
}

// setAside may be repeated for one release, whose earlier attempt may have committed.
func (c Change) setAside(t tree) error {
	for _, container := range c.Next.Containers() {
		layer := LayerOf(c.Next, c.Image, container.Name)
		if c.SetAsideAs == "" || layer == "" {
			continue
		}
		if err := t.move(layer, layer+c.SetAsideAs); err != nil {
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
