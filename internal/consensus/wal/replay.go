package wal

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// replay rebuilds the logs from what remains of the stream. It treats a stretch
// lost to damage as it does the front that Reclaim deleted, and asks only at the
// end whether a log needs anything that is missing.
type replay struct {
	logs     map[position]*history
	lastLoss position // the end of the latest stretch whose records are unknown
	removals bool     // some records of a removed log may remain
	keepsAll bool     // see [WAL.Remnants]
	// lastFrames are the last two that have records, in order. See [MemoFile].
	lastFrames [2]frameID
}

// span is the place of a frame in its segment.
type span struct{ start, end int }

// unwritten is what most of the last segment is like. A log that was set aside is searched again and again.
var unwritten [1 << 10]byte

// findFrames returns the frames in a segment whose headers are intact.
func findFrames(s *segment, content []byte) (frames []span) {
	for offset := 0; offset < len(content); {
		if bytes.HasPrefix(content[offset:], unwritten[:]) { // No header is all zeros.
			offset += len(unwritten) - frameHeaderBytes
			continue
		}
		length := frameLength(content[offset:], s.start+position(offset), s.salt)
		if length == 0 {
			offset++
			continue
		}
		end := offset + int(min(length, uint64(len(content)-offset)))
		frames = append(frames, span{offset, end})
		offset = end
	}
	return frames
}

// fullSegment replays a segment that was synced up to end.
func (r *replay) fullSegment(s *segment, content []byte, end position) {
	content = content[:min(position(len(content)), end-s.start)]
	r.frames(s, content, findFrames(s, content), end)
}

// lastSegment replays the segment whose final frame may be torn, and returns the
// last frame that counts. That is an empty span if there is none to rewrite.
func (r *replay) lastSegment(s *segment, content []byte) span {
	frames := findFrames(s, content)
	if len(frames) == 0 {
		return span{}
	}
	last := frames[len(frames)-1]
	if !isWhole(content[last.start:last.end], s.start+position(last.start), s.salt) {
		frames, last.end = frames[:len(frames)-1], last.start
	}
	r.frames(s, content, frames, s.start+position(last.end))
	return last
}

func isWhole(frame []byte, at position, salt uint32) bool {
	for offset := frameHeaderBytes; offset < len(frame); {
		r, state := parseRecord(frame[offset:], at+position(offset))
		if state != intact {
			return false
		}
		offset += int(r.size())
	}
	return frameLength(frame, at, salt) == uint64(len(frame))
}

// frames replays frames that ought to cover their segment up to end.
func (r *replay) frames(s *segment, content []byte, frames []span, end position) {
	next := s.start
	for _, f := range frames {
		r.skip(next, s.start+position(f.start))
		next = s.start + position(f.start+frameHeaderBytes)
		for {
			rec, state := parseRecord(content[next-s.start:f.end], next)
			if state == unreadable {
				break
			}
			r.record(rec, next, state)
			next += position(rec.size())
		}
	}
	r.skip(next, end)
	for _, f := range frames {
		if last := r.lastFrames[1]; f.end-f.start > frameHeaderBytes {
			r.lastFrames = [2]frameID{last, last.next(content[f.start:f.end], s.start+position(f.start), s.start)}
		}
	}
}

// skip notes a stretch that could not be read. One no longer than a frame's
// header cannot have held a record.
func (r *replay) skip(from, to position) {
	if to > from+frameHeaderBytes {
		r.lastLoss = max(r.lastLoss, to)
	}
}

// history is what the stream has said about one log.
type history struct {
	name         string
	summary      summary
	summaryAt    position // zero if none has been seen
	summaryBytes int64
	staleAt      position // if not zero, a newer summary may have been lost just before here
	last         id.Index
	newest       position
	entriesEnd   position
	events       []event // since the last gap in the log's records
	all          []event // the intact entries on either side of any gap, if the replay keeps them
}

type event struct {
	index  id.Index
	term   id.Term
	at     position
	size   uint32
	kind   kind
	usable bool // an entry whose data is intact
}

func (r *replay) record(rec record, at position, state condition) {
	if rec.kind == kindRemove {
		delete(r.logs, rec.log)
		r.removals = true
		return
	}
	h := r.logs[rec.log]
	if h == nil {
		h = new(history)
		r.logs[rec.log] = h
	}
	if rec.previous != h.newest { // what was lost may have replaced any entry
		h.events, h.staleAt = nil, at
	}
	h.newest = at
	if rec.kind != kindMoved {
		h.last = rec.Index
	}
	if rec.kind == kindSummary {
		name, s, err := decodeSummary(rec.Data)
		h.staleAt = at
		if err == nil && state == intact {
			h.name, h.summary, h.summaryAt, h.summaryBytes, h.staleAt = name, s, at, rec.size(), 0
		}
	} else {
		h.entriesEnd = at + position(rec.size())
	}
	usable := state == intact && rec.kind != kindSummary
	h.events = append(h.events, event{rec.Index, rec.Term, at, uint32(rec.size()), rec.kind, usable})
	if usable && r.keepsAll {
		h.all = append(h.all, h.events[len(h.events)-1])
	}
}

// newestByIndex sorts entries, and keeps the latest record of each. So a moved entry takes the place of its original.
func newestByIndex(entries []event) []event {
	slices.SortFunc(entries, func(a, b event) int { return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(b.at, a.at)) })
	return slices.CompactFunc(entries, func(a, b event) bool { return a.index == b.index })
}

// survivors returns the newest run of consecutive entries that nothing replaced.
// A lost summary may have been a Reset, so entries from before one do not count.
func (h *history) survivors() []event {
	limit := id.Index(math.MaxUint64)
	for i := len(h.events) - 1; i >= 0; i-- {
		e := &h.events[i]
		e.usable = e.usable && e.index < limit && e.index > h.summary.base && e.at >= h.staleAt
		switch e.kind {
		case kindEntry:
			limit = min(limit, e.index)
		case kindSummary:
			limit = min(limit, e.index+1)
		}
	}
	live := newestByIndex(slices.DeleteFunc(h.events, func(e event) bool { return !e.usable }))
	for i := len(live) - 1; i > 0; i-- {
		if live[i-1].index+1 != live[i].index {
			return live[i:]
		}
	}
	return live
}

// restore gives w its logs, and writes down which of them are newly damaged.
func (r *replay) restore(w *WAL) {
	w.purge.wanted = r.removals
	for _, key := range slices.Sorted(maps.Keys(r.logs)) {
		h := r.logs[key]
		if h.summaryAt == 0 || key == 0 {
			continue
		}
		if older := w.logs[h.name]; older != nil { // its removal was lost
			older.remove()
		}
		l := &Log{wal: w, name: h.name, key: key, newest: h.newest, entriesEnd: h.entriesEnd, summary: h.summary}
		l.summaryAt, l.summaryBytes = h.summaryAt, h.summaryBytes
		w.account(l.summaryAt, l.summaryBytes)
		w.logs[l.name] = l

		if r.keepsAll {
			w.remnants[l.name] = newestByIndex(slices.DeleteFunc(h.all, func(e event) bool { return e.index <= h.summary.base }))
		}
		entries := h.survivors()
		if len(entries) > 0 && entries[0].index != l.base+1 {
			l.base, l.baseTerm, entries = entries[0].index, entries[0].term, entries[1:]
		}
		for _, e := range entries {
			l.push(e.at, int64(e.size), e.term)
		}
		if h.staleAt != 0 || h.newest < r.lastLoss || l.base != h.summary.base || l.last() != h.last {
			l.damaged = true
			l.writeSummary()
		}
	}
}
