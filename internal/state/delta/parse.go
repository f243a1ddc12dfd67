package delta

import "math/bits"

// These were tuned on traces of SQLite and bbolt; see journal/deltas.md.
const (
	longMatch = 32 // bytes of match that end the search for a better one
	copyBytes = 3  // what a typical copy costs
	copyBits  = 14 // what a copy costs besides its length and its diagonal

	leadsTried     = 2 // of the block's own
	nextLeadsTried = 3 // of the following block's
	neighbours     = 4 // blocks on each side whose sources a costly block searches

	maxEditBytes  = 16 // the longest edit in place that findResume looks past
	tinyEditBytes = 4  // an edit so short that no copy could pay for it
	stuckBytes    = 96 // literals in a row after which any source may be read

	// As a block's delta grows past these, more sources are searched for fragments.
	ownFragmentsBytes   = 64
	otherFragmentsBytes = 128

	// A block whose delta has passed the search's patience, and is not this many
	// times smaller than what it covers, is only skimmed. So are the next ones,
	// sooner, until a long match turns up.
	worthwhileRatio = 4
	fullPatience    = 600
	shortPatience   = 32
	skimStride      = 128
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
	resume     span   // where the last copy's diagonal next agrees, if that is soon
	best       match
}

type span struct{ start, end int }

// A match is a copy that could be emitted, and the bits that it would save.
type match struct {
	instruction
	at   int
	gain int
}

// parseBlock emits copies from a position until it has left block i, and returns where it stopped.
func (e *encoder) parseBlock(i, at int) int {
	s, blockEnd := &e.search, (i+1)*BlockSize
	if !e.window.follows(i) {
		s.start, s.end, s.resume = i*BlockSize, e.window.runEnd(i*BlockSize), span{}
	}
	if at >= blockEnd {
		return at
	}
	e.beginBlock(i)
	for at < blockEnd {
		if s.spent > s.patience && at-i*BlockSize < worthwhileRatio*s.spent {
			at = e.skim(at, blockEnd)
		} else if e.findMatch(at); s.best.gain > 0 {
			at, s.spent = e.take(), s.spent+copyBytes
		} else {
			if at+8 <= s.end {
				e.fragments.add(e.window.Data[at:], s.region, at%BlockSize)
			}
			at, s.spent = at+1, s.spent+1
		}
	}
	return at
}

// take emits the best match, and returns where it ends.
func (e *encoder) take() int {
	if e.search.best.length > skimStride {
		e.search.patience = fullPatience
	}
	e.emit(e.search.best.at, e.search.best.instruction)
	e.findResume(e.done)
	return e.done
}

// skim crosses bytes that resemble nothing, and looks only now and then for a long
// match. Whatever pattern they have, a general compressor will find faster.
func (e *encoder) skim(at, end int) int {
	s := &e.search
	for s.patience = shortPatience; at < end; at += skimStride {
		s.best = match{}
		e.tryCached(e.syntax.recent[0], at, false)
		for _, l := range s.leads {
			e.tryCached(l.diagonal, at, l.near(at))
		}
		if s.best.length > skimStride {
			s.spent = 0
			return e.take()
		}
	}
	return end
}

func (e *encoder) beginBlock(i int) {
	s := &e.search
	s.block, s.spent, s.reach = i, 0, 0
	s.region, _ = e.fragments.region(Block{output, int64(i)})
	e.chooseLeads(i)
}

// findResume looks for the end of an edit in place, after a copy that ended at a position.
func (e *encoder) findResume(at int) {
	s, d := &e.search, e.syntax.recent[0]
	s.resume = span{}
	if !e.source.has(d, at) {
		return
	}
	facing, data := e.source.facing(d, at), e.window.Data[at:s.end]
	for gap := 0; gap <= maxEditBytes && gap+8 <= min(len(facing), len(data)); gap++ {
		if load(facing[gap:]) == load(data[gap:]) {
			s.resume = span{at + gap, at + gap + e.source.match(d, at+gap, s.end)}
			return
		}
	}
}

// findMatch leaves in e.search.best the most gainful copy that covers a position.
func (e *encoder) findMatch(at int) {
	s, literals := &e.search, at-e.done
	if gap := s.resume.start - at; gap >= 0 && gap <= tinyEditBytes && s.resume.end-at > 2*longMatch {
		s.best = match{instruction{from: e.syntax.recent[0], length: s.resume.end - s.resume.start}, s.resume.start, 1}
		return
	}
	s.best = match{}
	e.tryDiagonals(at, literals)
	if s.best.length >= longMatch || at+8 > s.end {
		return
	}
	e.widen()
	if d, found := e.fragments.find(e.window.Data[at:], at); found {
		e.try(d, at)
	}
	if literals <= 2 && s.best.length < elementMatch { // just past at most one new field
		e.tryArrays(at)
	}
	if literals%64 == 15 && s.best.length < longMatch {
		e.trySeries(at - 6) // at both alignments, clear of what began the literals
		e.trySeries(at - 7)
	}
}

// tryDiagonals tries the recent diagonals and the leads. Reading a block costs more
// than all else here, so guesses wait until the search is stuck, and end at a long match.
func (e *encoder) tryDiagonals(at, literals int) {
	stuck := literals >= stuckBytes
	e.tryCached(e.syntax.recent[0], at, stuck)
	if e.search.best.length >= longMatch || literals > 2 && literals%8 != 0 { // a match that is found late is extended backwards
		return
	}
	for _, d := range e.syntax.recent[1:4] {
		e.tryCached(d, at, false)
	}
	for i, l := range e.search.leads {
		likeliest := i <= 1 && at%BlockSize == 0
		e.tryCached(l.diagonal, at, e.search.best.length < longMatch && (stuck || likeliest || l.near(at)))
	}
}

// tryCached is try, unless that takes a read which is not allowed.
func (e *encoder) tryCached(d diagonal, at int, mayRead bool) {
	if mayRead || e.source.has(d, at) {
		e.try(d, at)
	}
}

// try considers the longest copy on a diagonal that covers a position.
func (e *encoder) try(d diagonal, at int) {
	if b := e.source.facing(d, at); len(b) == 0 || b[0] != e.window.Data[at] {
		return
	}
	back := e.source.matchBack(d, max(e.done, e.search.start), at)
	e.consider(at-back, instruction{from: d, length: back + e.source.match(d, at, e.search.end)}, 0)
}

// consider keeps a copy if it is the best so far.
func (e *encoder) consider(at int, in instruction, extraBits int) {
	s, saved := &e.search, in.length
	if at < s.resume.start && at+in.length < s.resume.end {
		saved = min(saved, s.resume.start-at) // the rest would come for nothing
	}
	gain := 8*saved - copyBits - bits.Len(uint(in.length)) - extraBits
	if gain <= s.best.gain {
		return
	}
	_, _, nameBits := e.syntax.name(in.from, at)
	if gain -= nameBits; gain > s.best.gain {
		s.best = match{in, at, gain}
	}
}
