package appcheck

// What the app writes outside `state` is in its layer. That is replicated, so a failover loses none of it. But it stays
// behind at a new image, and a read that logs there waits for a commit.

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// layerFiles has the attributes of the files in a view's layers, but for the empty ones.
type layerFiles map[layers.File]volume.Attr

func listLayers(view *volume.View) (layerFiles, error) {
	files := layerFiles{}
	return files, layers.Walk(view, layers.Dir, func(name string, attr volume.Attr) error {
		if file, inLayer := layers.Locate(name); inLayer && attr.IsRegular() && attr.Size > 0 {
			files[file] = attr
		}
		return nil
	})
}

// changedSince returns those that were made or written to after an earlier listing, in order.
func (now layerFiles) changedSince(before layerFiles) []layers.File {
	changed := slices.DeleteFunc(slices.Collect(maps.Keys(now)), func(file layers.File) bool {
		a, b := now[file], before[file]
		return a.Inode == b.Inode && a.Size == b.Size && a.Mtime == b.Mtime
	})
	slices.SortFunc(changed, func(a, b layers.File) int { return cmp.Compare(a.String(), b.String()) })
	return changed
}

// concludeLayers says which data a new image would not find, given the layers' files before any sample.
func (t *trial) concludeLayers(now *volume.View, atStart layerFiles) error {
	files, err := listLayers(now)
	if err != nil {
		return err
	}
	mayBeData := func(files []layers.File) (names []string) {
		for _, file := range files {
			if !layout.LitterOf(t.cfg.Spec).SeemsNoData(file.Path) && !t.cfg.Spec.IsDisposable(file.Path) {
				names = append(names, file.String())
			}
		}
		return names
	}
	changed, all := mayBeData(files.changedSince(atStart)), mayBeData(files.changedSince(nil))
	const staysBehind = "The sample requests changed %s. That is replicated, but a new image keeps only what is under " +
		"`state`, so list its directory there."
	switch hasState := t.cfg.Spec.HasState(); {
	case len(changed) > 0 && !hasState:
		t.note(fmt.Sprintf(staysBehind, listPaths(changed)))
	case len(changed) > 0:
		t.find(StateInside, Warned, fmt.Sprintf(staysBehind, listPaths(changed)))
	case len(all) > 0 && hasState && !layout.HasData(now):
		t.find(StateInside, Warned, fmt.Sprintf("The app wrote %s, and nothing under %s, which is all that a new image "+
			"keeps. Is `state` the right directory?", listPaths(all), t.cfg.Spec.Replicated()))
	}
	return nil
}

// noteLitter suggests `scratch` for the logs and caches that a process has written since a listing, in order to read.
func (t *trial) noteLitter(next *successor, before layerFiles) error {
	files, err := listLayers(next.view)
	for _, file := range files.changedSince(before) {
		isLitter := layout.LitterOf(t.cfg.Spec).Includes(file.Path)
		if isLitter && !layers.IsBytecode(file.Path) { // Code is compiled only once.
			t.note(fmt.Sprintf("The sample reads wrote %s, and such a read waits for a commit. %s",
				file, suggestScratch(file.Container, path.Dir(file.Path))))
			break
		}
	}
	return err
}

// suggestScratch takes the directory of a file that may be of no value, as that container's `scratch` would list it.
func suggestScratch(sidecar, dir string) string {
	list := "`scratch`"
	if sidecar != "" {
		list = "the sidecar " + sidecar + "'s `scratch`"
	}
	if dir == "." || dir == "/" {
		return "If that file is a log or a cache, have the app write it in a directory of its own that " + list + " lists."
	}
	return fmt.Sprintf("If the directory %q holds only logs or caches, list it under %s.", dir, list)
}

// changesAtStart returns what a process that started at a version has changed so far, and a reader may not.
func (s *successor) changesAtStart(at *volume.View) ([]capture.Tampering, error) {
	changes, err := s.mount.Tamperings()
	return reader.WithoutRewrites(changes, s.view, at), err
}
