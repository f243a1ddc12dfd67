package release

import (
	"encoding/json"
	"errors"
	"fmt"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// fileName is the history's, under [volume.SystemInode].
	fileName = "releases"
	tempName = fileName + ".draft"
)

// Revision returns a number that differs between any two committed histories of a
// volume. It costs one lookup in memory.
func Revision(view *volume.View) (volume.Inode, error) {
	attr, err := view.Lookup(volume.SystemInode, fileName)
	if err != nil {
		return 0, fmt.Errorf("find the release history: %w", err)
	}
	return attr.Inode, nil
}

// Load reads the history in a view.
func Load(view *volume.View) (history History, err error) {
	attr, err := view.Lookup(volume.SystemInode, fileName)
	data := make([]byte, attr.Size)
	if err == nil {
		_, err = view.ReadAt(attr.Inode, data, 0)
	}
	if err == nil {
		err = json.Unmarshal(data, &history)
	}
	if err != nil {
		return nil, fmt.Errorf("read the release history: %w", err)
	}
	history.withdrawUnaskedReaders()
	return history, nil
}

// Store replaces the history in a view by a rename, so a cut may be sealed at any
// moment. It must not run twice at once.
func (b History) Store(head *volume.View) error {
	data, err := json.Marshal(b)
	if err == nil {
		err = replace(head, data)
	}
	if err != nil {
		return fmt.Errorf("write the release history: %w", err)
	}
	return nil
}

func replace(head *volume.View, data []byte) error {
	// An earlier primary's last cut may have caught it writing.
	if err := unlink(head, tempName); err != nil {
		return err
	}
	temp, err := head.Create(volume.SystemInode, tempName, volume.NewFile{Mode: 0o600}, 0)
	if err != nil {
		return err
	}
	if _, err := head.WriteAt(temp.Inode, data, 0, 0); err != nil {
		return err
	}
	return head.Rename(volume.SystemInode, tempName, volume.SystemInode, fileName, 0, 0)
}

// Remove takes every trace of the history out of a view.
func Remove(view *volume.View) error {
	return errors.Join(unlink(view, fileName), unlink(view, tempName))
}

func unlink(view *volume.View, name string) error {
	if err := view.Unlink(volume.SystemInode, name, 0); !errors.Is(err, syscall.ENOENT) {
		return err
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
