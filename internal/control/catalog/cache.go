package catalog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync"
)

const (
	// wholeKey is saved once the cache has held all that etcd did.
	wholeKey = "whole"
	// partialFile is where a record is written before it takes its name.
	partialFile = "partial"
)

// cache keeps the mirror's records on disk. Each has a file of its own, with a
// checksum, so a change costs one small write and damage costs one record.
type cache struct {
	dir string
	// read returns the mirror's current record under a key.
	read func(key string) ([]byte, error)
	wake chan struct{}

	flushing sync.Mutex

	mu     sync.Mutex
	dirty  []string // keys, in the order in which they are to be saved
	queued map[string]bool
}

// load hands each sound record to put, and reports whether the cache is whole.
func (c *cache) load(put func(key string, value []byte) error) (whole bool, err error) {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return false, err
	}
	files, err := os.ReadDir(c.dir)
	if err != nil {
		return false, err
	}
	var damage []error
	for _, file := range files {
		if file.Name() == partialFile {
			continue
		}
		key, value, err := c.loadFile(file.Name())
		if err == nil && key == wholeKey {
			whole = true
		} else if err == nil {
			err = put(key, value)
		}
		if err != nil {
			damage = append(damage, fmt.Errorf("%s: %w", file.Name(), err))
		}
	}
	return whole && len(damage) == 0, errors.Join(damage...)
}

func (c *cache) loadFile(name string) (key string, value []byte, err error) {
	if key, err = url.PathUnescape(name); err != nil {
		return "", nil, err
	}
	data, err := os.ReadFile(filepath.Join(c.dir, name))
	if err != nil {
		return "", nil, err
	}
	_, value, _ = bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, seal(value)) {
		return "", nil, errors.New("wrong checksum")
	}
	return key, value, nil
}

func seal(value []byte) []byte { return fmt.Appendf(nil, "%x\n%s", sha256.Sum256(value), value) }

// touch notes that the record under key must be saved.
func (c *cache) touch(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.queued[key] {
		c.queued[key] = true
		c.dirty = append(c.dirty, key)
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// flush saves all that was touched. If it fails, the next flush writes it all
// again, to new files, so that nothing rests on a sync that failed.
func (c *cache) flush() error {
	c.flushing.Lock()
	defer c.flushing.Unlock()
	c.mu.Lock()
	keys := c.dirty
	c.dirty = nil
	clear(c.queued)
	c.mu.Unlock()
	if len(keys) == 0 {
		return nil
	}
	err := c.saveAll(keys)
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		var again []string
		for _, key := range keys {
			if !c.queued[key] {
				c.queued[key] = true
				again = append(again, key)
			}
		}
		c.dirty = append(again, c.dirty...)
	}
	return err
}

func (c *cache) saveAll(keys []string) error {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	for _, key := range keys {
		if err := c.save(key); err != nil {
			return err
		}
	}
	dir, err := os.Open(c.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (c *cache) save(key string) error {
	value, err := c.read(key)
	if err != nil {
		return err
	}
	partial := filepath.Join(c.dir, partialFile)
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(seal(value))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(partial))
	}
	return os.Rename(partial, filepath.Join(c.dir, url.PathEscape(key)))
}
