package wal

// A purge rewrites every live record, so it goes one segment for each Reclaim, and
// is followed by a rest of this many times as long. Removals meanwhile share the next.
const purgeRestFactor = 10

// purge takes the records of removed logs off the disk. They may be a tenant's
// data, and on a quiet node nothing else would ever push them out. It is guarded
// by the WAL's lock.
type purge struct {
	wanted bool     // a log has been removed, or the scrub has found damage, since the last one began
	before position // the segments before this must go
	rest   int      // calls of Reclaim until another may begin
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
