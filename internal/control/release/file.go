package release

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

var file = systemfile.Releases

// Revision returns a number that differs between any two committed histories of a
// volume. It costs one lookup in memory.
func Revision(view *volume.View) (volume.Inode, error) {
	attr, err := file.Stat(view)
	if err != nil {
		return 0, fmt.Errorf("find the release history: %w", err)
	}
	return attr.Inode, nil
}

// Load reads the history in a view.
func Load(view *volume.View) (history History, err error) {
	if err := file.Load(view, &history); err != nil {
		return nil, fmt.Errorf("read the release history: %w", err)
	}
	history.withdrawUnaskedReaders()
	return history, nil
}

// Store replaces the history in a view by a rename, so a cut may be sealed at any
// moment. It must not run twice at once.
func (b History) Store(head *volume.View) error {
	if err := file.Store(head, b); err != nil {
		return fmt.Errorf("write the release history: %w", err)
	}
	return nil
}

// Edit replaces the history in a view with what change makes of it.
func Edit(head *volume.View, change func(History) (History, error)) error {
	history, err := Load(head)
	if err == nil {
		history, err = change(history)
	}
	if err != nil {
		return err
	}
	return history.Store(head)
}
