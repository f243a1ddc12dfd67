package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/archive/archiver"
	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/machine"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/partial"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/replica/reconcile"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/version"
)

// smallCommitBytes tells a commit that a client waits for from a part of a flood.
const smallCommitBytes = 64 << 10

// run is a member from its joining the group until it stops or fails. It implements
// [driver.Machine], by turning the driver's calls into the state machine's events.
type run struct {
	*Member
	logs  *wal.WAL
	space *diskspace.Budget

	// joined is closed once driver is set. The driver can call the run before that.
	joined chan struct{}
	driver *driver.Driver
	// observer reads the group's status after each change. observing keeps those readings in order.
	observer  *notify.Worker
	observing sync.Mutex
	// lastLeader is the leader at the last reading, or empty if there was none.
	lastLeader id.Node
	toldOfFork bool

	// spread is set once the group may acknowledge writes.
	spread atomic.Bool

	arrivals  arrivals
	archiver  *archiver.Archiver
	freshness reader.Freshness
	// offer is the last handover that this member tried, and copying the progress of a fetch.
	offer      atomic.Pointer[offer]
	copying    atomic.Pointer[fetchProgress]
	keptImages keptImages
	// awaitsFetch is set while a fetch waits for the node's others. Only the one that runs uses fetchAttempts.
	awaitsFetch   atomic.Bool
	receivedBytes atomic.Int64
	fetchAttempts int
	// partial is the last fetch's partial copy, if any. refusedRead is set when a read is refused during a fetch.
	partial     atomic.Pointer[partial.Copy]
	refusedRead atomic.Bool
	cache       cache
	// diskFullAt is when the reconciler was last woken because the disk is full.
	diskFullAt atomic.Int64
	// owesCatalog is set if a leader was suspended with news that it could not publish.
	owesCatalog atomic.Bool
	// putOff is set if one was suspended to make room for others, though its group was not at rest.
	putOff atomic.Pointer[putOff]
	// unfit is [reconcile.Config.Unfit].
	unfit atomic.Pointer[map[id.Node]string]

	// Only the action that starts a leader uses these. imported is set until the first leader of a new group.
	imported              bool
	term                  id.Term
	downSince, avoidUntil map[id.Node]time.Time
	outages               map[id.Node]reconcile.Outages
	links                 *reconcile.Links
	crowdedSince          time.Time
	tickets               *operator.Tickets
	// Only Tick uses these.
	clusterVersion version.Cluster
	retainedBytes  int64
	keepsLittleLog bool
}

// offer is a handover's transferee, and the term in which it is to lead.
type offer struct {
	node id.Node
	term id.Term
}

func (m *Member) newRun() (*run, error) {
	freeBytes := m.FreeBytes()
	if freeBytes < diskspace.FloorBytes && !m.mayStartBelowFloor() {
		return nil, diskspace.ErrDiskFull
	}
	if err := m.noHeap.Load(); err != nil {
		return nil, *err
	}
	if err := m.files.Make(); err != nil {
		return nil, err
	}
	logs, err := m.node.Logs.Get()
	if err != nil {
		return nil, err
	}
	r := &run{Member: m, logs: logs, joined: make(chan struct{})}
	r.space = &diskspace.Budget{FreeBytes: diskspace.Sampled(m.FreeBytes), Log: logs.Log(m.ID.String()), LimitBytes: func() int64 { return m.Spec().Limits.LogBytes }}
	r.space.Account = &m.node.Grants
	r.freshness.Neighbours, r.freshness.TrustsClock = m.node.Leases, m.node.TrustsClock
	r.unfit.Store(new(map[id.Node]string))
	r.archiver = r.newArchiver()
	r.retainedBytes, r.observer = r.logToKeep(freeBytes), notify.NewWorker(r.observe)
	return r, nil
}

func (r *run) join(s *store.Store, found bool) (err error) {
	defer close(r.joined)
	config := driver.Config{
		Self: r.node.Self, PresentSite: r.node.Site, Site: r.node.Site, F: r.Spec().F, Service: r.ID, Clock: r.node.Clock,
		Version: r.node.Peers.Gate(),
		Arrived: r.arrivals.note,
		WAL:     r.logs, Network: network{r.node.Peers, r.Member, r.ID.String()}, Machine: r, Speculate: r.speculate,
		Inquire:  func(done func(driver.Findings)) { r.node.Inquiries.Inquire(r.ID, done) },
		Contacts: r.contacts, ListedSite: r.node.listedSite, RetainBytes: r.retainedBytes, OnEvent: r.Record, OnChange: r.observer.Raise, Logger: r.logger,
	}
	config.MachineID, config.TrustsMemory = machine.ID(), r.node.Memos != nil
	config.IsStarting = func() bool { lead := r.view.Load().lead; return lead != nil && lead.IsStarting() }
	if s != nil {
		config.Mark = s.Mark()
	}
	start := driver.Start
	r.imported = found
	if found {
		start = driver.Found
		r.archiver.Found()
	}
	r.driver, err = start(config)
	r.observer.Raise()
	return err
}

func (r *run) leave(clean bool) {
	r.driver.Stop(clean)
	r.cache.drop(true)
	r.dropPartialCopy()
	r.archiver.Stop()
	r.observer.Stop()
	r.keptImages.stop()
}

// group returns the driver, or nil if it could not be started.
func (r *run) group() *driver.Driver {
	<-r.joined
	return r.driver
}

// fail ends the run, unless it has ended already. It never blocks.
func (r *run) fail(err error) {
	r.step(func() {
		if r.loaded == r {
			r.life.Fail(err)
		}
	})
}

// observe tells the state machine how the member stands in its group.
func (r *run) observe() {
	if r.group() == nil {
		return
	}
	r.observing.Lock()
	defer r.observing.Unlock()
	group, err := r.driver.Status(), r.driver.Err()
	if s := r.view.Load().store; s != nil && r.lastLeader != "" && r.lastLeader != r.node.Self && group.Leader != r.lastLeader {
		s.Reader.ExpectNewPrimary()
	}
	r.lastLeader = group.Leader
	if group.Leader != "" && group.Leader != r.node.Self {
		r.leaderMemory.SawAnotherLead()
	}
	_ = r.checkSpread() // while the new copies are sure to be up
	if group.Forked && !r.toldOfFork {
		r.toldOfFork = true
		r.node.Inquiries.TellOfFork(r.ID)
	}
	r.step(func() {
		s := &standing{nodes: group.Nodes(), leader: r.next.standing.leader, witness: group.Kind == driver.Witness, mayAnswer: group.Admitted && group.HasCopy}
		s.voters = votersOf(group)
		if len(s.nodes) == 0 {
			s.nodes = r.next.standing.nodes
		}
		for _, m := range group.Members {
			if m.Node == group.Leader {
				s.leader = status.Place{Node: m.Node, Site: m.Site}
			}
		}
		r.next.standing = s
		r.life.Observe(r.node.Clock(), lifecycle.Standing{Witness: s.witness, Admitted: group.Admitted, Removed: group.Removed})
		r.life.Fail(err)
	})
}

// network carries one group's messages.
type network struct {
	*peer.Mesh
	member *Member
	topic  string
}

func (n network) Alive(node id.Node) bool {
	suspected := n.member.actsOnSuspicionOf(node) && n.Suspects(node)
	isAlive := n.Mesh.Alive(node) && !suspected || n.member.excuses.has(node)
	if !isAlive && n.Lingers(node) {
		n.member.stir()
	}
	return isAlive
}

func (n network) Send(to id.Node, msg []byte) {
	n.member.stir()
	n.SendFor(n.member.Sandbox.Tenant, to, n.topic, msg)
}

// Receive takes a message of the group's, and reports whether the member is running. It
// drops entries for which the disk has no space, and the leader sends them again.
func (m *Member) Receive(from id.Node, msg []byte) (running bool) {
	v := m.view.Load()
	if v.run == nil {
		return false
	}
	m.stir()
	if v.standing.witness {
		m.Use(1) // it has no other sign of its group's life
	}
	appends := group.Appends(msg)
	if appends && len(msg) <= smallCommitBytes {
		m.flood.Work()
	}
	if appends {
		m.node.lowDisks.noteEntry(len(msg))
	}
	if !appends || v.run.space.ForEntry(len(msg)) == nil {
		v.run.driver.Receive(from, msg)
	}
	return true
}

// Apply implements [driver.Machine].
func (r *run) Apply(committed driver.Entry) error {
	v := r.hold(lifecycle.Background)
	defer r.release(lifecycle.Background)
	kind, err := entry.Kind(0), store.ErrClosed
	if v.store != nil {
		kind, err = r.applyAndDate(v.store, committed)
	}
	// The driver finishes a batch that it began before the member became a witness.
	if errors.Is(err, store.ErrClosed) && !r.driver.Status().HasCopy {
		return nil
	}
	if err != nil || committed.Data == nil {
		return err
	}
	r.node.lowDisks.noteEntry(len(committed.Data))
	finishing := false
	if v.lead != nil {
		finishing = v.lead.Finishing()
		v.lead.Applied(kind)
	}
	switch kind {
	case entry.Part:
		onlyLitters := v.lead != nil && v.lead.OnlyLitters()
		if !finishing && !onlyLitters {
			r.Use(1)
		}
	case entry.Plan, entry.Placement, entry.Tombstone:
		r.changed.Broadcast()
	}
	return nil
}

// speculate is the driver's [driver.Config.Speculate]. It does not open a suspended copy.
func (r *run) speculate(previous []byte, e driver.Entry) (bool, error) {
	var s *store.Store
	r.step(func() {
		if r.life.Settled() && r.next.store != nil {
			s = r.next.store
			r.life.Hold(lifecycle.Background)
		}
	})
	if s == nil {
		return false, nil
	}
	defer r.release(lifecycle.Background)
	return s.Speculate(previous, e)
}

// Lead implements [driver.Machine].
func (r *run) Lead(term id.Term) {
	r.archiver.Lead(true)
	r.step(func() { r.life.Lead(term) })
}

// Follow implements [driver.Machine].
func (r *run) Follow() {
	r.archiver.Lead(false)
	r.stepUntil(r.life.Follow, func() bool { return !r.life.HasLeader() })
}

// Fetch implements [driver.Machine].
func (r *run) Fetch(ctx context.Context, from []id.Node) (mark []byte, err error) {
	r.observe() // or else an older standing, as a witness, could have the new copy erased
	r.stepUntil(r.life.WantFetch, r.life.Fetching)
	s, err := r.fetch(ctx, from)
	if err == nil || isFull(err) {
		r.node.Grants.Release(r.ID)
	}
	if err == nil {
		mark = s.Mark()
		r.replacePartialCopy(s)
	} else {
		r.dropPartialCopy()
	}
	r.step(func() { r.next.store = s; r.life.Fetched(s != nil) })
	return mark, err
}

// Tick must be called about once a second, by one goroutine. It is all that the passing of time does to a member.
func (m *Member) Tick(freeBytes int64) {
	m.noteFreeDisk(freeBytes)
	before, sleepAfter := m.view.Load(), m.Spec().Sleep
	if p := before.primary(); m.hadTraffic.Swap(false) || p != nil && p.Streams() > 0 {
		m.Use(1)
	}
	unavailable := before.awake && before.run != nil && before.unavailable()
	now, working := m.node.Clock(), false
	m.excuses.tick(now)
	dozing, _ := before.dozing()
	if p := before.primary(); p != nil && sleepAfter > 0 {
		var due bool
		m.step(func() { due = m.life.SleepIsDue(now, sleepAfter) })
		working = p.Working(due)
	} else if s := before.store; s != nil && before.lead == nil {
		working = s.Standby.HeadStart() > 0 // or each of the leader's requests would start the app afresh
	}
	m.step(func() {
		m.life.SetWorking(working)
		m.life.SetDozing(dozing)
		m.life.SetCrowded(m.node.sleepers.isCrowded.Load())
		m.life.Tick(now, sleepAfter, unavailable)
	})
	v := m.view.Load()
	fellAsleep := before.awake && !v.awake
	if fellAsleep {
		m.Sandbox.Output.Shrink(sleepingOutputBytes)
	}
	r := v.run
	if r == nil {
		return
	}
	r.keepsLittleLog = !v.awake && (r.keepsLittleLog || fellAsleep && r.allUp())
	if v.awake {
		m.monitorPeers(v)
	}
	if v.lead != nil {
		v.lead.noteEarlyStart(v.awake)
		v.lead.successors.Tick(lifecycle.UsesPerTick(m.busyness.Load()), r.likelySuccessors)
	}
	if m.node.Catalog.Connected() && r.owesCatalog.Swap(false) || r.isDueAnotherTurn(v) {
		m.alert()
	}
	m.tickJobs(v)
	m.Output.tick(v)
	m.HeedNews() // it may have come between two runs
	r.archiver.Tick(!v.awake)
	r.tickCache()
	if r.awaitsFetch.Load() || r.copying.Load() != nil {
		m.node.Grants.Renew(m.ID)
	}
	if diskspace.WantsPinsBack(freeBytes, v.stateBytes()) {
		r.archiver.Relieve()
	}
	r.fitLogTo(freeBytes)
	if now := m.node.Peers.Gate().Version(); now != r.clusterVersion {
		r.clusterVersion = now
		r.driver.Tick() // An idle group would not notice what the version now allows.
	}
	if v.state == lifecycle.Witness || v.state == lifecycle.Following || v.state == lifecycle.Leading {
		r.fetchKeptImages()
	}
	if err := r.logs.Err(); err != nil {
		r.fail(fmt.Errorf("the node's log failed: %w", err))
	}
}

// unavailable reports whether the app cannot be used just now, for an election or its own start.
func (v *view) unavailable() bool {
	if p := v.primary(); p != nil {
		stats := p.Stats()
		return !stats.Healthy && stats.AppFailures == 0
	}
	return v.lead != nil || v.run.driver.Status().Leader == ""
}

func (r *run) allUp() bool {
	return !slices.ContainsFunc(r.driver.Status().Members, func(m driver.MemberStatus) bool { return !m.Up })
}
