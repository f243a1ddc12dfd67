package delta

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestIndexGrowsInStepWithTheState(t *testing.T) {
	const blocks = 1 << 20
	random, x := rand.New(rand.NewPCG(1, 1)), NewIndex(func(uint64) int64 { return blocks })
	least, most := math.Inf(1), 0.0
	for n := range int64(blocks) {
		x.edit(Block{1, n}, anchor{key: random.Uint32() | 1<<keyBits}, (*shard).addOldest)
		if n > blocks/2 && n%1024 == 0 {
			perBlock := float64(x.Bytes()) / float64(n)
			least, most = min(least, perBlock), max(most, perBlock)
		}
	}
	if most > 1.08*least {
		t.Errorf("an entry took anything from %.1f to %.1f bytes", least, most)
	}
}
