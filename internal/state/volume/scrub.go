package volume

// The blocks of a busy file come to lie all over the block file. In the file's own order each would be a read of its
// own, thousands a second, on the disk that commits wait for. So the scrub goes in the order of slots.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// To list the blocks in a range of slots takes a walk of the whole tree. A pass lists maxScrubRanges at most,
// of minScrubRange slots at least.
const maxScrubRanges, minScrubRange = 16, 1 << 15

// scrubPass is how far a pass has come. It meets every block that stays as it is throughout.
type scrubPass struct {
	// listed is what is left of the blocks that lay below listedTo, in the order of their slots.
	listed   []listedBlock
	listedTo int64
}

type listedBlock struct {
	position
	slot slot
}

// refill lists the next range that has blocks, unless some are left. It reports false at the end of the pass.
func (p *scrubPass) refill(s *state, last slot) bool {
	for len(p.listed) == 0 && p.listedTo <= int64(last) {
		from := p.listedTo
		p.listed, p.listedTo = nil, from+max(minScrubRange, int64(last)/maxScrubRanges+1)
		for ino, f := range s.files.from(0) {
			for n, r := range f.blocks.from(0) {
				if from <= int64(r.slot) && int64(r.slot) < p.listedTo {
					p.listed = append(p.listed, listedBlock{position{Inode(ino), int64(n)}, r.slot})
				}
			}
		}
		slices.SortFunc(p.listed, func(a, b listedBlock) int { return cmp.Compare(a.slot, b.slot) })
	}
	return len(p.listed) > 0
}

// take returns the next blocks, as many as one read can span.
func (p *scrubPass) take() (some []listedBlock) {
	n := 1
	for n < len(p.listed) && p.listed[n].slot-p.listed[0].slot < batchBlocks {
		n++
	}
	some, p.listed = p.listed[:n], p.listed[n:]
	return some
}

// Scrub verifies about maxBytes more of the committed state, from where the last
// call stopped. On reaching the end it verifies the index too, and reports that
// it has wrapped around. Damage fails the volume.
func (v *Volume) Scrub(maxBytes int64) (wrapped bool, err error) {
	return v.scrub(maxBytes, false)
}

// ScrubDisk is [Volume.Scrub], but also finds damage to blocks of which the kernel has a sound copy in its cache.
func (v *Volume) ScrubDisk(maxBytes int64) (wrapped bool, err error) {
	if wrapped, err = v.scrub(maxBytes, true); err != nil && !errors.Is(err, ErrClosed) {
		v.store.file.Uncache(0, 0) // Or the rebuild would take such blocks for sound, and keep them.
	}
	return wrapped, err
}

func (v *Volume) scrub(maxBytes int64, pastCache bool) (wrapped bool, err error) {
	read := v.store.file.ReadOnceAt // Or the scrub would in time bring all of the state into memory.
	if pastCache {
		read = v.store.file.ReadDiskAt
	}
	v.scrubbing.Lock()
	defer v.scrubbing.Unlock()
	view := v.View()
	defer view.Close()
	for committed := (frozen{v, view.base}); v.scrubbed.refill(committed.snapshot.state, v.store.lastSlot()); {
		for len(v.scrubbed.listed) > 0 {
			verified, err := committed.verifyListed(read, v.scrubbed.take())
			if err != nil {
				return false, fmt.Errorf("scrub: %w", err)
			}
			if maxBytes -= int64(verified) * BlockSize; maxBytes <= 0 {
				return false, nil
			}
		}
	}
	v.scrubbed = scrubPass{}
	if err := v.verifyIndex(pastCache); err != nil {
		return false, fmt.Errorf("scrub: %w", err)
	}
	return true, nil
}

// verifyListed leaves the blocks that have been written since they were listed to the next pass.
func (f frozen) verifyListed(read readAt, listed []listedBlock) (verified int, err error) {
	buffer := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(buffer)
	refs := make([]ref, 0, batchBlocks)
	for _, b := range listed {
		if r := f.snapshot.block(b.ino, b.n); r.slot == b.slot {
			refs = append(refs, r)
		}
	}
	switch err := f.volume.store.readAcrossGaps(read, refs, buffer[:]); {
	case f.snapshot.dropped.Load() || f.volume.closed.Load():
		return 0, ErrClosed
	case err != nil:
		return 0, f.volume.fail(err)
	}
	return len(refs), nil
}

// readAcrossGaps is readWith for refs in the order of their slots, which span at most batchBlocks. It first tries one
// read of them all. That cannot show damage, since a free slot may be unreadable, or a checkpoint may overtake it.
func (s *store) readAcrossGaps(read readAt, refs []ref, p []byte) error {
	if len(refs) == 0 {
		return nil
	}
	first, spanned := refs[0].slot, int(refs[len(refs)-1].slot-refs[0].slot)+1
	span := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(span)
	fromSpan := func(p []byte, offset int64) (int, error) { return copy(p, span[offset-first.offset():]), nil }
	isRead := spanned > len(refs) && readFull(read, span[:spanned*BlockSize], first.offset()) == nil
	if isRead && s.readWith(fromSpan, refs, p) == nil {
		return nil
	}
	return s.readWith(read, refs, p)
}
