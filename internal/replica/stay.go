package replica

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/reader"
)

var (
	errRemoved  = errors.New("this node is no longer a member")
	errShutdown = errors.New("the node is stopping")
)

const (
	// leaveTimeout bounds the handover of a primary whose node is stopping.
	leaveTimeout = 5 * time.Second
	// removedLinger is how long a member that was removed goes on listening. It
	// may have been started by the very message that precedes its return.
	removedLinger = 5 * time.Second
	// smallCommitBytes tells a commit that a client waits for from a part of a flood.
	smallCommitBytes = 64 << 10
)

// stay is one run of a member, from its joining the group until it stops or
// fails. The group treats the next as a member that crashed (I8).
type stay struct {
	member  *member
	logs    *wal.WAL
	machine *machine

	// started is closed once driver is set. The driver can call the machine before that.
	started chan struct{}
	driver  *driver.Driver
	failure atomic.Pointer[error] // the first
	// removedAt is when the member heard that it is none. Only its attendant uses it.
	removedAt time.Time

	// admitted is set once the member has caught up, and so may answer (I8).
	admitted atomic.Bool
	// founding is set until the first primary of a new group has started.
	founding atomic.Bool
	// leader is the last that the member knew of.
	leader atomic.Pointer[status.Place]
	// nodes are those of the roster, and witness is this member's kind in it.
	nodes   atomic.Pointer[[]id.Node]
	witness atomic.Bool
	// heir is from the last handover that this member tried, if any.
	heir      atomic.Pointer[offer]
	freshness reader.Freshness

	room     *diskspace.Budget
	nudgedAt atomic.Pointer[time.Time]
	// Only the host's tick uses these.
	retainedBytes int64
	frugal        bool
}

// startStay joins the group, or with found begins it from the volume on disk.
func startStay(ctx context.Context, m *member, found bool) (*stay, error) {
	h := m.host
	if h.freeBytes() < diskspace.FloorBytes {
		return nil, diskspace.ErrDiskFull
	}
	if err := m.makeDir(); err != nil {
		return nil, err
	}
	logs, err := h.logs.get()
	if err != nil {
		return nil, err
	}
	s := &stay{
		member: m, logs: logs, started: make(chan struct{}),
	}
	s.room = &diskspace.Budget{FreeBytes: h.freeBytes, Log: s.log(), LimitBytes: func() int64 { return m.spec().Limits.LogBytes }}
	s.retainedBytes = s.room.RetainBytes(h.freeBytes())
	s.machine = newMachine(ctx, s)
	s.nodes.Store(new([]id.Node))
	s.leader.Store(&status.Place{})
	mark, err := s.machine.open(ctx)
	if err != nil {
		return nil, err
	}
	start := driver.Start
	if s.founding.Store(found); found {
		start = driver.Found
	}
	s.driver, err = start(driver.Config{
		Self: h.Self, Site: h.Site, F: m.spec().F, Service: m.id,
		WAL: logs, Network: network{h.Peers, m.id.String()}, Machine: s.machine, Speculate: s.machine.foresee, Mark: mark,
		Inquire:  func(done func(driver.Findings)) { h.inquiries.Inquire(m.id, done) },
		Contacts: m.contacts, RetainBytes: s.retainedBytes, OnEvent: m.record, OnChange: m.attendant.Raise, Logger: m.logger,
	})
	close(s.started)
	if err != nil {
		return nil, errors.Join(err, s.machine.drop(false))
	}
	return s, nil
}

// end lets go of everything.
func (s *stay) end(why error) {
	s.machine.shelf.attendant.Stop()

	clean := errors.Is(why, errShutdown)
	if clean {
		s.leave()
	}
	s.driver.Stop(clean)
	s.machine.Follow()
	if closeErr := s.machine.drop(clean); closeErr != nil {
		s.member.logger.Warn("closing the volume", "error", closeErr)
	}
}

// observe takes in the group's standing. It returns why the stay must end, if it must.
func (s *stay) observe() error {
	reported := s.driver.Status()
	for _, m := range reported.Members {
		if m.Node == reported.Leader {
			s.leader.Store(&status.Place{Node: m.Node, Site: m.Site})
		}
	}
	s.admitted.Store(reported.Admitted && reported.HasCopy)
	s.nodes.Store(new(reported.Nodes()))
	s.witness.Store(reported.Kind == driver.Witness)
	if err := s.fault(); err != nil {
		return err
	}
	s.member.alert()
	switch {
	case !reported.Removed:
		s.removedAt = time.Time{}
	case s.removedAt.IsZero():
		s.removedAt = time.Now()
		time.AfterFunc(removedLinger, s.member.attendant.Raise)
	case time.Since(s.removedAt) >= removedLinger:
		return errRemoved
	}
	if reported.Kind == driver.Witness && reported.Admitted {
		return s.machine.erase()
	}
	return nil
}

func (s *stay) fault() error {
	if err := context.Cause(s.member.ctx); err != nil {
		return err
	}
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return s.driver.Err()
}

func (s *stay) includes(node id.Node) bool { return slices.Contains(*s.nodes.Load(), node) }

// livenessChanged opens a sleeping primary's store only for news of its own group.
func (s *stay) livenessChanged(node id.Node) {
	s.driver.LivenessChanged(node)
	if s.includes(node) {
		s.member.alert()
	} else {
		s.member.changed.Broadcast()
	}
}

// leave hands over, if the member leads and is in use. Otherwise nobody waits for the election.
func (s *stay) leave() {
	t := s.machine.tenure.Load()
	if t == nil || !s.member.wakefulness.Awake() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if err := t.stepDown(ctx, errShutdown, anyNode); err != nil {
		s.member.logger.Warn("stopping without a handover", "error", err)
	}
}

// fail ends the stay. It never blocks.
func (s *stay) fail(err error) {
	s.failure.CompareAndSwap(nil, &err)
	s.member.attendant.Raise()
}

func (s *stay) group() *driver.Driver {
	<-s.started
	return s.driver
}

func (s *stay) checkpointed(mark []byte) { s.group().Checkpointed(mark) }

func (s *stay) log() *wal.Log { return s.logs.Log(s.member.id.String()) }

// network carries one group's messages.
type network struct {
	*peer.Mesh
	topic string
}

func (n network) Send(to id.Node, msg []byte) { n.Mesh.Send(to, n.topic, msg) }

// receive drops entries for which there is no room. The leader sends them again.
func (s *stay) receive(from id.Node, msg []byte) {
	if s.witness.Load() {
		s.member.use(1) // it has no other sign of its group's life
	}
	appends := driver.Appends(msg)
	if appends && len(msg) <= smallCommitBytes {
		s.member.pace.Work()
	}
	if !appends || s.room.ForEntry(len(msg)) == nil {
		s.driver.Receive(from, msg)
	}
}
