package delta

import (
	"cmp"
	"math/bits"
	"slices"
)

// A lead is a diagonal on which some of a block's anchors were found.
type lead struct {
	diagonal
	at    int // of one of the anchors
	votes int
}

// source returns the block in which the lead's anchor was found.
func (l lead) source() Block { return Block{l.file, (l.shift + int64(l.at)) / BlockSize} }

// near reports whether some of the glance from a position faces that same block.
func (l lead) near(at int) bool {
	past := l.shift + int64(at) - l.source().Number*BlockSize
	return past > -glanceStride && past < BlockSize
}

// newestVotes is the weight of the newest place of an anchor. Others have one.
const newestVotes = 4

// seenAnchors is a lossy table of the latest position of each anchor in a window.
type seenAnchors [1 << 12]struct {
	key uint32
	at  int32
}

// findLeads looks up each block's anchors, and ranks diagonals by how many agree.
func (e *encoder) findLeads(index *Index) {
	blocks := len(e.window.Blocks)
	for i := range blocks {
		e.sketches[i] = sketchOf(e.window.block(i))
	}
	seenMask := uint32(1)<<bits.Len(uint(blocks*len(e.seen)/MaxBlocks/2)) - 1
	clear(e.seen[:seenMask+1])
	e.allLeads = e.allLeads[:0]
	index.mu.RLock()
	defer index.mu.RUnlock()
	index.contents.prefetch(e.window.Blocks)
	for i := range blocks {
		index.prefetch(e.sketches[i][:])
	}
	for i := range blocks {
		e.unrelated[i] = index.contents.of(e.window.Blocks[i]).unrelated(e.sketches[i][:])
	}
	for i := range blocks {
		start := len(e.allLeads)
		for _, a := range e.sketches[i] {
			if a.key == 0 {
				break
			}
			at := i*BlockSize + int(a.offset)
			votes := newestVotes
			seen := &e.seen[a.key&seenMask]
			if seen.key == a.key {
				e.vote(start, at, diagonal{output, int64(seen.at) - int64(at)}, votes)
				votes = 1
			}
			for _, p := range index.find(a) {
				e.vote(start, at, diagonal{p.block().File, p.offset() - int64(at)}, votes)
				votes = 1
			}
			seen.key, seen.at = a.key, int32(at)
		}
		e.leads[i] = e.allLeads[start:]
		slices.SortStableFunc(e.leads[i], func(a, b lead) int { return cmp.Compare(b.votes, a.votes) })
	}
}

// expectSources tells the base of the blocks that the search is likely to read.
func (e *encoder) expectSources() {
	for _, leads := range e.leads[:len(e.window.Blocks)] {
		for _, l := range first(leads, leadsTried) {
			e.source.expect(l.source())
		}
	}
	e.source.announce()
}

// vote counts for a diagonal among the leads from start on, which are those of one block.
func (e *encoder) vote(start, at int, d diagonal, votes int) {
	for i := start; i < len(e.allLeads); i++ {
		if l := &e.allLeads[i]; l.diagonal == d {
			l.votes += votes
			return
		}
	}
	e.allLeads = append(e.allLeads, lead{d, at, votes})
}

// chooseLeads lists the diagonals to try in block i, the likeliest first.
func (e *encoder) chooseLeads(i int) {
	e.search.leads = e.search.leads[:0]
	if e.copiedWhole(i) {
		e.addLead(e.leads[i][0])
	}
	// Dense edits can leave no anchor standing, so old bytes give way only to another source.
	if !e.unrelated[i] || len(e.leads[i]) == 0 {
		e.addLead(lead{diagonal: e.window.inPlace(i * BlockSize), at: i * BlockSize})
	}
	for _, l := range first(e.leads[i], leadsTried) {
		if l.votes < newestVotes && e.leads[i][0].votes >= 2*newestVotes {
			break
		}
		e.addLead(l)
		// A page's header stays put when the contents that were found have shifted.
		aligned := (l.shift + BlockSize/2) &^ (BlockSize - 1)
		if l.file == e.window.Blocks[i].File && max(aligned-l.shift, l.shift-aligned) < BlockSize/8 {
			l.shift = aligned
			e.addLead(l)
		}
	}
	// A page that straddles two blocks may have left its anchors in the next.
	if e.window.follows(i + 1) {
		for _, l := range first(e.leads[i+1], nextLeadsTried) {
			e.addLead(l)
		}
	}
	e.addLead(lead{diagonal: diagonal{output, -1}}) // a run of one byte
}

// copiedWhole reports whether block i seems to come straight from another file, as
// when a log is applied. Its old bytes resemble it too, but need not then be read.
func (e *encoder) copiedWhole(i int) bool {
	const votes = newestVotes * indexedAnchors / 2
	return len(e.leads[i]) > 0 && e.leads[i][0].votes >= votes && e.leads[i][0].file != e.window.Blocks[i].File
}

func first[T any](s []T, n int) []T { return s[:min(len(s), n)] }

func (e *encoder) addLead(l lead) {
	if !slices.ContainsFunc(e.search.leads, func(o lead) bool { return o.diagonal == l.diagonal }) {
		e.search.leads = append(e.search.leads, l)
	}
}
