package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// wholeKey is saved once the cache has held all that etcd did. A sealed etcd does not count.
	wholeKey    = "whole"
	recordsFile = "records"
	// partialFile is where that is written anew before it takes its name.
	partialFile = "partial"
	// minStaleLines is the fewest that are worth writing the file anew for.
	minStaleLines = 256
)

// cache keeps the mirror's records on disk, as lines that are added to one file.
// Each has a checksum, so any number of changes cost one sync and damage costs one record.
type cache struct {
	dir string
	// read returns the mirror's current record under a key, which holds no newline.
	read func(key string) ([]byte, error)
	wake chan struct{}

	flushing sync.Mutex
	keys     map[string]bool // all that the file is to hold
	// lines is how many the file has, or zero if its end cannot be trusted.
	lines int

	mu sync.Mutex
	// dirty holds the keys to save. They are saved in order, which puts nodes before services and wholeKey last.
	dirty map[string]bool
}

// load hands each sound record to put, and reports whether the cache is whole.
func (c *cache) load(put func(key string, value []byte) error) (whole bool, err error) {
	c.keys = map[string]bool{}
	data, err := os.ReadFile(filepath.Join(c.dir, recordsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// What follows the last newline was cut short by a crash, and so was never saved.
	latest := map[string][]byte{}
	var damage error
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		key, value, err := unseal(line)
		latest[key] = value
		if err != nil {
			delete(latest, key) // a mirror must not go back to an earlier line
			damage = cmp.Or(damage, fmt.Errorf("%.80q: %w", key, err))
		}
	}
	keys := slices.Sorted(maps.Keys(latest))
	for i, err := range putAll(keys, func(key string) error { return put(key, latest[key]) }) {
		if err != nil {
			damage = cmp.Or(damage, fmt.Errorf("%.80q: %w", keys[i], err))
		} else {
			c.keys[keys[i]] = true
		}
	}
	if damage != nil {
		delete(c.keys, wholeKey)
	}
	return c.keys[wholeKey], damage
}

// putAll returns each key's error. It goes in order, but shares out the services of a large cluster among the
// processors, since a node does nothing else until it has them.
func putAll(keys []string, put func(key string) error) []error {
	const leastShared = 256
	errs := make([]error, len(keys))
	var sharing errgroup.Group
	sharing.SetLimit(runtime.GOMAXPROCS(0))
	for i, key := range keys {
		if len(keys) >= leastShared && strings.HasPrefix(key, serviceKind) {
			sharing.Go(func() error { errs[i] = put(key); return nil })
			continue
		}
		_ = sharing.Wait() // They return no error.
		if key != wholeKey {
			errs[i] = put(key)
		}
	}
	_ = sharing.Wait()
	return errs
}

func seal(key string, value []byte) []byte {
	record := fmt.Appendf(nil, "%s %s", url.PathEscape(key), value)
	return fmt.Appendf(nil, "%.8x %s\n", sha256.Sum256(record), record)
}

// unseal returns the key of a damaged line too, for what it is worth.
func unseal(line []byte) (key string, value []byte, err error) {
	_, record, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	name, value, _ := bytes.Cut(record, []byte(" "))
	if key, err = url.PathUnescape(string(name)); err == nil && !bytes.Equal(line, seal(key, value)) {
		err = errors.New("wrong checksum")
	}
	return key, value, err
}

// touch notes that the record under key must be saved.
func (c *cache) touch(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dirty[key] = true
	notify.Wake(c.wake)
}

// flush saves all that was touched. If it fails, the next flush writes it all
// again, to a new file, so that nothing rests on a sync that failed.
func (c *cache) flush() error {
	c.flushing.Lock()
	defer c.flushing.Unlock()
	c.mu.Lock()
	touched := c.dirty
	c.dirty = map[string]bool{}
	c.mu.Unlock()
	if len(touched) == 0 {
		return nil
	}
	maps.Copy(c.keys, touched)
	var err error
	if c.lines == 0 || c.lines > 2*len(c.keys)+minStaleLines {
		c.lines, err = len(c.keys), c.rewrite()
	} else {
		c.lines, err = c.lines+len(touched), c.write(recordsFile, os.O_APPEND, touched)
	}
	if err != nil {
		c.lines = 0
		c.mu.Lock()
		defer c.mu.Unlock()
		maps.Copy(c.dirty, touched)
	}
	return err
}

func (c *cache) rewrite() error {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	partial := filepath.Join(c.dir, partialFile)
	if err := c.write(partialFile, os.O_CREATE|os.O_TRUNC, c.keys); err != nil {
		_ = os.Truncate(partial, 0) // only to give its space back
		return err
	}
	if err := os.Rename(partial, filepath.Join(c.dir, recordsFile)); err != nil {
		return err
	}
	return disk.OS{}.SyncDir(c.dir)
}

func (c *cache) write(name string, flag int, keys map[string]bool) error {
	var lines []byte
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		value, err := c.read(key)
		if err != nil {
			return err
		}
		lines = append(lines, seal(key, value)...)
	}
	file, err := os.OpenFile(filepath.Join(c.dir, name), os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}
