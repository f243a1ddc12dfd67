package layout

import (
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

// checkImported returns an error if a container would start without any of the layers that an import has for it.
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
		if own == "" {
			return fmt.Errorf("no container of this spec would see the imported layers in %q; "+
				"remove that directory to go on without them", path.Base(name))
		}
		if _, err := layers.Find(t.view, own); err != nil {
			return fmt.Errorf("the imported layers in %q were made on another image than %s; deploy that image, "+
				"or remove that directory to go on without them", path.Base(name), path.Base(own))
		}
		return fs.SkipDir
	})
}
