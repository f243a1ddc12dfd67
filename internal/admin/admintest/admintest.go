// Package admintest runs admin servers for tests, on a real catalog, mesh and
// HTTPS, with a [Host] that runs no containers. All that it starts ends with
// the test.
package admintest

import (
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/control/upgrade"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

// Cluster is some nodes, each at a site of its own name.
type Cluster struct {
	// Records has what else a node says of itself at its next start.
	Records map[id.Node]catalog.Node
	Etcd    *controltest.Cluster
	Network *peertest.Cluster
	// Host and Metrics stand for those of all nodes.
	Host    *Host
	Metrics *prometheus.Registry
	Nodes   map[id.Node]*Node
	Config  credentials.ClientConfig

	silence func(id.Node)
}

// Node is one admin server and its parts.
type Node struct {
	Credentials *credentials.Node
	Catalog     *catalog.Catalog
	CacheDir    string
	Images      *Images
	Server      *admin.Server
	Traffic     traffic.Meter
	Requests    *requestlog.Log
	// LoseCatalog cuts the node off from the catalog for good.
	LoseCatalog func()
	// Kill silences the node, and leaves it no chance to clear up.
	Kill func()
}

// New returns once every node knows the others.
func New(t testing.TB, names ...id.Node) *Cluster { return NewAt(t, version.Newest, names...) }

// NewAt is [New] for a cluster at a given version.
func NewAt(t testing.TB, v version.Cluster, names ...id.Node) *Cluster {
	network := peertest.NewAt(t, v, names...)
	return newOn(t, network, network.Isolate, names)
}

// NewSteady is [New] on the network of [peertest.NewSteady]. A node that is killed closes its connections.
func NewSteady(t testing.TB, names ...id.Node) *Cluster {
	network := peertest.NewSteady(t, names...)
	return newOn(t, network, func(name id.Node) { testkit.Check(t, network.Mesh(name).Close()) }, names)
}

func newOn(t testing.TB, network *peertest.Cluster, silence func(id.Node), names []id.Node) *Cluster {
	c := &Cluster{
		Etcd: controltest.NewCluster(t, 1), Network: network, silence: silence,
		Host: &Host{tickets: operator.NewTickets(id.Service{})}, Metrics: prometheus.NewRegistry(), Nodes: make(map[id.Node]*Node),
	}
	c.Config = c.Etcd.Authority.ClientConfig(nil)
	c.Config.KnowsRevocations = true // as in a development cluster
	for _, name := range names {
		c.start(t, name)
	}
	for _, node := range c.Nodes {
		testkit.Await(t, "all nodes have joined", func() bool { return node.Catalog.Connected() && len(node.Catalog.Nodes()) == len(names) })
	}
	return c
}

// Join starts one more node.
func (c *Cluster) Join(t testing.TB, name id.Node) {
	c.Network.Start(name)
	c.start(t, name)
}

// Wipe restarts a node with an empty disk, and returns once it has read the catalog.
func (c *Cluster) Wipe(t testing.TB, name id.Node) {
	c.Nodes[name].Kill()
	testkit.Check(t, c.Network.Mesh(name).Close())
	c.Network.Start(name)
	c.Network.Heal()
	c.start(t, name)
	testkit.Await(t, "it has read the catalog", c.Nodes[name].Catalog.Loaded)
}

func (c *Cluster) start(t testing.TB, name id.Node) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Check(t, err)
	address, quiet := listener.Addr().String(), slog.New(slog.DiscardHandler)
	issued, err := credentials.LoadNode(c.Etcd.Issue(name))
	testkit.Check(t, err)
	events := event.Open(t.TempDir(), name, quiet)
	t.Cleanup(events.Close)

	self := c.Records[name]
	self.Name, self.Site, self.Admin, self.Protocol = name, id.Site(name), address, version.Newest
	config := c.Etcd.Config(self)
	keeper := upgrade.NewKeeper(upgrade.Config{Peers: c.Network.Mesh(name), Logger: quiet}) // which has nothing to save
	node := &Node{Credentials: issued, Catalog: catalog.Open(config), CacheDir: config.CacheDir, Images: new(Images)}
	node.Requests = requestlog.New(requestlog.Config{Dir: t.TempDir()}) // It is not run, so it saves nothing.
	node.LoseCatalog = testkit.Run(t, node.Catalog.Run)
	vault, err := release.NewVault(issued.SecretsKey)
	testkit.Check(t, err)
	queued := queue.New(queue.Config{
		FS: disk.OS{}, Dir: filepath.Join(t.TempDir(), "queue"), Peers: c.Network.Mesh(name), Clock: bootclock.Now,
		Nodes: func() []queue.Node { return []queue.Node{{Name: name}} },
	})
	server := admin.NewServer(admin.Config{
		Credentials: issued, Catalog: node.Catalog, Peers: c.Network.Mesh(name), Host: c.Host, Images: node.Images, Vault: vault,
		Events: events, Traffic: &node.Traffic, Queue: queued, Metrics: c.Metrics, Domain: "localhost", Logger: quiet,
		Upgrade: keeper, Requests: node.Requests,
	})
	node.Server = server
	stopSweeping := testkit.Run(t, server.Run)
	stopServing := testkit.Run(t, func(ctx context.Context) {
		https := server.HTTPServer()
		context.AfterFunc(ctx, func() { _ = https.Close() })
		_ = https.ServeTLS(listener, "", "") // it ends only by being closed
	})
	node.Kill = func() {
		node.LoseCatalog()
		c.silence(name)
		stopSweeping()
		stopServing()
	}
	c.Nodes[name] = node
	c.Config.Endpoints = append(c.Config.Endpoints, credentials.Endpoint{Node: name, Address: address})
}

// Images remembers which images it was given.
type Images struct {
	digests sync.Map
	// Unpacking is how many it is being given now.
	Unpacking atomic.Int64
}

// PutWithin reads only a little, and leaves the rest to its caller. It charges every image as a gibibyte.
func (i *Images) PutWithin(digest string, packed io.Reader, terms *image.Terms) error {
	i.Unpacking.Add(1)
	defer i.Unpacking.Add(-1)
	_, err := packed.Read(make([]byte, 1))
	if err == nil && terms != nil {
		err = terms.Charge(1 << 30)
	}
	if err == nil {
		i.digests.Store(digest, true)
	}
	return err
}

// Reuse charges as PutWithin does.
func (i *Images) Reuse(_ string, terms *image.Terms) error { return terms.Charge(1 << 30) }

// TakesSpace reports whether an image has been put, and not pruned.
func (i *Images) TakesSpace(digest string) bool {
	_, has := i.digests.Load(digest)
	return has
}

// Prune forgets the images that are not to be kept.
func (i *Images) Prune(keep func(string) bool) error {
	for digest := range i.digests.Range {
		if !keep(digest.(string)) {
			i.digests.Delete(digest)
		}
	}
	return nil
}

// Has reports whether an image is stored.
func (i *Images) Has(digest string) bool {
	_, ok := i.digests.Load(digest)
	return ok
}

// Get returns an image that has no files.
func (*Images) Get(string) (*image.Image, error) { return &image.Image{}, nil }
