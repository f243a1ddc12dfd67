package volume

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// ErrPartial refuses to use a partial volume as if it were a copy.
var ErrPartial = errors.New("the volume is not whole")

// Partial is a volume that begins with the tree of one version, its base, and none of that version's blocks.
// Builders and views work on it as on any other. A read of an absent block waits until [Partial.Fill] brings it.
//
// A block that a later version has written is present. So one that is absent still has the base's bytes, in every
// version that refers to it, and it does not matter when or in what order the base's blocks arrive.
//
// It has no index and its block file has no name, so nothing of it survives a crash. It refuses to take a
// checkpoint, to open a head and to describe itself.
type Partial struct {
	*Volume
	base *snapshot // stays pinned as the checkpoint, so its slots are never used again
}

// absence knows which of a base's blocks have arrived, and who waits for the others.
type absence struct {
	lastSlot slot // of the base
	want     func(Extent)

	// evicting is held for reading while a present block is read or written. It is taken before mu.
	evicting sync.RWMutex

	mu      sync.Mutex
	arrived sync.Cond
	present slotSet
	// used has the present blocks that the hand of [Partial.Evict] will spare when it next comes by.
	used      slotSet
	hand      slot
	evictions int
	waiting   int
	ended     bool
	stalled   chan struct{} // is closed while waiting > 0, and once ended
}

// NewPartial reads the frames of one [View.Describe] from next, and keeps blocks on the filesystem of path.
// want is told of each absent block that a read waits for. It is called in parallel, and must not block.
func NewPartial(
	fsys disk.FS, path string, o Options, next func() (frame []byte, err error), want func(Extent),
) (*Partial, error) {
	base, err := readBase(next)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	file, err := fsys.Create(path)
	if err != nil {
		return nil, err
	}
	if err := fsys.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	store := newStore(file, 0, &slotSet{}, o.memoryBytes())
	store.last = slot(base.totalBlocks())
	v := newVolume(&index{}, store, base, o)
	v.absence = &absence{lastSlot: store.last, want: want, stalled: make(chan struct{})}
	v.absence.arrived.L = &v.absence.mu
	return &Partial{v, base.snapshot}, nil
}

func readBase(next func() (frame []byte, err error)) (checkpoint, error) {
	for d := newDraft(&state{}, nil); d.totalBlocks() < math.MaxUint32/2; {
		frame, err := next()
		if err != nil {
			return checkpoint{}, err
		}
		if stamp, err := d.apply(frame, withNewSlots); err != nil {
			return checkpoint{}, err
		} else if stamp != nil {
			return checkpoint{&snapshot{state: d.freeze(), version: stamp.version}, stamp.mark}, nil
		}
	}
	return checkpoint{}, ErrNoSpace
}

// IsPartial reports whether the volume is that of a [Partial].
func (v *Volume) IsPartial() bool { return v.absence != nil }

// IsPartial reports whether a read may have to wait for its blocks.
func (w *View) IsPartial() bool { return w.volume.IsPartial() }

// Base returns the version that the volume began with.
func (p *Partial) Base() id.Version { return p.base.version }

// Fill stores an extent of at most MaxExtentBlocks. The caller must have read it from the base version itself:
// the checksums only find damage (I5). Calls may run in parallel.
func (p *Partial) Fill(e Extent, data []byte) error {
	if e.Count > MaxExtentBlocks || int64(len(data)) != e.Count*BlockSize {
		return fmt.Errorf("fill %d blocks with %d bytes: out of range", e.Count, len(data))
	}
	var refs [batchBlocks]ref
	var space [batchBlocks]slot
	p.base.locate(e.Inode, e.First, refs[:e.Count])
	slots := space[:e.Count]
	for i, r := range refs[:e.Count] {
		if checksumOf(blockAt(data, i)) != r.checksum {
			return fmt.Errorf("block %d of inode %d: %w", e.First+int64(i), e.Inode, ErrDiverged)
		}
		slots[i] = r.slot
	}
	p.absence.evicting.RLock()
	defer p.absence.evicting.RUnlock()
	for i, n := 0, 0; i < len(slots); i += n {
		if n = runLength(slots[i:]); slots[i] == 0 {
			continue
		}
		if _, err := p.store.file.WriteAt(data[i*BlockSize:(i+n)*BlockSize], slots[i].offset()); err != nil {
			return fmt.Errorf("write blocks: %w", err)
		}
	}
	p.absence.arrive(slots)
	return nil
}

// Split divides an extent into the blocks of the base that have arrived, and all others.
func (p *Partial) Split(e Extent) (arrived, others []Extent) {
	p.absence.mu.Lock()
	defer p.absence.mu.Unlock()
	for n := e.First; n < e.First+e.Count; n++ {
		list := &others
		if p.absence.present.has(p.base.block(e.Inode, n).slot) {
			list = &arrived
		}
		if len(*list) == 0 || !(*list)[len(*list)-1].extend(e.Inode, n) {
			*list = append(*list, Extent{e.Inode, Range{n, 1}})
		}
	}
	return arrived, others
}

// ReadBase fills data with an extent that [Partial.Split] has returned as arrived.
func (p *Partial) ReadBase(e Extent, data []byte) error {
	return frozen{p.Volume, p.base}.read(e.Inode, e.First, data)
}

// Stalled returns a channel that is closed if a read is waiting for a block, or as soon as one does.
// After [Partial.Abandon] it is always closed.
func (p *Partial) Stalled() <-chan struct{} {
	p.absence.mu.Lock()
	defer p.absence.mu.Unlock()
	return p.absence.stalled
}

// Absent returns the parts of an extent that the base stores and that are not present, none over MaxExtentBlocks.
func (p *Partial) Absent(e Extent) (absent []Extent) {
	p.absence.mu.Lock()
	defer p.absence.mu.Unlock()
	for n := e.First; n < e.First+e.Count; n++ {
		if !p.absence.lacks(p.base.block(e.Inode, n).slot) {
			continue
		}
		if len(absent) == 0 || !absent[len(absent)-1].extend(e.Inode, n) {
			absent = append(absent, Extent{e.Inode, Range{n, 1}})
		}
	}
	return absent
}

// IsAbandoned reports whether reads of absent blocks fail.
func (p *Partial) IsAbandoned() bool {
	p.absence.mu.Lock()
	defer p.absence.mu.Unlock()
	return p.absence.ended
}

// Abandon says that no more blocks will come. Reads of absent ones then fail with [ErrClosed].
func (p *Partial) Abandon() { p.absence.end() }

// Close abandons the volume and closes it.
func (p *Partial) Close() error {
	p.Abandon()
	return p.Volume.Close()
}

func (a *absence) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.ended && a.waiting == 0 {
		close(a.stalled)
	}
	a.ended = true
	a.arrived.Broadcast()
}

func (a *absence) arrive(slots []slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, x := range slots {
		if a.lacks(x) {
			a.present.add(x)
			a.used.set(x, true)
		}
	}
	a.arrived.Broadcast()
}

func (a *absence) lacks(x slot) bool { return x != 0 && x <= a.lastSlot && !a.present.has(x) }

// lacking returns the shortest range of refs that has all those which are absent.
func (a *absence) lacking(refs []ref) (span Range) {
	for i, r := range refs {
		if !a.lacks(r.slot) {
			continue
		}
		if span.Count == 0 {
			span.First = int64(i)
		}
		span.Count = int64(i) + 1 - span.First
	}
	return span
}

// await returns once the blocks of a file from first on, which have those refs, are present.
func (a *absence) await(ino Inode, first int64, refs []ref) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	span := a.lacking(refs)
	switch {
	case span.Count == 0:
		return nil
	case a.ended:
		return ErrClosed
	case a.waiting == 0:
		close(a.stalled)
	}
	a.waiting++
	for askedAt := -1; !a.ended && span.Count > 0; span = a.lacking(refs) {
		if askedAt != a.evictions { // A block that was present at the last request may have gone since.
			askedAt = a.evictions
			a.want(Extent{ino, Range{first + span.First, span.Count}})
		}
		a.arrived.Wait()
	}
	a.waiting--
	if a.ended {
		return ErrClosed
	}
	if a.waiting == 0 {
		a.stalled = make(chan struct{})
	}
	return nil
}

// use notes that blocks are being read, and reports whether all are present.
func (a *absence) use(refs []ref) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range refs {
		if a.present.has(r.slot) {
			a.used.set(r.slot, true)
		}
	}
	return a.lacking(refs).Count == 0
}

// read is [store.read] for the blocks of a file from first on, which may yet have to arrive.
func (v *Volume) read(ino Inode, first int64, refs []ref, p []byte) error {
	if a := v.absence; a != nil {
		for a.evicting.RLock(); !a.use(refs); a.evicting.RLock() {
			a.evicting.RUnlock()
			if err := a.await(ino, first, refs); err != nil {
				return err
			}
		}
		defer a.evicting.RUnlock()
	}
	return v.store.read(refs, p)
}
