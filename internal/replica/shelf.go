package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// shelveAfterTicks is how long a sleeping member's copy stays open after its last
// use. It covers the gaps between the steps of a repair or of an operator's command.
const shelveAfterTicks = 4

// shelf closes a sleeping member's store, and with it any tenure, and opens them
// again for whoever needs them. So what an idle member costs does not grow with
// its state, and all other code sees either a whole store or none.
//
// Between [shelf.hold] and [shelf.release] the store is not on the shelf. A
// tenure's own goroutines need no hold, and must take none: shelving waits for them.
type shelf struct {
	machine *machine
	ctx     context.Context // the member's

	// turning is held while the store or the tenure comes or goes.
	turning sync.Mutex
	// closed is set from just before shelving is decided. label is set once it is done.
	closed atomic.Bool
	label  atomic.Pointer[label]

	holds     atomic.Int64
	idleTicks atomic.Int64
	// attendant opens the store if nudged is set, and otherwise shelves it.
	attendant *notify.Worker
	nudged    atomic.Bool
}

// label is what is known of a copy without opening it.
type label struct {
	mark  []byte
	stats volume.Stats
	err   error
}

// holdIfOpen reports whether the hold is good without the store having to be opened.
func (s *shelf) holdIfOpen() bool {
	s.holds.Add(1)
	return !s.closed.Load()
}

// hold opens the store if it is on the shelf. If that fails, so does the stay.
func (s *shelf) hold() {
	if s.holdIfOpen() {
		return
	}
	s.turning.Lock()
	defer s.turning.Unlock()
	if l := s.label.Load(); l != nil && l.err == nil {
		if err := s.takeDown(l); err != nil {
			s.label.Store(&label{err: fmt.Errorf("open a sleeping copy: %w", err)})
			s.machine.stay.fail(s.err())
		}
	}
}

// err returns why the store could not be taken from the shelf, or nil.
func (s *shelf) err() error {
	if l := s.label.Load(); l != nil {
		return l.err
	}
	return nil
}

// holdInTurn is hold for work that no request is waiting for. When a node starts
// or a site is lost, there is such work for many members at once.
func (s *shelf) holdInTurn() {
	if m := s.machine.stay.member; s.closed.Load() {
		defer m.host.turns.opens.Enter(s.ctx, m.wakefulness.Busyness)()
	}
	s.hold()
}

func (s *shelf) release() {
	s.idleTicks.Store(0)
	s.holds.Add(-1)
}

// nudge has the store opened soon, and kept open for a while. It never blocks.
func (s *shelf) nudge() {
	s.idleTicks.Store(0)
	if s.closed.Load() {
		s.nudged.Store(true)
		s.attendant.Raise()
	}
}

// tick tells the shelf that a sleeping member has slept on.
func (s *shelf) tick() {
	if s.machine.store.Load() != nil && s.idleTicks.Add(1) >= shelveAfterTicks {
		s.attendant.Raise()
	}
}

func (s *shelf) attend() {
	if s.nudged.Swap(false) {
		s.holdInTurn()
		s.release()
		return
	}
	const afterAllOthers = -1
	defer s.machine.stay.member.host.turns.opens.Enter(s.ctx, func() int64 { return afterAllOthers })()
	s.shelve()
}

// shelve closes the store, unless it has something left to do.
func (s *shelf) shelve() {
	s.turning.Lock()
	defer s.turning.Unlock()
	m := s.machine
	store := m.store.Load()
	if store == nil {
		return
	}
	// A hold that comes meanwhile either sees this, or is seen below.
	s.closed.Store(true)
	defer func() { s.closed.Store(s.label.Load() != nil) }()
	if s.holds.Load() > 0 || s.idleTicks.Load() < shelveAfterTicks || m.stay.member.wakefulness.Awake() || !m.atRest(store) {
		return
	}
	mark, err := store.follower.Checkpoint()
	if err != nil {
		return // the store's own checkpoints deal with whatever it is
	}
	m.stay.checkpointed(mark)
	if t := m.tenure.Load(); t != nil && !t.endIfIdle() {
		return
	}
	s.label.Store(&label{mark: mark, stats: store.volume.Stats()})
	m.tenure.Store(nil)
	defer m.stay.member.edition.Store(store.edition.Load()) // the book still holds its images
	if err := m.closeStore(false); err != nil {
		m.stay.member.logger.Warn("closing a sleeping copy", "error", err)
	}
}

// takeDown opens the store, and the tenure if the member leads. The caller holds turning.
func (s *shelf) takeDown(l *label) error {
	m, member := s.machine, s.machine.stay.member
	v, err := volume.Open(disk.OS{}, member.volumeDir(), member.volumeOptions())
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", volume.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	// The group believes that this member has applied all up to the label (I5, I6).
	if follower, err := follow.New(v); err != nil || !bytes.Equal(follower.Mark(), l.mark) {
		return errors.Join(fmt.Errorf("%w: it is not as it was left", volume.ErrDamaged), v.Close())
	}
	if _, err := m.adopt(s.ctx, v); err != nil {
		return err
	}
	m.beginTenure()
	s.forget()
	return nil
}

// forget says that nothing is on the shelf. The caller holds turning.
func (s *shelf) forget() {
	s.label.Store(nil)
	s.closed.Store(false)
}
