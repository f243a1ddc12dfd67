// Package member is one node's part in one service. A [lifecycle.Member] decides what
// it does next, and this package carries that out. It owns the group's driver, the
// store while there is an open copy, and a [Lead] while the member leads.
//
// Every event goes through [Member.step], which runs the state machine under a lock,
// starts a goroutine for each action, and publishes an immutable view of the result.
// Requests read only that view. An idle member has no goroutine and no timer.
//
// # Lock order
//
// A lock may be taken while one to its left is held, and never the other way round:
//
//	Host.mu, run.observing, Store.mu → Driver.mu → Member.mu, Leader.mu
//
// Member.mu and Leader.mu guard only the two state machines. Nothing waits or does I/O
// while it holds either. Any other lock is private to its type.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/namememory"
	"github.com/driftwell/driftwell/internal/replica/overload"
	"github.com/driftwell/driftwell/internal/replica/reconcile"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/schedule"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/spec"
)

// ErrStopping is why a member hands over when its node stops.
var ErrStopping = errors.New("the node is stopping")

// Member is one node's part in one service. It is safe for concurrent use.
type Member struct {
	ID      id.Service
	Sandbox *sandbox.Sandbox
	Output  *Output

	node     *Node
	files    *store.Files
	logger   *slog.Logger
	flood    fair.FloodLimit
	demand   reconcile.Demand
	overload overload.Watch
	jobs     *schedule.Runner
	// Gateways hears of those that refuse the service's requests for want of their own CPU.
	Gateways overload.Gateways
	// ctx ends when the member is told to stop, and done is closed once it has let go of everything.
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	onExit func()
	// rejoinWait is nil unless the member rejoins in turn.
	rejoinWait *rejoinWait
	excuses    excuses

	mu   sync.Mutex
	life lifecycle.Member
	// loaded is the present run, which the view shows only once it has joined.
	loaded *run
	// next is the view that the step in progress will publish.
	next    view
	stepped sync.Cond
	timer   *time.Timer
	timerAt time.Duration
	// hurry ends the wait for a turn at opening or closing a volume.
	hurry context.CancelFunc
	// endWaitForRoom ends the wait in the node's [sleeperRoom].
	endWaitForRoom context.CancelFunc

	view     atomic.Pointer[view]
	busyness atomic.Int64
	// serving counts the requests in progress that came while the member led.
	serving atomic.Int64
	// hadTraffic is set if a connection to a port has carried bytes since the last tick.
	hadTraffic atomic.Bool
	// changed is broadcast when the view, the primary, the plan, the spec or a member's liveness may have changed.
	changed notify.Signal

	// publishedSpec and publishedRelease are the catalog's, and releases the copy's while there is one.
	publishedSpec    atomic.Pointer[spec.Spec]
	publishedRelease atomic.Uint64
	releases         atomic.Pointer[store.Releases]
	// stagedImage is the last that the member was asked to fetch for a deploy.
	stagedImage atomic.Pointer[string]
	// failure is why the last run ended or could not begin, until the next has begun.
	failure      atomic.Pointer[error]
	leaderMemory leader.Memory
	// setbacks are the runs that have failed after joining, and the copies that this node could not store.
	setbacks setbacks
	// noImage is set while the copy cannot run the current release, and noRoom while the node's disk is below its floor.
	noImage, noRoom atomic.Pointer[lack]
	// noRoomToStage is set when the copy has had no room for a new release's image.
	noRoomToStage atomic.Pointer[shortage]
	// wasSuccessor spares all other members a look at the catalog for each request.
	wasSuccessor atomic.Bool
	// isBeingFounded is set until the record of a new service or instance has been seen to be ready.
	isBeingFounded atomic.Bool
	// heldCalls counts those in [Member.awaitLasting].
	heldCalls atomic.Int32
	// hasLoaded is set once a run has tried to open the copy.
	hasLoaded atomic.Bool
	// hasRun is set once a run has joined the group.
	hasRun atomic.Bool
	// leftLogBytes is the size of its log when it last left for a full disk. See [Member.takeTryAtTruncating].
	leftLogBytes                 atomic.Int64
	triedTruncating, triedVoting atomic.Bool
	// noMount is set from when a primary's mount has failed until any succeeds.
	noMount atomic.Pointer[lack]
	// noHeap is why no run may begin, if so. It and heapBytes are set by [Node.ShareHeap].
	noHeap    atomic.Pointer[error]
	heapBytes int64
	names     *namememory.Share
	// These are set by [Node.ShareDisk].
	volumeBytes    int64
	volumeMeasured bool
}

// view is a member's state at one moment. It never changes once it is published.
type view struct {
	state lifecycle.State
	awake bool
	// run is nil between runs. store is nil unless the copy is open, and lead unless the member also leads.
	run       *run
	store     *store.Store
	lead      *Lead
	suspended *suspension
	standing  *standing
}

// standing is what the group last said. Between runs it is the last run's.
type standing struct {
	// nodes are the members, and leader the last that was known.
	nodes   []id.Node
	leader  status.Place
	voters  Voters
	witness bool
	// mayAnswer is set once the member has a copy and has caught up (I8).
	mayAnswer bool
}

// New returns a member that has not started.
func New(node *Node, record catalog.Service) *Member {
	m := &Member{
		ID: record.ID, node: node, files: node.Files(record.ID), logger: node.Logger.With("service", record.ID.String()),
		flood: fair.FloodLimit{Node: &node.activity}, done: make(chan struct{}),
		next: view{state: lifecycle.Stopped, standing: &standing{}}, timerAt: lifecycle.Never,
		names: node.names.NewShare(),
	}
	m.overload.Usage, m.overload.Report, m.Gateways.Report = m.usage, m.Record, m.Record
	m.Sandbox = &sandbox.Sandbox{
		OnMount: func(err error) { m.noteLack(&m.noMount, err) },
		Service: m.ID, Tenant: record.Tenant, Dir: node.MountsDir(m.ID), Platform: node.Platform, Runtime: node.Runtime, Images: node.Images, Spool: node.Spool,
		Vault: node.Vault, Peers: node.Peers, ImageSources: m.imageSources, Record: m.Record, Logger: m.logger,
		Carrier:       m.carrier,
		FindGate:      m.findGate,
		ImageHeadroom: func() int64 { return node.FileHeadroomOf(record.Tenant) },
		Creating:      func() bool { return m.record().State == catalog.Creating },
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.Output, m.jobs = m.newOutput(), m.newJobRunner()
	m.stepped.L = &m.mu
	m.view.Store(new(m.next))
	m.publishedSpec.Store(new(record.Spec))
	m.publishedRelease.Store(uint64(record.Release))
	m.isBeingFounded.Store(record.State == catalog.Creating)
	if record.State == catalog.Creating || record.Spec.Sleep == 0 {
		m.life.Use(1)
	}
	return m
}

// Start has the member join its group, or with found begin one from the volume on disk.
// No other method that reports an event may be called before it. onExit is called at the member's end.
func (m *Member) Start(found bool, onExit func()) {
	m.onExit = onExit
	m.wasSuccessor.Store(m.catalog().isAwaited())
	m.step(func() {
		m.life.Found = found
		if found {
			m.life.Use(1)
		}
	})
}

// Stop has the member end. A clean stop hands over first, and lets the next run keep this one's ID.
func (m *Member) Stop(clean bool) {
	m.step(func() { m.life.Stop(clean) })
	m.cancel()
}

// Done is closed when the member has ended, because it was stopped or its group removed it.
func (m *Member) Done() <-chan struct{} { return m.done }

// step gives the state machine an event, begins the actions that it asks for, and publishes the result.
func (m *Member) step(event func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stepLocked(event)
}

func (m *Member) stepLocked(event func()) {
	event()
	now := m.node.Clock()
	for action, ok := m.life.Next(now); ok; action, ok = m.life.Next(now) {
		go m.perform(action, m.next)
	}
	if m.hurry != nil && m.life.Urgent() {
		m.hurry()
	}
	if m.endWaitForRoom != nil && (m.life.Urgent() || m.life.Awake()) {
		m.endWaitForRoom()
	}
	if at := m.life.Deadline(); at < m.timerAt {
		if m.timer != nil {
			m.timer.Stop()
		}
		m.timerAt, m.timer = at, time.AfterFunc(at-now, func() { m.step(func() { m.timerAt = lifecycle.Never }) })
	}
	m.busyness.Store(m.life.Busyness())
	m.next.state, m.next.awake = m.life.State(), m.life.Awake()
	if m.next != *m.view.Load() {
		m.view.Store(new(m.next))
		m.changed.Broadcast()
		if m.next.awake {
			m.endExcuses()
		}
	}
	m.stepped.Broadcast()
}

// stepUntil is step, and then waits for a condition of the state machine. It returns the view at that moment.
func (m *Member) stepUntil(event func(), holds func() bool) *view {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.stepLocked(event); !holds(); {
		m.stepped.Wait()
	}
	return m.view.Load()
}

// hold opens the copy if it is suspended, and keeps it from being suspended until release.
// The parts of a Lead must not call it, since suspending a copy waits for them.
func (m *Member) hold(need lifecycle.Need) *view {
	return m.stepUntil(func() { m.life.Hold(need) }, m.life.Settled)
}

func (m *Member) release(need lifecycle.Need) { m.step(func() { m.life.Release(need) }) }

// WithStore calls f with the member's copy, which stays open even if the member sleeps.
func (m *Member) WithStore(f func(*store.Store) error) error {
	defer m.release(lifecycle.Operation)
	if v := m.hold(lifecycle.Operation); v.store != nil {
		return f(v.store)
	}
	return lifecycle.ErrNoCopy
}

// WithLead is like WithStore, but for a member that leads.
func (m *Member) WithLead(f func(*Lead) error) error {
	defer m.release(lifecycle.Operation)
	if v := m.hold(lifecycle.Operation); v.lead != nil {
		return f(v.lead)
	}
	return leader.ErrNotPrimary
}

// Use counts signs that the service is in use, and wakes the member.
func (m *Member) Use(count int64) {
	v := m.view.Load()
	m.step(func() { m.life.Use(count) })
	if !v.awake {
		m.monitorPeers(v)
	}
}

// Engage keeps the member awake until done is called.
func (m *Member) Engage() (done func()) {
	m.step(m.life.Engage)
	return func() { m.step(m.life.Disengage) }
}

// engageForRelease has an instance that a sweep has woken go back to sleep soon, or thousands would be awake together.
func (m *Member) engageForRelease() (done func()) {
	if !id.IsInstance(m.ID.Name) {
		return m.Engage()
	}
	m.step(m.life.EngageBriefly)
	return func() { m.step(m.life.Disengage) }
}

func (m *Member) awake() bool { return m.view.Load().awake }

// monitorPeers has the loss of another member's node noticed quickly.
func (m *Member) monitorPeers(v *view) {
	for _, node := range v.standing.nodes {
		m.node.Peers.Monitor(node)
	}
}

// AddDemand takes in the requests that one site's gateway has counted.
func (m *Member) AddDemand(site id.Site, span time.Duration, count placement.Count) {
	m.demand.Add(site, span, count)
	m.Use(int64(count.Total()))
}

// RecordChanged reports a change to the service's record in the catalog.
func (m *Member) RecordChanged(record catalog.Service) {
	m.publishedSpec.Store(new(record.Spec))
	m.publishedRelease.Store(uint64(record.Release))
	switch r := m.view.Load().run; {
	case r == nil:
	case record.Voting.Forked:
		r.driver.Forked()
	default:
		r.driver.Heard(record.Voting.Lineage(), record.Members)
	}
	m.alert()
}

// HeedNews tells the group of any later configuration, or any fork, that a peer has named.
func (m *Member) HeedNews() {
	if r := m.view.Load().run; r != nil {
		m.node.Inquiries.Tell(m.ID, r.driver)
	}
}

// Vouch is [driver.Driver.Vouch].
func (m *Member) Vouch(off []id.Node) error {
	if r := m.view.Load().run; r != nil {
		return r.driver.Vouch(off)
	}
	if failure := m.failure.Load(); failure != nil {
		return fmt.Errorf("it is not running: %w", *failure)
	}
	return errors.New("it is not running")
}

// NodeChanged reports a change to a node's record in the catalog, such as a drain.
func (m *Member) NodeChanged(node id.Node) {
	if slices.Contains(m.view.Load().standing.nodes, node) {
		m.alert()
	}
}

// LivenessChanged reports that a node has gone down or come up. It never blocks.
func (m *Member) LivenessChanged(node id.Node) {
	if !m.keepsBack(node) {
		m.tellOfLiveness(node)
	}
}

func (m *Member) tellOfLiveness(node id.Node) {
	if r := m.view.Load().run; r != nil {
		r.driver.LivenessChanged(node)
		m.NodeChanged(node)
		m.changed.Broadcast()
	}
}

// SuspicionChanged reports a change of [peer.Mesh.Suspects], or that a node is no longer expected back.
func (m *Member) SuspicionChanged(node id.Node) {
	isGone := m.excuses.has(node) && !m.node.Peers.Lingers(node) && !m.node.Peers.Alive(node)
	if isGone || m.actsOnSuspicionOf(node) {
		m.LivenessChanged(node)
	}
}

// actsOnSuspicionOf reports whether the group should not wait for a node to be down. Only the
// loss of the leader of a service in use is urgent. An election still takes a quorum that has lost it.
func (m *Member) actsOnSuspicionOf(node id.Node) bool {
	v := m.view.Load()
	return v.awake && v.standing.leader.Node == node
}

// alert has a leader look at its group, even if it sleeps.
func (m *Member) alert() {
	m.step(m.life.Alert)
	m.changed.Broadcast()
}

// Spec returns the current release's. A member without a copy has only the catalog's word.
func (m *Member) Spec() *spec.Spec {
	if r := m.releases.Load(); r != nil {
		return &r.Current.Spec
	}
	return m.publishedSpec.Load()
}

// Record adds an event to the service's account of what happened.
func (m *Member) Record(kind, message string) { m.node.Events.Record(m.ID.Name, kind, message) }

// contacts returns the nodes that may be members.
func (m *Member) contacts() []id.Node {
	nodes := slices.Clone(m.view.Load().standing.nodes)
	if record := m.record(); record.ID == m.ID {
		nodes = append(nodes, record.Members...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (m *Member) announceAbsence() {
	for _, node := range m.contacts() {
		if node != m.node.Self {
			m.node.Peers.Send(node, m.ID.String(), group.Absence())
		}
	}
}

func (m *Member) imageSources() []id.Node {
	return append(m.contacts(), catalog.Names(m.node.Catalog.Nodes())...)
}

// StageImage fetches the image of a release that is about to be deployed.
func (m *Member) StageImage(ctx context.Context, digest string, from id.Node) error {
	m.stagedImage.Store(&digest)
	_, err := m.Sandbox.Image(ctx, digest, from)
	if err == nil {
		m.noRoomToStage.Store(nil)
	} else if errors.Is(err, image.ErrNoRoom) && m.Report().Group.HasCopy {
		m.noRoomToStage.Store(&shortage{m.node.Clock(), m.node.FreeBytes()})
	}
	return err
}

// ImagesInUse returns the digests of the images that the member needs.
func (m *Member) ImagesInUse() (digests []string) {
	if staged := m.stagedImage.Load(); staged != nil {
		digests = append(digests, *staged)
	}
	if r := m.releases.Load(); r != nil {
		digests = append(digests, r.History.Images()...)
	}
	return digests
}
