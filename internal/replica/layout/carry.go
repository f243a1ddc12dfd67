package layout

// A new state directory begins as exactly what the old release saw at its path, or the deploy is refused.
// See journal/what-a-deploy-keeps.md.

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

// newlyMounted returns the state directories at whose paths the containers have had their own roots until now.
func newlyMounted(old, next spec.Spec) []spec.Directory {
	return slices.DeleteFunc(next.Directories(), func(dir spec.Directory) bool {
		return !old.Layered || slices.Contains(old.Container(dir.Sidecar).State, dir.Path)
	})
}

// arrive fills a newly mounted directory. One that has files already takes none from the layer, since two stores
// cannot be merged. [Change.Hidden] then finds those that it would cover.
func (c Change) arrive(ctx context.Context, t tree, dir spec.Directory) error {
	old, seen, err := c.seenAt(t.view, dir)
	if err != nil {
		return err
	}
	to, _, err := t.makeAll(dir.InVolume, image.User{})
	if err != nil {
		return err
	}
	if isBlank, err := c.isBlank(t.view, dir); err != nil {
		return err
	} else if !isBlank {
		return t.claim(dir, to.Inode, false)
	}
	if err := t.clear(to.Inode); err != nil {
		return err
	}
	isChanged := seen.hidesImage || seen.upper.IsDir() && hasEntries(t.view, seen.upper)
	if isChanged && c.OnCarry != nil {
		c.OnCarry()
	}
	switch {
	case !isChanged:
		err = t.copyFromImage(ctx, dir, to.Inode)
	case seen.showsImage: // The app's files go with those that it only read, which a new image may have made anew.
		err = t.copyDir(ctx, old.image, seen.path, t.importing(dir, to.Inode))
	}
	if err == nil {
		err = t.claim(dir, to.Inode, true)
	}
	if err != nil || !seen.upper.IsDir() {
		return err
	}
	return t.merge(seen.upper, to.Inode)
}

// seenAt returns what the old release has at a directory's path, which is nothing if its container has no layer.
func (c Change) seenAt(view *volume.View, dir spec.Directory) (old root, seen place, err error) {
	if c.oldLayer(dir.Sidecar) == "" {
		return old, seen, nil
	}
	if old, err = rootOf(view, c.Old, c.OldImage, dir.Sidecar); err != nil {
		return old, seen, err
	}
	seen, link, err := old.resolve(dir.Path)
	switch {
	case link != "":
		err = fmt.Errorf("the app has made %s a link, so its files are in %s; name that in `state` instead",
			printable(link), printable(seen.path))
	case seen.isInLayer() && seen.kind != 0 && !seen.isDir():
		err = errors.New("the app has made a file there, and `state` takes only directories")
	}
	return old, seen, err
}

// isBlank reports whether a state directory has nothing but the empty directories that a spec has asked for.
func (c Change) isBlank(view *volume.View, dir spec.Directory) (bool, error) {
	made := dirs(slices.Concat(c.Old.Scratch, c.Next.Scratch))
	for _, listed := range slices.Concat(c.Old.MadeInState(), c.Next.MadeInState()) {
		made = append(made, listed.InVolume)
	}
	isBlank := true
	err := layers.Walk(view, dir.InVolume, func(name string, attr volume.Attr) error {
		if name == layers.Dir {
			return fs.SkipDir
		}
		if isBlank = attr.IsDir() && made.leadThrough(name); !isBlank {
			return fs.SkipAll
		}
		return nil
	})
	return isBlank, err
}

// hasEntries leaves a fault of the volume for the next step to meet.
func hasEntries(view *volume.View, dir volume.Attr) bool {
	first, _ := view.ReadDir(dir.Inode, "", 1)
	return len(first) > 0
}

// namesIn lists a directory. It leaves out the layers, if that is the volume's root.
func (t tree) namesIn(dir volume.Inode) (names []string, _ error) {
	entries, err := t.view.ReadDir(dir, "", 0)
	for _, entry := range entries {
		if dir != volume.RootInode || entry.Name != layers.Dir {
			names = append(names, entry.Name)
		}
	}
	return names, err
}

func (t tree) clear(dir volume.Inode) error {
	names, err := t.namesIn(dir)
	for _, name := range names {
		if err == nil {
			err = t.removeAll(dir, name)
		}
	}
	return err
}

// merge moves what a directory of a layer has into one of the state, which then shows what the overlay did.
func (t tree) merge(from volume.Attr, to volume.Inode) error {
	xattrs, err := t.view.Xattrs(from.Inode)
	if err == nil && isOpaque(xattrs) {
		err = t.clear(to)
	}
	if err != nil {
		return err
	}
	names, err := t.namesIn(from.Inode)
	for _, name := range names {
		if err == nil && (to != volume.RootInode || name != layers.Dir) {
			err = t.mergeEntry(from.Inode, to, name)
		}
	}
	if err != nil {
		return err
	}
	err = t.view.EditXattrs(to, t.now, func(all map[string]string) error {
		clear(all)
		maps.Copy(all, xattrs)
		maps.DeleteFunc(all, isOverlays)
		return nil
	})
	if err != nil {
		return err
	}
	_, err = t.view.SetAttr(to, volume.Update{
		Fields: volume.SetUID | volume.SetGID | volume.SetMode | volume.SetAtime | volume.SetMtime,
		UID:    from.UID, GID: from.GID, Mode: from.Mode, Atime: from.Atime, Mtime: from.Mtime,
	})
	return err
}

func (t tree) mergeEntry(fromDir, toDir volume.Inode, name string) error {
	from, err := t.view.Lookup(fromDir, name)
	if err != nil {
		return err
	}
	switch to, err := t.view.Lookup(toDir, name); {
	case layers.IsAbsent(err):
	case err != nil:
		return err
	case from.IsDir() && to.IsDir():
		return t.merge(from, to.Inode)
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

func isOverlays(xattr, _ string) bool { return strings.HasPrefix(xattr, overlayXattrs) }

// dropOverlayMarks removes the whiteouts and the overlay's attributes from a tree that has left its layer.
func (t tree) dropOverlayMarks(top volume.Inode) error {
	for left := []volume.Inode{top}; len(left) > 0; left = left[1:] {
		attr, err := t.view.GetAttr(left[0])
		if err != nil {
			return err
		}
		err = t.view.EditXattrs(left[0], 0, func(all map[string]string) error {
			maps.DeleteFunc(all, isOverlays)
			return nil
		})
		entries, _ := t.view.ReadDir(left[0], "", 0) // Any other kind of file has none.
		for _, entry := range entries {
			switch kind := entry.Mode & syscall.S_IFMT; {
			case err != nil:
			case kind == volume.WhiteoutMode:
				err = t.view.Unlink(left[0], entry.Name, attr.Mtime) // No container saw it, so the directory's time stays.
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

// move renames a file of the volume, unless it is missing or its new name is taken.
func (t tree) move(from, to string) error {
	if _, err := layers.Find(t.view, from); layers.IsAbsent(err) {
		return nil
	}
	fromDir, err := layers.Find(t.view, path.Dir(from))
	if err != nil {
		return err
	}
	toDir, _, err := t.makeAll(path.Dir(to), image.User{})
	if err != nil {
		return err
	}
	err = t.view.Rename(fromDir.Inode, path.Base(from), toDir.Inode, path.Base(to), volume.RenameNoReplace, t.now)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
