package volume

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
)

// checkpoint is a committed version with its mark.
type checkpoint struct {
	*snapshot
	mark []byte
}

// Checkpointed returns the version and mark that [Open] would find after a crash.
func (v *Volume) Checkpointed() (id.Version, []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.durable.version, v.durable.mark
}

// Checkpoint makes the committed version durable and returns its mark. It then
// gives unused space back to the filesystem. Everything else goes on meanwhile.
//
// If a write fails, as on a full disk, the last checkpoint stands and a later
// call may succeed. If a sync fails, the volume fails.
func (v *Volume) Checkpoint() (mark []byte, err error) {
	if v.IsPartial() {
		return nil, ErrPartial
	}
	v.checkpointing.Lock()
	defer v.checkpointing.Unlock()

	v.mu.Lock()
	from, to, err := v.durable, checkpoint{v.committed, v.mark}, v.usable()
	if err == nil {
		to.pins++
	}
	v.mu.Unlock()
	if err != nil {
		return nil, fmt.Errorf("checkpoint: %w", err)
	}

	if err := v.save(from, to); err != nil {
		err = fmt.Errorf("checkpoint version %d: %w", to.version, err)
		if errors.Is(err, errUnsure) {
			// Either version may be what the disk holds, so both keep their slots.
			return nil, v.fail(err)
		}
		v.unpin(to.snapshot)
		v.store.trim()
		return nil, err
	}

	v.mu.Lock()
	tracks := append([]*track{v.track}, v.described...) // Any that begins later, begins at to or after it.
	v.mu.Unlock()
	for _, t := range tracks {
		if t != nil {
			t.note(from.state, to.state)
		}
	}
	v.mu.Lock()
	v.durable, v.indexBytes = to, v.index.size
	v.mu.Unlock()
	v.unpin(from.snapshot)
	v.store.trim()
	return to.mark, nil
}

// save puts the new blocks on disk, and only then the record that refers to them.
func (v *Volume) save(from, to checkpoint) error {
	if from.snapshot == to.snapshot && bytes.Equal(from.mark, to.mark) {
		return nil
	}
	var slots []slot
	diffBlocks(from.state, to.state, func(_ Inode, _ int64, _, r ref) {
		if !r.isHole() {
			slots = append(slots, r.slot)
		}
	})
	if err := v.store.persist(slots); err != nil {
		return err
	}
	return v.index.add(from.state, to)
}
