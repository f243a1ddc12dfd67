package delta

import (
	"math/bits"
	"slices"
)

// arithmeticSyntax codes one delta in the [Arithmetic] format. Like the coder's, its methods both write and read.
type arithmeticSyntax struct {
	coder
	window *Window
	recent recent
	last   instruction
	way    way    // of naming the last diagonal
	runEnd int    // of the run of blocks that holds the last copy
	far    uint64 // the last file to be named in full
	odds
}

// odds is all that a syntax learns as it goes.
type odds struct {
	blocks, fileGap, firstBlock, blockGap number
	newFile, adjacent                     flag

	literals                      [2]number
	wayAfter                      [4][ways]flag
	rank                          [2][recentDiagonals]flag
	nudge, distance               number
	file, block, offset           number
	sameFile, aligned             flag
	isSeries, inLine              flag
	fields, difference, wild      number
	stepped, bigEndian            flag
	stride, amount                number
	toEnd, toBlockEnd, sameLength [ways]flag
	length                        [2]number
}

const ways = 8 // a power of two, for choose

// way is how a diagonal is named.
type way int

const (
	wayLast    way = iota // the previous copy's
	wayRecent             // an earlier copy's
	wayNear               // a recent one, nudged
	wayInPlace            // the bytes that are being overwritten
	wayOutput             // a distance back in the window
	wayFar                // a full address
)

func newArithmeticSyntax(c coder, w *Window) *arithmeticSyntax {
	return &arithmeticSyntax{coder: c, window: w, recent: initialRecent()}
}

// blockNames codes the names of the window's blocks, and reports whether they are valid.
func (s *arithmeticSyntax) blockNames() bool {
	w := s.window
	count := s.blocks.code(&s.coder, uint64(len(w.Blocks)))
	if count > MaxBlocks {
		return false
	}
	if s.reading {
		w.Blocks = slices.Grow(w.Blocks[:0], int(count))[:count]
	}
	var last Block
	for i, b := range w.Blocks {
		switch {
		case i == 0 || s.newFile.code(&s.coder, b.File != last.File):
			b.File = last.File + 1 + s.fileGap.code(&s.coder, b.File-last.File-1)
			b.Number = int64(s.firstBlock.code(&s.coder, uint64(b.Number)))
		case s.adjacent.code(&s.coder, b.Number == last.Number+1):
			b = Block{last.File, last.Number + 1}
		default:
			b = Block{last.File, last.Number + 2 + int64(s.blockGap.code(&s.coder, uint64(b.Number-last.Number-2)))}
		}
		ascends := b.File > last.File || b.File == last.File && i > 0 && b.Number > last.Number
		if !ascends || uint64(b.Number) > maxBlockNumber {
			return false
		}
		if last = b; s.reading {
			w.Blocks[i] = b
		}
	}
	return true
}

// instruction codes the instruction that starts at a position. If it is valid it
// makes progress, and its copy stays within one run of blocks.
func (s *arithmeticSyntax) instruction(in instruction, at int) (_ instruction, valid bool) {
	literals := s.literals[one(s.last.literals == 0)].code(&s.coder, uint64(in.literals))
	if room := uint64(len(s.window.Data) - at); literals >= room {
		return instruction{literals: int(room)}, literals == room
	}
	in.literals = int(literals)
	at += in.literals
	in.series = s.isSeries.code(&s.coder, in.series)
	if in.series {
		return s.series(in, at)
	}
	in.from = s.diagonal(in.from, at, in.literals > 0)
	in.step = s.step(in.step)
	if at >= s.runEnd {
		s.runEnd = s.window.runEnd(at)
	}
	room := s.runEnd - at
	in.length = s.copyLength(in.length, at, room)
	s.last = in
	return in, in.length > 0 && in.length <= room && in.step.stride >= 0 && in.step.stride != 1
}

// name returns the cheapest way to name d at a position, and about how many bits it takes.
func (s *arithmeticSyntax) name(d diagonal, at int) (w way, rank, cost int) {
	switch rank = slices.Index(s.recent[:], d); {
	case rank == 0:
		return wayLast, 0, 1
	case d == s.window.inPlace(at):
		return wayInPlace, 0, 3
	case rank > 0:
		return wayRecent, rank, 5
	case d.file == output:
		w, cost = wayOutput, 6+bits.Len64(uint64(-d.shift))
	default:
		w, cost = wayFar, 10+bits.Len64(uint64(d.shift+int64(at)))
	}
	for i, r := range s.recent {
		gap := d.shift - r.shift
		if near := 7 + min(i, 2) + bits.Len64(uint64(max(gap, -gap))); r.file == d.file && near < cost {
			w, rank, cost = wayNear, i, near
		}
	}
	return w, rank, cost
}

func (s *arithmeticSyntax) diagonal(d diagonal, at int, afterLiterals bool) diagonal {
	var w way
	var rank int
	if !s.reading {
		w, rank, _ = s.name(d, at)
	}
	s.way = way(choose(&s.coder, s.wayAfter[one(afterLiterals)+2*one(at%BlockSize == 0)][:], int(w)))
	switch s.way {
	case wayLast:
		d = s.recent[0]
	case wayRecent:
		d = s.recent[choose(&s.coder, s.rank[0][:], rank)]
	case wayNear:
		r := s.recent[choose(&s.coder, s.rank[1][:], rank)]
		d = diagonal{r.file, r.shift + s.nudge.signed(&s.coder, d.shift-r.shift)}
	case wayInPlace:
		d = s.window.inPlace(at)
	case wayOutput:
		d = diagonal{output, -int64(s.distance.code(&s.coder, uint64(-d.shift)))}
	default:
		d = s.address(d, at)
	}
	if rank = slices.Index(s.recent[:], d); rank < 0 {
		rank = recentDiagonals - 1
	}
	s.recent.replace(rank, d)
	return d
}

func (s *arithmeticSyntax) address(d diagonal, at int) diagonal {
	if !s.sameFile.code(&s.coder, d.file == s.far) {
		here := s.window.inPlace(at).file
		s.far = here + uint64(s.file.signed(&s.coder, int64(d.file-here)))
	}
	source := uint64(d.shift + int64(at))
	block, offset := s.block.code(&s.coder, source/BlockSize), uint64(at%BlockSize)
	if !s.aligned.code(&s.coder, source%BlockSize == offset) {
		offset = s.offset.code(&s.coder, source%BlockSize)
	}
	return diagonal{s.far, int64(block*BlockSize+offset) - int64(at)}
}

func (s *arithmeticSyntax) step(st step) step {
	if !s.stepped.code(&s.coder, st.stride != 0) {
		return step{}
	}
	return step{
		stride:    int(min(s.stride.code(&s.coder, uint64(st.stride)), BlockSize)),
		amount:    int16(s.amount.signed(&s.coder, int64(st.amount))),
		bigEndian: s.bigEndian.code(&s.coder, st.bigEndian),
	}
}

func (s *arithmeticSyntax) copyLength(length, at, room int) int {
	switch {
	case s.toEnd[s.way].code(&s.coder, length == room):
		return room
	case room > BlockSize && s.toBlockEnd[s.way].code(&s.coder, length == BlockSize-at%BlockSize):
		return BlockSize - at%BlockSize
	case s.sameLength[s.way].code(&s.coder, length == s.last.length):
		return s.last.length
	}
	return int(s.length[one(s.way == wayOutput)].code(&s.coder, uint64(length)))
}

// series codes a series, and when reading puts it into the window at once. Each
// field is compared with the last that was in line, so a stray one costs only itself.
func (s *arithmeticSyntax) series(in instruction, at int) (_ instruction, valid bool) {
	order := step{bigEndian: s.bigEndian.code(&s.coder, in.step.bigEndian)}
	fields := s.fields.code(&s.coder, uint64(in.length/2))
	if fields == 0 || fields > uint64(len(s.window.Data)-at)/2 {
		return in, false
	}
	in.length = 2 * int(fields)
	var line line
	for data := s.window.Data[at : at+in.length]; len(data) > 0; data = data[2:] {
		x := order.field(data)
		if s.inLine.code(&s.coder, line.holds(x)) {
			x = line.last + int16(s.difference.signed(&s.coder, int64(x-line.last)))
		} else {
			x = int16(s.wild.code(&s.coder, uint64(uint16(x))))
		}
		line.add(x)
		if s.reading {
			order.setField(data, x)
		}
	}
	return in, true
}

func (s *arithmeticSyntax) next(in *instruction, at int) (valid bool) {
	*in, valid = s.instruction(instruction{}, at)
	return valid
}
