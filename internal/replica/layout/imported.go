package layout

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// layersDir is empty unless the volume may have layers, which a cluster allows only once it is fully upgraded.
func (t tree) layersDir() string {
	if !t.spec.Layered {
		return ""
	}
	return layers.Dir
}

// checkImported returns an error if a container would start without what an import's layers have for it.
func (t tree) checkImported() error {
	if !t.spec.Layered {
		return nil
	}
	return layers.Walk(t.view, layers.Dir, func(name string, attr volume.Attr) error {
		if !attr.IsDir() {
			return nil
		}
		file, _ := layers.Locate(path.Join(name, "any", layers.Upper))
		own := LayerOf(t.spec, t.image, file.Container)
		if _, err := layers.Find(t.view, own); own != "" && err == nil {
			return fs.SkipDir
		}
		switch found, err := t.entriesOfOthers(name, file.Container); {
		case err != nil:
			return err
		case len(found) == 0:
			return fs.SkipDir
		case own == "":
			return fmt.Errorf("no container of this spec would see the imported layers in %q, which have %s; "+
				"remove that directory to go on without them", path.Base(name), listed(found))
		default:
			return fmt.Errorf("the imported layers in %q, which have %s, were made on another image than %s; deploy that "+
				"image, or remove that directory to go on without them", path.Base(name), listed(found), path.Base(own))
		}
	})
}

// entriesOfOthers lists some of what the layers in a directory have, and a container that uses none of them would lack.
func (t tree) entriesOfOthers(dir, container string) ([]Entry, error) {
	s, err := newSearch(t.view, t.spec, t.image, container)
	if t.spec.Container(container).Name != container {
		s, err = newSearch(t.view, t.spec, t.image, "")
	}
	if err != nil {
		return nil, err
	}
	s.givenUp = s.next.mountPoints(t.spec.Container(container).RootScratch...)
	err = layers.Walk(t.view, dir, func(layer string, _ volume.Attr) error {
		s.from.layer = layer
		return cmp.Or(s.below("/"), fs.SkipDir)
	})
	return s.found, err
}

// checkUncovered returns an error if a state directory would be mounted over what its container has done in its layer.
// A deploy would move that, but only it knows what the release before saw there.
func (t tree) checkUncovered() error {
	var found []Entry
	for _, c := range t.spec.Containers() {
		if LayerOf(t.spec, t.image, c.Name) == "" {
			continue
		}
		s, err := newSearch(t.view, t.spec, t.image, c.Name)
		if err != nil {
			return err
		}
		mounts := s.from.mountPoints(c.Mounted()...)
		s.givenUp = nil
		for _, dir := range t.spec.Directories() {
			if dir.Sidecar == c.Name && HasDataIn(t.view, dir.InVolume) { // An earlier move may have left whiteouts there.
				s.covered = append(s.covered, s.from.mountPoints(dir.Path)...)
			}
		}
		if err := s.below(mounts...); err != nil {
			return err
		}
		found = append(found, s.found...)
	}
	if len(found) == 0 {
		return nil
	}
	return fmt.Errorf("`state` would be mounted over what the layers have: %s. Begin with the `state` that the service "+
		"had then, and deploy the new spec afterwards, which moves the files. With `deploy --force` they stay hidden",
		listed(found))
}
