package volume

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/internal/disk"
)

const (
	// Free slots keep their disk space, which saves the filesystem from
	// allocating it again, until they exceed both of these bounds.
	minSpareSlots   = 1024
	usedPerSpare    = 16
	maxPunchedSlots = 8192 // at one time, because a punch stalls other I/O on the file

	// A checkpoint syncs in short bursts, because the log's syncs, for which clients
	// wait, queue behind each. It makes few enough for a disk whose syncs are slow.
	minBurstSlots = 128
	maxBursts     = 64
)

var (
	blockPool = sync.Pool{New: func() any { return new([BlockSize]byte) }}
	batchPool = sync.Pool{New: func() any { return new([batchBlocks * BlockSize]byte) }}
)

// store is the block file, with its free space and a write-back cache. A slot's
// bytes never change between put and free. Most of what a database writes is
// replaced within moments, and so is freed without ever reaching the disk.
type store struct {
	file     disk.File
	maySpill func() bool // nil means yes
	cache    blockCache

	maySpillPrivate func() bool

	mu         sync.Mutex
	cacheSlots int  // the most that the cache may hold
	last       slot // the highest slot ever handed out
	used       int
	spare      slotSet // free, and perhaps taking disk space
	hollow     slotSet // free, and taking none
}

// newStore returns a store in which, of the slots up to last, those in used are taken.
func newStore(file disk.File, last slot, used *slotSet, memoryBytes int64) *store {
	s := &store{file: file, cacheSlots: int(memoryBytes / BlockSize), last: last, used: used.count}
	for x := last; x > 0; x-- {
		if !used.has(x) {
			s.spare.add(x)
		}
	}
	return s
}

// slotsIn returns how many whole slots a block file holds.
func slotsIn(file disk.File) (slot, error) {
	size, err := file.Size()
	return slot(min(size/BlockSize, math.MaxUint32-1)), err
}

func blockAt(data []byte, i int) []byte { return data[i*BlockSize : (i+1)*BlockSize] }

// put stores the blocks of a batch that have a checksum and no slot yet, and
// fills in their slots. On error it stores none.
func (s *store) put(b *batch) error {
	var space [batchBlocks]slot
	fresh := space[:len(b.refs())]
	cached, err := s.allocate(b, fresh)
	if err != nil || cached {
		return err
	}
	for i := 0; i < len(fresh); {
		n := runLength(fresh[i:])
		if fresh[i] != 0 {
			if _, err := s.file.WriteAt(b.data[i*BlockSize:(i+n)*BlockSize], fresh[i].offset()); err != nil {
				s.free(fresh...)
				return fmt.Errorf("write blocks: %w", err)
			}
		}
		i += n
	}
	return nil
}

// allocate gives slots to the blocks that need one, noting them in fresh as well,
// and takes their copies for the cache if there is room for all.
func (s *store) allocate(b *batch, fresh []slot) (cached bool, err error) {
	refs := b.refs()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last > math.MaxUint32-2*batchBlocks {
		return false, fmt.Errorf("the block file is as large as it can be: %w", syscall.ENOSPC)
	}
	cached = s.cache.len()+len(refs) <= s.cacheSlots
	refuses := func(may func() bool) bool { return may != nil && !may() }
	if !cached && s.spare.count < len(refs) && (refuses(s.maySpill) || b.private && refuses(s.maySpillPrivate)) {
		return false, fmt.Errorf("spill blocks: %w", syscall.ENOSPC)
	}
	for i, r := range refs {
		if r.isHole() || r.slot != 0 {
			continue
		}
		fresh[i] = s.takeSlot()
		refs[i].slot = fresh[i]
		if cached {
			s.cache.add(fresh[i], b.copies[i])
			b.copies[i] = nil
		}
	}
	return cached, nil
}

func (s *store) takeSlot() slot {
	s.used++
	switch {
	case s.spare.count > 0:
		return s.spare.take()
	case s.hollow.count > 0:
		return s.hollow.take()
	}
	s.last++
	return s.last
}

// runLength returns how many slots at the start follow one another in the file.
// A zero slot is a run of its own.
func runLength(slots []slot) int {
	n := 1
	for slots[0] != 0 && n < len(slots) && slots[n] == slots[0]+slot(n) {
		n++
	}
	return n
}

// free gives slots back. It ignores zeros.
func (s *store) free(slots ...slot) {
	s.cache.remove(slots) // before they can be taken again
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, x := range slots {
		if x != 0 {
			s.spare.add(x)
			s.used--
		}
	}
}

// freeOnlyIn frees the slots of gone that neither neighbour has. A slot belongs
// to one block for an unbroken run of versions, so no other can have it either.
func (s *store) freeOnlyIn(gone, older, newer *state) {
	var space [2 * batchBlocks]slot
	batch := space[:0]
	diffBlocks(gone, newer, func(ino Inode, n int64, r, _ ref) {
		if r.slot == 0 || r == older.block(ino, n) {
			return
		}
		if batch = append(batch, r.slot); len(batch) == len(space) {
			s.free(batch...)
			batch = batch[:0]
		}
	})
	s.free(batch...)
}

// read fills p with the blocks of at most batchBlocks refs, and verifies them.
// If a slot is freed meanwhile, it may fail with ErrDamaged or return other bytes.
func (s *store) read(refs []ref, p []byte) error { return s.readWith(s.file.ReadAt, refs, p) }

// readAt is one of a file's ways of reading.
type readAt func(p []byte, offset int64) (int, error)

func (s *store) readWith(read readAt, refs []ref, p []byte) error {
	var space [batchBlocks]slot
	onDisk := space[:len(refs)]
	for i, r := range refs {
		if r.isHole() {
			clear(blockAt(p, i))
		} else if !s.cache.read(r.slot, blockAt(p, i)) {
			onDisk[i] = r.slot
		}
	}

	for i := 0; i < len(onDisk); {
		n := runLength(onDisk[i:])
		if onDisk[i] != 0 {
			if err := readFull(read, p[i*BlockSize:(i+n)*BlockSize], onDisk[i].offset()); err != nil {
				return fmt.Errorf("read slot %d: %w", onDisk[i], err)
			}
		}
		i += n
	}
	for i, r := range refs {
		if err := r.verify(blockAt(p, i)); err != nil {
			return err
		}
	}
	return nil
}

func (r ref) verify(block []byte) error {
	if !r.isHole() && checksumOf(block) != r.checksum {
		return fmt.Errorf("slot %d has the wrong checksum: %w", r.slot, ErrDamaged)
	}
	return nil
}

// readFull fills p from a file that should be long enough.
func readFull(read readAt, p []byte, offset int64) error {
	n, err := read(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("the file is cut short: %w", ErrDamaged)
	}
	return err
}

// persist makes slots durable, moving those that are in the cache to the file.
// The caller must keep them from being freed meanwhile.
func (s *store) persist(slots []slot) error {
	if len(slots) == 0 {
		return nil
	}
	slices.Sort(slots)
	buffer := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(buffer)
	burstSlots := max(minBurstSlots, s.cache.len()/maxBursts)
	for unsynced := 0; len(slots) > 0; {
		run := slots[:runLength(slots[:min(len(slots), batchBlocks)])]
		n := 0
		for n < len(run) && s.cache.read(run[n], blockAt(buffer[:], n)) {
			n++
		}
		if n > 0 {
			if _, err := s.file.WriteAt(buffer[:n*BlockSize], run[0].offset()); err != nil {
				return fmt.Errorf("write blocks: %w", err)
			}
			s.cache.remove(run[:n])
		}
		slots = slots[max(n, 1):]
		if unsynced += n; unsynced >= burstSlots || len(slots) == 0 {
			if err := s.file.Sync(); err != nil {
				return unsure("sync blocks", err)
			}
			unsynced = 0
		}
	}
	return nil
}

func (s *store) lastSlot() slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

func (s *store) excessSlots() int { return s.spare.count - max(minSpareSlots, s.used/usedPerSpare) }

// trim gives the filesystem the space of spare slots beyond what is worth keeping.
func (s *store) trim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for top := s.last; s.excessSlots() > 0; {
		first, count := s.spare.takeRun(top, min(s.excessSlots(), maxPunchedSlots))
		if count == 0 {
			return
		}
		s.mu.Unlock()
		// A punch that fails costs only space, which these slots will use again.
		_ = s.file.Punch(first.offset(), int64(count)*BlockSize)
		s.mu.Lock()
		for i := range count {
			s.hollow.add(first + slot(i))
		}
		top = first - 1
	}
}

// usage counts slots.
type usage struct{ used, cached, spare, excess int64 }

func (s *store) usage() usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return usage{int64(s.used), int64(s.cache.len()), int64(s.spare.count), int64(s.excessSlots())}
}

func (s *store) close() error {
	s.mu.Lock()
	s.cacheSlots = 0
	s.mu.Unlock()
	s.cache.clear()
	return s.file.Close()
}
