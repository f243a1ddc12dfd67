// Package follow makes a volume follow its group's log.
//
// It keeps these invariants:
//
//   - A cut takes effect whole, with its last part, and only on the version that
//     it was made from (I6). One that a new term or a barrier finds unfinished is
//     discarded.
//   - The mark stored with the volume never lies inside a cut, so replaying the
//     log from any checkpoint or copy meets whole cuts only (I4).
//   - The mark never passes a tombstone, so a restarted member meets it again.
//
// The package starts no goroutines and reads no clock. A Follower is not safe for
// concurrent use, except for Checkpoint and Speculate.
package follow

import (
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

// ErrDiverged reports a committed entry that does not fit this copy's state.
var ErrDiverged = errors.New("the copy has diverged from its log")

// Follower applies committed entries to one volume.
type Follower struct {
	volume     *volume.Volume
	applier    *patch.Applier
	speculated speculation

	version id.Version
	mark    []byte // the log's, of the last entry that the volume reflects
	notes   notes
	retired bool

	// unfinished is the term of a cut of which only some parts are applied, or zero.
	unfinished id.Term
	// sealed is set while the cuts in the log are this volume's own tentative versions.
	sealed bool
	// setAside is set from when Lead drops an unfinished cut until the next entry. A
	// leader may start before it has committed one, and another can then finish that cut.
	setAside bool
}

// Found commits the volume's newest version as the start of a new log, durably.
func Found(v *volume.Volume, logMark []byte) error {
	if err := v.Commit(v.Stats().Newest, joinMark(logMark, notes{moment: entry.Moment{Quiet: true}})); err != nil {
		return err
	}
	_, err := v.Checkpoint()
	return err
}

// New returns a Follower that goes on from v's committed version.
func New(v *volume.Volume) (*Follower, error) {
	f := &Follower{volume: v, applier: patch.NewApplier(v)}
	var stored []byte
	var err error
	f.version, _, stored = v.Committed()
	f.mark, f.notes, err = splitMark(stored)
	return f, err
}

// Warm keeps an encoder's index up to date with the cuts that are applied.
func (f *Follower) Warm(e *patch.Encoder) { f.applier.Warm(e) }

// Version returns the volume's committed version.
func (f *Follower) Version() id.Version { return f.version }

// Moment returns what the app was doing at the committed version.
func (f *Follower) Moment() entry.Moment { return f.notes.moment }

// Plan returns the payload of the last plan.
func (f *Follower) Plan() []byte { return f.notes.plan }

// Placement returns the payload of the last entry of that kind.
func (f *Follower) Placement() []byte { return f.notes.placement }

// Mark returns the log's mark of the last entry that the volume reflects.
func (f *Follower) Mark() []byte { return f.mark }

// MidCut reports whether only some parts of a cut have been applied.
func (f *Follower) MidCut() bool { return f.unfinished != 0 }

// Retired reports whether the service's tombstone has been applied.
func (f *Follower) Retired() bool { return f.retired }

// Checkpoint makes the committed version durable, and returns the log's mark for it.
func (f *Follower) Checkpoint() (logMark []byte, err error) {
	stored, err := f.volume.Checkpoint()
	if err != nil {
		return nil, err
	}
	logMark, _, err = splitMark(stored)
	return logMark, err
}

// Lead says that every cut from now on is one that the volume's head has sealed,
// and so needs only to be committed, not decoded.
func (f *Follower) Lead() {
	interrupted := f.Reset()
	f.sealed, f.setAside = true, interrupted
}

// Reset drops the head and all that is not committed (I4). If that interrupts a
// cut, it returns true, and the caller must apply the entries since Mark again.
func (f *Follower) Reset() (interrupted bool) {
	f.speculated.decoding.Lock()
	defer f.speculated.decoding.Unlock()
	f.speculated.drop()
	interrupted = f.unfinished != 0 || f.setAside
	f.applier.Reset()
	f.volume.Rollback()
	f.unfinished, f.sealed, f.setAside = 0, false, false
	return interrupted
}

// Apply applies the next committed entry. One of the group's own has no data,
// and is returned as a barrier would be.
func (f *Follower) Apply(term id.Term, data, logMark []byte) (entry.Entry, error) {
	if f.retired {
		return entry.Entry{Kind: entry.Tombstone}, nil
	}
	if f.speculated.take(logMark) {
		return f.commit(term, data, logMark, true)
	}
	f.speculated.decoding.Lock()
	defer f.speculated.decoding.Unlock()
	if f.speculated.take(logMark) { // it was being decoded just then
		return f.commit(term, data, logMark, true)
	}
	if f.speculated.drop() {
		f.discard()
		f.volume.Rollback()
	}
	e, err := f.commit(term, data, logMark, f.sealed)
	if err == nil && !f.sealed && !f.retired {
		f.speculated.frontier = logMark
	}
	return e, err
}

// commit takes in an entry. If it is decoded, the volume has its bytes already.
func (f *Follower) commit(term id.Term, data, logMark []byte, decoded bool) (entry.Entry, error) {
	f.setAside = false
	if f.unfinished != 0 && f.unfinished != term {
		f.discard()
	}
	e := entry.Entry{Kind: entry.Barrier}
	if data != nil {
		var err error
		if e, err = entry.Decode(data); err != nil {
			return e, fmt.Errorf("%w: %w", ErrDiverged, err)
		}
		if len(e.Moment.Locks) > entry.MaxLocksBytes { // as older programs proposed. No reader shows such a version.
			e.Moment = entry.Moment{}
		}
		if err := f.apply(term, e, decoded); err != nil {
			return e, err
		}
	}
	if f.unfinished != 0 || f.retired {
		return e, nil
	}
	f.mark = logMark
	return e, f.volume.Commit(f.version, joinMark(logMark, f.notes))
}

func (f *Follower) apply(term id.Term, e entry.Entry, decoded bool) error {
	switch e.Kind {
	case entry.Part:
		return f.applyPart(term, e, decoded)
	case entry.Report:
		f.notes.moment = e.Moment
	case entry.Plan:
		f.notes.plan = e.Payload
	case entry.Placement:
		f.notes.placement = e.Payload
	case entry.Barrier, entry.Date:
		f.discard()
	case entry.Tombstone:
		f.retired = true
	case entry.Verify: // the caller's business
	}
	return nil
}

func (f *Follower) applyPart(term id.Term, e entry.Entry, decoded bool) error {
	header, err := patch.Describe(e.Payload)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDiverged, err)
	case header.First && header.Parent != f.version:
		return fmt.Errorf("%w: a cut made from version %d arrived at version %d", ErrDiverged, header.Parent, f.version)
	case !header.First && f.unfinished == 0:
		return fmt.Errorf("%w: a cut arrived without its beginning", ErrDiverged)
	}
	if !decoded {
		if _, err := f.applier.Apply(e.Payload); err != nil {
			return fmt.Errorf("apply the cut after version %d: %w", f.version, err)
		}
	}
	f.unfinished = term
	if header.Last {
		f.unfinished, f.version, f.notes.moment = 0, f.version+1, e.Moment
	}
	return nil
}

func (f *Follower) discard() {
	f.applier.Reset()
	f.unfinished = 0
}

// notes are what the log says besides the files. They are stored in the volume's
// mark, so that a copy which has just been opened or received knows them.
type notes struct {
	moment    entry.Moment
	plan      []byte
	placement []byte
}

func joinMark(logMark []byte, n notes) []byte {
	w := make(wire.Writer, 0, len(logMark)+len(n.moment.Locks)+len(n.plan)+len(n.placement)+10)
	w.Bytes(logMark)
	w.Bool(n.moment.Quiet)
	w.Bytes(n.moment.Locks)
	w.Bytes(n.plan)
	w.Bytes(n.placement)
	return w
}

// ReadMark returns what the mark of a volume that follows a log says of its version.
func ReadMark(stored []byte) (logMark []byte, _ entry.Moment, _ error) {
	logMark, n, err := splitMark(stored)
	return logMark, n.moment, err
}

// splitMark fails on the mark of a volume that no log was founded on.
func splitMark(stored []byte) (logMark []byte, n notes, err error) {
	r := wire.NewReader(stored)
	logMark = r.Bytes()
	n = notes{entry.Moment{Quiet: r.Bool(), Locks: r.Bytes()}, r.Bytes(), r.Bytes()}
	if err := r.Finish(); err != nil {
		return nil, n, fmt.Errorf("%w: the volume's mark: %w", ErrDiverged, err)
	}
	return logMark, n, nil
}
