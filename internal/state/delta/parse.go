package delta

import "math/bits"

// These were chosen on recordings of several stores; see journal/cheaper-deltas.md.
const (
	longMatch = 32 // bytes of match that end the search for a better one
	copyBytes = 3  // what a typical copy costs
	copyBits  = 24 // what a copy costs besides its length and its diagonal, with something for its time

	leadsTried     = 2 // of the block's own
	nextLeadsTried = 3 // of the following block's
	neighbours     = 2 // blocks on each side whose sources a costly block searches

	tinyEditBytes = 4  // an edit so short that no copy could pay for it
	stuckBytes    = 56 // literals in a row after which any source may be read

	recordBytes = 48 // a shorter copy in a costly block is taken for part of a record, and no array is looked for

	// As a block's delta grows past these, more sources are searched for fragments.
	ownFragmentsBytes   = 64
	otherFragmentsBytes = 128

	// A block whose delta has passed the search's patience, and is not this many
	// times smaller than what it covers, is only skimmed. Patience shrinks with
	// each block, and at once after skimming, until a long match turns up.
	worthwhileRatio = 4
	fullPatience    = 2400
	shortPatience   = 32
	skimStride      = 128
)

// A glance compares the next few bytes with a diagonal all at once, and so finds where a copy could begin among them
// with no branch for each byte. Glances overlap, so that each run of four bytes lies within one.
const (
	glanceBytes  = 32
	glanceStride = glanceBytes - 4
)

// search is the state of the greedy parse within one block.
type search struct {
	block      int
	start, end int    // of the run of blocks, which no copy may leave
	leads      []lead // worth trying anywhere in the block
	region     uint32 // the block's own, in the table of fragments
	spent      int    // bytes of delta that the block has cost so far, roughly
	patience   int    // how much may be spent on a poor return before skimming
	reach      int    // how many times the table of fragments has been widened

	at    int               // where the glance begins
	ours  [glanceBytes]byte // the window from there on
	inRun uint32            // a bit for each of those that lies before the end
	best  match
}

// A match is a copy that could be emitted, and the bits that it would save. The zero value is none.
type match struct {
	instruction
	name name
	at   int
	gain int
}

func (m *match) end() int { return m.at + m.length }

// parseBlock emits copies from a position until it has left block i, and returns where it stopped.
func (e *encoder) parseBlock(i, at int) int {
	s, blockEnd := &e.search, (i+1)*BlockSize
	if !e.window.follows(i) {
		s.start, s.end = i*BlockSize, e.window.runEnd(i*BlockSize)
	}
	if at >= blockEnd {
		return at
	}
	s.block, s.spent, s.reach = i, 0, 0
	s.patience = max(s.patience*2/3, shortPatience)
	s.region = e.fragments.addRegion(Block{output, int64(i)})
	e.chooseLeads(i)
	for at < blockEnd {
		if s.spent > s.patience && at-i*BlockSize < worthwhileRatio*s.spent {
			at = e.skim(at, blockEnd)
		} else {
			e.findMatch(at)
			if s.best.gain > 0 {
				s.spent += s.best.at - at + copyBytes
				at = e.take()
			} else {
				at, s.spent = min(at+glanceStride, blockEnd), s.spent+glanceStride
			}
		}
	}
	return at
}

// take emits the best match, and returns where it ends.
func (e *encoder) take() int {
	if e.search.best.length > skimStride {
		e.search.patience = fullPatience
	}
	e.emit(&e.search.best)
	return e.done
}

// skim crosses bytes that resemble nothing, and looks only now and then for a long
// match. Whatever pattern they have, a general compressor will find faster.
func (e *encoder) skim(at, end int) int {
	s := &e.search
	for s.patience = shortPatience; at < end; at += skimStride {
		e.beginGlance(at)
		for _, l := range s.leads {
			e.glanceAlongLead(l, false)
		}
		if s.best.length > skimStride {
			s.spent = 0
			return e.take()
		}
	}
	return end
}

// beginGlance forgets the best match, and tries the last copy's diagonal.
func (e *encoder) beginGlance(at int) {
	s := &e.search
	s.at, s.best = at, match{}
	s.inRun = uint32(uint64(1)<<copy(s.ours[:], e.window.Data[at:s.end]) - 1)
	e.glanceAlong(e.syntax.recent[0])
}

// settled reports whether the best match is long, and so close that nothing could come before it.
func (s *search) settled() bool { return s.best.length >= longMatch && s.best.at-s.at <= tinyEditBytes }

// findMatch leaves in e.search.best the copy to make next, if one begins within a glance of a position.
// It goes from the cheapest guesses to the dearest, and reading a block costs more than all else.
func (e *encoder) findMatch(at int) {
	s, stuck := &e.search, at-e.done >= stuckBytes
	if stuck {
		e.source.facing(e.syntax.recent[0], at)
	}
	// Where a block begins, the last diagonal may agree only by chance.
	e.beginGlance(at)
	if s.settled() && at != s.start {
		return
	}
	for i, l := range s.leads {
		likeliest := i <= 1 && at%BlockSize == 0
		e.glanceAlongLead(l, stuck || likeliest)
		if s.settled() {
			return
		}
	}
	e.glanceAlong(e.syntax.recent[1])
	amongNewRecords := e.syntax.lastLength < recordBytes && s.spent >= ownFragmentsBytes
	if at == e.done && s.best.length < longMatch && !amongNewRecords {
		e.tryArrays(at)
	}
	if s.settled() {
		return
	}
	e.tryFragments()
	if middle := at + glanceBytes/4; s.best.gain == 0 || s.best.at > middle+glanceBytes/4 {
		e.trySeries(middle)
	}
}

// glanceAlongLead is glanceAlong, but may read the lead's own block, or with anywhere set, any that it passes.
func (e *encoder) glanceAlongLead(l lead, anywhere bool) {
	s := &e.search
	read := len(e.source.cached)
	switch {
	case s.best.length >= longMatch && s.at != s.start:
	case anywhere:
		e.source.facing(l.diagonal, s.at)
	case l.file != output && l.near(s.at):
		e.source.block(l.source())
	}
	if l.diagonal != e.syntax.recent[0] || len(e.source.cached) != read {
		e.glanceAlong(l.diagonal)
	}
}

// glanceAlong considers the first worthwhile copy on a diagonal that begins within the glance.
// It reads no block to find one.
func (e *encoder) glanceAlong(d diagonal) {
	s := &e.search
	var same uint32
	if theirs := e.source.atHand(d, s.at); len(theirs) >= glanceBytes {
		same = agreement(&s.ours, (*[glanceBytes]byte)(theirs))
	} else if n := BlockSize - int((d.shift+int64(s.at))&(BlockSize-1)); n < glanceBytes || len(theirs) > 0 {
		same = e.agreementAcross(d, theirs, min(n, glanceBytes))
	}
	same &= s.inRun
	runs := same & (same >> 1) & (same >> 2)
	if d != e.syntax.recent[0] {
		runs &= same >> 3
	}
	for runs != 0 {
		start := bits.TrailingZeros32(runs)
		end := start + bits.TrailingZeros32(^(same >> start))
		if e.try(d, s.at+start, end-start, start == 0, end == glanceBytes) {
			return
		}
		runs = runs >> end << end
	}
}

// agreementAcross is agreement for a glance of which the first n bytes face one block, and the rest the next.
func (e *encoder) agreementAcross(d diagonal, first []byte, n int) uint32 {
	var theirs [glanceBytes]byte
	known := uint64(1)<<copy(theirs[:], first) - 1
	if at := e.search.at + n; at < e.search.end {
		known |= (1<<copy(theirs[n:], e.source.atHand(d, at)) - 1) << n
	}
	return agreement(&e.search.ours, &theirs) & uint32(known)
}

// try considers a copy of some bytes that agree, and of any more that do before or after them.
// It reports whether that copy would save anything.
func (e *encoder) try(d diagonal, at, length int, before, after bool) bool {
	s := &e.search
	if d == s.best.from && at >= s.best.at && at < s.best.end() {
		return true
	}
	atSourceEdge := (d.shift+int64(at+length))%BlockSize == 0
	if (after || atSourceEdge) && at+length < s.end && e.source.worthReading(d, at+length) {
		length += e.source.match(d, at+length, s.end)
	}
	if start := max(e.done, s.start); at > start && length > 0 && (before || (d.shift+int64(at))%BlockSize == 0) {
		back := e.source.matchBack(d, start, at)
		at, length = at-back, length+back
	}
	return e.consider(&match{instruction: instruction{from: d, length: length}, at: at})
}

// consider works out a copy's name and gain, and reports whether it would save anything.
func (e *encoder) consider(m *match) bool {
	var nameBits int
	m.name, nameBits = e.syntax.name(m.from, m.at, m.at-e.done)
	m.gain = 8*m.length - copyBits - bits.Len(uint(m.length)) - nameBits
	if m.step.stride != 0 {
		m.gain -= stepBits
	}
	if m.gain > 0 {
		e.keepBetter(m)
	}
	return m.gain > 0
}

// keepBetter keeps the earlier of two matches if it pays for itself before the later one begins, since that can then
// follow it. Otherwise it keeps the one that saves more.
func (e *encoder) keepBetter(m *match) {
	best := &e.search.best
	earlier, later := best, m
	if m.at < best.at {
		earlier, later = m, best
	}
	switch overlapBits := 8 * max(0, earlier.end()-later.at); {
	case best.gain == 0:
		*best = *m
	case earlier.gain > overlapBits:
		*best = *earlier
	case m.gain > best.gain:
		*best = *m
	}
}
