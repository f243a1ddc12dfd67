// Package replica is a node's part in the services that it holds.
//
// The types nest by lifetime. A [Host] lasts as long as the node and has one
// member for each service. A member has a stay for each time that it joins its
// group; a failure ends the stay, and never the node. A stay's log drives its
// machine, which holds a store while the member has a full copy, and a tenure
// for each term in which it leads. A tenure keeps a primary running, and takes
// it from one release to the next. Each of them owns its goroutines, and has ended
// them when it stops. While a member sleeps, its store and tenure are closed: see
// sleep.go and shelf.go.
//
// What needs none of those types has a package of its own below this one. A Host
// answers the questions of [census] and the commands of [operator], which any node may put.
//
// The catalog says which services exist, and hints at their members. Who is a
// member is decided by each group's log alone, and a group is founded only by
// [Host.Create] or [operator.Client.Recover], so no loss of a disk can found it twice.
package replica

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/inquiry"
)

// Catalog is the node's mirror of the catalog. Its reads never block, except Fetch.
type Catalog interface {
	inquiry.Catalog
	// Changed returns a channel that is closed at the next change, and NodesChanged
	// one for the next change of a node.
	Changed() <-chan struct{}
	NodesChanged() <-chan struct{}
	ChangedSince(seen uint64) (names []string, now uint64)
	PublishMembers(ctx context.Context, service id.Service, primary id.Node, members []id.Node, voting catalog.Voting) error
	PublishRelease(ctx context.Context, service id.Service, published catalog.Publication) error
	Reincarnate(ctx context.Context, old id.Service, founder id.Node) (catalog.Service, error)
	Connected() bool
	Grant(ctx context.Context, permit placement.Permit) error
	Release(ctx context.Context, permit placement.Permit) error
}

// Config is what a Host works with.
type Config struct {
	Self id.Node
	Site id.Site
	// Dir holds the node's log and volumes, and belongs to the Host.
	Dir     string
	Peers   *peer.Mesh
	Runtime *container.Runtime
	Images  *image.Store
	Spool   *exchange.Spool
	Vault   *release.Vault
	Catalog Catalog
	Events  *event.Log
	Logger  *slog.Logger
}

// Host runs all the members on one node. It is safe for concurrent use.
type Host struct {
	Config
	logs      logKeeper
	spares    diskspace.RetainedCopies
	atlas     *telemetry.Surveyor
	inquiries *inquiry.Service
	turns     turns
	activity  fair.Activity

	mu      sync.RWMutex
	members map[id.Service]*member
	// founding holds the names whose files belong to a Create or a Recover.
	founding map[string]bool
	// justFounded holds those that have ceased to, until their records are looked at.
	justFounded []string
	founded     notify.Signal
	stopped     bool
}

// NewHost returns a Host that answers its peers. It must then be run.
func NewHost(cfg Config) (*Host, error) {
	h := &Host{
		Config: cfg, logs: logKeeper{dir: filepath.Join(cfg.Dir, "log")}, spares: diskspace.RetainedCopies{Dir: filepath.Join(cfg.Dir, "spares")},
		turns: newTurns(), members: map[id.Service]*member{}, founding: map[string]bool{},
	}
	if err := (disk.OS{}).MkdirAll(h.servicesDir()); err != nil {
		return nil, err
	}
	h.atlas = telemetry.NewSurveyor(telemetry.SurveyorConfig{Site: h.Site, Peers: h.Peers, Nodes: h.Catalog.Nodes, FreeDiskBytes: h.freeBytes})
	h.inquiries = inquiry.New(h.Peers, h.Catalog, h.logs.get)
	h.Peers.OnMessage(h.receive)
	h.Peers.OnChange(h.livenessChanged)
	h.handlePeers()
	return h, nil
}

// Run follows the catalog until ctx ends, and then stops every member cleanly.
func (h *Host) Run(ctx context.Context) error {
	var chores sync.WaitGroup
	chores.Go(func() { h.keepTime(ctx) })
	chores.Go(func() { h.makeRounds(ctx) })
	chores.Go(func() { h.followNodes(ctx) })
	h.followServices(ctx)

	h.mu.Lock()
	h.stopped = true
	h.mu.Unlock()
	members := h.allMembers()
	for _, m := range members {
		m.stop(errShutdown)
	}
	for _, m := range members {
		<-m.done
	}
	chores.Wait()
	h.inquiries.Stop()
	return h.logs.close()
}

// StepDown hands over every service whose primary is here, as far as it can. It
// spares the clients a failover when the node is about to stop.
func (h *Host) StepDown() {
	var leaving sync.WaitGroup
	for _, m := range h.allMembers() {
		if s := m.stay.Load(); s != nil {
			leaving.Go(s.leave)
		}
	}
	leaving.Wait()
}

// join returns the node's member of a service that exists, starting one if need be.
func (h *Host) join(service id.Service) *member {
	record, ok := h.Catalog.Service(service.Name)
	h.mu.Lock()
	defer h.mu.Unlock()
	if m := h.members[service]; m != nil {
		return m
	}
	if !ok || record.ID != service || record.State == catalog.Deleted || h.founding[service.Name] {
		return nil
	}
	return h.start(newMember(h, record), false)
}

// start runs m, unless the Host has stopped. The caller holds mu.
func (h *Host) start(m *member, found bool) *member {
	if h.stopped {
		return nil
	}
	m.ctx, m.stop = context.WithCancelCause(context.Background())
	m.life.found, m.attendant = found, notify.NewWorker(m.attend)
	h.members[m.id] = m
	context.AfterFunc(m.ctx, m.attendant.Raise)
	m.attendant.Raise()
	return m
}

// retire forgets a member that has ended, and erases its copy if its group removed it.
func (h *Host) retire(m *member, removed bool) {
	defer close(m.done)
	if removed {
		// The log stays: its last roster keeps former members from reviving an old group.
		if err := errors.Join(h.spares.Keep(m.id, m.volumeDir()), os.RemoveAll(m.dir())); err != nil {
			m.logger.Warn("erasing a copy that left its group", "error", err)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.members, m.id)
}

func (h *Host) receive(from id.Node, topic string, msg []byte) {
	service, err := id.ParseService(topic)
	if err != nil {
		return
	}
	m := h.member(service)
	if m == nil && driver.Opens(msg) {
		m = h.join(service)
	}
	if m != nil {
		if s := m.stay.Load(); s != nil {
			s.receive(from, msg)
			return
		}
	}
	if driver.Opens(msg) {
		h.Peers.Send(from, topic, driver.Absence())
	}
}

func (h *Host) livenessChanged(node id.Node) {
	for _, m := range h.allMembers() {
		if s := m.stay.Load(); s != nil {
			s.livenessChanged(node)
		}
	}
}

func (h *Host) member(service id.Service) *member {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.members[service]
}

func (h *Host) allMembers() []*member {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.Collect(maps.Values(h.members))
}

func (h *Host) servicesDir() string { return filepath.Join(h.Dir, "services") }

func (h *Host) serviceDir(service id.Service) string {
	return filepath.Join(h.servicesDir(), service.String())
}

func (h *Host) volumeDir(service id.Service) string {
	return filepath.Join(h.serviceDir(service), "volume")
}

func (h *Host) mountsDir(service id.Service) string {
	return filepath.Join(h.Dir, "mounts", service.String())
}
