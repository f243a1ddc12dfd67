package inprocess

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/instances"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/testkit"
)

// courier carries a machine's proposal to the directory, by calling deliver. It may do so late, twice or never.
type courier func(ctx context.Context, from *machine, p catalog.Proposal, deliver delivery) (catalog.Outcome, error)

type delivery func(context.Context) (catalog.Outcome, error)

// records is a process's real catalog, which does all that concerns instances. The registry stands in for its etcd.
type records struct {
	*catalog.Catalog
	etcd mirror
}

// newRecords follows the registry until ctx ends. *keys must be set before any instance is asked for.
func (c *cluster) newRecords(ctx context.Context, m *machine, etcd mirror, keys **instances.Service) *records {
	r := &records{etcd: etcd, Catalog: catalog.Open(catalog.Config{
		Self: m.Node, Domain: "localhost", CacheDir: c.t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		Directory: func(ctx context.Context, parent catalog.Service, p catalog.Proposal) (catalog.Outcome, error) {
			deliver := func(ctx context.Context) (catalog.Outcome, error) { return (*keys).Settle(ctx, parent, p) }
			return c.courier(ctx, m, p, deliver)
		},
	})}
	r.catchUp()
	c.processes.Go(func() {
		for ctx.Err() == nil {
			changed := etcd.Changed()
			if etcd.connected() {
				r.catchUp()
			}
			select {
			case <-changed:
			case <-time.After(time.Second):
			case <-ctx.Done():
			}
		}
	})
	return r
}

// registerDisk gives the registry the ID of a machine's disk, as package node does, and returns it.
func (c *cluster) registerDisk(m *machine) string {
	saved, err := disk.ReadWhole(m.disk, "disk-id")
	if err != nil {
		saved = []byte(rand.Text())
		testkit.Check(c.t, disk.WriteWhole(m.disk, "disk-id", saved))
	}
	withDisk := func(n catalog.Node) []catalog.Node { n.Disk = string(saved); return []catalog.Node{n} }
	c.registry.replaceNode(m.Name, withDisk)
	return string(saved)
}

func (r *records) RevokedNodes() []catalog.Node { return r.etcd.RevokedNodes() }

func (r *records) catchUp() {
	if record, exists := r.etcd.Service(serviceName); exists {
		_ = r.Learn(record) // The registry has compiled it.
	}
}

// home returns where the record under a name is changed.
func (r *records) home(name string) member.Catalog {
	if id.IsInstance(name) {
		return r.Catalog
	}
	return r.etcd
}

func (r *records) FetchStored(ctx context.Context, name string) (catalog.Service, error) {
	return r.home(name).FetchStored(ctx, name)
}

func (r *records) PublishMembers(
	ctx context.Context, service id.Service, primary id.Node, members []id.Node, voting catalog.Voting,
) error {
	return r.home(service.Name).PublishMembers(ctx, service, primary, members, voting)
}

func (r *records) PublishGroup(
	ctx context.Context, service id.Service, primary id.Node, members []id.Node, v catalog.Voting, p catalog.Publication,
) error {
	return r.home(service.Name).PublishGroup(ctx, service, primary, members, v, p)
}

func (r *records) PublishRelease(ctx context.Context, service id.Service, p catalog.Publication) error {
	return r.home(service.Name).PublishRelease(ctx, service, p)
}

func (r *records) Reincarnate(ctx context.Context, old id.Service, founder id.Node) (catalog.Service, error) {
	record, err := r.home(old.Name).Reincarnate(ctx, old, founder)
	if err != nil {
		return record, err
	}
	return record, r.Learn(record)
}

func (r *records) EditSuccessor(ctx context.Context, name string, edit catalog.Edit) (catalog.Service, error) {
	defer r.catchUp()
	return r.home(name).EditSuccessor(ctx, name, edit)
}

func (r *records) Nodes() []catalog.Node                         { return slices.Clone(r.etcd.Nodes()) }
func (r *records) UpFor() time.Duration                          { return r.etcd.UpFor() }
func (r *records) Connected() bool                               { return r.etcd.Connected() }
func (r *records) Current() bool                                 { return r.etcd.Current() }
func (*records) Loaded() bool                                    { return true }
func (*records) ListsNodesFor(id.Service) bool                   { return true }
func (*records) Revoked(id.Node) bool                            { return false }
func (*records) Grant(context.Context, placement.Permit) error   { return nil }
func (*records) Release(context.Context, placement.Permit) error { return nil }

// instanceFinder implements [gateway.Instances], as package node does.
type instanceFinder struct{ *instances.Service }

func (f instanceFinder) Find(ctx context.Context, name, client string, mayCreate bool) (gateway.Service, error) {
	record, err := f.Service.Find(ctx, name, client, mayCreate)
	if errors.Is(err, instances.ErrNone) {
		err = gateway.ErrUnknownInstance
	}
	return describe(record), err
}

func (f instanceFinder) Again(name string) (gateway.Service, error) {
	f.Refresh(name, time.Second)
	if record, ready := f.Known(name); ready {
		return describe(record), nil
	}
	return gateway.Service{}, gateway.ErrUnknownInstance
}
