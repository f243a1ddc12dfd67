// Package blockset holds sets of a volume's blocks. It is how copies of a service keep
// track of what its app uses, and tell each other. It starts no goroutines.
package blockset

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const wordBlocks = 64

// bitmap has a bit for each block of a file. It leaves out the words that are zero.
type bitmap map[int64]uint64

// Set is a set of blocks. The zero value is empty. It is not safe for concurrent use.
type Set struct {
	files  map[volume.Inode]bitmap
	blocks int
}

// Len returns the number of blocks.
func (s *Set) Len() int { return s.blocks }

// Has reports whether a block is in the set.
func (s *Set) Has(inode volume.Inode, block int64) bool {
	return s.files[inode][block/wordBlocks]&(1<<(block%wordBlocks)) != 0
}

// Add puts a block in the set.
func (s *Set) Add(inode volume.Inode, block int64) {
	if s.Has(inode, block) {
		return
	}
	if s.files == nil {
		s.files = map[volume.Inode]bitmap{}
	}
	if s.files[inode] == nil {
		s.files[inode] = bitmap{}
	}
	s.files[inode][block/wordBlocks] |= 1 << (block % wordBlocks)
	s.blocks++
}

// AddUpTo adds the blocks of extents, in order, until the set has maxBlocks.
func (s *Set) AddUpTo(maxBlocks int, extents ...volume.Extent) {
	for _, e := range extents {
		for block := e.First; block < e.First+e.Count && s.blocks < maxBlocks; block++ {
			s.Add(e.Inode, block)
		}
	}
}

// Remove takes a block out of the set.
func (s *Set) Remove(inode volume.Inode, block int64) {
	if !s.Has(inode, block) {
		return
	}
	file, word := s.files[inode], block/wordBlocks
	file[word] &^= 1 << (block % wordBlocks)
	if file[word] == 0 {
		delete(file, word)
	}
	if len(file) == 0 {
		delete(s.files, inode)
	}
	s.blocks--
}

// HasFile reports whether any block of a file is in the set.
func (s *Set) HasFile(inode volume.Inode) bool { return s.files[inode] != nil }

// RemoveFile takes all the blocks of a file out of the set, and returns them in order.
func (s *Set) RemoveFile(inode volume.Inode) []volume.Extent {
	removed := s.extentsOf(inode)
	for _, e := range removed {
		s.blocks -= int(e.Count)
	}
	delete(s.files, inode)
	return removed
}

// Take removes some blocks that lie close together, and returns them. It returns
// none only if the set is empty.
func (s *Set) Take() (taken []volume.Extent) {
	for inode, file := range s.files {
		for word, mask := range file {
			taken = appendRuns(nil, inode, word, mask)
			break
		}
		break
	}
	for inode, block := range Blocks(taken...) {
		s.Remove(inode, block)
	}
	return taken
}

// Extents returns the set as the fewest extents, in order.
func (s *Set) Extents() (all []volume.Extent) {
	for _, inode := range slices.Sorted(maps.Keys(s.files)) {
		all = append(all, s.extentsOf(inode)...)
	}
	return all
}

func (s *Set) extentsOf(inode volume.Inode) (extents []volume.Extent) {
	file := s.files[inode]
	for _, word := range slices.Sorted(maps.Keys(file)) {
		extents = appendRuns(extents, inode, word, file[word])
	}
	return extents
}

func appendRuns(extents []volume.Extent, inode volume.Inode, word int64, mask uint64) []volume.Extent {
	for ; mask != 0; mask &= mask - 1 {
		extents = Append(extents, inode, word*wordBlocks+int64(bits.TrailingZeros64(mask)))
	}
	return extents
}

// Append adds a block to a list of extents, as part of the last if it follows that.
func Append(extents []volume.Extent, inode volume.Inode, block int64) []volume.Extent {
	if n := len(extents); n > 0 && extents[n-1].Inode == inode && extents[n-1].First+extents[n-1].Count == block {
		extents[n-1].Count++
		return extents
	}
	return append(extents, volume.Extent{Inode: inode, Range: volume.Range{First: block, Count: 1}})
}

// Blocks iterates over the blocks of extents.
func Blocks(extents ...volume.Extent) iter.Seq2[volume.Inode, int64] {
	return func(yield func(volume.Inode, int64) bool) {
		for _, e := range extents {
			for block := e.First; block < e.First+e.Count; block++ {
				if !yield(e.Inode, block) {
					return
				}
			}
		}
	}
}

func (s *Set) clone() Set {
	files := make(map[volume.Inode]bitmap, len(s.files))
	for inode, file := range s.files {
		files[inode] = maps.Clone(file)
	}
	return Set{files, s.blocks}
}
