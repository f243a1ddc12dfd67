package layout

import (
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxHidden bounds the files that [Change.Hidden] lists.
const maxHidden = 10

// Hidden lists some of the files that the old release's containers have written, that may be data, and that the next
// release's would not see. The change must have been applied to the view. Files for which spare is true are left out.
func (c Change) Hidden(view *volume.View, spare func(layers.File, layers.Content) bool) ([]layers.File, error) {
	search := hiddenSearch{Change: c, view: view, spare: spare}
	for _, old := range c.Old.Containers() {
		if err := search.inContainer(old); err != nil {
			return nil, err
		}
	}
	return search.found, nil
}

type hiddenSearch struct {
	Change
	view  *volume.View
	spare func(layers.File, layers.Content) bool
	found []layers.File
}

func (s *hiddenSearch) inContainer(old spec.Sidecar) error {
	layer := s.oldLayer(old.Name)
	if layer == "" {
		return nil
	}
	next, tops := s.Next.Container(old.Name), []string{"/"}
	if keepsLayer := layer == LayerOf(s.Next, s.Image, old.Name); keepsLayer {
		tops = mountPoints(s.Next, s.Image, next)
	}
	wasCovered, litter := mountPoints(s.Old, s.OldImage, old), LitterOf(s.Old)
	visit := func(name string, attr volume.Attr) error {
		file, _ := layers.Locate(name)
		isGivenUp := old.IsScratch(file.Path) || next.IsScratch(file.Path) || s.Next.IsDisposable(file.Path)
		wasUnseen := slices.ContainsFunc(wasCovered, func(dir string) bool { return spec.IsWithin(file.Path, dir) })
		isMarker := attr.Size == 0 && litter.BesideState
		switch {
		case len(s.found) == maxHidden:
			return fs.SkipAll
		case isGivenUp || wasUnseen:
			return fs.SkipDir
		case litter.MayStayBehind(file.Path) && !s.isStore(file, attr):
		case (attr.IsRegular() || attr.IsSymlink()) && !isMarker && !s.isElsewhere(file):
			s.found = append(s.found, file)
		}
		return nil
	}
	for _, top := range tops {
		if err := layers.Walk(s.view, layers.File{Layer: layer, Path: top}.InVolume(), visit); err != nil {
			return err
		}
	}
	return nil
}

// isStore also returns true for a file that cannot be read.
func (s *hiddenSearch) isStore(file layers.File, attr volume.Attr) bool {
	if !attr.IsRegular() || attr.Size == 0 {
		return false
	}
	head := make([]byte, min(attr.Size, volume.BlockSize))
	n, err := s.view.ReadAt(attr.Inode, head, 0)
	return n == 0 && err != nil || layers.IsStore(file.Path, attr.Size, head[:n])
}

// mountPoints returns where a container has state, once its image's links are followed.
func mountPoints(s spec.Spec, img *image.Image, c spec.Sidecar) (points []string) {
	own, err := img.OfContainer(s, c.Name)
	for _, dir := range c.Mounted() {
		if err == nil {
			points = append(points, mountPoint(own, spec.Directory{Path: dir}))
		}
	}
	return points
}

// isElsewhere reports whether a file's bytes are also in an image, as after a mere chown, or in the next layer.
func (s *hiddenSearch) isElsewhere(file layers.File) bool {
	content, err := layers.ContentIn(s.view, file.InVolume())
	if err != nil {
		return false
	}
	inNext := layers.File{Layer: LayerOf(s.Next, s.Image, file.Container), Path: file.Path}
	if inNext.Layer != "" && inNext.Layer != file.Layer {
		if other, err := layers.ContentIn(s.view, inNext.InVolume()); err == nil && other == content {
			return true
		}
	}
	return isInImage(s.Old, s.OldImage, file, content) || isInImage(s.Next, s.Image, file, content) ||
		s.spare(file, content)
}

func isInImage(s spec.Spec, img *image.Image, file layers.File, content layers.Content) bool {
	own, err := img.OfContainer(s, file.Container)
	if err != nil {
		return false
	}
	root, err := os.OpenRoot(own.Root)
	if err != nil {
		return false
	}
	defer func() { _ = root.Close() }() // it was only read
	other, err := layers.ContentAt(root, file.Path)
	return err == nil && other == content
}

// HiddenError is the refusal of a release for the files that [Change.Hidden] has found.
type HiddenError []layers.File

func (e HiddenError) Error() string {
	var names []string
	for _, file := range e {
		names = append(names, printable(file.String()))
	}
	if len(e) == maxHidden {
		names = append(names, "and perhaps more")
	}
	return "the app has written files outside `state` which the new release would not see: " +
		strings.Join(names, ", ") +
		". Add their directory to `state`, which moves them there, or to `scratch` if they may be lost. " +
		"With --force they stay behind in the old image's layer, for `driftwell rollback` and `driftwell export`"
}

// printable bounds what an app can put in a message by the name of a file.
func printable(name string) string {
	const maxBytes = 200
	return strings.ToValidUTF8(name[:min(len(name), maxBytes)], "?")
}
