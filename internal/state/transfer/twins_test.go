package transfer

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// swapTwins rewrites a few blocks so often that twins get each other's slots.
func (s *source) swapTwins(random *rand.Rand) {
	const hotBlocks = 8
	plain, steered := testkit.TwinBlocks()
	contents := [][]byte{plain, steered, plain, steered, s.random(volume.BlockSize), make([]byte, volume.BlockSize)}
	for range 1 + random.IntN(2*hotBlocks) {
		must(s.head.WriteAt(s.file, contents[random.IntN(len(contents))], random.Int64N(hotBlocks)*volume.BlockSize, 2))
		s.commit()
		if random.IntN(2) == 0 {
			must(s.Checkpoint())
		}
	}
}

// Most copies begin with what the last one left, from either source, whether it ended or lost its power.
func TestCopiesAreExactAmidTwinsPowerCutsAndChangesOfSource(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	const size = pinnedBytes + mib // which takes more than one round
	sources := []*source{newSource(t, crashdisk.New(1), size), newSource(t, crashdisk.New(2), size)}
	target := crashdisk.New(seed)
	for i := range 9 {
		if i%3 == 0 {
			check(target.RemoveAll(dir))
		}
		s, extentsToCut := sources[random.IntN(len(sources))], random.IntN(100)
		s.swapTwins(random)
		ctx, cutPower := context.WithCancel(t.Context())
		var mu sync.Mutex
		var lastRound bool
		// The source rests in the last round, so that the copy must equal its newest version.
		rewrite := func(volume.Extent, []byte) {
			mu.Lock()
			defer mu.Unlock()
			extentsToCut--
			if extentsToCut == 0 {
				cutPower()
			} else if !lastRound {
				s.swapTwins(random)
			}
		}
		options := Options{Stored: rewrite}
		_, err := Receive(ctx, target, dir, options, s.dial, func(p Progress) {
			mu.Lock()
			defer mu.Unlock()
			lastRound = p.Round > 1 || p.TotalBytes-p.ReusedBytes <= pinnedBytes
		})
		if err == nil {
			s.expectCopy(target)
		} else {
			target.Crash()
			if ctx.Err() == nil {
				t.Fatal(err)
			}
		}
		cutPower()
	}
}
