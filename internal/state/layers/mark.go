package layers

import (
	"errors"
	"io/fs"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// markName is that of a whiteout in [Dir]. Releases before 0.5.0 would take that directory for the app's own, and start
// the app without its files. But they refuse any backup or archive that has a whiteout, and name it as they do.
const markName = ".needs-driftwell-0.5.0"

// Mark must follow the making of [Dir], before any cut.
func Mark(view *volume.View, dir volume.Inode, now int64) error {
	_, err := view.Create(dir, markName, volume.NewFile{Mode: volume.WhiteoutMode}, now)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
