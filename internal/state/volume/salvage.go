package volume

import (
	"bytes"
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/disk"
)

// salvageBlocks is how many blocks are read, and perhaps synced, at a time.
const salvageBlocks = 1024

// salvage is what a block file durably holds, by checksum.
type salvage struct {
	last    slot
	empty   slotSet  // zeros, or unreadable
	blocks  []ref    // all others, sorted by checksum
	claimed []uint32 // at the first of equal blocks, how many of them are taken
}

// checkpointedSlots returns the slots that are known to have been synced: those
// of the last checkpoint, if there is one that can be read.
func checkpointedSlots(x *index, file disk.File) *slotSet {
	if _, last, err := x.load(Options{}); err == nil {
		if used, _, err := slotsOf(last.state, file); err == nil {
			return used
		}
	}
	return &slotSet{}
}

// findSalvage reads a whole block file. It writes back each block that is not
// known to be synced, because after a failed sync the kernel goes on showing
// bytes that no later sync will save.
func findSalvage(ctx context.Context, file disk.File, synced *slotSet) (*salvage, error) {
	last, err := slotsIn(file)
	if err != nil {
		return nil, err
	}
	s := &salvage{last: last}
	buffer := make([]byte, min(last, salvageBlocks)*BlockSize)
	for done := slot(0); done < last; done += min(last-done, salvageBlocks) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		first, data := done+1, buffer[:min(last-done, salvageBlocks)*BlockSize]
		if readFull(file.ReadAt, data, first.offset()) != nil {
			clear(data) // These blocks will be fetched instead.
		}
		doubtful := slices.DeleteFunc(s.add(first, data), synced.has)
		if err := writeBack(file, first, data, doubtful); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(s.blocks, func(a, b ref) int { return compareChecksum(a, b.checksum) })
	s.claimed = make([]uint32, len(s.blocks))
	return s, nil
}

// add records the blocks that lie from first on, and returns the slots that are not empty.
func (s *salvage) add(first slot, data []byte) (filled []slot) {
	for i := range len(data) / BlockSize {
		if r := (ref{checksumOf(blockAt(data, i)), first + slot(i)}); r.isHole() {
			s.empty.add(r.slot)
		} else {
			s.blocks, filled = append(s.blocks, r), append(filled, r.slot)
		}
	}
	return filled
}

// writeBack durably rewrites some slots from data, which was read from first on.
func writeBack(file disk.File, first slot, data []byte, slots []slot) error {
	if len(slots) == 0 {
		return nil
	}
	for len(slots) > 0 {
		n := runLength(slots)
		if _, err := file.WriteAt(data[slots[0].offset()-first.offset():][:n*BlockSize], slots[0].offset()); err != nil {
			return err
		}
		slots = slots[n:]
	}
	return unsure("sync blocks", file.Sync())
}

func compareChecksum(r ref, c checksum) int { return bytes.Compare(r.checksum[:], c[:]) }

// claim returns a block with the checksum, each at most once.
func (s *salvage) claim(c checksum) (r ref, ok bool) {
	first, ok := slices.BinarySearchFunc(s.blocks, c, compareChecksum)
	if !ok {
		return r, false
	}
	r = at(s.blocks, first+int(s.claimed[first]))
	if r.checksum != c {
		return r, false
	}
	s.claimed[first]++
	return r, true
}
