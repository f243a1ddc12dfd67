package transfer

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Reads of old and new versions race with evictions, and with the decoding of later versions from evicted blocks.
func TestAPartialCopyThatEvictsShowsExactlyEachVersion(t *testing.T) {
	for seed := range uint64(3) {
		s := newSource(t, crashdisk.New(seed), 4*mib)
		f, random := newFed(t, s), rand.New(rand.NewPCG(seed, 1))
		var views [][2]*volume.View
		for range 25 {
			s.edit(random)
			var racing sync.WaitGroup
			keepBytes := random.Int64N(mib) * random.Int64N(2)
			racing.Go(func() { check(f.Volume.Evict(keepBytes)) })
			for range min(len(views), 4) {
				pair, e := views[random.IntN(len(views))], s.extent(random.Int64N(s.blocks), 1+random.Int64N(70))
				racing.Go(func() {
					if !bytes.Equal(readExtent(pair[0], e), readExtent(pair[1], e)) {
						t.Errorf("seed %d: %+v differs at version %d", seed, e, pair[0].Version())
					}
				})
			}
			f.follow(true)
			racing.Wait()
			views = append(views, [2]*volume.View{s.View(), f.Volume.View()})
		}
		check(f.Volume.Evict(0))
		last := views[len(views)-1]
		if must(last[0].Digest(t.Context())) != must(last[1].Digest(t.Context())) {
			t.Fatalf("seed %d: the last version differs", seed)
		}
	}
}

func TestEvictionSparesTheBlocksThatAreRead(t *testing.T) {
	s := newSource(t, crashdisk.New(1), 8*mib)
	f := newFed(t, s)
	view, hot := f.Volume.View(), s.extent(1000, 8)
	readExtent(view, hot)
	for cold := int64(0); cold < 900; cold += 20 {
		readExtent(view, s.extent(cold, 16))
		check(f.Volume.Evict(mib / 4))
		if held := f.Volume.Usage().BaseBytes; held > mib/4 {
			t.Fatalf("%d bytes are held", held)
		}
		stalled := f.Volume.Stalled()
		readExtent(view, hot)
		if notify.Closed(stalled) && cold > 200 { // At first every block is new, and all look alike.
			t.Fatalf("the hot blocks were evicted by those at %d", cold)
		}
	}
}

func TestOnlyMissesInARowFetchAhead(t *testing.T) {
	var ahead readAhead
	block := func(ino volume.Inode, n int64) volume.Extent {
		return volume.Extent{Inode: ino, Range: volume.Range{First: n, Count: 1}}
	}
	trips := 0
	for n := int64(0); n < 1024; trips++ {
		n += ahead.widen(block(7, n)).Count
		if scattered := ahead.widen(block(8, n*3)); scattered.Count != 1 {
			t.Fatalf("a scattered miss asks for %+v", scattered)
		}
	}
	if trips > 8 {
		t.Errorf("4 MiB took %d round trips", trips)
	}
}
