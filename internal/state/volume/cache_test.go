package volume

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestTheCacheHoldsWhatAMapWould(t *testing.T) {
	for seed := range uint64(20) {
		random, model := rand.New(rand.NewPCG(seed, 0)), map[slot]uint64{}
		var cache blockCache
		var got [BlockSize]byte
		for step := range uint64(20_000) {
			x := slot(random.IntN(4<<(seed%8)) * cacheShards / 2) // Two shards get them all.
			want, isCached := model[x]
			if found := cache.read(x, got[:]); found != isCached || found && binary.NativeEndian.Uint64(got[:]) != want {
				t.Fatalf("seed %d, step %d: slot %d is wrong", seed, step, x)
			}
			if isCached || x == 0 || random.IntN(4) == 0 {
				cache.remove([]slot{x})
				delete(model, x)
			} else {
				block := blockPool.Get().(*[BlockSize]byte)
				binary.NativeEndian.PutUint64(block[:], step)
				cache.add(x, block)
				model[x] = step
			}
			if cache.len() != len(model) {
				t.Fatalf("seed %d, step %d: it counts %d blocks, want %d", seed, step, cache.len(), len(model))
			}
		}
	}
}
