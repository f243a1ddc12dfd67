package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/driftwell/driftwell/internal/disk"
)

// A sector that cannot be read may come back, and may have the only copy of a write. So Open never
// changes a directory that has one. It goes on with a copy of what it could read, and keeps the
// directory, under a number, in one beside it.
const (
	asideSuffix = ".unread"
	copyName    = "copy"      // until it takes the place of the original
	discardName = "discarded" // while it is being removed

	// maxSetAside bounds what a failing disk collects. Beyond it, Open fails until one has gone.
	maxSetAside = 8
)

var errInspected = errors.New("a log that was set aside cannot be changed")

// SetAside returns the earlier versions of dir that could not be read in full.
func SetAside(fs disk.FS, dir string) (dirs []string, _ error) {
	names, err := fs.List(dir + asideSuffix)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if _, err := strconv.Atoi(name); err == nil {
			dirs = append(dirs, filepath.Join(dir+asideSuffix, name))
		}
	}
	return dirs, err
}

// Inspect opens a directory from [SetAside], only to read it. It takes sectors that still fail for damage: see [WAL.UnreadPages].
func Inspect(fs disk.FS, aside string) (*WAL, error) {
	return open(fs, aside, Options{}, (*WAL).inspect)
}

func (w *WAL) inspect() error {
	if err := w.openSegments(); err != nil {
		return err
	}
	w.remnants = map[string][]event{}
	found, err := w.scan(func(*segment) error { return nil })
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = errInspected
	if len(w.segments) > 0 {
		w.durable = w.segments[len(w.segments)-1].start + position(found.last.end)
		found.restore(w)
	}
	return nil
}

// UnreadPages returns how many pages could not be read as the WAL was opened. They may have records of any log, even of one that it does not name.
func (w *WAL) UnreadPages() int { return w.unreadPages }

// Remnants visits, by index, every entry of an inspected log that is intact and not known to have been compacted. Unlike
// the log's own they need not be consecutive, and a record that was lost may have replaced any of them.
func (w *WAL) Remnants(name string, visit func(Entry) error) error {
	for _, e := range w.remnants[name] {
		w.mu.Lock()
		extent := w.locate(e.at, int64(e.size))
		w.mu.Unlock()
		entry, err := extent.read()
		if err == nil {
			err = visit(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HoldsOthersThan reports whether the files have records of any log but those that are named, even of one that was removed.
func (w *WAL) HoldsOthersThan(names []string) bool {
	return w.purge.wanted || slices.ContainsFunc(w.Names(), func(name string) bool { return !slices.Contains(names, name) })
}

// Prune takes all but some logs off the disk, in a directory from [SetAside]. It fails, and drops nothing of those, while any sector does.
func Prune(fs disk.FS, aside string, keep []string) error {
	const segmentBytes = 1 << 20 // It will not grow.
	w, err := Open(fs, aside, Options{SegmentBytes: segmentBytes, patient: true})
	if err != nil {
		return err
	}
	for _, name := range w.Names() {
		if err == nil && !slices.Contains(keep, name) {
			err = w.Remove(name)
		}
	}
	for err == nil && (w.purge.wanted || w.segments[0].start < w.purge.before) {
		if err = w.Reclaim(); err == nil && w.purge.wanted {
			err = syscall.ENOSPC
		}
	}
	return errors.Join(err, w.Close())
}

// Discard removes a directory from [SetAside]. A crash leaves all of it there, or none.
func Discard(fs disk.FS, aside string) error {
	discarded := filepath.Join(filepath.Dir(aside), discardName)
	if err := fs.RemoveAll(discarded); err != nil {
		return err
	}
	if err := renameDurably(fs, aside, discarded); err != nil {
		return err
	}
	return fs.RemoveAll(discarded)
}

// setAside replaces the directory with a copy. It marks the damage there first, or else after a crash zeros could pass for the end.
func (w *WAL) setAside(found *findings) error {
	root := w.dir + asideSuffix
	copied := filepath.Join(root, copyName)
	if earlier, err := SetAside(w.fs, w.dir); err != nil {
		return err
	} else if len(earlier) >= maxSetAside {
		return fmt.Errorf("%w, and %s has %d others that could not: replace the disk, or remove some of those", ErrUnreadable, root, len(earlier))
	}
	if err := w.fs.MkdirAll(copied); err != nil {
		return err
	}
	for i, s := range w.segments {
		if err := w.copySegment(s, copied, found.tail, i+1 == len(w.segments)); err != nil {
			return errors.Join(err, w.fs.RemoveAll(copied))
		}
	}
	original := w.dir
	w.dir = copied
	err := w.resume(found)
	if err == nil && w.options.Mend != nil {
		err = errors.Join(w.options.Mend(w), w.Sync())
	}
	w.dir = original
	if err != nil {
		return errors.Join(err, w.fs.RemoveAll(copied))
	}
	if err := syncPath(w.fs, copied); err != nil {
		return err
	}
	taken, err := w.fs.List(root)
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(taken, strconv.Itoa(number)) {
		number++
	}
	if err := renameDurably(w.fs, w.dir, filepath.Join(root, strconv.Itoa(number))); err != nil {
		return err
	}
	return renameDurably(w.fs, copied, w.dir)
}

// copySegment gives a segment a new file in dir.
func (w *WAL) copySegment(s *segment, dir string, content []byte, isRead bool) (err error) {
	if !isRead {
		if content, _, err = readFile(s.file, nil); err != nil {
			return err
		}
	}
	f, err := w.fs.Create(filepath.Join(dir, s.name()))
	if err != nil {
		return err
	}
	_ = s.file.Close() // it has only been read
	s.file = f
	if _, err := f.WriteAt(content, 0); err != nil {
		return err
	}
	return f.Sync()
}

// finishSettingAside goes on from a crash. The copy is whole if the original has gone.
func (w *WAL) finishSettingAside() error {
	root := w.dir + asideSuffix
	if disk.LacksDir(w.fs, root) {
		return nil
	}
	copied := filepath.Join(root, copyName)
	_, err := w.fs.List(w.dir)
	if errors.Is(err, os.ErrNotExist) {
		if err = renameDurably(w.fs, copied, w.dir); errors.Is(err, os.ErrNotExist) {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(w.fs.RemoveAll(copied), w.fs.RemoveAll(filepath.Join(root, discardName)))
}

func renameDurably(fs disk.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	if err := fs.SyncDir(filepath.Dir(to)); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(from))
}
