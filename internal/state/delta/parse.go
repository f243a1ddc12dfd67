package delta

import (
	"math/bits"
	"slices"
)

var K = [16]int{3, 16, 200, 14, 64, 4, 32, 0, 0, 0}

const (
	longMatch = 32 // is taken without looking for a better one
)

// search is the state of the greedy parse within one block.
type search struct {
	block      int
	start, end int        // of the run of blocks, which no copy may leave
	diagonals  []diagonal // worth trying anywhere in the block
	region     uint32     // the block's own, in the table of fragments
	spent      int        // bytes of delta that the block has cost so far, roughly
	reach      int        // how many times the table of fragments has been widened
	best       match
}

// A match is a copy that could be emitted, and the bits that it would save.
type match struct {
	instruction
	at   int
	gain int
}

// parseBlock emits copies from a position until it has left block i, and returns where it stopped.
func (e *encoder) parseBlock(i, at int) int {
	blockEnd := (i + 1) * BlockSize
	if !e.window.follows(i) {
		e.search.start, e.search.end = i*BlockSize, e.window.runEnd(i*BlockSize)
		at = e.search.start
	}
	if at >= blockEnd {
		return at
	}
	e.beginBlock(i)
	s := &e.search
	for misses := 0; at < blockEnd; {
		e.findMatch(at)
		if s.best.gain > 0 {
			e.emit(s.best.at, s.best.instruction)
			at = e.done
			s.spent += 3
			if misses = 0; s.best.length < longMatch && s.spent > K[9]+1500 {
				break
			}
			continue
		}
		if at+8 <= s.end {
			e.fragments.add(e.window.Data[at:], s.region, at%BlockSize)
		}
		// Stride ever faster through bytes that match nothing. A match that is
		// found late is extended backwards.
		skip := 1 + misses/K[4]*(misses/K[4]+1)
		at, s.spent, misses = at+skip, s.spent+skip, misses+1
	}
	return max(blockEnd, e.done)
}

func (e *encoder) beginBlock(i int) {
	s := &e.search
	s.block, s.spent, s.reach = i, 0, 0
	s.region, _ = e.fragments.region(Block{output, int64(i)})
	s.diagonals = append(s.diagonals[:0], e.window.inPlace(i*BlockSize), diagonal{output, -1})
	add := func(d diagonal) {
		if !slices.Contains(s.diagonals, d) {
			s.diagonals = append(s.diagonals, d)
		}
	}
	for _, l := range e.leads[i] {
		add(l.diagonal)
		// A page's header stays put when the contents that were found have shifted.
		if aligned := (l.shift + BlockSize/2) &^ (BlockSize - 1); l.file == e.window.Blocks[i].File && max(aligned-l.shift, l.shift-aligned) < BlockSize/8 {
			add(diagonal{l.file, aligned})
		}
	}
	// A page that straddles two blocks may have left its anchors in the other.
	for _, j := range [...]int{i - 1, i + 1} {
		if e.window.follows(max(i, j)) {
			for _, l := range e.leads[j] {
				add(l.diagonal)
			}
		}
	}
}

// findMatch leaves in e.search.best the most gainful copy that covers a position.
func (e *encoder) findMatch(at int) {
	s, run := &e.search, at-e.done
	s.best = match{}
	e.try(e.syntax.recent[0], at)
	if run < K[5] || run%4 == 0 || run > K[4] {
		for _, d := range e.syntax.recent[1:4] {
			e.try(d, at)
		}
		for _, d := range s.diagonals {
			e.try(d, at)
		}
	}
	if s.best.length >= longMatch || at+8 > s.end {
		return
	}
	if run < 4 {
		e.tryArrays(at)
	}
	e.widen()
	if d, found := e.fragments.find(e.window.Data[at:], at); found {
		e.try(d, at)
	}
}

func (e *encoder) try(d diagonal, at int) {
	if b := e.source.facing(d, at); len(b) == 0 || b[0] != e.window.Data[at] {
		return
	}
	back := e.source.matchBack(d, max(e.done, e.search.start), at)
	e.consider(at-back, instruction{from: d, length: back + e.source.match(d, at, e.search.end)}, 0)
}

// consider keeps a copy if it is the best so far.
func (e *encoder) consider(at int, in instruction, extraBits int) {
	gain := 8*in.length - K[3] - bits.Len(uint(in.length)) - extraBits
	if gain <= e.search.best.gain {
		return
	}
	_, _, nameBits := e.syntax.name(in.from, at)
	if gain -= nameBits; gain > e.search.best.gain {
		e.search.best = match{in, at, gain}
	}
}

// widen adds more sources to the table of fragments as a block proves costly:
// first its own, then its neighbours', from which a page split takes records.
func (e *encoder) widen() {
	s := &e.search
	switch {
	case s.reach == 0 && s.spent > K[1]:
		e.addSources(s.block, 2)
	case s.reach == 1 && s.spent > K[2]:
		for j := max(0, s.block-4); j < min(len(e.window.Blocks), s.block+5); j++ {
			if len(e.leads[j]) > 0 {
				e.addSources(j, maxLeads)
			}
		}
	default:
		return
	}
	s.reach++
}

// addSources adds the blocks that face block i on its best leads, or else in place.
func (e *encoder) addSources(i, count int) {
	leads := e.leads[i][:min(len(e.leads[i]), count)]
	if len(leads) == 0 {
		leads = []lead{{diagonal: e.window.inPlace(i * BlockSize)}}
	}
	for _, l := range slices.Backward(leads) {
		for _, at := range [...]int{i * BlockSize, (i+1)*BlockSize - 1} {
			offset := l.shift + int64(at)
			b := Block{l.file, offset / BlockSize}
			if offset < 0 || b.File == output && b.Number > int64(e.search.block) {
				continue
			}
			if b.File == output {
				b.Number += MaxBlocks
			}
			e.addBlock(b)
		}
	}
}

func (e *encoder) addBlock(b Block) {
	if b.File == output {
		b.Number -= MaxBlocks
		e.fragments.regions = append(e.fragments.regions[:min(len(e.fragments.regions), maxRegions-1)], b)
		data := e.window.block(int(b.Number))
		if int(b.Number) == e.search.block {
			data = data[:max(0, e.done-e.search.block*BlockSize)]
		}
		e.fragments.addBlock(data, uint32(len(e.fragments.regions)-1))
	} else if region, fresh := e.fragments.region(b); fresh {
		e.fragments.addBlock(e.source.block(b), region)
	}
}
