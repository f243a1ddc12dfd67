package wal

import (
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
}

// Open is like [Open]. now is a reading of any steady clock.
func (o *Opener) Open(now time.Duration, fs disk.FS, dir string, options Options) (*WAL, error) {
	options.patient = !o.failing || now-o.since < patienceSeconds*time.Second
	w, err := Open(fs, dir, options)
	// A disk that fails in other ways too has not lost a sector. It is away.
	if unreadable := errors.Is(err, ErrUnreadable); unreadable != o.failing {
		o.failing, o.since = unreadable, now
	}
	return w, err
}

// read returns an entry. If the disk fails, the error wraps [ErrUnreadable] at first, and later [ErrDamaged].
func (w *WAL) read(e extent) (Entry, error) {
	entry, err := e.read()
	failed := errors.Is(err, syscall.EIO)
	if !failed && !w.readFailed.Load() {
		return entry, err
	}
	w.readFailed.Store(true)
	w.mu.Lock()
	defer w.mu.Unlock()
	since, known := w.unreadable[e.at]
	switch {
	case !failed:
		delete(w.unreadable, e.at)
		return entry, err
	case !known:
		w.unreadable[e.at] = w.reclaims
	case w.reclaims-since >= patienceSeconds:
		return entry, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return entry, fmt.Errorf("%w: %w", ErrUnreadable, err)
}
