package capture

import (
	"bytes"
	"slices"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Stores through mmap are compared in words, and located to within a cache line.
const wordBytes, lineBytes = 4, 64

// maxStoreRanges bounds the memory and the time that describing one file's stores takes.
const maxStoreRanges = 64

// Stores describes what an app has stored into one file through mmap, as far as
// writeback shows it: a word that was changed and changed back marks only its page.
// A value is never modified, so it may be shared.
type Stores struct {
	// ranges has each page that was dirty, and each line in which a word had changed.
	ranges []byteRange
	// Invented means that some word was given a value which no word of its page had before,
	// or that there were too many stores to tell. Otherwise the app has only copied words.
	Invented bool
}

type byteRange struct{ offset, length int64 }

// With returns the stores of both.
func (s Stores) With(other Stores) Stores {
	s.ranges, s.Invented = slices.Clip(s.ranges), s.Invented || other.Invented
	for _, r := range other.ranges {
		s.add(r)
	}
	return s
}

// Covers reports whether other only copied words, and only where s has stores too.
func (s Stores) Covers(other Stores) bool {
	return !other.Invented && !slices.ContainsFunc(other.ranges, func(r byteRange) bool { return !slices.Contains(s.ranges, r) })
}

func (s *Stores) add(r byteRange) {
	switch {
	case slices.Contains(s.ranges, r):
	case len(s.ranges) == maxStoreRanges:
		s.Invented = true
	default:
		s.ranges = append(s.ranges, r)
	}
}

// findStores compares pages that are being written back with what the view still has.
func (fs *fileSystem) findStores(inode volume.Inode, offset int64, pages []byte) (s Stores) {
	buffer := storeBuffers.Take()
	defer storeBuffers.Put(buffer)
	for page := range slices.Chunk(pages, volume.BlockSize) {
		before := buffer[:len(page)]
		n, err := fs.view.ReadAt(inode, before, offset)
		if err != nil {
			return Stores{Invented: true}
		}
		clear(before[n:])
		if s.addPage(offset, before, page); s.Invented {
			break
		}
		offset += volume.BlockSize
	}
	return s
}

func (s *Stores) addPage(offset int64, before, after []byte) {
	s.add(byteRange{offset, volume.BlockSize})
	for at := 0; at < len(after) && !s.Invented; at += wordBytes {
		end := min(at+wordBytes, len(after))
		if word := after[at:end]; !bytes.Equal(word, before[at:end]) {
			s.add(byteRange{offset + int64(at-at%lineBytes), lineBytes})
			s.Invented = s.Invented || !hasWord(before, word)
		}
	}
}

func hasWord(page, word []byte) bool {
	for other := range slices.Chunk(page, wordBytes) {
		if bytes.Equal(other, word) {
			return true
		}
	}
	return false
}
