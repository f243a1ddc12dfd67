package volume

import (
	"sync"
	"sync/atomic"
)

// cacheShards is several times the number of goroutines that read a volume at once.
// A read copies its block under a shard's lock, and with a single lock the encoder's
// workers spent longer waiting for each other than encoding.
const cacheShards = 64

// blockCache holds the blocks that are not in the block file yet. It is safe for
// concurrent use, and the zero value is empty.
type blockCache struct {
	count  atomic.Int64
	shards [cacheShards]cacheShard
}

// cacheShard is a hash table with linear probing, at most half full. Nearly every lookup waits for memory:
// once here, and four times in one of Go's maps.
type cacheShard struct {
	mu    sync.Mutex
	table []cachedBlock // Its length is a power of two, or zero.
	count int
}

type cachedBlock struct {
	slot  slot // zero if the place is free
	block *[BlockSize]byte
}

func (s *cacheShard) home(x slot) int {
	const goldenRatio = 0x9e3779b9
	return int(uint64(uint32(x/cacheShards)*goldenRatio) * uint64(len(s.table)) >> 32)
}

func (s *cacheShard) after(i int) int { return (i + 1) & (len(s.table) - 1) }

// find returns a slot's place, or the free one at which it belongs. The table must not be empty.
func (s *cacheShard) find(x slot) int {
	i := s.home(x)
	for s.table[i].slot != 0 && s.table[i].slot != x {
		i = s.after(i)
	}
	return i
}

func (s *cacheShard) grow() {
	const leastPlaces = 4
	old := s.table
	s.table = make([]cachedBlock, max(2*len(old), leastPlaces))
	for _, cached := range old {
		if cached.slot != 0 {
			s.table[s.find(cached.slot)] = cached
		}
	}
}

// vacate frees a place, and moves up the blocks that a search would then miss.
func (s *cacheShard) vacate(free int) {
	mask := len(s.table) - 1
	for i := s.after(free); s.table[i].slot != 0; i = s.after(i) {
		if (i-s.home(s.table[i].slot))&mask >= (i-free)&mask {
			s.table[free], free = s.table[i], i
		}
	}
	s.table[free] = cachedBlock{}
	s.count--
	if s.count == 0 {
		s.table = nil // Most volumes are idle.
	}
}

// lock returns the shard of a slot, which the caller must unlock.
func (c *blockCache) lock(x slot) *cacheShard {
	shard := &c.shards[x%cacheShards]
	shard.mu.Lock()
	return shard
}

func (c *blockCache) len() int { return int(c.count.Load()) }

// add takes over a block from blockPool, for a slot that is not in the cache.
func (c *blockCache) add(x slot, block *[BlockSize]byte) {
	shard := c.lock(x)
	defer shard.mu.Unlock()
	shard.count++
	if 2*shard.count > len(shard.table) {
		shard.grow()
	}
	shard.table[shard.find(x)] = cachedBlock{x, block}
	c.count.Add(1)
}

// read copies a slot's block into p, and reports whether the cache has it.
func (c *blockCache) read(x slot, p []byte) bool {
	shard := c.lock(x)
	defer shard.mu.Unlock()
	if shard.count == 0 {
		return false
	}
	block := shard.table[shard.find(x)].block
	if block != nil {
		copy(p, block[:])
	}
	return block != nil
}

// remove ignores the slots that are not in the cache.
func (c *blockCache) remove(slots []slot) {
	for _, x := range slots {
		shard := c.lock(x)
		if shard.count > 0 {
			if i := shard.find(x); shard.table[i].block != nil {
				blockPool.Put(shard.table[i].block)
				shard.vacate(i)
				c.count.Add(-1)
			}
		}
		shard.mu.Unlock()
	}
}

func (c *blockCache) clear() {
	for x := range slot(cacheShards) {
		shard := c.lock(x)
		c.count.Add(-int64(shard.count))
		shard.table, shard.count = nil, 0
		shard.mu.Unlock()
	}
}
