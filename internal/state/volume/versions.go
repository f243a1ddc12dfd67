package volume

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/id"
)

// snapshot is a version whose blocks the volume still keeps. Snapshots form a
// list, oldest first. When one leaves it, the slots that it alone had are freed.
type snapshot struct {
	*state
	version id.Version
	dropped atomic.Bool // set before any of its slots is freed

	// Guarded by Volume.mu.
	pins         int
	older, newer *snapshot
}

// garbage is a state that has left the list, with its neighbours at that moment.
// Finding its slots can take a while, so it is done outside the lock.
type garbage struct{ gone, older, newer *state }

// drop takes s off the list. The caller holds mu.
func (s *snapshot) drop() garbage {
	s.dropped.Store(true)
	g := garbage{gone: s.state, older: &state{}}
	if s.older != nil {
		s.older.newer, g.older = s.newer, s.older.state
	}
	g.newer = g.older
	if s.newer != nil {
		s.newer.older, g.newer = s.older, s.newer.state
	}
	s.older, s.newer = nil, nil
	return g
}

// unpin releases one pin, and adds s to pile if that was the last. The caller holds mu.
func (s *snapshot) unpin(pile []garbage) []garbage {
	s.pins--
	if s.pins > 0 || s.dropped.Load() {
		return pile
	}
	return append(pile, s.drop())
}

func (v *Volume) collect(pile []garbage) {
	for _, g := range pile {
		v.store.freeOnlyIn(g.gone, g.older, g.newer)
	}
}

// pin adds a pin to a snapshot that the caller knows to have one.
func (v *Volume) pin(s *snapshot) *snapshot {
	v.mu.Lock()
	defer v.mu.Unlock()
	s.pins++
	return s
}

func (v *Volume) unpin(s *snapshot) {
	v.mu.Lock()
	pile := s.unpin(nil)
	v.mu.Unlock()
	v.collect(pile)
}

// find returns a version's snapshot, or nil. The caller holds mu.
func (v *Volume) find(version id.Version) *snapshot {
	s := v.committed
	for s != nil && s.version < version {
		s = s.newer
	}
	for s != nil && s.version > version {
		s = s.older
	}
	if s == nil || s.version != version {
		return nil
	}
	return s
}

// Committed returns the newest committed version, its Sum, and the latest mark,
// which the caller must not change.
func (v *Volume) Committed() (id.Version, Sum, []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.committed.version, v.committed.sum(), v.mark
}

// FileBlocks returns the length of a file in the committed version, in blocks. It is zero if there is no such file.
func (v *Volume) FileBlocks(ino Inode) int64 {
	v.mu.Lock()
	committed := v.committed.state
	v.mu.Unlock()
	return blocksFor(committed.file(ino).size)
}

// Commit commits every tentative version up to the given one, and records the
// mark to be kept with it. For the committed version it only replaces the mark.
// Nothing is durable before the next checkpoint.
func (v *Volume) Commit(version id.Version, mark []byte) error {
	if len(mark) > maxMarkBytes {
		return fmt.Errorf("commit version %d: a mark of %d bytes is too long", version, len(mark))
	}
	pile, err := v.commit(version, bytes.Clone(mark))
	if err != nil {
		return fmt.Errorf("commit version %d: %w", version, err)
	}
	v.collect(pile)
	return nil
}

func (v *Volume) commit(version id.Version, mark []byte) (pile []garbage, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.usable(); err != nil {
		return nil, err
	}
	if version < v.committed.version || version > v.newest.version {
		return nil, fmt.Errorf("%w between %d and %d", ErrVersion, v.committed.version, v.newest.version)
	}
	for v.committed.version < version {
		previous := v.committed
		v.committed = previous.newer
		pile = previous.unpin(pile)
	}
	v.mark = mark
	return pile, nil
}

// Rollback closes the head or the builder, and drops every tentative version.
// Reading their cuts then fails with [ErrClosed].
func (v *Volume) Rollback() {
	v.mu.Lock()
	for v.writer != nil {
		writer := v.writer
		v.mu.Unlock()
		writer.Close()
		v.mu.Lock()
	}
	var pile []garbage
	for v.newest != v.committed {
		last := v.newest
		v.newest = last.older
		pile = append(pile, last.drop())
	}
	v.mu.Unlock()
	v.collect(pile)
}

// View returns a view of the committed version, which it pins until it is
// closed. While it does, the disk also keeps the blocks that have been replaced.
func (v *Volume) View() *View {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.newView(v.committed, v.mark)
}

// ViewAt returns a view of a committed version that something still pins. It
// fails with [ErrVersion] if nothing does. The view has no mark.
func (v *Volume) ViewAt(version id.Version) (*View, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.find(version)
	if s == nil || version > v.committed.version {
		return nil, fmt.Errorf("view version %d: %w", version, ErrVersion)
	}
	return v.newView(s, nil), nil
}

// Head returns the one view that can be sealed, on the newest version. It starts
// by dropping the files that an earlier head left unlinked but open.
func (v *Volume) Head() (*View, error) {
	if v.IsPartial() {
		return nil, ErrPartial
	}
	head, err := v.newWriter()
	if err == nil {
		err = head.dropOrphans()
	}
	if err != nil {
		return nil, fmt.Errorf("open the head: %w", err)
	}
	return head, nil
}

func (v *Volume) newWriter() (*View, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.acceptsWriter(); err != nil {
		return nil, err
	}
	v.writer = v.newView(v.newest, nil)
	v.writer.isWriter = true
	return v.writer, nil
}

// claimWriter makes w the volume's writer, and returns the newest version with a pin for it.
func (v *Volume) claimWriter(w *View) (*snapshot, error) {
	if v.IsPartial() {
		return nil, ErrPartial
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.acceptsWriter(); err != nil {
		return nil, err
	}
	v.writer = w
	v.newest.pins++
	return v.newest, nil
}

// acceptsWriter returns why there can be no new writer. The caller holds mu.
func (v *Volume) acceptsWriter() error {
	err := v.usable()
	if err == nil && v.writer != nil {
		return ErrBusy
	}
	return err
}

// extend makes the writer's draft the next tentative version, and returns it
// with one pin for the caller.
func (v *Volume) extend(d *draft) (*snapshot, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.usable(); err != nil {
		return nil, err
	}
	s := &snapshot{state: d.freeze(), version: v.newest.version + 1, pins: 2, older: v.newest}
	v.newest.newer, v.newest = s, s
	return s, nil
}

// frozen reads the blocks of a snapshot.
type frozen struct {
	volume   *Volume
	snapshot *snapshot
}

// ReadBlock is like [View.ReadBlock].
func (f frozen) ReadBlock(ino Inode, n int64, p []byte) error { return f.read(ino, n, p[:BlockSize]) }

// read fills p, which is at most batchBlocks whole blocks.
func (f frozen) read(ino Inode, first int64, p []byte) error {
	var space [batchBlocks]ref
	refs := space[:len(p)/BlockSize]
	f.snapshot.locate(ino, first, refs)
	return f.judge(ino, first, f.volume.read(ino, first, refs, p))
}

// judge turns the outcome of a read into its caller's.
func (f frozen) judge(ino Inode, first int64, err error) error {
	switch {
	case f.snapshot.dropped.Load() || f.volume.closed.Load():
		return ErrClosed
	case err != nil:
		return f.volume.failRead(ino, first, err)
	}
	return nil
}

// failRead fails the volume for a read of slots that were certainly in use.
func (v *Volume) failRead(ino Inode, first int64, err error) error {
	return v.fail(fmt.Errorf("inode %d, from block %d: %w", ino, first, err))
}
