package inprocess

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// registry is a catalog of one service.
type registry struct {
	nodes                 []catalog.Node
	changed, nodesChanged notify.Signal
	// writeTime is how long a write takes. It must be set before there is a service.
	writeTime time.Duration
	// hostsTaken says that other services now have all of this one's hosts.
	hostsTaken atomic.Bool
	// permitsTaken says that their copies have all the permits.
	permitsTaken atomic.Bool

	nodesMu sync.Mutex // once machines run, nodes is replaced and never changed
	revoked []catalog.Node

	mu     sync.Mutex
	record catalog.Service
}

// mirror is one process's view of the registry. A process that is cut off cannot write. It is
// out of date only while a test keeps it at an old record.
type mirror struct {
	*registry
	connected  func() bool
	catchingUp *atomic.Bool
	oldRecord  *atomic.Pointer[catalog.Service]
	oldNodes   []catalog.Node
}

func (m mirror) Nodes() []catalog.Node {
	if m.oldNodes != nil {
		return m.oldNodes
	}
	return m.registry.Nodes()
}

func (r *registry) Nodes() []catalog.Node {
	r.nodesMu.Lock()
	defer r.nodesMu.Unlock()
	return r.nodes
}

func (r *registry) RevokedNodes() []catalog.Node {
	r.nodesMu.Lock()
	defer r.nodesMu.Unlock()
	return slices.Clone(r.revoked)
}

// replaceNode replaces a node's record with those that edit returns.
func (r *registry) replaceNode(name id.Node, edit func(catalog.Node) []catalog.Node) {
	r.nodesMu.Lock()
	defer r.nodesMu.Unlock()
	i := slices.IndexFunc(r.nodes, func(n catalog.Node) bool { return n.Name == name })
	r.nodes = slices.Concat(r.nodes[:i], edit(r.nodes[i]), r.nodes[i+1:])
	r.nodesChanged.Broadcast()
}

func (r *registry) revoke(name id.Node) {
	r.replaceNode(name, func(n catalog.Node) []catalog.Node { r.revoked = append(r.revoked, n); return nil })
}

func (m mirror) Service(name string) (catalog.Service, bool) {
	if old := m.oldRecord.Load(); old != nil {
		return *old, name == old.ID.Name
	}
	return m.registry.Service(name)
}

func (r *registry) Service(name string) (catalog.Service, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.record, name == r.record.ID.Name
}

func (r *registry) ChangedSince(seen uint64) (names []string, now uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.record.Revision > seen {
		names = []string{r.record.ID.Name}
	}
	return names, r.record.Revision
}

func (r *registry) update(change func(*catalog.Service) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if change(&r.record) {
		r.record.Revision++
		r.record.Router, _ = r.record.Spec.Router() // the spec has been parsed
		r.changed.Broadcast()
	}
}

func (m mirror) write(change func(*catalog.Service) bool) error {
	if !m.connected() {
		return catalog.ErrUnavailable
	}
	time.Sleep(m.writeTime)
	m.update(change)
	return nil
}

// Learn is only for instances, of which the registry has none.
func (mirror) Learn(catalog.Service) error { return catalog.ErrUnknownService }
func (mirror) Instances() []catalog.Brief  { return nil }

func (m mirror) FetchStored(_ context.Context, name string) (catalog.Service, error) {
	if !m.connected() {
		return catalog.Service{}, catalog.ErrUnavailable
	}
	record, _ := m.Service(name)
	return record, nil
}

func (m mirror) PublishMembers(
	_ context.Context, service id.Service, primary id.Node, members []id.Node, voting catalog.Voting,
) error {
	return m.write(func(s *catalog.Service) bool {
		current := s.ID == service && s.Voting.Admits(voting)
		if current {
			s.Primary, s.Members, s.Voting = primary, members, voting
		}
		return current
	})
}

// PublishGroup leaves the release to PublishRelease.
func (m mirror) PublishGroup(ctx context.Context, service id.Service, primary id.Node, members []id.Node, voting catalog.Voting, _ catalog.Publication) error {
	return m.PublishMembers(ctx, service, primary, members, voting)
}

func (m mirror) PublishRelease(_ context.Context, service id.Service, p catalog.Publication) error {
	if m.hostsTaken.Load() && len(p.ReservedHosts) > 0 {
		return catalog.ErrConflict
	}
	return m.write(func(s *catalog.Service) bool {
		current := s.ID == service && p.Release >= s.Release
		if current {
			s.Publication = p
		}
		return current
	})
}

func (m mirror) UpFor() time.Duration {
	if !m.connected() {
		return 0
	}
	return time.Hour
}

func (m mirror) Connected() bool                                  { return m.connected() }
func (m mirror) Current() bool                                    { return m.connected() && !m.catchingUp.Load() }
func (r *registry) Changed() <-chan struct{}                      { return r.changed.Wait() }
func (r *registry) NodesChanged() <-chan struct{}                 { return r.nodesChanged.Wait() }
func (*registry) Revoked(id.Node) bool                            { return false }
func (*registry) ListsNodesFor(id.Service) bool                   { return true }
func (*registry) Draining() bool                                  { return false }
func (*registry) Release(context.Context, placement.Permit) error { return nil }

func (r *registry) Grant(context.Context, placement.Permit) error {
	if r.permitsTaken.Load() {
		return catalog.ErrConflict
	}
	return nil
}

func (m mirror) Reincarnate(_ context.Context, old id.Service, founder id.Node) (record catalog.Service, err error) {
	err = m.write(func(s *catalog.Service) bool {
		s.Ancestors, s.ID.Incarnation, s.Release = append(s.Ancestors, old.Incarnation), old.Incarnation+1, 0
		s.Founder, s.Primary, s.Members, s.Voting = founder, founder, []id.Node{founder}, catalog.Voting{}
		return true
	})
	record, _ = m.Service(old.Name)
	return record, err
}

func (m mirror) EditSuccessor(_ context.Context, _ string, edit catalog.Edit) (record catalog.Service, refusal error) {
	err := m.write(func(s *catalog.Service) (changed bool) {
		changed, refusal = edit.Apply(s)
		record = *s
		return changed
	})
	return record, cmp.Or(err, refusal)
}

// directory is what one machine's gateway sees of the registry.
type directory struct {
	*registry
	routesBy *atomic.Pointer[catalog.Service]
}

// Lookup implements [gateway.Directory].
func (d directory) Lookup(host string) (gateway.Service, error) {
	s, ok := d.Service(host)
	if old := d.routesBy.Load(); old != nil {
		s = *old
	}
	if !ok {
		return gateway.Service{}, gateway.ErrUnknownService
	}
	return describe(s), nil
}

func (d directory) LookupAny(host string) (gateway.Service, error) { return d.Lookup(host) }

func describe(s catalog.Service) gateway.Service {
	return gateway.Service{
		ID: s.ID, Release: s.Release, Spec: &s.Spec, Router: s.Router, TokenKey: s.TokenKey,
		Members: s.Members, Primary: s.Primary,
	}
}

// Sites implements [gateway.Directory].
func (r *registry) Sites() map[id.Node]id.Site {
	sites := map[id.Node]id.Site{}
	for _, n := range r.Nodes() {
		sites[n.Name] = n.Site
	}
	return sites
}
