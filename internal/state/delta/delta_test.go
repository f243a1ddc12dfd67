package delta_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/testkit"
)

const blockSize = delta.BlockSize

var formats = []delta.Format{delta.Prefix, delta.Arithmetic}

// state is some files in memory, and their index.
type state struct {
	files  map[uint64][]byte
	origin int64 // the number of each file's first block
	index  *delta.Index
	source delta.Source
	format delta.Format
}

func newState() *state {
	s := &state{files: map[uint64][]byte{}}
	s.index = delta.NewIndex(func(file uint64) int64 { return s.origin + int64(len(s.files[file])/blockSize) })
	return s
}

func (s *state) read(b delta.Block, p []byte) error {
	clear(p)
	if file, n := s.files[b.File], b.Number-s.origin; n >= 0 && n < int64(len(file)/blockSize) {
		copy(p, file[n*blockSize:])
	}
	return nil
}

// edit is some bytes to be written, at any alignment.
type edit struct {
	file   uint64
	offset int
	data   []byte
}

// window returns the blocks that some edits touch.
func (s *state) window(edits ...edit) *delta.Window {
	blocks := map[delta.Block][]byte{}
	var w delta.Window
	for _, e := range edits {
		for done := 0; done < len(e.data); {
			at := e.offset + done
			b := delta.Block{File: e.file, Number: s.origin + int64(at/blockSize)}
			if blocks[b] == nil {
				blocks[b], w.Blocks = make([]byte, blockSize), append(w.Blocks, b)
				_ = s.read(b, blocks[b]) // never fails
			}
			done += copy(blocks[b][at%blockSize:], e.data[done:])
		}
	}
	slices.SortFunc(w.Blocks, func(a, b delta.Block) int { return int(a.File-b.File)<<20 + int(a.Number-b.Number) })
	for _, b := range w.Blocks {
		w.Data = append(w.Data, blocks[b]...)
	}
	return &w
}

// write encodes some edits, checks that they decode, makes them, and returns their delta.
func (s *state) write(t testkit.T, edits ...edit) []byte {
	t.Helper()
	w := s.window(edits...)
	s.source.Reset(s.read)
	encoded, changes, err := delta.Encode(nil, w, &s.source, s.index, s.format)
	var got delta.Window
	s.source.Reset(s.read)
	if err = errors.Join(err, delta.Decode(&got, encoded, &s.source)); err != nil ||
		!slices.Equal(got.Blocks, w.Blocks) || !bytes.Equal(got.Data, w.Data) {
		t.Fatalf("a delta of %d blocks decodes wrongly (error: %v)", len(w.Blocks), err)
	}
	for i, b := range w.Blocks {
		start, file := int(b.Number-s.origin)*blockSize, s.files[b.File]
		file = append(file, make([]byte, max(0, start+blockSize-len(file)))...)
		copy(file[start:], w.Data[i*blockSize:][:blockSize])
		s.files[b.File] = file
	}
	s.index.Apply(changes)
	return encoded
}

func noise(random *rand.Rand, size int) []byte {
	b := make([]byte, size+7)
	for i := 0; i < size; i += 8 {
		binary.LittleEndian.PutUint64(b[i:], random.Uint64())
	}
	return b[:size]
}

func text(random *rand.Rand, size int) (b []byte) {
	for len(b) < size {
		b = fmt.Appendf(b, `{"time":%d,"level":"info","path":"/stalls/%d","id":"%x"}`+"\n", 1e9+len(b), random.IntN(1e4), random.Uint64())
	}
	return b[:size]
}

// offsets returns an array whose elements each start with a rising 16-bit field.
func offsets(random *rand.Rand, order binary.AppendByteOrder, stride, count, start, jitter int) (b []byte) {
	for range count {
		start += 20 + random.IntN(jitter+1)
		b = append(order.AppendUint16(b, uint16(start)), make([]byte, stride-2)...)
	}
	return b
}

// piece returns bytes of one of the kinds for which the encoder has a trick.
func (s *state) piece(random *rand.Rand) []byte {
	size := 1 + random.IntN(1+random.IntN(3*blockSize))
	order := []binary.AppendByteOrder{binary.BigEndian, binary.LittleEndian}[random.IntN(2)]
	switch file := s.files[1+random.Uint64N(3)]; random.IntN(9) {
	case 0:
		return noise(random, size/10)
	case 1:
		return text(random, size)
	case 2:
		return bytes.Repeat(noise(random, 1+random.IntN(3)), size/3)
	case 3:
		return make([]byte, size)
	case 4:
		return offsets(random, order, 2<<random.IntN(4), size/16, random.IntN(1<<16), random.IntN(3))
	default:
		b := bytes.Clone(file[random.IntN(len(file)+1):])
		b = b[:min(len(b), size)]
		for i, stride := 0, 1<<random.IntN(12); i < len(b); i += stride {
			b[i]++
		}
		return b
	}
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random, s := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), newState()
		s.origin = rapid.SampledFrom([]int64{0, 16 << 20, 1<<51 - 64}).Draw(t, "origin")
		s.format = rapid.SampledFrom(formats).Draw(t, "format")
		for range 8 {
			edits := make([]edit, random.IntN(5))
			for i := range edits {
				edits[i] = edit{file: 1 + random.Uint64N(3), offset: random.IntN(20*blockSize) &^ (blockSize - 1) >> random.IntN(3)}
				for range random.IntN(6) {
					edits[i].data = append(edits[i].data, s.piece(random)...)
				}
			}
			s.write(t, edits...)
			if random.IntN(10) == 0 { // the index is only a hint
				s.files[1] = noise(random, len(s.files[1]))
			}
		}
	})
}

func TestCommonEditsAreCheap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	db := noise(random, 200*blockSize)
	table := offsets(random, binary.LittleEndian, 16, 100, 1000, 30)
	copy(db[7*blockSize:], table)
	page := func(n int) []byte { return db[n*blockSize:][:blockSize] }
	for i := 0; i < len(table); i += 16 {
		binary.LittleEndian.PutUint16(table[i:], binary.LittleEndian.Uint16(table[i:])+300)
	}
	records := slices.Collect(slices.Chunk(page(9), 64))
	random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	fresh := noise(random, blockSize)

	for name, c := range map[string]struct {
		edits    []edit
		maxBytes int
	}{
		"a few bytes in place":     {[]edit{{1, 5000, []byte("new")}}, 20},
		"a page copied to a log":   {[]edit{{2, 24, page(50)}}, 30},
		"a page with an insertion": {[]edit{{1, 0, slices.Concat(page(60)[:900], fresh[:20], page(60)[900:4076])}}, 50},
		"a whole file moved":       {[]edit{{2, 1, db}}, 80},
		"offsets that all grow":    {[]edit{{1, 7 * blockSize, table}}, 40},
		"a new table of offsets":   {[]edit{{2, 0, offsets(random, binary.BigEndian, 2, 500, 300, 1)}}, 200},
		"records in a new order":   {[]edit{{2, 0, slices.Concat(records...)}}, 64 * 5},
		"new bytes written twice":  {[]edit{{1, 0, fresh}, {2, 100, fresh}}, blockSize + 40},
		"random bytes":             {[]edit{{1, 0, noise(random, len(db))}}, len(db) + 30},
	} {
		s := newState()
		s.write(t, edit{1, 0, db})
		if size := len(s.write(t, c.edits...)); size > c.maxBytes {
			t.Errorf("%s: %d bytes, want at most %d", name, size, c.maxBytes)
		}
	}
}

// A row's key is in both a table and its index. Writing one must not hide the other.
func TestBytesInSeveralPlacesAreFoundInEach(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), newState()
	page := noise(random, blockSize)
	s.write(t, edit{1, 0, page})
	for i := range 10 {
		s.write(t, edit{2, i * blockSize, page})
	}
	s.write(t, edit{2, 0, noise(random, 10*blockSize)})
	if size := len(s.write(t, edit{3, 0, page})); size > 20 {
		t.Errorf("the page took %d bytes", size)
	}
}

func TestIndexStaysInProportionToTheState(t *testing.T) {
	const stateBytes = 16 << 20
	random, s := rand.New(rand.NewPCG(1, 1)), newState()
	s.files[1] = noise(random, stateBytes)
	for n := range stateBytes / blockSize {
		s.index.Add(delta.Block{File: 1, Number: int64(n)}, s.files[1][n*blockSize:][:blockSize])
	}
	for round := range uint64(30) {
		s.write(t, edit{1, 0, noise(random, 1<<20)})
		s.write(t, edit{1<<33 + round, 0, noise(random, 1<<20)})
		delete(s.files, 1<<33+round)
	}
	if size := s.index.Bytes(); size > stateBytes/1000*25+64<<10 {
		t.Errorf("the index takes %d bytes", size)
	}
	for n := 300; n < stateBytes/blockSize; n += 100 {
		if size := len(s.write(t, edit{2, 0, s.files[1][n*blockSize:][:blockSize]})); size > 20 {
			t.Errorf("untouched block %d was forgotten", n)
		}
	}
}

// A log goes round and round over bytes that have nothing to do with the new ones.
func TestARecycledLogIsForgottenWithoutBeingRead(t *testing.T) {
	const logBlocks, pages = 8, 4096
	random, s := rand.New(rand.NewPCG(1, 1)), newState()
	s.files[1] = noise(random, pages*blockSize)
	for n := range pages {
		s.index.Add(delta.Block{File: 1, Number: int64(n)}, s.files[1][n*blockSize:][:blockSize])
	}
	for range 2 {
		s.write(t, edit{2, 0, noise(random, logBlocks*blockSize)})
	}
	before := s.index.Bytes()
	for range 2000 {
		s.write(t, edit{2, 0, noise(random, logBlocks*blockSize)})
	}
	if after := s.index.Bytes(); after > before+before/2 { // forgetting nothing would make it four times as large
		t.Errorf("the index grew from %d bytes to %d", before, after)
	}

	s.source.Reset(func(b delta.Block, p []byte) error {
		if b.File == 2 {
			t.Errorf("block %d of the log was read", b.Number)
		}
		return s.read(b, p)
	})
	frames := edit{2, 0, s.files[1][24:][:logBlocks*blockSize]}
	if _, _, err := delta.Encode(nil, s.window(frames), &s.source, s.index, s.format); err != nil {
		t.Fatal(err)
	}
	s.write(t, frames)
	if size := len(s.write(t, edit{2, 5000, []byte("new")})); size > 20 {
		t.Errorf("an edit in place took %d bytes", size)
	}
}

func TestEditsThatSpareNoAnchorAreStillMadeInPlace(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), newState()
	page := noise(random, blockSize)
	s.write(t, edit{1, 0, page})
	for i := 0; i < blockSize; i += 16 {
		page[i]++
	}
	if size := len(s.write(t, edit{1, 0, page})); size > blockSize/8 {
		t.Errorf("the page took %d bytes", size)
	}
}

func TestErrors(t *testing.T) {
	s, broken := newState(), errors.New("broken disk")
	encoded := s.write(t, edit{1, 10, []byte("x")})
	w := s.window(edit{1, 10, []byte("y")}, edit{2, 0, []byte("z")})
	s.source.Reset(func(delta.Block, []byte) error { return broken })
	if _, _, err := delta.Encode(nil, w, &s.source, nil, s.format); !errors.Is(err, broken) {
		t.Errorf("encoding against a broken base: %v", err)
	}
	if err := delta.Decode(new(delta.Window), encoded, &s.source); !errors.Is(err, broken) {
		t.Errorf("decoding against a broken base: %v", err)
	}
	slices.Reverse(w.Blocks)
	if _, err := delta.Literal(nil, w, s.format); err == nil {
		t.Error("blocks out of order were accepted")
	}
}

func FuzzDecode(f *testing.F) {
	random, s := rand.New(rand.NewPCG(1, 1)), newState()
	for i := range 60 {
		s.format = formats[i%len(formats)]
		f.Add(s.write(f, edit{1 + random.Uint64N(3), random.IntN(9000), append(s.piece(random), s.piece(random)...)}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		// Whatever the window held before must not show through.
		var clean delta.Window
		used := delta.Window{Data: bytes.Repeat([]byte{0xff}, 8*blockSize)}
		s.source.Reset(s.read)
		if delta.Decode(&clean, encoded, &s.source) == nil &&
			(delta.Decode(&used, encoded, &s.source) != nil || !bytes.Equal(clean.Data, used.Data)) {
			t.Error("the result depends on more than the delta and the base")
		}
	})
}

func FuzzEncode(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	f.Add(text(random, 300), offsets(random, binary.BigEndian, 4, 50, 0, 1), uint16(4000))
	f.Fuzz(func(t *testing.T, old, next []byte, offset uint16) {
		if s := newState(); len(old)+len(next) < 100*blockSize {
			s.write(t, edit{1, int(offset), old})
			s.write(t, edit{1, int(offset), next}, edit{2, 0, slices.Concat(next, old)})
		}
	})
}

// FuzzEdits makes the round trip of TestRoundTrip, with edits that the fuzzer steers.
func FuzzEdits(f *testing.F) {
	f.Add(uint64(1), []byte("each pair of these bytes places one edit"))
	f.Fuzz(func(t *testing.T, seed uint64, places []byte) {
		s := newState()
		for some := range slices.Chunk(places[:min(len(places), 64)&^1], 6) {
			var edits []edit
			for place := range slices.Chunk(some, 2) {
				x := uint64(binary.LittleEndian.Uint16(place))
				random := rand.New(rand.NewPCG(seed, x))
				edits = append(edits, edit{1 + x%3, int(x / 3), slices.Concat(s.piece(random), s.piece(random))})
			}
			s.write(t, edits...)
		}
	})
}

// BenchmarkEncode encodes the two kinds of data for which there is no source to find.
func BenchmarkEncode(b *testing.B) {
	for name, generate := range map[string]func(*rand.Rand, int) []byte{"random": noise, "text": text} {
		b.Run(name, func(b *testing.B) {
			random, s := rand.New(rand.NewPCG(1, 1)), newState()
			s.write(b, edit{1, 0, generate(random, 1<<20)})
			w := s.window(edit{1, 0, generate(random, 1<<20)})
			b.SetBytes(int64(len(w.Data)))
			var encoded []byte
			for b.Loop() {
				s.source.Reset(s.read)
				encoded, _, _ = delta.Encode(encoded[:0], w, &s.source, s.index, s.format) // cannot fail
			}
			b.ReportMetric(float64(len(encoded))/float64(len(w.Data)), "out/in")
		})
	}
}
