// Package systemfile keeps a JSON value in a volume, under the root that the app never sees.
// It starts no goroutines.
package systemfile

import (
	"encoding/json"
	"errors"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// File is a name under [volume.SystemInode].
type File string

func (f File) draft() string { return string(f) + ".draft" }

// Load reads the file into value. The error is [syscall.ENOENT] if there is no such file.
func (f File) Load(view *volume.View, value any) error {
	attr, err := view.Lookup(volume.SystemInode, string(f))
	if err != nil {
		return err
	}
	data := make([]byte, attr.Size)
	if _, err := view.ReadAt(attr.Inode, data, 0); err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// Store replaces the file by a rename, so a cut may be sealed at any moment. It must not run twice at once.
func (f File) Store(head *volume.View, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	// An earlier primary's last cut may have caught it writing.
	if err := unlink(head, f.draft()); err != nil {
		return err
	}
	draft, err := head.Create(volume.SystemInode, f.draft(), volume.NewFile{Mode: 0o600}, 0)
	if err != nil {
		return err
	}
	if _, err := head.WriteAt(draft.Inode, data, 0, 0); err != nil {
		return err
	}
	return head.Rename(volume.SystemInode, f.draft(), volume.SystemInode, string(f), 0, 0)
}

// Remove takes every trace of the file out of a view.
func (f File) Remove(view *volume.View) error {
	return errors.Join(unlink(view, string(f)), unlink(view, f.draft()))
}

func unlink(view *volume.View, name string) error {
	if err := view.Unlink(volume.SystemInode, name, 0); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}
