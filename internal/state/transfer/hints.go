package transfer

// This guesses which blocks an app's reads will need: those that it has used lately, and then those that would
// compress. Tables and indexes compress, and the media and archives that make a state large do not. If the guess is
// wrong, reads go elsewhere until the full copy has arrived. See journal/partial-copies.md.

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// Hints cover about one part in hintedShare of the state at most, because the receiver stores those twice.
	hintedShare = 4
	// Recent blocks take one part in recentShare at most. They include those that the kernel has only read ahead.
	recentShare = 64
	// scanExtents is how many extents are searched for one list of hints.
	scanExtents = 256
	// scanners bounds the cores that the search takes at a source.
	scanners = 4
)

func (f *feeder) sendHints(ctx context.Context) error {
	all := slices.DeleteFunc(f.Base.Extents(), func(e volume.Extent) bool { return !e.Inode.UnderRoot() })
	blocks := request{extents: all}.bytes() / volume.BlockSize
	var recent blockset.Set
	recent.AddUpTo(min(blocks/recentShare, blockset.MaxRecentBlocks), f.Recent...)

	// The search goes on while the manifest is still being sent, so found has room for every list.
	found := make(chan []volume.Extent, len(all)/scanExtents+2)
	found <- recent.Extents()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(found)
		return f.search(ctx, all, &recent, blocks/hintedShare-recent.Len(), found)
	})
	group.Go(func() error {
		for hints := range found {
			f.mu.Lock()
			f.hinted = append(f.hinted, hints...)
			f.mu.Unlock()
			if err := f.say(ctx, feedHints, blockset.Encode(hints)); err != nil {
				return err
			}
		}
		return f.say(ctx, feedHintsEnd, nil)
	})
	return group.Wait()
}

// search finds about maxBlocks that would compress and are not known. It goes backwards, because the full copy
// goes forwards, and is spared only the blocks that the partial copy gets first.
func (f *feeder) search(
	ctx context.Context, all []volume.Extent, known *blockset.Set, maxBlocks int, found chan<- []volume.Extent,
) error {
	var foundBlocks atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanners)
	for _, some := range slices.Backward(slices.Collect(slices.Chunk(all, scanExtents))) {
		group.Go(func() error {
			var hints []volume.Extent
			data := make([]byte, volume.MaxExtentBlocks*volume.BlockSize)
			for _, e := range slices.Backward(some) {
				if ctx.Err() != nil || foundBlocks.Load() >= int64(maxBlocks) {
					break
				}
				if err := f.Base.ReadExtent(e, data); err != nil {
					return err
				}
				for i := range e.Count {
					if !known.Has(e.Inode, e.First+i) && !looksRandom(data[i*volume.BlockSize:][:volume.BlockSize]) {
						hints = blockset.Append(hints, e.Inode, e.First+i)
						foundBlocks.Add(1)
					}
				}
			}
			if len(hints) > 0 {
				found <- hints
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// looksRandom is a chi-squared test of a block's bytes, which stands in for trying to compress it.
func looksRandom(block []byte) bool {
	const (
		expected = volume.BlockSize / 256
		// Random bytes give about 255. At the limit two bytes are equal twice as often as by chance, which
		// leaves room for the header and padding of a page that holds media.
		limit = volume.BlockSize
	)
	var counts [256]int32
	for _, b := range block {
		counts[b]++
	}
	var squares int32
	for _, count := range counts {
		squares += (count - expected) * (count - expected)
	}
	return squares <= limit*expected
}
