// Package systemfile keeps a JSON value in a volume, under the root that the app never sees.
// It starts no goroutines.
package systemfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// File is a name under [volume.SystemInode]. A restore of a backup drops each but [DeployJobs].
type File struct {
	name string
	// maxBytes is checked before the file is read, since a tenant can edit a backup, and a hole costs it nothing.
	maxBytes int64
}

// All are declared here, so that [RemoveAll] can miss none. A restore refuses a file that it does not know.
var (
	Releases  = declare("releases", 128<<20)
	Jobs      = declare("jobs", 16<<20)
	Alarm     = declare("alarm", 64<<10) // which only a volume of 0.4.0 has
	Leftovers = declare("leftovers", 64<<10)
	Logout    = declare("logout", 64<<10) // which only a volume of 0.5.0 has
	SlowStart = declare("slow-start", 64<<10)

	// LeftWrites is only in a backup, which a program that does not know it therefore refuses.
	LeftWrites = declare("left-writes", 64)

	// DeployJobs says what has been done to the app's data, and so goes wherever that does.
	DeployJobs = declare("deploy-jobs", 1<<20)

	all []File
)

func declare(name string, maxBytes int64) File {
	all = append(all, File{name, maxBytes})
	return File{name, maxBytes}
}

func (f File) checkSize(bytes int64) error {
	if bytes > f.maxBytes {
		return fmt.Errorf("the file %s has %d bytes, and may have %d: %w", f.name, bytes, f.maxBytes, syscall.EFBIG)
	}
	return nil
}

// RemoveAll takes every File out of a view, except [DeployJobs] and those that are kept.
func RemoveAll(view *volume.View, kept ...File) (err error) {
	for _, f := range all {
		if err = errors.Join(err, unlink(view, f.draft())); f != DeployJobs && !slices.Contains(kept, f) {
			err = errors.Join(err, unlink(view, f.name))
		}
	}
	return err
}

// Name returns the one that it has in the hidden root.
func (f File) Name() string { return f.name }

// Stat fails with [syscall.ENOENT] if there is no such file.
func (f File) Stat(view *volume.View) (volume.Attr, error) {
	return view.Lookup(volume.SystemInode, f.name)
}

func (f File) draft() string { return f.name + ".draft" }

// Load reads the file into value. The error is [syscall.ENOENT] if there is no such file.
func (f File) Load(view *volume.View, value any) error {
	attr, err := f.Stat(view)
	if err == nil {
		err = f.checkSize(attr.Size)
	}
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
	if err == nil {
		err = f.checkSize(int64(len(data)))
	}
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
	return head.Rename(volume.SystemInode, f.draft(), volume.SystemInode, f.name, 0, 0)
}

// Remove takes every trace of the file out of a view.
func (f File) Remove(view *volume.View) error {
	return errors.Join(unlink(view, f.name), unlink(view, f.draft()))
}

func unlink(view *volume.View, name string) error {
	if err := view.Unlink(volume.SystemInode, name, 0); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}
