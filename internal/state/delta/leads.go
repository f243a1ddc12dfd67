package delta

import (
	"cmp"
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

// near reports whether a position faces that same block.
func (l lead) near(at int) bool { return (l.shift+int64(at))/BlockSize == l.source().Number }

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
	var places [maxPlaces]entry
	clear(e.seen[:])
	index.mu.RLock()
	defer index.mu.RUnlock()
	for i := range blocks {
		index.prefetch(e.sketches[i][:])
		e.unrelated[i] = index.contents.of(e.window.Blocks[i]).unrelated(&e.sketches[i])
	}
	for i := range blocks {
		for _, a := range e.sketches[i] {
			if a.key == 0 {
				break
			}
			at := i*BlockSize + int(a.offset)
			votes := newestVotes
			seen := &e.seen[a.key%uint32(len(e.seen))]
			if seen.key == a.key {
				e.vote(at, diagonal{output, int64(seen.at) - int64(at)}, votes)
				votes = 1
			}
			for _, p := range index.find(places[:0], a) {
				e.vote(at, diagonal{p.block().File, p.offset() - int64(at)}, votes)
				votes = 1
			}
			seen.key, seen.at = a.key, int32(at)
		}
		slices.SortStableFunc(e.leads[i], func(a, b lead) int { return cmp.Compare(b.votes, a.votes) })
	}
}

func (e *encoder) vote(at int, d diagonal, votes int) {
	leads := &e.leads[at/BlockSize]
	if i := slices.IndexFunc(*leads, func(l lead) bool { return l.diagonal == d }); i >= 0 {
		(*leads)[i].votes += votes
	} else {
		*leads = append(*leads, lead{d, at, votes})
	}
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
