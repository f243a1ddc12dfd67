package disk

import (
	"errors"
	"io"
	"math"
	"path/filepath"
)

// ReadWhole returns all of a small file.
func ReadWhole(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	return data, errors.Join(err, file.Close())
}

// WriteWhole replaces a small file, atomically and durably. It must not run twice at once for one path.
func WriteWhole(fs FS, path string, data []byte) error {
	draft := path + ".draft"
	if err := fs.RemoveAll(draft); err != nil {
		return err
	}
	file, err := fs.Create(draft)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, path); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(path))
}
