package image

// A cached page is charged to whoever read it first, and a tenant is to pay for what it
// uses. So the node must have no page of an image in the cache while a tenant runs that image.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/portable"
)

// cacheState records whether an image has been left to its containers to cache.
type cacheState struct {
	// reading is held for reading while the node may be filling the cache.
	reading sync.RWMutex
	dropped atomic.Bool
}

// Uncache drops the image's files from the page cache, the first time that it is called.
func (img *Image) Uncache() error {
	if img.cache.dropped.Load() {
		return nil
	}
	img.cache.reading.Lock()
	defer img.cache.reading.Unlock()
	if img.cache.dropped.Load() {
		return nil
	}
	err := filepath.WalkDir(img.Root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(os.NewSyscallError("fadvise", portable.Uncache(int(file.Fd()), 0, 0)), file.Close())
	})
	img.cache.dropped.Store(err == nil)
	return err
}

// Reading must come before the node reads the image's files, and done after. If direct is true, it must bypass the cache.
func (img *Image) Reading() (direct bool, done func()) {
	img.cache.reading.RLock()
	return img.cache.dropped.Load(), img.cache.reading.RUnlock
}
