package replica

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// machine is the state that a stay's log drives: a store, if the member holds a
// full copy, and a tenure while it leads. It implements [driver.Machine].
type machine struct {
	stay *stay

	// store and tenure can be read at any time. mu serialises changes to the
	// store, and every use of its follower.
	mu      sync.Mutex
	store   atomic.Pointer[store]
	tenure  atomic.Pointer[tenure]
	applied id.Index

	// office is set while the member leads, whether or not its tenure is on the shelf.
	office atomic.Pointer[office]
	shelf  shelf

	// replacing is held while the volume's directory is rebuilt or erased.
	replacing sync.Mutex

	retired  atomic.Bool
	progress atomic.Pointer[transfer.Progress] // of the copy that is being fetched
}

// office is one term in which a member leads, and what it keeps from one tenure to the next.
type office struct {
	term      id.Term
	downSince map[id.Node]time.Time // for the surveyor
}

// newMachine returns a machine whose slow work is given up when ctx ends.
func newMachine(ctx context.Context, s *stay) *machine {
	m := &machine{stay: s}
	m.shelf = shelf{machine: m, ctx: ctx, attendant: notify.NewWorker(m.shelf.attend)}
	return m
}

// open loads the volume if there is a sound one, and returns the log's mark for it.
func (m *machine) open(ctx context.Context) (mark []byte, err error) {
	member := m.stay.member
	if member.distrusted() {
		return nil, nil
	}
	defer member.host.turns.opens.Enter(ctx, member.wakefulness.Busyness)()
	v, err := volume.Open(disk.OS{}, member.volumeDir(), member.volumeOptions())
	if err == nil {
		mark, err = m.adopt(ctx, v)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case isDamage(err):
		member.distrust(err)
		return nil, nil
	}
	return mark, err
}

func (m *machine) adopt(ctx context.Context, v *volume.Volume) (mark []byte, err error) {
	s, err := newStore(ctx, m.stay, v)
	if err != nil {
		return nil, errors.Join(err, v.Close())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.store.Store(s)
	return s.follower.Mark(), nil
}

// drop closes the store, if there is one. A clean drop saves the replay of the log.
func (m *machine) drop(clean bool) error {
	m.shelf.turning.Lock()
	defer m.shelf.turning.Unlock()
	m.shelf.forget()
	defer m.stay.member.edition.Store(nil)
	return m.closeStore(clean)
}

// atRest reports whether a checkpoint would hold all that the store knows.
func (m *machine) atRest(s *store) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, releasing := s.edition.Load().book.Pending()
	return !releasing && !s.follower.MidCut() && !s.follower.Retired() && s.pins.empty()
}

func (m *machine) closeStore(clean bool) (err error) {
	m.mu.Lock()
	s := m.store.Swap(nil)
	m.mu.Unlock()
	if s == nil {
		return nil
	}
	if clean {
		_, err = s.follower.Checkpoint()
	}
	return errors.Join(err, s.close())
}

// erase gives up the copy of a member that has become a witness.
func (m *machine) erase() error {
	m.replacing.Lock()
	defer m.replacing.Unlock()
	if m.stay.driver.Status().Kind != driver.Witness {
		return nil
	}
	member := m.stay.member
	return errors.Join(m.drop(false), member.host.spares.Keep(member.id, member.volumeDir()))
}

// Apply implements [driver.Machine].
func (m *machine) Apply(committed driver.Entry) error {
	m.shelf.holdInTurn()
	defer m.shelf.release()
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.store.Load()
	if s == nil {
		if err := m.shelf.err(); err != nil {
			return err
		}
		// The driver finishes a batch that it began before the member became a witness.
		if !m.stay.group().Status().HasCopy {
			return nil
		}
		return errors.New("an entry arrived for a member without a copy")
	}
	e, err := s.follower.Apply(committed.Term, committed.Data, committed.Mark)
	if err != nil {
		return err
	}
	m.applied = committed.Index

	switch t := m.tenure.Load(); e.Kind {
	case entry.Part, entry.Report:
		if e.Kind == entry.Part {
			m.stay.member.use(1)
		}
		if !s.follower.MidCut() {
			if err := s.followBook(); err != nil {
				return err
			}
			s.show()
		}
		if p := t.current(); p != nil {
			p.Committed(len(committed.Data), s.follower.Version())
		}
	case entry.Barrier:
		if t != nil && committed.Data != nil {
			t.barrier.Broadcast()
		}
	case entry.Plan, entry.Placement:
		m.stay.member.changed.Broadcast()
	case entry.Verify:
		s.pins.add(string(e.Payload), s.volume)
	case entry.Tombstone:
		m.retired.Store(true)
		m.stay.member.changed.Broadcast()
	}
	s.committed.Broadcast()
	return nil
}

// foresee is the driver's [driver.Config.Foresee].
func (m *machine) foresee(previous []byte, e driver.Entry) (bool, error) {
	open := m.shelf.holdIfOpen()
	defer m.shelf.release()
	s := m.store.Load()
	if !open || s == nil {
		return false, nil
	}
	return s.follower.Foresee(previous, e.Data, e.Mark)
}

// plan returns the committed plan, or none if it cannot be read.
func (m *machine) plan() (plan mover.Plan) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.store.Load(); s == nil || json.Unmarshal(s.follower.Plan(), &plan) != nil {
		return mover.Plan{}
	}
	return plan
}

// rollBack drops what a primary had not committed. If the first parts of a cut
// had committed they were never decoded, and the rest may yet follow, so they
// are applied again the way a backup would. The caller holds mu.
func (m *machine) rollBack(s *store) error {
	if interrupted := s.follower.Reset(); !interrupted {
		return nil
	}
	err := driver.Replay(m.stay.log(), s.follower.Mark(), m.applied, func(e driver.Entry) error {
		_, err := s.follower.Apply(e.Term, e.Data, e.Mark)
		return err
	})
	// A primary that was removed, or left far behind, has given up those entries with its copy.
	if errors.Is(err, driver.ErrGap) && !m.stay.group().Status().HasCopy {
		return nil
	}
	return err
}

// Lead implements [driver.Machine].
func (m *machine) Lead(term id.Term) {
	m.shelf.holdInTurn()
	defer m.shelf.release()
	m.shelf.turning.Lock()
	defer m.shelf.turning.Unlock()
	m.office.Store(&office{term: term, downSince: map[id.Node]time.Time{}})
	m.beginTenure()
}

// beginTenure does nothing unless the member leads. The caller holds the shelf's turning.
func (m *machine) beginTenure() {
	if o, s := m.office.Load(), m.store.Load(); o != nil && s != nil {
		t := newTenure(m, s, o)
		m.tenure.Store(t)
		t.begin()
	}
}

// Follow implements [driver.Machine].
func (m *machine) Follow() {
	m.shelf.turning.Lock()
	defer m.shelf.turning.Unlock()
	m.office.Store(nil)
	if t := m.tenure.Load(); t != nil {
		t.end()
		m.tenure.Store(nil)
	}
}
