package layout

// Only the spec, or a comparison of contents, gives up what is in a layer. The one name that counts is bytecode's.

import (
	"io/fs"
	"os"
	"path"
	"slices"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A search lists maxNamed entries. From then on it lists one for each directory, up to maxListed in all.
const maxNamed, maxListed = 10, 500

// Spare reports whether an entry of a layer, which has that content, holds no data.
type Spare func(layers.File, layers.Content) bool

// ContentOf returns the content by which an entry is spared.
func ContentOf(view *volume.View, file layers.File) (layers.Content, error) {
	content, err := layers.ContentIn(view, file.InVolume())
	if err != nil {
		return content, err
	}
	at, err := root{view, &image.Image{}, file.Layer}.at(file.Path)
	if at.isDir() && at.hidesImage {
		content = content.Emptied()
	}
	return content, err
}

func spareNone(layers.File, layers.Content) bool { return false }

// Entry is something that a container has done to its root: a file that it has written or removed, or a directory
// that it has made or emptied.
type Entry struct {
	layers.File
	isDir, isRemoved bool
	// isCovered says that the next release has a state directory there.
	isCovered bool
}

// String names the entry for people.
func (e Entry) String() string {
	if e.isRemoved {
		return printable(e.File.String()) + " (removed)"
	}
	return printable(e.File.String())
}

// dir returns the smallest directory that holds the entry.
func (e Entry) dir() string {
	if e.isDir {
		return e.Path
	}
	return path.Dir(e.Path)
}

// Hidden lists some of what the old release's containers have done to their roots, and the next release's would not
// see. The change must have been applied to the view.
func (c Change) Hidden(view *volume.View, spare Spare) (found []Entry, _ error) {
	for _, old := range c.Old.Containers() {
		if c.oldLayer(old.Name) == "" {
			continue
		}
		s, err := newSearch(view, c.Old, c.OldImage, old.Name)
		if err != nil {
			return nil, err
		}
		s.spare, s.disposable = spare, c.Next.Disposable
		tops := dirs{"/"}
		if next := c.Next.Container(old.Name); next.Name == old.Name {
			s.next, err = rootOf(view, c.Next, c.Image, old.Name)
			if err != nil {
				return nil, err
			}
			s.givenUp = append(s.givenUp, s.from.mountPoints(next.RootScratch...)...)
			s.covered = slices.Concat(s.from.mountPoints(next.Mounted()...), s.next.mountPoints(next.Mounted()...))
		}
		if s.next.layer == s.from.layer {
			tops = s.next.mountPoints(c.Next.Container(old.Name).Mounted()...)
		}
		if err := s.below(tops...); err != nil {
			return nil, err
		}
		found = append(found, s.found...)
	}
	return found, nil
}

// search looks for the entries of one layer by which the root that has it differs from the next.
type search struct {
	from, next root
	// givenUp has what the container does not see or need not keep, and covered the next one's state directories.
	givenUp, covered dirs
	// provided has the directories that the runtime adds to a root.
	provided   dirs
	disposable []string
	spare      Spare
	found      []Entry
	listed     dirs
}

// newSearch returns one that compares a container's root with its bare image.
func newSearch(view *volume.View, s spec.Spec, img *image.Image, container string) (*search, error) {
	from, err := rootOf(view, s, img, container)
	if err != nil {
		return nil, err
	}
	c := s.Container(container)
	mounts := slices.Concat(c.Mounted(), c.RootScratch)
	provided := slices.Concat(mounts, c.MadeDirs, []string{c.WorkingDir, from.image.WorkingDir})
	for _, file := range c.Files {
		provided = append(provided, file.Path)
	}
	return &search{
		from: from, next: root{view: view, image: from.image}, disposable: s.Disposable,
		givenUp: from.mountPoints(mounts...), provided: append(from.mountPoints(provided...), "/tmp", "/etc"),
		spare: spareNone,
	}, nil
}

// walk visits the layer's entries below a directory, but for those that are given up.
func (s *search) walk(top string, visit func(layers.File, volume.Attr) error) error {
	inVolume := layers.File{Layer: s.from.layer, Path: top}.InVolume()
	return layers.Walk(s.from.view, inVolume, func(name string, attr volume.Attr) error {
		file, _ := layers.Locate(name)
		switch {
		case s.givenUp.cover(file.Path):
			return fs.SkipDir
		case layers.IsBytecode(file.Path), slices.Contains(s.disposable, path.Base(file.Path)):
			return nil
		}
		return visit(file, attr)
	})
}

func (s *search) below(tops ...string) error {
	visit := func(file layers.File, attr volume.Attr) error {
		if len(s.found) == maxListed {
			return fs.SkipAll
		} else if len(s.found) >= maxNamed && s.listed.cover(file.Path) {
			return fs.SkipDir
		}
		entry := Entry{file, attr.IsDir(), attr.IsWhiteout(), s.covered.cover(file.Path)}
		differs, err := s.differs(entry, attr)
		if !differs || err != nil {
			return err
		}
		if content, err := ContentOf(s.from.view, file); err == nil && s.isElsewhere(entry, content) {
			return nil
		}
		s.found = append(s.found, entry)
		if entry.dir() != "/" {
			s.listed = append(s.listed, entry.dir())
		}
		return nil
	}
	for _, top := range tops {
		if err := s.walk(top, visit); err != nil {
			return err
		}
	}
	return nil
}

// differs reports whether the next root could lack an entry. A socket or a pipe holds nothing.
func (s *search) differs(entry Entry, attr volume.Attr) (bool, error) {
	if !entry.isDir && !entry.isRemoved {
		return attr.IsRegular() || attr.IsSymlink(), nil
	} else if entry.isCovered { // A carry leaves those behind, once it has followed them.
		return false, nil
	}
	next, err := s.next.at(entry.Path)
	if err != nil || entry.isRemoved {
		return next.kind != 0 && !next.isInLayer(), err
	}
	now, err := s.from.at(entry.Path)
	if err != nil {
		return false, err
	}
	if now.hidesImage && next.showsImage {
		return s.bringsBack(now)
	}
	isProvided := next.kind == 0 && (s.provided.leadThrough(entry.Path) || s.covered.leadThrough(entry.Path))
	return !now.showsImage && !next.isDir() && !isProvided && !hasEntries(s.from.view, attr), nil
}

// bringsBack reports whether the next image has a name that is missing in a directory which the app has made anew.
func (s *search) bringsBack(dir place) (bool, error) {
	entries, err := os.ReadDir(s.next.image.Root + dir.path)
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		name := path.Join(dir.path, entry.Name())
		_, err := s.from.view.Lookup(dir.upper.Inode, entry.Name())
		return err != nil && !s.givenUp.cover(name) && !s.covered.cover(name)
	}), err
}

// isElsewhere reports whether an entry is spared, or its bytes are in an image, as after a mere chown, or in the next
// layer.
func (s *search) isElsewhere(entry Entry, content layers.Content) bool {
	if entry.isDir || entry.isRemoved {
		return s.spare(entry.File, content)
	}
	if inNext := (layers.File{Layer: s.next.layer, Path: entry.Path}); inNext.Layer != "" && inNext.Layer != entry.Layer {
		if other, err := layers.ContentIn(s.from.view, inNext.InVolume()); err == nil && other == content {
			return true
		}
	}
	return isInImage(s.from.image, entry.Path, content) || isInImage(s.next.image, entry.Path, content) ||
		s.spare(entry.File, content)
}

func isInImage(img *image.Image, name string, content layers.Content) bool {
	root, err := os.OpenRoot(img.Root)
	if err != nil {
		return false
	}
	defer func() { _ = root.Close() }() // it was only read
	other, err := layers.ContentAt(root, name)
	return err == nil && other == content
}
