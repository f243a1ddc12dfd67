package layout

// A layer outlasts a change of settings, and so would the files into which a start has filled the old ones.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Copy is a file of a layer, or a link, in memory. The zero Copy is that of no file.
type Copy struct {
	Content layers.Content
	// Bytes has a link's target.
	Bytes []byte
	attr  volume.Attr
}

// CopyOf reads a file. Whatever is neither regular nor a link counts as none.
func CopyOf(view *volume.View, file layers.File) (c Copy, err error) {
	c.attr, err = layers.Find(view, file.InVolume())
	if layers.IsAbsent(err) || err == nil && !c.attr.IsRegular() && !c.attr.IsSymlink() {
		return Copy{}, nil
	}
	c.Content, err = layers.ContentIn(view, file.InVolume())
	if err != nil {
		return Copy{}, err
	}
	if c.attr.IsSymlink() {
		target, err := view.Readlink(c.attr.Inode)
		c.Bytes = []byte(target)
		return c, err
	}
	c.Bytes = make([]byte, c.attr.Size)
	if _, err = view.ReadAt(c.attr.Inode, c.Bytes, 0); errors.Is(err, io.EOF) {
		err = nil
	}
	return c, err
}

// Rewrite replaces a file of a layer, provided that it still has the content From.
type Rewrite struct {
	File layers.File
	From layers.Content
	To   Copy
}

// Made has the files that a start writes on an empty layer.
type Made map[layers.File]layers.Content

func (m Made) accountsFor(view *volume.View, file layers.File) bool {
	made, isMade := m[file]
	if !isMade {
		return false
	}
	has, err := layers.ContentIn(view, file.InVolume())
	return err == nil && has == made
}

// EachKept visits the files and links that a container has written, and that the next release would find in the same
// layer. Like [layers.Walk] it obeys [fs.SkipAll].
func (c Change) EachKept(view *volume.View, container string, visit func(layers.File, volume.Attr) error) error {
	if layer := c.oldLayer(container); layer == "" || layer != LayerOf(c.Next, c.Image, container) {
		return nil
	}
	s, err := newSearch(view, c.Old, c.OldImage, container)
	if err != nil {
		return err
	}
	next := c.Next.Container(container)
	s.givenUp = append(s.givenUp, s.from.mountPoints(slices.Concat(next.Mounted(), next.RootScratch)...)...)
	for _, file := range next.Files {
		s.givenUp = append(s.givenUp, s.from.mountPoints(file.Path)...)
	}
	s.disposable = nil
	return s.walk("/", func(file layers.File, attr volume.Attr) error {
		if !attr.IsRegular() && !attr.IsSymlink() {
			return nil
		}
		return visit(file, attr)
	})
}

// Original returns the first bytes of the old image's file that one of a layer's hides, or false if there is none.
func (c Change) Original(file layers.File, maxBytes int64) ([]byte, bool) {
	img, err := c.OldImage.OfContainer(c.Old, file.Container)
	if err != nil {
		return nil, false
	}
	if at, err := (root{image: img}).at(file.Path); err != nil || at.kind != syscall.S_IFREG {
		return nil, false
	}
	original, err := os.OpenFile(img.Root+file.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // It may be a pipe.
	if err != nil {
		return nil, false
	}
	defer func() { _ = original.Close() }() // it was only read
	text, err := io.ReadAll(io.NewSectionReader(original, 0, maxBytes))
	return text, err == nil
}

// KeepsAny reports whether [Change.EachKept] would visit a file.
func (c Change) KeepsAny(view *volume.View, container string) (found bool, _ error) {
	err := c.EachKept(view, container, func(layers.File, volume.Attr) error { found = true; return fs.SkipAll })
	return found, err
}

// InStores returns those of some files that may be part of a store, whose other files go with them as they are. One
// that the image lacks may be, if its layer has any data. One of the image may be, if its name begins that of some
// data, as a database's begins its log's.
func (c Change) InStores(view *volume.View, files []layers.File, made Made) (map[layers.File]bool, error) {
	found, hasData := map[layers.File]bool{}, map[string]bool{}
	for _, file := range files {
		found[file], hasData[file.Container] = false, false
	}
	for container := range hasData {
		err := c.EachKept(view, container, func(data layers.File, _ volume.Attr) error {
			if made.accountsFor(view, data) {
				return nil
			}
			hasData[container] = true
			for stem := data; !strings.HasSuffix(stem.Path, "/"); {
				stem.Path = stem.Path[:len(stem.Path)-1]
				if _, isSought := found[stem]; isSought {
					found[stem] = true
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, file := range files {
		_, inImage := c.Original(file, 0)
		found[file] = found[file] || !inImage && hasData[file.Container]
	}
	return found, nil
}

// checkStores returns an error if data has come since the rewrites were chosen.
func (c Change) checkStores(view *volume.View) error {
	var replaced []layers.File
	for _, r := range c.Rewrites {
		if r.To.Content != (layers.Content{}) {
			replaced = append(replaced, r.File)
		}
	}
	inStore, err := c.InStores(view, replaced, c.Made)
	for _, file := range replaced {
		if inStore[file] {
			return fmt.Errorf("give %s the new settings: the app has written other files meanwhile, so try again",
				printable(file.String()))
		}
	}
	return err
}

func (c Change) rewrite(t tree) error {
	if err := c.checkStores(t.view); err != nil {
		return err
	}
	for _, r := range c.Rewrites {
		has, err := layers.ContentIn(t.view, r.File.InVolume())
		if err == nil && has != r.From && !c.Next.IsDisposable(r.File.Path) {
			err = errors.New("the app has changed it meanwhile, so try again")
		}
		if err == nil {
			err = t.replace(r.File.InVolume(), r.To)
		}
		if err != nil {
			return fmt.Errorf("give %s the new settings: %w", printable(r.File.String()), err)
		}
	}
	return nil
}

func (t tree) replace(name string, with Copy) error {
	dir, err := layers.Find(t.view, path.Dir(name))
	if err == nil {
		err = t.view.Unlink(dir.Inode, path.Base(name), t.now)
	}
	if isRemoval := with.Content == (layers.Content{}); isRemoval && layers.IsAbsent(err) {
		return nil
	} else if isRemoval || err != nil {
		return err
	}
	file := volume.NewFile{Mode: with.attr.Mode, UID: with.attr.UID, GID: with.attr.GID}
	if with.attr.IsSymlink() {
		file.Target = string(with.Bytes)
	}
	made, err := t.view.Create(dir.Inode, path.Base(name), file, t.now)
	if err == nil && made.IsRegular() {
		_, err = t.view.WriteAt(made.Inode, with.Bytes, 0, t.now)
	}
	return err
}

// OutdatedError returns the refusal of a release whose new settings may not reach some files.
func (c Change) OutdatedError(view *volume.View, files []layers.File, made Made) error {
	var entries []Entry
	for _, file := range files {
		entries = append(entries, Entry{File: file})
	}
	text := fmt.Sprintf("the app may have put its old variables, secrets or files into %s, and a start would not "+
		"replace them there. ", listed(entries))
	switch others, err := c.neighbours(view, entries, made); {
	case err != nil:
		return err
	case len(others) > 0:
		text += fmt.Sprintf("The same directory has %s, which `scratch` would lose too. ", listed(others))
	}
	return errors.New(text + remedies(c.Next, entries) +
		"With --force they stay as they are, until `driftwell restart --fresh` sets the whole layer aside")
}

// neighbours lists some other files that may be data, in the directories that a refusal offers for `scratch`.
func (c Change) neighbours(view *volume.View, entries []Entry, made Made) (found []Entry, _ error) {
	isNamed, offered := map[layers.File]bool{}, map[string]dirs{}
	for _, entry := range entries {
		isNamed[entry.File] = true
		if entry.dir() != "/" {
			offered[entry.Container] = append(offered[entry.Container], entry.dir())
		}
	}
	for _, container := range slices.Sorted(maps.Keys(offered)) {
		tops := fewer(offered[container])
		err := c.EachKept(view, container, func(file layers.File, _ volume.Attr) error {
			if len(found) == maxNamed {
				return fs.SkipAll
			}
			if tops.cover(file.Path) && !isNamed[file] && !made.accountsFor(view, file) {
				found = append(found, Entry{File: file})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
