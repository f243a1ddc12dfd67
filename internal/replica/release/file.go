package release

import (
	"encoding/json"
	"errors"
	"fmt"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// fileName is the book's, under [volume.SystemInode].
	fileName  = "releases"
	draftName = fileName + ".draft"
)

// Edition returns a number that differs between any two committed books of a
// volume. It costs one lookup in memory.
func Edition(view *volume.View) (volume.Inode, error) {
	attr, err := view.Lookup(volume.SystemInode, fileName)
	if err != nil {
		return 0, fmt.Errorf("find the book of releases: %w", err)
	}
	return attr.Inode, nil
}

// Load reads the book in a view.
func Load(view *volume.View) (book Book, err error) {
	attr, err := view.Lookup(volume.SystemInode, fileName)
	data := make([]byte, attr.Size)
	if err == nil {
		_, err = view.ReadAt(attr.Inode, data, 0)
	}
	if err == nil {
		err = json.Unmarshal(data, &book)
	}
	if err != nil {
		return nil, fmt.Errorf("read the book of releases: %w", err)
	}
	return book, nil
}

// Store replaces the book in a view by a rename, so a cut may be sealed at any
// moment. It must not run twice at once.
func (b Book) Store(head *volume.View) error {
	data, err := json.Marshal(b)
	if err == nil {
		err = replace(head, data)
	}
	if err != nil {
		return fmt.Errorf("write the book of releases: %w", err)
	}
	return nil
}

func replace(head *volume.View, data []byte) error {
	// An earlier primary's last cut may have caught it writing.
	if err := unlink(head, draftName); err != nil {
		return err
	}
	draft, err := head.Create(volume.SystemInode, draftName, volume.NewFile{Mode: 0o600}, 0)
	if err != nil {
		return err
	}
	if _, err := head.WriteAt(draft.Inode, data, 0, 0); err != nil {
		return err
	}
	return head.Rename(volume.SystemInode, draftName, volume.SystemInode, fileName, 0, 0)
}

// Remove takes every trace of the book out of a view.
func Remove(view *volume.View) error {
	return errors.Join(unlink(view, fileName), unlink(view, draftName))
}

func unlink(view *volume.View, name string) error {
	if err := view.Unlink(volume.SystemInode, name, 0); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// Edit replaces the book in a view with what change makes of it.
func Edit(head *volume.View, change func(Book) (Book, error)) error {
	book, err := Load(head)
	if err == nil {
		book, err = change(book)
	}
	if err != nil {
		return err
	}
	return book.Store(head)
}
