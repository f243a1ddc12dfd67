package wal

import (
	"errors"
	"io"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// scrubEvery is how many calls of Reclaim there are to each segment that is scrubbed.
const scrubEvery = 60

// scrub now and then reads a segment from the disk, and has all that is needed written anew if it is damaged. Owners read only
// their entries, and perhaps from the cache. But at the next Open a bad summary costs its log, and any bad header all that are idle.
func (w *WAL) scrub() {
	w.mu.Lock()
	due := w.reclaims%scrubEvery == 0 && w.err == nil
	i := max(0, slices.IndexFunc(w.segments, func(s *segment) bool { return s.start >= w.scrubNext && s.start < w.durable }))
	s, end := w.segments[i], w.durable
	if i+1 < len(w.segments) {
		end = min(end, w.segments[i+1].start)
	}
	w.mu.Unlock()
	if !due || end <= s.start {
		return
	}
	w.scrubNext = s.start + 1
	// An entry that is damaged is left for its owner to find, since reclaiming would drop all before it.
	if !isSound(s, int(end-s.start)) && w.entriesAreSound() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.purge.wanted = true
	}
}

// isSound reports whether a segment begins with so many bytes of whole frames.
func isSound(s *segment, bytes int) bool {
	const pageBytes = 4 << 10
	content := make([]byte, (bytes+pageBytes-1)&^(pageBytes-1))
	if n, err := s.file.ReadDiskAt(content, 0); n < bytes || err != nil && !errors.Is(err, io.EOF) {
		return false
	}
	next := 0
	for _, f := range findFrames(s, content[:bytes]) {
		if f.start != next || !isWhole(content[f.start:f.end], s.start+position(f.start), s.salt) {
			return false
		}
		next = f.end
	}
	return next == bytes
}

// entriesAreSound reports whether every entry can still be read, if only from the cache. It needs w.reclaiming.
func (w *WAL) entriesAreSound() bool {
	for _, name := range w.Names() {
		w.mu.Lock()
		l, end := w.logs[name], w.durable
		w.mu.Unlock()
		for next, more := id.Index(0), l != nil; more; {
			var old []placed
			old, next, more = l.placedBefore(end, next)
			for _, p := range old {
				w.mu.Lock()
				e := w.locate(p.at, p.size)
				w.mu.Unlock()
				if _, err := e.read(); err != nil {
					return false
				}
			}
		}
	}
	return true
}
