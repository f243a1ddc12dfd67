// Package disk is the narrow view of a filesystem on which the log and the
// volume are written, so that the same code runs on a real disk and on one that
// a simulation can crash.
//
// Nothing is durable until it is synced: a file's bytes and size by
// [File.Sync], a name by [FS.SyncDir] on its directory. A failed sync must never
// be retried, because the kernel may already have dropped the dirty pages.
package disk

import (
	"errors"
	"io"
	"os"
)

// FS is a tree of files. Its errors match those of package os under errors.Is.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// Create opens a file for reading and writing, making it if it is absent.
	// It keeps the contents of one that exists.
	Create(path string) (File, error)
	Rename(from, to string) error
	Remove(path string) error
	RemoveAll(path string) error
	MkdirAll(path string) error
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// Free returns how many more bytes the disk that holds dir can take.
	Free(dir string) (int64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadOnceAt is ReadAt, but leaves in the cache only what was there.
	ReadOnceAt(p []byte, offset int64) (int, error)
	// ReadDiskAt is ReadOnceAt, but reads the disk even if the cache has the range, and leaves that as it is. The range must be of whole pages.
	ReadDiskAt(p []byte, offset int64) (int, error)
	// Uncache advises that a range need not be kept in memory. A length of zero reaches to the end.
	Uncache(offset, length int64)
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate reserves space for a range and extends the file to cover it.
	Allocate(offset, length int64) error
	// Punch makes a range read as zeros and gives its space back.
	Punch(offset, length int64) error
	Sync() error
}

// HasDir reports whether there is known to be a directory at path.
func HasDir(fs FS, path string) bool {
	_, err := fs.List(path)
	return err == nil
}

// LacksDir reports whether there is known to be no directory at path. If the disk fails, neither this nor [HasDir] is true.
func LacksDir(fs FS, path string) bool {
	_, err := fs.List(path)
	return errors.Is(err, os.ErrNotExist)
}
