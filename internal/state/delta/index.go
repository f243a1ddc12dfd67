package delta

import (
	"iter"
	"runtime"
	"slices"
	"sync"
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

	prefetchedChanges = 32
)

// Index remembers, for each anchor in a state, the last few places where it was
// written. It takes 80 to 100 bytes for each block, and is safe for concurrent
// use. It is split into many small tables that grow one by one, so that no caller
// waits long.
type Index struct {
	fileBlocks func(file uint64) int64

	mu       sync.RWMutex
	slots    int
	contents contents
	shards   [1 << shardBits]shard
}

// NewIndex returns an empty index. Nobody has to tell it of files that shrink or
// go: before it grows, it asks fileBlocks how long they are now.
func NewIndex(fileBlocks func(file uint64) int64) *Index { return &Index{fileBlocks: fileBlocks} }

// Bytes returns the memory that the index takes.
func (x *Index) Bytes() int64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return int64(unsafe.Sizeof(*x)) + int64(x.slots)*int64(unsafe.Sizeof(entry{})) + x.contents.bytes()
}

// A Change is what the index has to learn when a block is overwritten.
type Change struct {
	Block   Block
	anchors indexed
}

// Changes returns what [Encode] would, for a window that was encoded elsewhere.
func Changes(w *Window) []Change {
	changes := make([]Change, len(w.Blocks))
	for i, b := range w.Blocks {
		s := sketchOf(w.block(i))
		changes[i] = Change{b, indexed(s[:])}
	}
	return changes
}

// Apply moves the index on to a newer state. Call it only when all of that state
// has been encoded, since until then sources are wanted in the older one.
func (x *Index) Apply(changes []Change) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for some := range slices.Chunk(changes, prefetchedChanges) {
		var old [prefetchedChanges]indexed
		for i, c := range some {
			record := x.contents.edit(c.Block, x.fileBlocks)
			for j, key := range record {
				old[i][j].key = key
			}
			*record = c.anchors.keys()
		}
		for i := range some {
			x.prefetch(old[i][:])
			x.prefetch(some[i].anchors[:])
		}
		for i, c := range some {
			for _, a := range old[i] {
				x.edit(c.Block, a, (*shard).remove)
			}
			for _, a := range c.anchors {
				x.edit(c.Block, a, (*shard).addNewest)
			}
		}
	}
}

// Add indexes a block that was there before the index. It gives way to whatever
// [Index.Apply] has said, which is newer.
func (x *Index) Add(b Block, data []byte) {
	s := sketchOf(data)
	anchors := indexed(s[:])
	x.mu.Lock()
	defer x.mu.Unlock()
	record := x.contents.edit(b, x.fileBlocks)
	if *record != (keys{}) {
		return
	}
	*record = anchors.keys()
	x.prefetch(anchors[:])
	for _, a := range anchors {
		x.edit(b, a, (*shard).addOldest)
	}
}

func (x *Index) shardOf(a anchor) *shard { return &x.shards[a.key>>tagBits%(1<<shardBits)] }

func (x *Index) edit(b Block, a anchor, change func(*shard, entry)) {
	if a.key == 0 || b.Number>>numberBits != 0 || b.File>>(64-numberBits) != 0 {
		return
	}
	s := x.shardOf(a)
	if slots := len(s.entries); 5*(s.count+1) > 4*slots {
		s.resize(x.fileBlocks, roomPercent(a))
		x.slots += len(s.entries) - slots
	}
	place := b.File<<numberBits | uint64(b.Number)
	change(s, entry{a.key<<offsetBits | uint32(a.offset), uint32(place >> 32), uint32(place)})
}

// prefetch touches the slots of some anchors. Nearly every one is a cache miss,
// and in a loop this tight the processor waits for many at once.
func (x *Index) prefetch(anchors []anchor) {
	var sum uint32
	for _, a := range anchors {
		if s := x.shardOf(a); len(s.entries) > 0 {
			sum += s.entries[s.home(a.key%(1<<tagBits))].placeLow
		}
	}
	runtime.KeepAlive(sum)
}

// find appends the places where an anchor is, newest first.
func (x *Index) find(places []entry, a anchor) []entry {
	s := x.shardOf(a)
	for i := range s.slotsOf(a.key % (1 << tagBits)) {
		places = append(places, s.entries[i])
	}
	return places
}

// entry is in three words so that it takes 12 bytes and not 16.
type entry struct{ tagAndOffset, placeHigh, placeLow uint32 }

func (e entry) tag() uint32 { return e.tagAndOffset >> offsetBits }
func (e entry) empty() bool { return e.placeHigh|e.placeLow == 0 }

func (e entry) offset() int64 { return e.block().Number*BlockSize + int64(e.tagAndOffset%BlockSize) }

func (e entry) block() Block {
	place := uint64(e.placeHigh)<<32 | uint64(e.placeLow)
	return Block{place >> numberBits, int64(place % (1 << numberBits))}
}

// shard is a hash table with linear probing, never more than four fifths full.
type shard struct {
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

// slotsOf yields the slots that hold a tag, in order.
func (s *shard) slotsOf(tag uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := s.home(tag); s.count > 0 && !s.entries[i].empty(); i = s.next(i) {
			if s.entries[i].tag() == tag && !yield(i) {
				return
			}
		}
	}
}

// The same bytes are often in several places, such as a table, its index and its
// log. The limit for each file keeps a busy log from pushing out all the others.
const (
	maxPlaces        = 4
	maxPlacesInAFile = 2
)

// addNewest puts an entry in front of the others with its tag.
func (s *shard) addNewest(e entry) {
	file := e.block().File
	var places, inFile int
	for i := range s.slotsOf(e.tag()) {
		e, s.entries[i] = s.entries[i], e
		if places++; e.block().File == file {
			inFile++
		}
		if places == maxPlaces || inFile == maxPlacesInAFile {
			return
		}
	}
	s.put(e)
}

// addOldest puts an entry behind the others with its tag, if there is room.
func (s *shard) addOldest(e entry) {
	var places, inFile int
	for i := range s.slotsOf(e.tag()) {
		other := s.entries[i].block()
		if places++; other.File == e.block().File {
			inFile++
		}
		if other == e.block() || places == maxPlaces || inFile == maxPlacesInAFile {
			return
		}
	}
	s.put(e)
}

func (s *shard) put(e entry) {
	i := s.home(e.tag())
	for !s.entries[i].empty() {
		i = s.next(i)
	}
	s.entries[i] = e
	s.count++
}

func (s *shard) remove(e entry) {
	for i := range s.slotsOf(e.tag()) {
		if s.entries[i].block() == e.block() {
			s.vacate(i)
			return
		}
	}
}

func (s *shard) vacate(hole int) {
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

// roomPercent returns how many slots an anchor's shard gets for 100 entries when it
// is resized. Shards fill at one rate, so with one figure for all they would all
// grow at the same moment, and the index by a third.
func roomPercent(a anchor) int { return 142 + int(a.key>>tagBits%32) }

// resize drops the entries of blocks that are gone, and leaves the table about two thirds full.
func (s *shard) resize(fileBlocks func(file uint64) int64, roomPercent int) {
	gone := goneBlocks(fileBlocks)
	live := slices.DeleteFunc(s.entries, func(e entry) bool { return e.empty() || gone(e.block()) })
	s.entries, s.count = make([]entry, len(live)*roomPercent/100+3), 0
	for _, e := range live {
		s.put(e)
	}
}
