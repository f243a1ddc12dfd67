package capture

import (
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/driftwell/driftwell/internal/state/layers"
)

// An Effect is a net change that the app on a following mount has made to one file.
type Effect struct {
	// Path is relative to the mount. It is empty if the kernel has forgotten the file.
	Path string
	// IsNew says that the committed version has no such file, and IsLitter that its name is one that holds no data.
	IsNew, IsLitter bool
	// Sum stands for what the file has become.
	Sum uint64
}

// String names the file as its tenant knows it.
func (e Effect) String() string {
	if file, inLayer := layers.Locate(e.Path); inLayer {
		return fmt.Sprintf("%q", file)
	}
	return strconv.Quote(e.Path)
}

// Effects compares the files of a following mount with the committed version, by any means of change that
// [Mount.Tamperings] would find. Unlike that, it forgets a change that has been undone, and ignores times.
// It leaves out the files that any reader may change.
func (m *Mount) Effects() (effects []Effect, _ error) {
	if err := m.flushWatched(); err != nil {
		return nil, err
	}
	fs := m.fs
	changes, err := fs.view.PrivateChanges()
	for _, change := range changes {
		name := path.Join(fs.nodes.path(change.Inode), change.Name)
		effect := Effect{Path: name, IsNew: change.IsNew, Sum: change.Sum}
		isExcused := slices.Contains(fs.opts.Disposable, path.Base(name))
		if fs.isLayerNode(change.Inode) {
			file, isApps := layers.Locate(name)
			isExcused = isExcused || !isApps || layers.IsRuntimes(file.Path)
			effect.IsLitter = fs.opts.Litter.Includes(file.Path)
		}
		if !isExcused {
			effects = append(effects, effect)
		}
	}
	return effects, err
}
