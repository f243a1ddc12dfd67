package wal

import "slices"

// A purge rewrites every live record, so it goes one segment for each Reclaim, and
// is followed by a rest of this many times as long. Removals meanwhile share the next.
const purgeRestFactor = 10

// purge takes the records of removed logs off the disk. They may be a tenant's
// data, and on a quiet node nothing else would ever push them out. It is guarded
// by the WAL's lock.
type purge struct {
	wanted bool     // a log has been removed, the scrub has found damage, or one was asked for, since the last one began
	before position // the segments before this must go
	rest   int      // calls of Reclaim until another may begin
}

// PurgeEmptied has later calls of [WAL.Reclaim] take off the disk what remains of the entries of each empty log that is unwanted.
// It costs nothing once they are gone, so the owner can call it before every Reclaim, and need remember nothing through a failure.
func (w *WAL) PurgeEmptied(unwanted func(name string) bool) {
	var emptied []string
	w.mu.Lock()
	for name, l := range w.logs {
		if w.err == nil && l.entries.len() == 0 && l.entriesEnd > max(w.segments[0].start, w.purge.before) {
			emptied = append(emptied, name)
		}
	}
	w.mu.Unlock()
	if slices.ContainsFunc(emptied, unwanted) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.purge.wanted = true
	}
}

// Unpurged returns the names of the empty logs whose entries may still be on the disk.
func (w *WAL) Unpurged() (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, l := range w.logs {
		if w.err == nil && l.entries.len() == 0 && l.entriesEnd > w.segments[0].start {
			names = append(names, name)
		}
	}
	return names
}

// beginPurge ends the current segment, if a purge is wanted and may begin.
func (w *WAL) beginPurge() error {
	w.mu.Lock()
	p := &w.purge
	if w.segments[0].start < p.before {
		p.rest += purgeRestFactor
	} else {
		p.rest = max(p.rest-1, 0)
	}
	due := p.wanted && p.rest == 0
	w.mu.Unlock()
	if !due {
		return nil
	}
	if ok, err := w.hasRoom(); !ok {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return w.err
	}
	*p = purge{before: w.end(), rest: purgeRestFactor}
	w.endSegment = true
	w.openFrame()
	return w.sync()
}
