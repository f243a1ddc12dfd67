// Package instances is a node's way to a service's instances. It finds the one of a key, makes it if need be, and
// keeps the records that the node has in step with their directories.
//
// An instance is an ordinary group, and is made as a first deploy is: its record is created, its group is founded,
// and the record is made ready. Package directory says why only one history of a key can get that far.
package instances

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica"
	"github.com/driftwell/driftwell/internal/replica/directory"
)

// The calls that a directory's leader answers.
const (
	methodSettle   = "instances.settle"
	methodRelease  = "instances.release"
	methodDoubt    = "instances.doubt"
	methodList     = "instances.list"
	methodStanding = "instances.standing"
	methodAccept   = "instances.accept"
	methodClose    = "instances.close"
	methodEmptied  = "instances.emptied"
)

const (
	// directoryTimeout lets a directory fail over and wake.
	directoryTimeout = 8 * time.Second
	retryPause       = 100 * time.Millisecond
)

// Catalog is the part of [catalog.Catalog] that a Service uses.
type Catalog interface {
	operator.Catalog
	Loaded() bool
	Current() bool
	Owner(name string) id.Tenant
	All() iter.Seq[catalog.Brief]
	RevokedNodes() []catalog.Node
	Instances() []catalog.Brief
	ForgetInstance(name string) bool
	Learn(catalog.Service) error
	Fetch(ctx context.Context, name string) (catalog.Service, error)
	FetchStored(ctx context.Context, name string) (catalog.Service, error)
	CreateInstance(ctx context.Context, name string, owner id.Tenant, first catalog.Publication) (catalog.Service, error)
	ActivateWith(context.Context, id.Service, catalog.Group) (catalog.Service, error)
	Abandon(context.Context, id.Service) (catalog.Service, error)
	Withdraw(context.Context, id.Service) (catalog.Service, error)
}

// Config is what a Service works with.
type Config struct {
	Peers   *peer.Mesh
	Catalog Catalog
	Host    *replica.Host
	// Forgotten is told of each instance whose record the node has dropped.
	Forgotten func(name string)
	Logger    *slog.Logger
}

// Service is one node's. It is safe for concurrent use.
type Service struct {
	Config
	self id.Node
	// ctx outlasts any one request, since others may wait for the same work.
	ctx    context.Context
	cancel context.CancelFunc

	// leaders has the node that last answered for each directory, and releases the last that each has given.
	leaders, releases sync.Map
	flights           singleflight.Group
	foundings         foundings
	strangers         strangers
	freshness         freshness
	peersChanged      chan struct{}
}

// New returns a Service that answers its peers. It must then be run.
func New(cfg Config) *Service {
	s := &Service{Config: cfg, self: cfg.Peers.Self(), peersChanged: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	serve(s, methodSettle, (*directory.Directory).Settle)
	serve(s, methodDoubt, (*directory.Directory).Doubt)
	serve(s, methodList, (*directory.Directory).List)
	serve(s, methodRelease, func(d *directory.Directory, ctx context.Context, _ struct{}) (release.Release, error) {
		return d.Release(ctx)
	})
	serve(s, methodStanding, func(d *directory.Directory, ctx context.Context, _ struct{}) (directory.Standing, error) {
		return d.Standing(ctx)
	})
	serveOrder(s, methodAccept, (*directory.Directory).AcceptLoss)
	serveOrder(s, methodClose, (*directory.Directory).Close)
	serveOrder(s, methodEmptied, (*directory.Directory).MarkEmptied)
	s.handleFoundings()
	peer.HandleJSON(s.Peers, methodRelay, s.relay)
	peer.HandleJSON(s.Peers, methodDeploy, s.deployFromHere)
	cfg.Peers.OnChange(func(node id.Node) {
		if cfg.Peers.Alive(node) {
			notify.Wake(s.peersChanged)
		}
	})
	cfg.Host.DeployToInstance = s.deploy
	return s
}

// addressed is a request to one directory.
type addressed[T any] struct {
	Service id.Service
	Request T
}

func serve[Request, Reply any](
	s *Service, method string, f func(*directory.Directory, context.Context, Request) (Reply, error),
) {
	peer.HandleJSON(s.Peers, method, func(ctx context.Context, _ id.Node, a addressed[Request]) (reply Reply, err error) {
		err = s.Host.WithDirectory(a.Service, func(d *directory.Directory) (err error) {
			reply, err = f(d, ctx, a.Request)
			return err
		})
		return reply, err
	})
}

// serveOrder is [serve] for a call that has neither request nor reply, and [Service.order] makes one.
func serveOrder(s *Service, method string, f func(*directory.Directory, context.Context) error) {
	serve(s, method, func(d *directory.Directory, ctx context.Context, none struct{}) (struct{}, error) {
		return none, f(d, ctx)
	})
}

func (s *Service) order(ctx context.Context, parent, method string) error {
	_, err := ask[struct{}](ctx, s, parent, method, struct{}{})
	return err
}

// AcceptLoss is [directory.Directory.AcceptLoss] for the service of that name.
func (s *Service) AcceptLoss(ctx context.Context, parent string) error {
	return s.order(ctx, parent, methodAccept)
}

// Close is [directory.Directory.Close] for the service of that name.
func (s *Service) Close(ctx context.Context, parent string) error {
	return s.order(ctx, parent, methodClose)
}

// MarkEmptied is [directory.Directory.MarkEmptied] for the service of that name.
func (s *Service) MarkEmptied(ctx context.Context, parent string) error {
	return s.order(ctx, parent, methodEmptied)
}

// ask tries a directory's members until its leader has answered. The request must be safe to repeat.
func ask[Reply, Request any](
	ctx context.Context, s *Service, parent, method string, request Request,
) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	for {
		record, _ := s.Catalog.Service(parent)
		if !record.Runs(record.ID) {
			return reply, fmt.Errorf("%w: %s", catalog.ErrUnknownService, parent)
		}
		nodes := append([]id.Node{record.Primary}, record.Members...)
		if last, ok := s.leaders.Load(parent); ok {
			nodes = slices.Insert(nodes, 0, last.(id.Node))
		}
		var first error
		for i, node := range nodes {
			if slices.Index(nodes, node) < i {
				continue
			}
			reply, err = callAround[Reply](ctx, s, node, record.Members, method, addressed[Request]{record.ID, request})
			if err == nil {
				s.leaders.Store(parent, node)
				return reply, nil
			} else if first == nil {
				first = err
			}
		}
		if !notify.Sleep(ctx, retryPause) {
			return reply, unreachable{parent, first}
		}
	}
}

// unreachable is [catalog.ErrUnavailable] for a directory.
type unreachable struct {
	parent string
	why    error
}

func (u unreachable) Error() string {
	return fmt.Sprintf("the directory of %s's instances does not answer: %v", u.parent, u.why)
}

func (unreachable) Unwrap() error { return catalog.ErrUnavailable }

// Settle is the catalog's way to a directory.
func (s *Service) Settle(ctx context.Context, parent catalog.Service, p catalog.Proposal) (catalog.Outcome, error) {
	outcome, err := ask[catalog.Outcome](ctx, s, parent.ID.Name, methodSettle, p)
	if err == nil && outcome.Record.ID.Incarnation != 0 {
		s.freshness.claim(p.Known.ID.Name, 0)
	}
	return outcome, err
}

// List is [directory.Directory.List] for the service of that name.
func (s *Service) List(ctx context.Context, parent string, from int) (directory.Page, error) {
	return ask[directory.Page](ctx, s, parent, methodList, from)
}

// Standing is [directory.Directory.Standing] for the service of that name.
func (s *Service) Standing(ctx context.Context, parent string) (directory.Standing, error) {
	return ask[directory.Standing](ctx, s, parent, methodStanding, struct{}{})
}

// share runs f once for all who want the same work at the same time. It goes on if they leave.
func share[T any](ctx context.Context, s *Service, work string, f func() (T, error)) (result T, _ error) {
	select {
	case shared := <-s.flights.DoChan(work, func() (any, error) { return f() }):
		result, _ = shared.Val.(T)
		return result, shared.Err
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}
