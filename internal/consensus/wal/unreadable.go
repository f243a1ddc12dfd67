package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
)

// patienceSeconds is for how long a sector must fail before what it holds is given up. It may be the only copy.
const patienceSeconds = 20

// Opener opens one directory's WAL, again and again. It fails with [ErrUnreadable] while
// reads that fail may yet succeed, and only then takes those sectors for damage. The zero value is ready for use.
type Opener struct {
	failing bool
	since   time.Duration
	last    *WAL
}

// Open is like [Open]. now is a reading of any steady clock.
func (o *Opener) Open(now time.Duration, fs disk.FS, dir string, options Options) (*WAL, error) {
	options.patient = !o.failing || now-o.since < patienceSeconds*time.Second
	if o.last != nil && o.last.lostPatience.Load() {
		options.patient = false
	}
	w, err := Open(fs, dir, options)
	o.last = w
	// A disk that fails in other ways too has not lost a sector. It is away.
	if unreadable := errors.Is(err, ErrUnreadable); unreadable != o.failing {
		o.failing, o.since = unreadable, now
	}
	return w, err
}

// read returns an entry. If the disk fails, the error wraps [ErrUnreadable] at first, and later [ErrDamaged] if only that sector does.
// The WAL then fails, so that nothing drops the entry before Open has set its file aside.
func (w *WAL) read(e extent) (Entry, error) {
	entry, err := e.read()
	failed := errors.Is(err, syscall.EIO)
	if !failed && !w.readFailed.Load() {
		return entry, err
	}
	w.readFailed.Store(true)
	away := failed && w.probe() != nil
	w.mu.Lock()
	defer w.mu.Unlock()
	since, known := w.unreadable[e.at]
	switch {
	case !failed:
		delete(w.unreadable, e.at)
		return entry, err
	case away:
		clear(w.unreadable)
	case !known:
		w.unreadable[e.at] = w.reclaims
	case w.reclaims-since >= patienceSeconds:
		for w.writing != nil && w.err == nil {
			w.flushed.Wait()
		}
		if w.err == nil {
			w.fail(err)
			w.lostPatience.Store(true)
		}
		return entry, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return entry, fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// probe returns nil if the disk can read what it has just written. Otherwise a failed read
// says nothing of its sector, however long that lasts: the disk is away, or fails at random.
func (w *WAL) probe() error {
	const pages, pageBytes = 16, 4 << 10
	w.probing.Lock()
	defer w.probing.Unlock()
	f, err := w.fs.Create(w.path(probeName))
	if err != nil {
		return err
	}
	content := make([]byte, pages*pageBytes)
	_, _ = rand.Read(content) // A disk need not store zeros.
	if _, err = f.WriteAt(content, 0); err == nil {
		err = f.Sync()
	}
	for at := int64(0); at < pages*pageBytes && err == nil; at += pageBytes {
		f.Uncache(0, pages*pageBytes)
		_, err = f.ReadAt(content[:pageBytes], at)
	}
	return errors.Join(err, f.Close(), w.fs.Remove(w.path(probeName)))
}
