package volume

import (
	"slices"
	"syscall"
)

// regular returns an ordinary file in which the range of bytes could lie. The
// caller holds either lock.
func (w *View) regular(ino Inode, offset, length int64) (*file, error) {
	f, err := w.existing(ino)
	switch {
	case err != nil:
		return nil, err
	case f.isDir():
		return nil, syscall.EISDIR
	case !f.is(syscall.S_IFREG) || offset < 0 || length < 0:
		return nil, syscall.EINVAL
	case offset > MaxFileBytes-length:
		return nil, syscall.EFBIG
	}
	return f, nil
}

// nextPiece returns how much of length bytes at offset to handle in one step:
// either whole blocks, a batch at most, or a part of one block.
func nextPiece(offset int64, length int) (n int, whole bool) {
	if skip := int(offset % BlockSize); skip > 0 || length < BlockSize {
		return min(length, BlockSize-skip), false
	}
	return min(length/BlockSize, batchBlocks) * BlockSize, true
}

// ReadAt reads from a file. At the end of the file it returns fewer bytes than
// were asked for, and no error.
func (w *View) ReadAt(ino Inode, p []byte, offset int64) (int, error) {
	left, err := w.bytesAfter(ino, offset)
	if err != nil {
		return 0, err
	}
	p = p[:min(int64(len(p)), left)]
	for done := 0; done < len(p); {
		at := offset + int64(done)
		n, whole := nextPiece(at, len(p)-done)
		if whole {
			err = w.readBatch(ino, at/BlockSize, p[done:done+n])
		} else {
			err = w.readPart(ino, at, p[done:done+n])
		}
		if err != nil {
			return done, err
		}
		done += n
	}
	return len(p), nil
}

func (w *View) bytesAfter(ino Inode, offset int64) (int64, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.regular(ino, min(offset, MaxFileBytes), 0)
	if err != nil {
		return 0, err
	}
	return max(0, f.size-offset), nil
}

func (w *View) readPart(ino Inode, offset int64, p []byte) error {
	block := blockPool.Get().(*[BlockSize]byte)
	defer blockPool.Put(block)
	err := w.readBatch(ino, offset/BlockSize, block[:])
	if err == nil {
		copy(p, block[offset%BlockSize:])
	}
	return err
}

// ReadBlock fills p, which is BlockSize long, with block n of a file. A hole, a
// block past the end and a file that is absent all read as zeros.
func (w *View) ReadBlock(ino Inode, n int64, p []byte) error {
	return w.readBatch(ino, n, p[:BlockSize])
}

// ReadExtent is ReadBlock for each block of an extent, into a p that is as long.
func (w *View) ReadExtent(e Extent, p []byte) error {
	for done := int64(0); done < e.Count; done += batchBlocks {
		end := min(done+batchBlocks, e.Count)
		if err := w.readBatch(e.Inode, e.First+done, p[done*BlockSize:end*BlockSize]); err != nil {
			return err
		}
	}
	return nil
}

// readBatch fills p, which is at most batchBlocks whole blocks.
//
// It first reads with no lock held, so that a slow disk stalls no writer. A write
// may then reuse a slot under it, even for bytes with the same checksum, so the read counts
// only if the blocks are still where they were. Only a failure with writers held off is damage.
func (w *View) readBatch(ino Inode, first int64, p []byte) error {
	var space [batchBlocks]ref
	refs := space[:len(p)/BlockSize]
	w.mu.RLock()
	err := w.usable()
	w.draft.locate(ino, first, refs)
	w.mu.RUnlock()
	if err != nil {
		return err
	}
	sound := w.volume.read(ino, first, refs, p) == nil

	w.mu.RLock()
	defer w.mu.RUnlock()
	if err := w.usable(); err != nil {
		return err
	}
	before := space
	w.draft.locate(ino, first, refs)
	if sound && space == before {
		return nil
	}
	if err := w.volume.read(ino, first, refs, p); err != nil {
		return w.volume.failRead(ino, first, err)
	}
	return nil
}

// Uncache advises that the kernel need not keep an extent in the block file's cache.
func (w *View) Uncache(e Extent) {
	refs := make([]ref, e.Count)
	w.mu.RLock()
	w.draft.locate(e.Inode, e.First, refs)
	w.mu.RUnlock()
	slots := make([]slot, len(refs))
	for i, r := range refs {
		slots[i] = r.slot
	}
	slices.Sort(slots)
	for n := 0; len(slots) > 0; slots = slots[n:] {
		if n = runLength(slots); slots[0] != 0 {
			w.volume.store.file.Uncache(slots[0].offset(), int64(n)*BlockSize)
		}
	}
}

// NextData returns the first run of stored bytes at or after offset; the rest of
// the file is holes. If there is none, start and end are both the file's size.
func (w *View) NextData(ino Inode, offset int64) (start, end int64, err error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.regular(ino, offset, 0)
	if err != nil {
		return 0, 0, err
	}
	first, ok := f.blocks.seek(uint64(offset / BlockSize))
	if !ok || offset >= f.size {
		return f.size, f.size, nil
	}
	next := first
	for n := range f.blocks.from(first) {
		if n != next {
			break
		}
		next++
	}
	return max(offset, int64(first)*BlockSize), min(f.size, int64(next)*BlockSize), nil
}

// Extents returns the stored blocks of the version under the private layer, in order, in runs of at most
// MaxExtentBlocks.
func (w *View) Extents() []Extent {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return slices.Collect(w.base.extents(0, 0))
}

// Stores reports whether a block is stored. Any other reads as zeros.
func (w *View) Stores(ino Inode, n int64) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return !w.draft.block(ino, n).isHole()
}
