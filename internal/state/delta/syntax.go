package delta

import (
	"math/bits"
	"slices"
)

// A delta is its coded part, behind its length, and then the literal bytes. The coded part names the window's blocks,
// and then gives instructions until they are full. It is never empty, so a zero in front marks the [Prefix] format.

// The codes are fixed, because a delta is too short to learn much from. They are part of the format.
// journal/cheaper-deltas.md says where they come from.
var (
	literalsCode = newPrefixCode("2234456667877888469868999999999999999")
	// The second of these is for a form that follows literals.
	formCodes    = [2]*prefixCode{newPrefixCode("5255843333675668"), newPrefixCode("1357545563787877")}
	lengthCode   = newPrefixCode("3764995555555555344445667899999999998")
	nudgeCode    = newPrefixCode("9666788788888887444343444556665666779")
	distanceCode = newPrefixCode("9679999999888999655554443333457899999")
	blockCode    = newPrefixCode("1556667777777788555555556778778889999")
	offsetCode   = newPrefixCode("1798867779999999775454436999999999999")
	bendCode     = newPrefixCode("4133667788888766667789999999999999999")
	countCode    = newPrefixCode("1528777788888877556899876789999999999")
)

const (
	rankBits        = 3
	recentDiagonals = 1 << rankBits
)

// recent is the diagonals of the last few copies, the latest first.
type recent [recentDiagonals]diagonal

func initialRecent() (r recent) {
	for i := range r {
		r[i] = diagonal{output, -1 - int64(i)}
	}
	return r
}

// replace drops the diagonal of some rank, and puts d first.
func (r *recent) replace(rank int, d diagonal) {
	copy(r[1:rank+1], r[:rank])
	r[0] = d
}

// A form says what follows an instruction's literals. Most are ways to name a copy's diagonal.
type form uint8

const (
	formLast         form = iota // the previous copy's
	formSecond                   // the one before that
	formThird                    // and before that
	formRecent                   // any recent one, by its rank
	formInserted                 // the previous copy's source goes on where it stopped
	formNearLast                 // the previous copy's, nudged
	formNearSecond               // the one before that, nudged
	formNear                     // any recent one, nudged
	formInPlace                  // the bytes that are being overwritten
	formOutput                   // a distance back in the window
	formFar                      // a block and an offset, in the file that was last named so
	formFarAligned               // a block of that file, at the same offset
	formOtherFile                // a file, a block and an offset
	formOtherAligned             // a file and a block
	formStep                     // a step, and then another form
	formSeries                   // no copy
)

// A name is a form, with the rank of the recent diagonal to which it refers.
type name struct {
	form form
	rank uint8
}

// The first values of a copy's length stand for these.
const (
	toRunEnd = iota
	toBlockEnd
	toSourceBlockEnd
	sameLength
	lengthBias = sameLength
)

// syntax codes one delta in the [Prefix] format. Like the coder's, its methods both write and read.
type syntax struct {
	bitCoder
	window     *Window
	recent     recent
	lastLength int
	runEnd     int    // of the run of blocks that holds the last copy
	far        uint64 // the last file to be named in full
}

// blockNames codes the names of the window's blocks, run by run, and reports whether they are valid.
func (s *syntax) blockNames() bool {
	w := s.window
	count := s.number(countCode, uint64(len(w.Blocks)))
	if count > MaxBlocks {
		return false
	}
	if s.reading {
		w.Blocks = slices.Grow(w.Blocks[:0], int(count))[:count]
	}
	var next Block // the least that may come
	for i := 0; i < len(w.Blocks); {
		b, more := w.Blocks[i], 0
		if !s.reading {
			more = w.runEnd(i*BlockSize)/BlockSize - i - 1
		}
		file := next.File + s.number(countCode, b.File-next.File)
		if file == output || file < next.File {
			return false
		} else if file != next.File {
			next = Block{File: file}
		}
		gap, others := s.number(blockCode, uint64(b.Number-next.Number)), s.number(countCode, uint64(more))
		fits := gap <= maxBlockNumber && others < uint64(len(w.Blocks)-i)
		next.Number += int64(gap)
		if !fits || next.Number+int64(others) > maxBlockNumber {
			return false
		}
		for range others + 1 {
			if s.reading {
				w.Blocks[i] = next
			}
			i, next.Number = i+1, next.Number+1
		}
	}
	return true
}

func (s *syntax) next(in *instruction, at int) (valid bool) {
	*in = instruction{}
	return s.instruction(in, name{}, at)
}

// instruction codes the instruction that starts at a position. If it is valid it
// makes progress, and its copy stays within one run of blocks.
func (s *syntax) instruction(in *instruction, n name, at int) (valid bool) {
	literals := s.number(literalsCode, uint64(in.literals))
	if room := uint64(len(s.window.Data) - at); literals >= room {
		in.literals = int(room)
		return literals == room
	}
	in.literals = int(literals)
	at += in.literals

	code, first := formCodes[one(literals > 0)], n.form
	if in.series {
		first = formSeries
	} else if in.step.stride != 0 {
		first = formStep
	}
	switch first = form(s.number(code, uint64(first))); first {
	case formSeries:
		return s.series(in, at)
	case formStep:
		in.step = s.step(in.step)
		n.form = form(s.number(code, uint64(n.form)))
		if n.form >= formStep {
			return false
		}
	default:
		n.form = first
	}
	s.diagonal(in, n, at)
	return s.copyLength(in, at)
}

// name returns the cheapest name for d at a position that follows some literals, and about how many bits it takes.
func (s *syntax) name(d diagonal, at, literals int) (_ name, cost int) {
	if d == s.recent[0] {
		return name{form: formLast}, 1
	}
	nearest := 1 << 16 // the width of the gap, and then the rank
	for i := range s.recent {
		r := &s.recent[i]
		gap := zigzag(d.shift-r.shift) | -one(r.file != d.file)
		nearest = min(nearest, bits.Len64(gap)<<rankBits|i)
	}
	gapBits, rank := nearest>>rankBits, uint8(nearest%recentDiagonals)
	switch {
	case gapBits == 0:
		return name{min(formLast+form(rank), formRecent), rank}, 3 + min(int(rank), 4)
	case d == s.window.inPlace(at):
		return name{form: formInPlace}, 3
	case d == s.recent[0].plus(-literals):
		return name{form: formInserted}, 4
	}
	far, farBits := formOutput, 5+bits.Len64(uint64(-d.shift))
	if d.file != output {
		far, farBits = formFar, 9+bits.Len64(uint64(d.shift+int64(at)))
		if d.file != s.far {
			far, farBits = formOtherFile, farBits+6
		}
		if d.shift%BlockSize == 0 {
			far, farBits = far+1, farBits-12
		}
	}
	if nearBits := 5 + 2*min(int(rank), 2) + gapBits; nearBits < farBits && gapBits < 64 {
		return name{min(formNearLast+form(rank), formNear), rank}, nearBits
	}
	return name{form: far}, farBits
}

func (s *syntax) diagonal(in *instruction, n name, at int) {
	d, dropped := in.from, recentDiagonals-1
	switch n.form {
	case formLast:
		in.from = s.recent[0]
		return
	case formSecond, formThird, formRecent:
		dropped = s.rank(n, formLast, formRecent)
		d = s.recent[dropped]
	case formInserted:
		d = s.recent[0].plus(-in.literals)
	case formNearLast, formNearSecond, formNear:
		r := s.recent[s.rank(n, formNearLast, formNear)]
		d = diagonal{r.file, r.shift + s.signed(nudgeCode, d.shift-r.shift)}
	case formInPlace:
		d = s.window.inPlace(at)
	case formOutput:
		d = diagonal{output, -int64(s.number(distanceCode, uint64(-d.shift)))}
	default:
		d = s.address(d, n.form, at)
	}
	s.recent.replace(dropped, d)
	in.from = d
}

// rank codes a name's rank, unless its form implies it, as do those from first up to general.
func (s *syntax) rank(n name, first, general form) int {
	if n.form == general {
		return int(s.plain(uint64(n.rank), rankBits))
	}
	return int(n.form - first)
}

func (s *syntax) address(d diagonal, f form, at int) diagonal {
	if f == formOtherFile || f == formOtherAligned {
		here := s.window.inPlace(at).file
		s.far = here + uint64(s.signed(countCode, int64(d.file-here)))
	}
	source := uint64(d.shift + int64(at))
	block, offset := s.number(blockCode, source/BlockSize), uint64(at%BlockSize)
	if f == formFar || f == formOtherFile {
		offset = s.number(offsetCode, source%BlockSize)
	}
	return diagonal{s.far, int64(block*BlockSize+offset) - int64(at)}
}

func (s *syntax) step(st step) step {
	return step{
		stride:    2 << s.plain(uint64(bits.TrailingZeros(uint(st.stride))-1), 2),
		amount:    int16(s.signed(nudgeCode, int64(st.amount))),
		bigEndian: s.flag(st.bigEndian),
	}
}

func (s *syntax) copyLength(in *instruction, at int) (valid bool) {
	if at >= s.runEnd {
		s.runEnd = s.window.runEnd(at)
	}
	usual := [...]int{
		toRunEnd:         s.runEnd - at,
		toBlockEnd:       BlockSize - at&(BlockSize-1),
		toSourceBlockEnd: BlockSize - int((in.from.shift+int64(at))&(BlockSize-1)),
		sameLength:       s.lastLength,
	}
	x := uint64(in.length + lengthBias)
	for i := len(usual) - 1; i >= 0 && !s.reading; i-- {
		if usual[i] == in.length {
			x = uint64(i)
		}
	}
	if x = s.number(lengthCode, x); x < uint64(len(usual)) {
		in.length = usual[x]
	} else {
		in.length = int(x - lengthBias)
	}
	s.lastLength = in.length
	return in.length > 0 && in.length <= usual[toRunEnd]
}

// series codes a series, and when reading puts it into the window at once. A field that is in line is given by how
// its slope differs from the last one's. A stray one is spelled out, and costs only itself.
func (s *syntax) series(in *instruction, at int) (valid bool) {
	const stray = 0
	order := step{bigEndian: s.flag(in.step.bigEndian)}
	fields := s.number(lengthCode, uint64(in.length/2))
	if fields == 0 || fields > uint64(len(s.window.Data)-at)/2 {
		return false
	}
	in.series, in.length = true, 2*int(fields)
	var line line
	var slope int16
	for data := s.window.Data[at : at+in.length]; len(data) > 0; data = data[2:] {
		x, bend := order.field(data), uint64(stray)
		if line.holds(x) {
			bend = 1 + zigzag(int64(x-line.last-slope))
		}
		if bend = s.number(bendCode, bend); bend == stray {
			x = int16(s.plain(uint64(x), 16))
		} else {
			slope += int16(unzigzag(bend - 1))
			x = line.last + slope
		}
		line.add(x)
		if s.reading {
			order.setField(data, x)
		}
	}
	return true
}
