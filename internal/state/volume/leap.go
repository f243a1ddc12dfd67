package volume

import (
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// A leap's frames each begin with one of these. They come in this order.
const (
	leapBegin  byte = iota + 1 // the version that it extends
	leapBlocks                 // an inode, the number of a block, and the bytes of the blocks from there on
	leapMeta                   // operations, as in a cut's metadata
	leapEnd                    // the version that it makes, with its Sum and its mark
)

// Leap takes another volume across many versions at once: from the one that [Volume.Track] was called at,
// or from a new volume's, to a committed version. It pins that version until it is closed.
type Leap struct {
	// FromMark and Mark are those of the two versions. FromMark is nil for a leap from a new volume.
	FromMark, Mark []byte
	Version        id.Version

	volume *Volume
	from   *track
	to     *snapshot
}

// track remembers a committed version, and pins none of its blocks.
type track struct {
	state   *state
	version id.Version
	mark    []byte
	// rewritten has the blocks that were replaced, and have the checksum and the slot of that version again.
	// Both can be steered, so those say nothing of the bytes (I5).
	rewritten map[position]bool
	mu        sync.Mutex // guards rewritten while checkpoints add to it
}

// note compares two states that are both pinned. Only then does an equal slot mean the same bytes.
func (t *track) note(from, to *state) {
	t.mu.Lock()
	defer t.mu.Unlock()
	diffBlocks(from, to, func(ino Inode, n int64, _, now ref) {
		var then [1]ref
		t.state.locate(ino, n, then[:])
		if now == then[0] && !now.isHole() {
			t.rewritten[position{ino, n}] = true
		}
	})
}

// newTrack returns a track of the committed version. The caller holds mu.
func (v *Volume) newTrack() *track {
	return &track{state: v.committed.state, version: v.committed.version, mark: v.mark, rewritten: map[position]bool{}}
}

// Track has the next [Volume.Leap] begin at the committed version, unless the volume is tracked already.
// It reports whether it has. That takes no disk, and at most the memory of a second tree.
func (v *Volume) Track() (begun bool) {
	v.checkpointing.Lock()
	defer v.checkpointing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if begun = v.track == nil; begun {
		v.track = v.newTrack()
	}
	return begun
}

// Untrack undoes [Volume.Track].
func (v *Volume) Untrack() {
	v.checkpointing.Lock()
	defer v.checkpointing.Unlock()
	v.track = nil
}

// Leap returns a leap to the committed version, and tracks the volume from there. It is from a new volume
// if whole is set, or if this one was not tracked.
func (v *Volume) Leap(whole bool) (*Leap, error) {
	v.checkpointing.Lock()
	defer v.checkpointing.Unlock()
	v.mu.Lock()
	if err := v.usable(); err != nil {
		v.mu.Unlock()
		return nil, err
	}
	from, durable, to := v.track, v.durable, checkpoint{v.committed, v.mark}
	to.pins++
	v.track = v.newTrack()
	v.mu.Unlock()

	leap := v.wholeLeap(to)
	if !whole && from != nil {
		from.note(durable.state, to.state)
		leap.from, leap.FromMark = from, from.mark
	}
	return leap, nil
}

// Whole returns the leap from a new volume to the version under the private layer.
func (w *View) Whole() (*Leap, error) {
	base, err := w.pinBase()
	if err != nil {
		return nil, err
	}
	return w.volume.wholeLeap(base), nil
}

func (v *Volume) wholeLeap(to checkpoint) *Leap {
	return &Leap{Mark: to.mark, Version: to.version, volume: v, from: &track{state: initialState()}, to: to.snapshot}
}

// Close drops the leap's pin. It must be called once.
func (l *Leap) Close() { l.volume.unpin(l.to) }

// Encode emits the leap in frames of at most MaxFrameBytes, each of which is valid only during its call.
func (l *Leap) Encode(emit func(frame []byte) error) error {
	begin := wire.Writer{leapBegin}
	begin.Uint(uint64(l.from.version))
	if err := emit(begin); err != nil {
		return err
	}
	if err := l.encodeBlocks(emit); err != nil {
		return err
	}
	e := encoder{detail: holesOnly, unlisted: true, emit: func(frame []byte) error {
		return emit(append([]byte{leapMeta}, frame...))
	}}
	e.changes(l.from.state, l.to.state)
	e.flush()
	if e.err != nil {
		return e.err
	}
	end := wire.Writer{leapEnd}
	end.Uint(uint64(l.Version))
	end.Fixed64(uint64(l.to.sum()))
	end.Bytes(l.Mark)
	return emit(end)
}

func (l *Leap) encodeBlocks(emit func(frame []byte) error) (err error) {
	buffer := batchPool.Get().(*[batchBlocks * BlockSize]byte)
	defer batchPool.Put(buffer)
	var run Extent
	var frame wire.Writer
	endRun := func() {
		if err != nil || run.Count == 0 {
			return
		}
		data := buffer[:run.Count*BlockSize]
		if err = (frozen{l.volume, l.to}).read(run.Inode, run.First, data); err != nil {
			return
		}
		frame = append(frame[:0], leapBlocks)
		frame.Uint(uint64(run.Inode))
		frame.Uint(uint64(run.First))
		frame.Raw(data)
		err = emit(frame)
	}
	add := func(ino Inode, n int64, _, now ref) {
		if !now.isHole() && !run.extend(ino, n) {
			endRun()
			run = Extent{ino, Range{n, 1}}
		}
	}
	diffBlocks(l.from.state, l.to.state, add)
	for block := range l.from.rewritten {
		var then, now [1]ref
		l.from.state.locate(block.ino, block.n, then[:])
		l.to.locate(block.ino, block.n, now[:])
		if now == then {
			add(block.ino, block.n, then[0], now[0])
		}
	}
	endRun()
	return err
}

// ApplyLeap commits the version of a leap whose frames come from next. The volume must be at the version that the
// leap extends. If the result does not have the leap's Sum, it fails with [ErrDiverged] and changes nothing.
func (v *Volume) ApplyLeap(next func() (frame []byte, err error)) error {
	frame, err := next()
	if err != nil {
		return err
	}
	r := wire.NewReader(frame)
	if r.Byte() != leapBegin {
		r.Fail()
	}
	parent := id.Version(r.Uint())
	if err := r.Finish(); err != nil {
		return err
	}
	b, err := v.Begin(parent)
	if err != nil {
		return err
	}
	defer b.Abort()
	for err == nil {
		if frame, err = next(); err != nil {
			break
		}
		switch r := wire.NewReader(frame); r.Byte() {
		case leapBlocks:
			err = b.putRun(r)
		case leapMeta:
			err = b.applyMeta(frame[1:])
		case leapEnd:
			return b.land(r)
		default:
			err = wire.ErrMalformed
		}
	}
	return err
}

func (b *Builder) putRun(r *wire.Reader) error {
	ino, first := Inode(r.Uint()), r.Uint()
	data := r.Raw(r.Len())
	inRange := ino != 0 && ino <= maxInode && first <= maxFileBlocks-uint64(len(data)/BlockSize)
	wholeBlocks := len(data)%BlockSize == 0 && len(data) <= batchBlocks*BlockSize
	if r.Err() != nil || !inRange || !wholeBlocks {
		return wire.ErrMalformed
	}
	return b.put(ino, int64(first), data)
}

func (b *Builder) applyMeta(operations []byte) error {
	b.view.lock()
	defer b.view.unlock()
	if _, err := b.view.draft.apply(operations, holesOnly); err != nil {
		return err
	}
	return b.view.volume.admitNames(&b.view.draft.state)
}

// land ends a leap.
func (b *Builder) land(r *wire.Reader) error {
	v, parent := b.view.volume, b.base.snapshot
	version, sum, mark := id.Version(r.Uint()), Sum(r.Fixed64()), r.Bytes()
	switch {
	case r.Finish() != nil || version < parent.version:
		return wire.ErrMalformed
	case version == parent.version && sum != parent.sum():
		return ErrDiverged
	case version > parent.version:
		if err := b.finish(nil, sum); err != nil {
			return fmt.Errorf("build version %d: %w", version, err)
		}
		v.mu.Lock()
		v.newest.version = version
		v.mu.Unlock()
	}
	return v.Commit(version, mark)
}
