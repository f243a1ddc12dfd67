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

type cacheShard struct {
	mu     sync.Mutex
	blocks map[slot]*[BlockSize]byte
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
	if shard.blocks == nil {
		shard.blocks = map[slot]*[BlockSize]byte{}
	}
	shard.blocks[x] = block
	c.count.Add(1)
}

// read copies a slot's block into p, and reports whether the cache has it.
func (c *blockCache) read(x slot, p []byte) bool {
	shard := c.lock(x)
	defer shard.mu.Unlock()
	block := shard.blocks[x]
	if block != nil {
		copy(p, block[:])
	}
	return block != nil
}

// remove ignores the slots that are not in the cache.
func (c *blockCache) remove(slots []slot) {
	for _, x := range slots {
		shard := c.lock(x)
		if block := shard.blocks[x]; block != nil {
			delete(shard.blocks, x)
			blockPool.Put(block)
			c.count.Add(-1)
		}
		if len(shard.blocks) == 0 {
			shard.blocks = nil // A map never shrinks, and most volumes are idle.
		}
		shard.mu.Unlock()
	}
}

func (c *blockCache) clear() {
	for x := range slot(cacheShards) {
		shard := c.lock(x)
		c.count.Add(-int64(len(shard.blocks)))
		shard.blocks = nil
		shard.mu.Unlock()
	}
}
