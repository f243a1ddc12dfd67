// Package replica is a node's part in the services that it holds.
//
// A [Host] keeps the table of members, starts and stops them as the catalog and the
// other nodes call for, passes on their messages and requests, answers an operator's
// commands, and has the one timer that all of them share. Package member says what each does.
//
// The catalog says which services exist, and hints at their members. Who is a
// member is decided by each group's log alone, and a group is founded only by
// [Host.Create], a restore or [operator.Client.Recover], so no loss of a disk can found it twice.
package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/replica/unarchived"
)

const (
	tickInterval = time.Second
	// imageScrubRest is the time between two passes over the images.
	imageScrubRest = 10 * time.Minute
	// minScrubGap keeps scrubbing cheap however many members there are.
	minScrubGap   = 2 * time.Second
	mountRetryGap = 3 * time.Second
)

// Host runs all the members on one node. It is safe for concurrent use.
type Host struct {
	*member.Node
	demand     telemetry.Tally
	unarchived *unarchived.Copies

	// erasing is a lock on the files of ended incarnations, and guards awaitsCommand.
	erasing chan struct{}
	// awaitsCommand says since when a deleted incarnation has waited for [commandPatience].
	awaitsCommand map[id.Service]time.Time

	// preparing has the names for which [Host.Succeed] is running.
	preparing sync.Map

	// askingFor has the instances whose record is being asked for, and saving keeps two saves of one apart.
	askingFor sync.Map
	saving    [64]sync.Mutex

	mu      sync.RWMutex
	members map[id.Service]*member.Member
	// held has the incarnation of each name that the node has had files of, or zero if there were several,
	// or any of its instances.
	held map[string]id.Incarnation
	// founding holds the names whose files belong to a Create or a Recover.
	founding map[string]bool
	// justFounded holds those that have ceased to, until their records are looked at.
	justFounded []string
	founded     notify.Signal
	stopped     bool
	declined    rate.Sometimes
	// hasMembers is set once it has all those that its cached records name.
	hasMembers atomic.Bool
	// joinFailed is set when the disk refuses a new member's files.
	joinFailed atomic.Bool
}

// NewHost returns a Host that answers its peers. It must then be run.
func NewHost(cfg member.Config) (*Host, error) {
	node, err := member.NewNode(cfg)
	if err != nil {
		return nil, err
	}
	h := &Host{declined: rate.Sometimes{Interval: time.Minute}, Node: node, members: map[id.Service]*member.Member{}, founding: map[string]bool{}, held: map[string]id.Incarnation{}}
	h.erasing, h.awaitsCommand = make(chan struct{}, 1), map[id.Service]time.Time{}
	h.Leases = h.newLeaseKeeper()
	h.Balancer = h.newBalancer()
	h.unarchived = unarchived.New(unarchived.Config{
		Disk: h.Disk, SetAside: h.SetAside, Stores: h.Archives, Vault: h.Vault, Record: h.Catalog.Service,
		Now: h.WallClock.Now,
	})
	h.loadRecords()
	h.Peers.OnMessage(h.receive)
	h.Peers.OnChange(func(node id.Node) {
		h.Inquiries.PeerChanged(node)
		h.SetAside.PeerChanged(node)
		h.WallClock.PeerChanged(node)
		for _, m := range h.allMembers() {
			m.LivenessChanged(node)
		}
	})
	h.Peers.OnSuspicion(func(node id.Node) {
		for _, m := range h.allMembers() {
			m.SuspicionChanged(node)
		}
	})
	h.Inquiries.OnNews(func(service id.Service) {
		if m := h.member(service); m != nil {
			m.HeedNews()
		}
	})
	h.handlePeers()
	h.handleInstances()
	h.handleSuccessors()
	return h, nil
}

// Run follows the catalog until ctx ends, and then stops every member cleanly.
func (h *Host) Run(ctx context.Context) error {
	var background sync.WaitGroup
	background.Go(func() { h.keepTime(ctx) })
	background.Go(func() { h.keepRations(ctx) })
	background.Go(func() { h.KeepTellingOfLowDisk(ctx, h.allMembers) })
	background.Go(func() { h.Health.Run(ctx) })
	background.Go(func() { h.Balancer.Run(ctx) })
	background.Go(func() { h.keepScrubbing(ctx) })
	background.Go(func() { h.keepScrubbingImages(ctx) })
	background.Go(func() { h.keepRetryingMounts(ctx) })
	background.Go(func() { h.keepTendingUnread(ctx) })
	background.Go(func() { h.followNodes(ctx) })
	background.Go(func() { h.WallClock.Run(ctx) })
	background.Go(func() { h.unarchived.Run(ctx) })
	h.followServices(ctx)

	h.Shutdown.Begin()
	h.mu.Lock()
	h.stopped = true
	h.mu.Unlock()
	members := h.allMembers()
	for _, m := range members {
		m.Stop(true)
	}
	for _, m := range members {
		<-m.Done()
	}
	background.Wait()
	h.Inquiries.Stop()
	h.SetAside.Stop()
	var prepared error
	if h.IsMachineStopping != nil && h.IsMachineStopping() {
		prepared = h.Logs.PrepareReboot()
	}
	return errors.Join(prepared, h.Logs.Close())
}

func (h *Host) keepTime(ctx context.Context) {
	for h.awaitTick(ctx) {
		h.SweepRetained(h.WantedFreeBytes())
		freeBytes, members := h.FreeBytes(), h.allMembers()
		for _, m := range members {
			m.Tick(freeBytes)
		}
		h.ShareHeap(members)
		h.CountNames(members)
		h.LimitDozing(members)
		h.ShareDisk(members)
		h.Flaps.Look(time.Now(), h.Catalog.Nodes(), h.Peers.Alive)
		if err := h.Logs.Reclaim(h.Unwanted()); err != nil {
			h.Logger.Warn("reclaiming the log's space", "error", err)
		}
	}
}

func (h *Host) keepRations(ctx context.Context) {
	for notify.Sleep(ctx, tickInterval) {
		if err := h.SaveRations(); err != nil {
			h.Logger.Debug("saving tenants' rations of the disk", "error", err) // A full disk has warnings of its own.
		}
	}
}

// awaitTick reports whether ctx has lasted until the next tick. Meanwhile it shares a disk that is filling fast.
func (h *Host) awaitTick(ctx context.Context) bool {
	for tick := time.After(tickInterval); ; {
		select {
		case <-h.DiskHasShrunk():
			h.ShareDisk(h.allMembers())
		case <-tick:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// keepScrubbing has one member after another look for damage in what nobody reads (I5).
func (h *Host) keepScrubbing(ctx context.Context) {
	for began := time.Now(); notify.Sleep(ctx, max(minScrubGap, store.ScrubRest-time.Since(began))); {
		began = time.Now()
		for _, m := range h.allMembers() {
			if !notify.Sleep(ctx, max(minScrubGap, m.Scrub(ctx))) {
				return
			}
		}
	}
}

// keepScrubbingImages reads each image that is in use from the disk, at the pace of a volume's scrub.
func (h *Host) keepScrubbingImages(ctx context.Context) {
	pause := func() { notify.Sleep(ctx, store.ScrubStepInterval) }
	for notify.Sleep(ctx, imageScrubRest) {
		scrubbed := map[string]bool{}
		for _, m := range h.allMembers() {
			for _, digest := range m.ImagesInUse() {
				if !scrubbed[digest] && ctx.Err() == nil {
					scrubbed[digest] = true
					m.Sandbox.ScrubImage(ctx, digest, pause)
				}
			}
		}
	}
}

// keepRetryingMounts clears the marks that a passing shortage has left. A round ends at its first failure, since the
// next member would probably fail too. The members come in another order each time.
func (h *Host) keepRetryingMounts(ctx context.Context) {
	for notify.Sleep(ctx, mountRetryGap) {
		for _, m := range h.allMembers() {
			if ctx.Err() != nil || !m.RetryMount() {
				break
			}
		}
	}
}

// keepTendingUnread reads the logs that were set aside ever less often, since a sector may be bad for good.
func (h *Host) keepTendingUnread(ctx context.Context) {
	const interval, longestGap = 3 * tickInterval, 200
	for rounds, due := 0, 0; notify.Sleep(ctx, interval); rounds++ {
		read := rounds >= due
		left, err := h.TendUnread(read)
		if !left {
			rounds, due = 0, 0
		} else if read {
			due = rounds + min(rounds/10, longestGap)
		}
		if err != nil && read {
			h.Logger.Warn("looking at the logs that were set aside", "error", err)
		}
	}
}

// Serve implements [exchange.Server].
func (h *Host) Serve(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	m := h.member(req.Service)
	if m == nil {
		return nil, h.notMemberOf(req.Service)
	}
	return m.Serve(ctx, req)
}

func (h *Host) notMemberOf(service id.Service) error {
	voters := h.Inquiries.LastVoters(service)
	return &exchange.Refused{Code: exchange.NotMember, Reason: errNotMember.Error(), Members: voters}
}

// VotersOfBusyLeaders has an entry for each service that is led here, and has a request in progress.
func (h *Host) VotersOfBusyLeaders() (groups []member.Voters) {
	for _, m := range h.allMembers() {
		if voters, serving := m.VotersIfServing(); serving {
			groups = append(groups, voters)
		}
	}
	return groups
}

// ReadStamp is [member.Member.ReadStamp], if this node leads the service.
func (h *Host) ReadStamp(ctx context.Context, service id.Service) (exchange.Reading, error) {
	if m := h.member(service); m != nil {
		return m.ReadStamp(ctx)
	}
	return exchange.Reading{}, errNotMember
}

// StepDown hands over every service whose primary is here, as far as it can. It
// spares the clients a failover when the node is about to stop.
func (h *Host) StepDown() {
	h.Shutdown.Begin()
	var leaving sync.WaitGroup
	for _, m := range h.allMembers() {
		leaving.Go(func() { m.StepDown() })
	}
	leaving.Wait()
}

// Stats returns the figures of this node's members.
func (h *Host) Stats() (all []status.MemberStats) {
	for _, m := range h.allMembers() {
		if r := m.Report(); r.Role != "" {
			all = append(all, r.MemberStats)
		}
	}
	return all
}

// SampleDisk returns how much of the disk each member takes.
func (h *Host) SampleDisk() (samples []usage.Sample) {
	for _, m := range h.allMembers() {
		samples = append(samples, usage.Sample{Service: m.ID.Name, Tenant: m.Sandbox.Tenant, DiskBytes: m.DiskBytes()})
	}
	return samples
}

// ImagesInUse returns the digests of the images that this node's members need,
// which its mirror of the catalog may not know of yet.
func (h *Host) ImagesInUse() (digests []string) {
	for _, m := range h.allMembers() {
		digests = append(digests, m.ImagesInUse()...)
	}
	return digests
}

// KnowsImagesInUse is false after the node's start, until every service's member has looked at its copy.
func (h *Host) KnowsImagesInUse() bool {
	return h.hasMembers.Load() && !slices.ContainsFunc(h.allMembers(), (*member.Member).HasYetToLoad)
}

func (h *Host) receive(from id.Node, topic string, msg []byte) {
	service, err := id.ParseService(topic)
	if err != nil {
		return
	}
	if id.IsInstance(service.Name) && h.member(service) == nil && group.Opens(msg) {
		h.receiveOnceKnown(from, service, msg)
	} else {
		h.deliver(from, service, msg)
	}
}

func (h *Host) deliver(from id.Node, service id.Service, msg []byte) {
	m := h.member(service)
	if m == nil && group.Opens(msg) && !h.drainedOf(service) {
		m = h.join(service, false)
	}
	if (m == nil || !m.Receive(from, msg)) && group.Opens(msg) {
		h.Peers.Send(from, service.String(), group.Absence())
	}
}

// drainedOf reports whether the node is drained and has no part in a service. It then takes none,
// since an operator may have been told that it is empty, and the primary that asks may not have heard of the drain.
func (h *Host) drainedOf(service id.Service) bool {
	record, _ := h.Catalog.Service(service.Name)
	isMember := slices.Contains(record.Of(service).Members, h.Self)
	return h.Draining() && !isMember && !disk.HasDir(h.Disk, h.Files(service).Dir)
}

// join returns the node's member of a service that exists, and starts one if need be.
// A node that is stopping starts none. One that is at a limit takes no new member, and the primary then turns to
// another. But it starts those whose files it has, since there may be nobody to ask for them again.
// inTurn is [member.Member.RejoinInTurn].
func (h *Host) join(service id.Service, inTurn bool) *member.Member {
	record, ok := h.Catalog.Service(service.Name)
	record = record.Of(service)
	if ok && record.ID == service && h.declines(service) && !disk.HasDir(h.Disk, h.Files(service).Dir) {
		return nil
	}
	// The deploy of such a copy has its own member, or has ended. If it is ready all the same, the disk is an old one.
	if files := h.Files(service); record.Runs(service) && files.NeverServed() && (record.State != catalog.Ready || files.MayServe() != nil) {
		return h.member(service)
	}
	if id.IsInstance(service.Name) && record.Runs(service) {
		if h.isReserved(service.Name) { // A recovery is about to move a copy to that directory.
			return h.member(service)
		}
		if err := errors.Join(h.Files(service).Make(), h.saveRecord(service)); err != nil {
			h.Logger.Warn("saving an instance's record", "service", service, "error", err)
			h.joinFailed.Store(true)
			return nil
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.members[service] == nil && record.Runs(service) && !h.founding[service.Name] && !h.Shutdown.Begun() {
		m := member.New(h.Node, record)
		if inTurn {
			m.RejoinInTurn()
		}
		h.start(m, false)
	}
	return h.members[service]
}

// declines reports whether the node is at one of its limits, and now and then records that.
func (h *Host) declines(service id.Service) bool {
	limit := h.Limits.Reached()
	if limit != "" {
		h.declined.Do(func() {
			h.Events.Record(service.Name, "declined", string(h.Self)+" takes no new members, since "+limit)
		})
	}
	return limit != ""
}

// diskRefuses reports whether a member's directory could not be made, and still cannot.
func (h *Host) diskRefuses() bool {
	if !h.joinFailed.Load() {
		return false
	}
	probe := filepath.Join(h.Dir, "join-probe")
	refuses := errors.Join(h.Disk.MkdirAll(probe), h.Disk.RemoveAll(probe)) != nil
	h.joinFailed.Store(refuses)
	return refuses
}

// start runs m. The caller holds mu.
func (h *Host) start(m *member.Member, found bool) {
	h.members[m.ID] = m
	h.noteHeld(m.ID)
	m.Start(found, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.members, m.ID)
	})
	if m.IsSuccessor() {
		go h.tend(m)
	}
}

// stop returns once the node's member of a service, if it has one, has ended.
func (h *Host) stop(ctx context.Context, service id.Service) error {
	m := h.member(service)
	if m == nil {
		return nil
	}
	m.Stop(false)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	notify.Await(ctx, m.Done())
	if !notify.Closed(m.Done()) {
		return fmt.Errorf("the member of %s at %s has not stopped yet", service, h.Self)
	}
	return nil
}

// member returns the node's member of a service, or nil, to a caller that has a use for it.
func (h *Host) member(service id.Service) *member.Member {
	m := h.peek(service)
	if m != nil {
		m.Want()
	}
	return m
}

// peek is [Host.member], but leaves one that waits for its turn to rejoin waiting.
func (h *Host) peek(service id.Service) *member.Member {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.members[service]
}

// CountMembers includes those that sleep.
func (h *Host) CountMembers() int {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return len(h.members)
}

func (h *Host) allMembers() []*member.Member {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.AppendSeq(make([]*member.Member, 0, len(h.members)), maps.Values(h.members))
}
