package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/wake"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// A member that fails is started again after a pause that doubles each time,
	// until a stay has lasted steadyAfter.
	firstRestartDelay = 200 * time.Millisecond
	maxRestartDelay   = 5 * time.Second
	steadyAfter       = 30 * time.Second
	// absenceInterval is how often a stopped member tells the others, who can
	// see only that its node is alive.
	absenceInterval = 200 * time.Millisecond
)

// member is this node's part in one service, across all of its stays.
type member struct {
	host *Host
	id   id.Service
	// published is the spec that the catalog last had.
	published atomic.Pointer[spec.Spec]
	logger    *slog.Logger
	pace      fair.Pace
	output    app.Output
	// outputSeries tells this member's output from that of an earlier one on the node.
	outputSeries string

	stay atomic.Pointer[stay] // nil between stays
	// edition is that of its store, while it has one.
	edition atomic.Pointer[edition]
	// staged is the digest of the last image that it was asked to fetch for a deploy.
	staged atomic.Pointer[string]
	// failure is why the last stay ended or could not begin.
	failure atomic.Pointer[error]
	// damaged is set while the volume must not be opened, even if the disk is
	// too broken to record that.
	damaged atomic.Bool
	// gaveUpAt is when it last handed over because the app kept failing.
	gaveUpAt atomic.Pointer[time.Time]
	// opensStateAtStart says whether the last app to serve here opened its state before it was healthy.
	opensStateAtStart atomic.Bool
	// roster is the members that the last stay knew of.
	roster atomic.Pointer[[]id.Node]
	// changed is broadcast when the stay, the leader or the primary changes.
	changed notify.Signal
	demand  heardDemand

	wakefulness wake.State

	attendant *notify.Worker
	life      life
	// ctx ends with stop, and done is closed once the member has let go of everything.
	ctx  context.Context
	stop context.CancelCauseFunc
	done chan struct{}
}

func newMember(h *Host, record catalog.Service) *member {
	m := &member{
		host: h, id: record.ID, outputSeries: rand.Text(), pace: fair.Pace{Node: &h.activity},
		logger: h.Logger.With("service", record.ID.String()), done: make(chan struct{}),
	}
	m.published.Store(new(record.Spec))
	if record.State == catalog.Creating || record.Spec.Sleep == 0 {
		m.use(1)
	}
	return m
}

// spec returns the current release's. A member without a copy has only the catalog's word.
func (m *member) spec() *spec.Spec {
	if e := m.edition.Load(); e != nil {
		return &e.current.Spec
	}
	return m.published.Load()
}

// life is how far a member has got. Only its attendant uses it.
type life struct {
	// found is set until the stay that founds the group has been tried.
	found, over  bool
	began        time.Time // the last stay
	restartDelay time.Duration
}

// attend keeps the member in its group. It is called whenever that may need something.
func (m *member) attend() {
	for l := &m.life; !l.over; {
		err := m.tendStay()
		if err == nil {
			return
		}
		if l.over = m.ctx.Err() != nil || errors.Is(err, errRemoved) || !m.recoverFrom(err); l.over {
			m.host.retire(m, errors.Is(err, errRemoved) && m.ctx.Err() == nil)
		}
	}
}

// tendStay begins a stay if there is none. If that has ended, it returns why.
func (m *member) tendStay() (err error) {
	s := m.stay.Load()
	if s == nil {
		found := m.life.found
		m.life.found, m.life.began = false, time.Now()
		if s, err = startStay(m.ctx, m, found); err != nil {
			return err
		}
		m.failure.Store(nil)
		m.stay.Store(s)
	}
	if err = s.observe(); err != nil {
		s.end(err)
		m.roster.Store(new(s.driver.Status().Nodes()))
		m.stay.Store(nil)
		m.changed.Broadcast()
	}
	return err
}

// recoverFrom waits before the next stay, and reports whether there is to be one.
func (m *member) recoverFrom(err error) bool {
	last := m.failure.Swap(&err)
	if isDamage(err) {
		m.distrust(err)
	} else if last == nil || (*last).Error() != err.Error() {
		m.record("member-failed", fmt.Sprintf("stopped answering, and will rejoin when it can: %v", err))
	}
	l := &m.life
	if l.restartDelay = min(max(2*l.restartDelay, firstRestartDelay), maxRestartDelay); time.Since(l.began) >= steadyAfter {
		l.restartDelay = firstRestartDelay
	}
	return m.stayAway(m.ctx, l.restartDelay)
}

func (m *member) stayAway(ctx context.Context, d time.Duration) bool {
	for ; d > 0; d -= absenceInterval {
		for _, node := range m.contacts() {
			if node != m.host.Self {
				m.host.Peers.Send(node, m.id.String(), driver.Absence())
			}
		}
		if !notify.Sleep(ctx, absenceInterval) {
			return false
		}
	}
	return true
}

// contacts returns the nodes that may be members.
func (m *member) contacts() []id.Node {
	var nodes []id.Node
	if record, ok := m.host.Catalog.Service(m.id.Name); ok && record.ID == m.id {
		nodes = slices.Clone(record.Members)
	}
	if roster := m.roster.Load(); roster != nil {
		nodes = append(nodes, *roster...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// alert has the member's steward look at the group, even if the member sleeps.
func (m *member) alert() {
	if s := m.stay.Load(); s != nil && s.machine.office.Load() != nil {
		s.machine.shelf.nudge()
	}
	m.changed.Broadcast()
}

func (m *member) record(kind, message string) { m.host.Events.Record(m.id.Name, kind, message) }

func (m *member) dir() string       { return m.host.serviceDir(m.id) }
func (m *member) volumeDir() string { return m.host.volumeDir(m.id) }

func (m *member) makeDir() error {
	if err := (disk.OS{}).MkdirAll(m.dir()); err != nil {
		return err
	}
	return disk.OS{}.SyncDir(m.host.servicesDir())
}

func (m *member) volumeOptions() volume.Options {
	return volume.Options{
		QuotaBytes: m.spec().Resources.DiskBytes,
		MaySpill:   func() bool { return m.host.freeBytes() >= diskspace.FloorBytes },
	}
}

func isDamage(err error) bool {
	return errors.Is(err, volume.ErrDamaged) || errors.Is(err, volume.ErrDiverged) || errors.Is(err, follow.ErrDiverged)
}

// A damaged volume is kept, because its sound blocks shorten the rebuild and may
// be all that is left. This file says that it is no more than that (I5).
func (m *member) damageMarker() string { return filepath.Join(m.dir(), "damaged") }

func (m *member) distrust(why error) {
	m.record("copy-damaged", fmt.Sprintf("stopped answering, and will rebuild its copy from another: %v", why))
	if err := m.markUntrusted(); err != nil {
		m.logger.Warn("marking the volume as damaged", "error", err) // its checksums will tell again
	}
}

func (m *member) markUntrusted() error {
	m.damaged.Store(true)
	return os.WriteFile(m.damageMarker(), nil, 0o600)
}

func (m *member) distrusted() bool {
	_, err := os.Stat(m.damageMarker())
	return err == nil || m.damaged.Load()
}

func (m *member) trust() error {
	m.damaged.Store(false)
	if err := os.Remove(m.damageMarker()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.OS{}.SyncDir(m.dir())
}
