// Package queue holds writes that were accepted near their clients, until the primary has run them.
//
// A gateway gives a request to f+1 holders at different sites, and each syncs it to a log of its own.
// The first holder delivers it at once, and the others do if the first falls silent. They need no
// consensus, because each delivers with the request's key and the ledger runs a key at most once.
//
// It promises that:
//
//   - [Queue.Accept] succeeds only once the request is on disk at f+1 of the spec's sites. It refuses
//     only if no holder has the request and none ever will. Otherwise the outcome is unknown.
//   - A holder forgets a request only when the app has taken it or refused it for good, f+1 other holders have
//     it, it hears the service deleted, or its owner clears it after it has ended. One that it loses to damage
//     is sent to it again.
//   - Each request carries a stamp of its service's ledger, from before it was accepted, so that the ledger can
//     refuse one whose key it may have forgotten (I13). Only then does a request expire. No node's clock dates it.
//   - [Queue.Stamp] gives out a stamp only while a request with it can still wait for its whole lifetime.
//   - No one client can fill a service's queue.
//
// Which nodes hold a request (view.go) and when it is delivered (schedule.go) are decided without I/O
// or a clock. All goroutines have ended when [Queue.Run] returns, but for calls to a disk that hangs.
// A node that has never held a request has no log, and only wakes once a second.
package queue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

const (
	// MaxBodyBytes bounds the body of a queued request, which travels in one call between nodes.
	MaxBodyBytes = 8 << 20
	// maxServiceBytes and maxNodeBytes bound what one node holds. A service with a smaller resources.disk gets that.
	maxServiceBytes, maxNodeBytes = 1 << 30, 4 << 30
	// entryBytes is counted for each request beside its own size, so that those bounds limit memory too.
	entryBytes = 512
	// maxMemoryBytes bounds the requests of over smallBytes that are in memory, as they are accepted, delivered or copied.
	maxMemoryBytes, smallBytes = 256 << 20, 16 << 10

	busyTick, idleTick = 100 * time.Millisecond, time.Second
)

// Peers is what a queue needs of the mesh. See [peer.Mesh].
type Peers interface {
	Self() id.Node
	Answers(id.Node) bool
	RTT(id.Node) time.Duration
	Boot(id.Node) uint64
	Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error)
	Handle(method string, fn func(ctx context.Context, from id.Node, req []byte) ([]byte, error))
	ShareBy(method string, owner func(req []byte) string)
}

// Node is what a queue needs of a node's record in the catalog.
type Node struct {
	Name     id.Node
	Site     id.Site
	Draining bool
}

// Service is what a queue needs of a service's record in the catalog.
type Service struct {
	ID      id.Service
	Tenant  id.Tenant
	Deleted bool
	// ShowsDeleted reports whether an incarnation of the name is known to have been deleted, even if the name is in use again.
	ShowsDeleted func(id.Service) bool
	// Spares, if set, reports whether a deleted incarnation may have run on, so that even its ended writes are kept.
	Spares func(id.Service) bool
	// RecoveredFrom lists the incarnations whose history this one goes on with.
	RecoveredFrom []id.Incarnation
	// Contested is set while an operator has yet to choose among services of this name.
	Contested bool
	Spec      *spec.Spec
	Release   id.Release
	// Primary and Members are hints of whom to ask for a stamp.
	Primary id.Node
	Members []id.Node
}

func (s Service) continues(old id.Service) bool {
	return slices.Contains(s.RecoveredFrom, old.Incarnation)
}

func (s Service) owner(name string) fair.Holder {
	return fair.Holder{Tenant: string(s.Tenant), Service: name}
}

// Config joins a queue to its node.
type Config struct {
	FS  disk.FS
	Dir string
	// ReserveBytes is the free disk that the queue must leave.
	ReserveBytes int64
	Peers        Peers
	// Nodes and Service read the catalog's mirror, and never block. Service returns the zero value for an unknown name.
	Nodes   func() []Node
	Service func(name string) Service
	// Changed returns a channel that is closed at the mirror's next change. ChangedSince returns the names of the
	// services that have changed since it last returned seen, or of all if that is zero.
	Changed      func() <-chan struct{}
	ChangedSince func(seen uint64) (names []string, now uint64)
	// ReadStamp reads a service's committed ledger. It fails unless this node leads the service.
	ReadStamp func(context.Context, id.Service) (exchange.Reading, error)
	// NodesAreCurrent reports whether that mirror has lately heard from the catalog.
	NodesAreCurrent func() bool
	// Deliver gives a write to the primary, and begins no attempt once the time within has passed. It returns how
	// long the write waited there behind others. Its errors are [*TurnedAway] and those of [exchange.Server].
	Deliver func(ctx context.Context, req *exchange.Request, within time.Duration) (waited time.Duration, err error)
	// Clock is the boot clock, and Boot tells its readings from those of the machine's other boots. Boot is not zero.
	Clock  func() time.Duration
	Boot   uint64
	Gate   *version.Gate
	Logger *slog.Logger
}

// Queue is one node's part in queued writes, which is to accept them for its gateway and to hold them. It is safe for concurrent use.
type Queue struct {
	cfg  Config
	self id.Node
	// room is what the node holds, and memory the large requests that it is working on.
	room, memory *fair.Pool
	listing      *semaphore.Weighted
	// freeBytes is how much more the disk can spare.
	freeBytes atomic.Int64
	running   atomic.Bool
	ctx       context.Context
	stop      context.CancelFunc
	work      sync.WaitGroup
	wake      chan struct{}
	nodes     nodeHistory
	stamps    stamps
	cleared   clearings
	// losses counts the times that the node may have lost requests.
	losses   atomic.Uint64
	handlers map[string]handler

	// asideTicks counts the calls of readSetAside since no log was set aside, and asideDue is the one that will next try to read them.
	asideTicks, asideDue int
	// savedStamps is what the file of stamps has.
	savedStamps []byte
	// aside has those logs, which may have requests that the node does not know of. asideMu is held to change one.
	aside   atomic.Pointer[asideLogs]
	asideMu sync.Mutex
	// manifestIsWhole is set once the open log's manifest says so. It must not while manifestLacksSome.
	manifestIsWhole   atomic.Bool
	manifestLacksSome atomic.Bool

	mu       sync.Mutex
	opener   wal.Opener
	wal      *wal.WAL // nil until it is needed, and while it cannot be opened
	backlogs map[id.Service]*backlog
}

// New returns a queue that answers its peers at once.
func New(cfg Config) *Queue {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	q := &Queue{cfg: cfg, self: cfg.Peers.Self(), wake: make(chan struct{}, 1)}
	q.stamps.keepers = map[string]*stampKeeper{}
	q.room, q.memory, q.listing = fair.NewPool(maxNodeBytes), fair.NewPool(maxMemoryBytes), semaphore.NewWeighted(maxListings)
	q.ctx, q.stop = context.WithCancel(context.Background())
	q.inheritStamps()
	q.reopen()
	q.handlePeers()
	return q
}

// Run delivers, repairs and expires what the node holds, until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	q.running.Store(true)
	var upkeep sync.WaitGroup
	upkeep.Go(func() { q.tellOfLosses(ctx) })
	upkeep.Go(func() { q.repeatClearings(ctx) })
	upkeep.Go(func() { q.keepStamps(ctx) })
	upkeep.Go(func() {
		for notify.Sleep(ctx, idleTick) {
			q.maintainLog()
			q.saveStamps()
			q.cleared.expire(q.cfg.Clock())
		}
	})
	for ctx.Err() == nil {
		pause := idleTick
		for _, b := range q.all() {
			if !b.idle() {
				pause = busyTick
				q.tend(b)
			}
		}
		select {
		case <-time.After(pause):
		case <-q.wake:
		case <-ctx.Done():
		}
	}
	upkeep.Wait()
	q.stop()
	q.closeLog()
	q.work.Wait()
}

// tend does what is due in a backlog, or erases it if its service was deleted.
func (q *Queue) tend(b *backlog) {
	svc := q.cfg.Service(b.service.Name)
	if b.isQuarantined(svc) {
		return
	}
	if !svc.ShowsDeleted(b.service) {
		b.tend(svc)
		return
	}
	if !b.outlive(svc) {
		if !svc.Deleted {
			b.tend(svc)
		}
		return
	}
	_ = q.erase(b) // a log that has failed is read again, and erased then
}

// maintainLog gives back disk, and recovers from a failed write by reading what the disk really has.
func (q *Queue) maintainLog() {
	q.mu.Lock()
	log, neverOpened := q.wal, q.backlogs == nil
	q.mu.Unlock()
	switch {
	case neverOpened:
	case log == nil:
		q.reopen()
	case log.Err() != nil:
		q.cfg.Logger.Error("the log of queued writes has failed, and is read again", "error", log.Err())
		q.closeLog()
		q.reopen()
		q.announceLoss()
	default:
		log.PurgeEmptied(q.isUnwanted)
		if err := log.Reclaim(); err != nil {
			q.cfg.Logger.Warn("cannot reclaim the space of queued writes", "error", err)
		}
		q.measureDisk()
		q.forgetIdle()
		q.completeManifest()
		q.readSetAside()
	}
}

// isUnwanted reports whether the requests in a log must leave the node's disk, because it is drained or outside their service's sites.
func (q *Queue) isUnwanted(log string) bool {
	service, _ := id.ParseService(log) // No service has the empty name.
	declared := q.cfg.Service(service.Name).Spec
	return slices.ContainsFunc(q.cfg.Nodes(), func(n Node) bool {
		return n.Name == q.self && (n.Draining || declared != nil && !declared.AllowsSite(n.Site))
	})
}

// forgetIdle looks at one idle backlog, so that those of deleted services do not stay for ever.
func (q *Queue) forgetIdle() {
	if all := q.all(); len(all) > 0 && all[0].idle() { // in no fixed order
		q.tend(all[0])
	}
}

func (q *Queue) measureDisk() {
	if free, err := q.cfg.FS.Free(q.cfg.Dir); err == nil {
		q.freeBytes.Store(free - q.cfg.ReserveBytes)
	}
}

// reopen reads the log, if there is one.
func (q *Queue) reopen() {
	q.mu.Lock()
	defer q.mu.Unlock()
	aside, err := wal.SetAside(q.cfg.FS, q.cfg.Dir)
	if _, missing := q.cfg.FS.List(q.cfg.Dir); errors.Is(missing, fs.ErrNotExist) && len(aside) == 0 && err == nil {
		q.backlogs = nil // The next offer tries to make it.
	} else if err := q.open(); err != nil {
		q.cfg.Logger.Error("this node can hold no queued writes", "error", err)
	}
}

// open needs q.mu.
func (q *Queue) open() error {
	q.backlogs = map[id.Service]*backlog{}
	log, err := q.opener.Open(q.cfg.Clock(), q.cfg.FS, q.cfg.Dir, wal.Options{SegmentBytes: 4 << 20, Mend: q.dropDoubtful})
	if err != nil {
		return fmt.Errorf("open the log of queued writes: %w", err)
	}
	_, _ = q.noteAside() // which allows for a failure
	q.wal = log
	q.measureDisk()
	for _, name := range log.Names() {
		if service, err := id.ParseService(name); err == nil {
			q.backlogs[service] = loadBacklog(q, q.wal, service)
			if err := q.backlogs[service].unread; err != nil {
				q.closeLogLocked()
				return fmt.Errorf("read the log of queued writes: %w", err)
			}
		}
	}
	err = q.renewManifest()
	if err != nil {
		q.closeLogLocked()
		return fmt.Errorf("list the services in the log of queued writes: %w", err)
	}
	q.cleared.keepIn(log, &q.cfg)
	return nil
}

func (q *Queue) closeLog() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closeLogLocked()
}

func (q *Queue) closeLogLocked() {
	for _, b := range q.backlogs {
		b.close()
	}
	clear(q.backlogs)
	if q.wal != nil {
		_ = q.wal.Close() // whatever was confirmed has been synced
		q.wal = nil
	}
}

var (
	errNoLog    = errors.New("the node cannot write to its log of queued writes")
	errNoMemory = errors.New("this node is working on too many large queued writes")
	// errMaybeLogged is the failure of an append, which may have reached the disk, and so may yet be read back.
	errMaybeLogged = errors.New("the log of queued writes has failed")
)

// ErrUnread is the answer of a node that cannot tell what it holds.
var ErrUnread = errors.New("the node cannot read its log of queued writes")

// reserve takes the memory for a request, until giveBack is called.
func (q *Queue) reserve(owner fair.Holder, bytes int64) (giveBack func(), err error) {
	if bytes <= smallBytes {
		return func() {}, nil
	} else if !q.memory.Take(owner, bytes) {
		return nil, errNoMemory
	}
	return func() { q.memory.Give(owner, bytes) }, nil
}

// ensure returns a service's backlog, which it begins if there is none.
func (q *Queue) ensure(service id.Service) (*backlog, error) {
	b, log, err := q.findOrOpen(service)
	if b != nil || err != nil {
		return b, err
	}
	err = createEmpty(q.cfg.FS, q.cfg.Dir, manifestFile(service))
	if err != nil {
		return nil, err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.wal != log { // The directory may be another by now.
		return nil, errNoLog
	}
	if q.backlogs[service] == nil {
		q.backlogs[service] = loadBacklog(q, q.wal, service)
	}
	return q.backlogs[service], nil
}

// findOrOpen returns a service's backlog if it has one, and the log, which it makes if there is none.
func (q *Queue) findOrOpen(service id.Service) (*backlog, *wal.WAL, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.backlogs == nil && q.ctx.Err() == nil {
		err := q.open()
		if err != nil {
			return nil, nil, err
		}
	}
	if q.wal == nil {
		return nil, nil, errNoLog
	}
	return q.backlogs[service], q.wal, nil
}

// known returns an error while the node may hold requests that it has not read. It must not say then that it has none.
func (q *Queue) known() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.wal == nil && q.backlogs != nil {
		return ErrUnread
	}
	return nil
}

func (q *Queue) find(service id.Service) *backlog {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.backlogs[service]
}

func (q *Queue) all() []*backlog {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Collect(maps.Values(q.backlogs))
}

// named returns the backlogs of all of a service's incarnations.
func (q *Queue) named(name string) []*backlog {
	return slices.DeleteFunc(q.all(), func(b *backlog) bool { return b.service.Name != name })
}
