// Package entry is the format of what a service's primary puts in its group's
// log. It is pure.
package entry

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// Kind says what an entry asks of a full copy.
type Kind byte

const (
	// Part is one piece of a cut. The pieces of a cut are in order, and the
	// cut takes effect with the last.
	Part Kind = iota
	// Report changes no file, and says anew what the app was doing.
	Report
	// Barrier discards an unfinished cut. When its proposer sees it applied, no
	// earlier proposal can still commit.
	Barrier
	// Verify asks every copy to pin its state at this point in the log.
	Verify
	// Plan replaces the change of membership that the group is working on.
	Plan
	// Tombstone ends the service. Later entries have no effect.
	Tombstone
	// Placement replaces what the planner has learned and been ordered.
	Placement

	kinds

	// Date is in logs of disk format 2, as a Barrier with a payload. It has no effect, and does not even
	// end a leader's fencing.
	Date = kinds
)

// Moment is what the app was doing when a cut was taken, which decides whether
// a reader may be shown it.
type Moment struct {
	// Quiet is set if no write request was running.
	Quiet bool
	// Locks is the mount's report of the app's file locks, if it makes one.
	Locks []byte
}

// Stamp is what a primary says of the state that an entry leaves, so that any member can archive it with its time.
type Stamp struct {
	// UnixNano is read from the primary's clock after the seal, and before the proposal. So each write in the state was
	// sent before it, and none that is new in the state was acknowledged before it. It is zero if there is no stamp.
	UnixNano int64
	Version  id.Version
	Release  id.Release
}

// Entry is the data of one log entry.
type Entry struct {
	Kind Kind
	// Moment and Stamp belong to a Report, and to the last Part of a cut.
	Moment Moment
	Stamp  Stamp
	// Payload is a Part's patch, the name of a Verify, a Plan, a Placement or a Date.
	Payload []byte
}

// The first byte holds the kind and these flags.
const (
	flagQuiet = 0x80
	flagLocks = 0x40
	flagStamp = 0x20
)

// Encode returns the entry's bytes, which are never empty.
func (e Entry) Encode() []byte {
	const maxHeaderBytes = 32
	w := make(wire.Writer, 1, maxHeaderBytes+len(e.Moment.Locks)+len(e.Payload))
	w[0] = byte(e.Kind)
	if e.Kind == Date {
		w[0] = byte(Barrier)
	}
	if e.Moment.Quiet {
		w[0] |= flagQuiet
	}
	if len(e.Moment.Locks) > 0 {
		w[0] |= flagLocks
		w.Bytes(e.Moment.Locks)
	}
	if e.Stamp.UnixNano != 0 {
		w[0] |= flagStamp
		w.Fixed64(uint64(e.Stamp.UnixNano))
		w.Uint(uint64(e.Stamp.Version))
		w.Uint(uint64(e.Stamp.Release))
	}
	w.Raw(e.Payload)
	return w
}

// Every copy stores the latest locks, plan and placement with its volume, where they must fit beside the log's mark.
const (
	// MaxLocksBytes bounds [Moment.Locks].
	MaxLocksBytes = 192 << 10
	maxNoteBytes  = 96 << 10
)

// Check returns why an entry must not be proposed. Once committed, it would fail every copy, at every replay.
func Check(data []byte) error {
	e, err := Decode(data)
	switch {
	case err != nil:
		return err
	case len(e.Moment.Locks) > MaxLocksBytes:
		return fmt.Errorf("a report of locks of %d bytes is too long", len(e.Moment.Locks))
	case (e.Kind == Plan || e.Kind == Placement) && len(e.Payload) > maxNoteBytes:
		return fmt.Errorf("a plan or placement of %d bytes is too long", len(e.Payload))
	}
	return nil
}

// Decode reverses [Entry.Encode]. The result shares memory with data.
func Decode(data []byte) (Entry, error) {
	r := wire.NewReader(data)
	first := r.Byte()
	e := Entry{Kind: Kind(first &^ (flagQuiet | flagLocks | flagStamp)), Moment: Moment{Quiet: first&flagQuiet != 0}}
	if e.Kind >= kinds {
		r.Fail()
	}
	if first&flagLocks != 0 {
		e.Moment.Locks = r.Bytes()
	}
	if first&flagStamp != 0 {
		e.Stamp = Stamp{int64(r.Fixed64()), id.Version(r.Uint()), id.Release(r.Uint())}
	}
	e.Payload = r.Raw(r.Len())
	if e.Kind == Barrier && len(e.Payload) > 0 {
		e.Kind = Date
	}
	if err := r.Finish(); err != nil {
		return Entry{}, fmt.Errorf("decode log entry: %w", err)
	}
	return e, nil
}
