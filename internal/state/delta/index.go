package delta

import (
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
	overflowSlots     = 1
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
	putOff   []Block
	shards   [1 << shardBits]shard
}

// NewIndex returns an empty index. Nobody has to tell it of files that shrink or
// go: before it grows, it asks fileBlocks how long they are now.
func NewIndex(fileBlocks func(file uint64) int64) *Index {
	x := &Index{fileBlocks: fileBlocks}
	x.contents.sweep(fileBlocks)
	return x
}

// Bytes returns the memory that the index takes.
func (x *Index) Bytes() int64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return int64(unsafe.Sizeof(*x)) + int64(x.slots)*int64(unsafe.Sizeof(entry{})) + x.contents.bytes()
}

// A Change is what the index has to learn when a block is overwritten.
type Change struct {
	Block       Block
	anchors     indexed
	mayBePutOff bool
}

func (w *Window) change(i int) Change {
	s := sketchOf(w.block(i))
	return Change{Block: w.Blocks[i], anchors: indexed(s[:])}
}

// Changes returns what [Encode] would, for a window that was encoded elsewhere.
func Changes(w *Window) []Change {
	changes := make([]Change, len(w.Blocks))
	for i := range changes {
		changes[i] = w.change(i)
	}
	return changes
}

// Apply moves the index on to a newer state. Call it only when all of that state
// has been encoded, since until then sources are wanted in the older one.
func (x *Index) Apply(changes []Change) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for some := range slices.Chunk(changes, prefetchedChanges) {
		var blocks [prefetchedChanges]Block
		for i := range some {
			blocks[i] = some[i].Block
		}
		x.contents.prefetch(blocks[:len(some)])
		var removed, added [prefetchedChanges]indexed
		for i := range some {
			removed[i], added[i] = x.record(&some[i])
		}
		for i := range some {
			x.prefetch(removed[i][:])
			x.prefetch(added[i][:])
		}
		for i, c := range some {
			for _, a := range removed[i] {
				x.edit(c.Block, a, (*shard).remove)
			}
			for _, a := range added[i] {
				x.edit(c.Block, a, (*shard).addNewest)
			}
		}
	}
}

// record notes a change in the contents, and returns what the shards must then lose and gain.
func (x *Index) record(c *Change) (removed, added indexed) {
	record := x.contents.edit(c.Block, x.fileBlocks)
	before := *record
	if c.mayBePutOff && len(x.putOff) < maxPutOff && before.unrelated(c.anchors[:]) {
		*record, x.putOff = putOff, append(x.putOff, c.Block)
	} else {
		*record, added = c.anchors.keys(), c.anchors
	}
	for i, key := range before {
		if !slices.Contains(record[:], key) {
			removed[i].key = key
		}
	}
	return removed, added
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
	slots := len(s.entries)
	if 5*int(s.count+1) > 4*slots {
		s.resize(x.fileBlocks, roomPercent(a))
	}
	place := b.File<<numberBits | uint64(b.Number)
	change(s, entry{a.key<<offsetBits | uint32(a.offset), uint32(place >> 32), uint32(place)})
	x.slots += len(s.entries) - slots
}

// prefetch touches the slots of some anchors. Nearly every one is a cache miss,
// and in a loop this tight the processor waits for many at once.
func (x *Index) prefetch(anchors []anchor) {
	var sum uint32
	for _, a := range anchors {
		if s := x.shardOf(a); len(s.entries) > 0 {
			const lineEntries = 5 // a search or an insertion often goes on into the next line
			home := s.home(a.key % (1 << tagBits))
			sum += s.entries[home].placeLow + s.entries[min(home+lineEntries, len(s.entries)-1)].placeLow
		}
	}
	runtime.KeepAlive(sum)
}

// find returns the places where an anchor is, newest first. They are valid while the caller holds the lock.
func (x *Index) find(a anchor) []entry {
	s := x.shardOf(a)
	if s.count == 0 {
		return nil
	}
	start, end := s.slotsOf(a.key % (1 << tagBits))
	return s.entries[start:end]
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

// shard is a hash table with linear probing, never more than four fifths full. Its entries are in the order of
// their tags, so a search ends after a few, whether or not it finds one.
type shard struct {
	entries []entry // those past homes take what overflows, and the last is always empty
	homes   int32
	count   int32
}

func (s *shard) home(tag uint32) int { return int(uint64(tag) * uint64(s.homes) >> tagBits) }

// slotsOf returns the slots that hold a tag, or the empty range at which it belongs.
func (s *shard) slotsOf(tag uint32) (start, end int) {
	start = s.home(tag)
	for !s.entries[start].empty() && s.entries[start].tag() < tag {
		start++
	}
	for end = start; !s.entries[end].empty() && s.entries[end].tag() == tag; {
		end++
	}
	return start, end
}

// The same bytes are often in several places, such as a table, its index and its
// log. The limit for each file keeps a busy log from pushing out all the others.
const (
	maxPlaces        = 4
	maxPlacesInAFile = 2
)

// addNewest puts an entry in front of the others with its tag, in place of any for the same block.
func (s *shard) addNewest(e entry) {
	block, inFile := e.block(), 0
	start, end := s.slotsOf(e.tag())
	for i := start; i < end; i++ {
		e, s.entries[i] = s.entries[i], e
		if e.block().File == block.File {
			inFile++
		}
		if e.block() == block || inFile == maxPlacesInAFile {
			return
		}
	}
	if end-start < maxPlaces {
		s.insert(end, e)
	}
}

// addOldest puts an entry behind the others with its tag, if there is room.
func (s *shard) addOldest(e entry) {
	block, inFile := e.block(), 0
	start, end := s.slotsOf(e.tag())
	for _, other := range s.entries[start:end] {
		if other.block().File == block.File {
			inFile++
		}
		if other.block() == block || inFile == maxPlacesInAFile {
			return
		}
	}
	if end-start < maxPlaces {
		s.insert(end, e)
	}
}

func (s *shard) insert(i int, e entry) {
	for ; !e.empty(); i++ {
		e, s.entries[i] = s.entries[i], e
	}
	s.count++
	if i == len(s.entries) {
		s.entries = slices.Concat(s.entries, make([]entry, overflowSlots))
	}
}

func (s *shard) remove(e entry) {
	for i, end := s.slotsOf(e.tag()); i < end; i++ {
		if s.entries[i].block() != e.block() {
			continue
		}
		for ; !s.entries[i+1].empty() && s.home(s.entries[i+1].tag()) <= i; i++ {
			s.entries[i] = s.entries[i+1]
		}
		s.entries[i] = entry{}
		s.count--
		return
	}
}

// roomPercent returns how many slots an anchor's shard gets for 100 entries when it
// is resized. Shards fill at one rate, so with one figure for all they would all
// grow at the same moment, and the index by a third.
func roomPercent(a anchor) int { return 142 + int(a.key>>tagBits%32) }

// resize drops the entries of blocks that are gone, and leaves the table about two thirds full.
func (s *shard) resize(fileBlocks func(file uint64) int64, roomPercent int) {
	gone := goneBlocks(fileBlocks)
	live := slices.DeleteFunc(s.entries, func(e entry) bool { return e.empty() || gone(e.block()) })
	s.homes, s.count = int32(len(live)*roomPercent/100+1), 0
	s.entries = make([]entry, s.homes+overflowSlots)
	i := -1
	for _, e := range live {
		i = max(i+1, s.home(e.tag()))
		s.insert(i, e)
	}
}
