package delta

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	shardBits = 10
	tagBits   = 20 // the rest of a key, which an entry stores
	keyBits   = shardBits + tagBits

	offsetBits = 32 - tagBits
	// Blocks past the first 256 GiB of a file, and files past the first 2^38,
	// are not indexed. They can still be encoded.
	numberBits = 26
)

// Index remembers, for each anchor in a state, the last place where it was
// written. It takes 60 to 80 bytes for each block of 4 KiB, and is safe for
// concurrent use. It is split into many small tables that grow one by one, so
// that no caller waits long.
type Index struct {
	fileBlocks func(file uint64) int64
	slots      atomic.Int64
	shards     [1 << shardBits]shard
}

// NewIndex returns an empty index. Nobody has to tell it of files that shrink or
// go: before it grows, it asks fileBlocks how long they are now.
func NewIndex(fileBlocks func(file uint64) int64) *Index { return &Index{fileBlocks: fileBlocks} }

// Bytes returns the memory that the index takes.
func (x *Index) Bytes() int64 {
	return int64(unsafe.Sizeof(*x)) + x.slots.Load()*int64(unsafe.Sizeof(entry{}))
}

// A Change is what the index has to learn when a block is overwritten.
type Change struct {
	Block         Block
	before, after [indexedAnchors]anchor
}

// Changes returns what [Encode] would, for a window that was encoded elsewhere.
func Changes(w *Window, base Base) ([]Change, error) {
	changes, before := make([]Change, len(w.Blocks)), make([]byte, BlockSize)
	for i, b := range w.Blocks {
		if err := base(b, before); err != nil {
			return nil, err
		}
		changes[i] = changeTo(b, before, sketchOf(w.block(i)))
	}
	return changes, nil
}

func changeTo(b Block, before []byte, after sketch) Change {
	old := sketchOf(before)
	return Change{b, [indexedAnchors]anchor(old[:]), [indexedAnchors]anchor(after[:])}
}

// Apply moves the index on to a newer state. Call it only when all of that state
// has been encoded, since until then sources are wanted in the older one.
func (x *Index) Apply(changes []Change) {
	for _, c := range changes {
		for _, a := range c.before {
			x.edit(c.Block, a, (*shard).remove)
		}
		for _, a := range c.after {
			x.edit(c.Block, a, (*shard).replace)
		}
	}
}

// Add indexes a block that was there before the index. It gives way to whatever
// [Index.Apply] has said, which is newer.
func (x *Index) Add(b Block, data []byte) {
	s := sketchOf(data)
	for _, a := range s[:indexedAnchors] {
		x.edit(b, a, (*shard).offer)
	}
}

func (x *Index) shardOf(a anchor) *shard { return &x.shards[a.key>>tagBits%(1<<shardBits)] }

func (x *Index) edit(b Block, a anchor, change func(*shard, entry)) {
	if a.key == 0 || b.Number>>numberBits != 0 || b.File>>(64-numberBits) != 0 {
		return
	}
	s := x.shardOf(a)
	s.mu.Lock()
	defer s.mu.Unlock()
	if slots := len(s.entries); 5*(s.count+1) > 4*slots {
		s.resize(x.fileBlocks)
		x.slots.Add(int64(len(s.entries) - slots))
	}
	place := b.File<<numberBits | uint64(b.Number)
	change(s, entry{a.key<<offsetBits | uint32(a.offset), uint32(place >> 32), uint32(place)})
}

// find returns the file and offset at which an anchor was last seen.
func (x *Index) find(a anchor) (file uint64, offset int64, found bool) {
	s := x.shardOf(a)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == 0 {
		return 0, 0, false
	}
	e := s.entries[s.probe(a.key%(1<<tagBits))]
	b := e.block()
	return b.File, b.Number*BlockSize + int64(e.tagAndOffset%BlockSize), !e.empty()
}

// entry is in three words so that it takes 12 bytes and not 16.
type entry struct{ tagAndOffset, placeHigh, placeLow uint32 }

func (e entry) tag() uint32 { return e.tagAndOffset >> offsetBits }
func (e entry) empty() bool { return e.placeHigh|e.placeLow == 0 }

func (e entry) block() Block {
	place := uint64(e.placeHigh)<<32 | uint64(e.placeLow)
	return Block{place >> numberBits, int64(place % (1 << numberBits))}
}

// shard is a hash table with linear probing, never more than four fifths full.
type shard struct {
	mu      sync.Mutex
	entries []entry
	count   int
}

func (s *shard) home(tag uint32) int { return int(tag) * len(s.entries) >> tagBits }

func (s *shard) next(i int) int {
	if i++; i == len(s.entries) {
		return 0
	}
	return i
}

// probe returns the slot that holds a tag, or else the empty one where it belongs.
func (s *shard) probe(tag uint32) int {
	i := s.home(tag)
	for !s.entries[i].empty() && s.entries[i].tag() != tag {
		i = s.next(i)
	}
	return i
}

func (s *shard) replace(e entry) {
	slot := &s.entries[s.probe(e.tag())]
	if slot.empty() {
		s.count++
	}
	*slot = e
}

func (s *shard) offer(e entry) {
	if s.entries[s.probe(e.tag())].empty() {
		s.replace(e)
	}
}

// remove forgets an anchor, unless it has since been seen in another block.
func (s *shard) remove(e entry) {
	hole := s.probe(e.tag())
	if s.entries[hole].block() != e.block() {
		return
	}
	size := len(s.entries)
	for i := s.next(hole); !s.entries[i].empty(); i = s.next(i) {
		// An entry moves back into the hole unless its home lies between the two.
		if (i-s.home(s.entries[i].tag())+size)%size >= (i-hole+size)%size {
			s.entries[hole], hole = s.entries[i], i
		}
	}
	s.entries[hole] = entry{}
	s.count--
}

// resize drops the entries of blocks that are gone, and leaves the table three fifths full.
func (s *shard) resize(fileBlocks func(file uint64) int64) {
	live, lengths := s.entries[:0], map[uint64]int64{}
	for _, e := range s.entries {
		if e.empty() {
			continue
		}
		b := e.block()
		length, known := lengths[b.File]
		if !known {
			length = fileBlocks(b.File)
			lengths[b.File] = length
		}
		if b.Number < length {
			live = append(live, e)
		}
	}
	s.entries, s.count = make([]entry, len(live)*5/3+4), 0
	for _, e := range live {
		s.replace(e)
	}
}
