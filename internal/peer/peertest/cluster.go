// Package peertest runs several meshes in one test, over loopback, through
// relays that can delay and stall their traffic as a network would. All that it
// starts ends with the test.
package peertest

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/version"
)

// patience bounds every wait, so that a broken test fails instead of hanging.
const patience = 30 * time.Second

// Cluster is a set of nodes that all know each other. Its methods are for the
// test's own goroutine, and all that it starts ends with the test.
type Cluster struct {
	Authority *pki.Authority

	t      testing.TB
	config peer.Config
	meshes map[id.Node]*peer.Mesh
	paths  map[pair]*path
	relays map[pair]*relay
}

type pair struct{ from, to id.Node }

// New returns once each node is alive to each other.
func New(t testing.TB, nodes ...id.Node) *Cluster {
	t.Helper()
	return NewAt(t, version.Newest, nodes...)
}

// NewAt is [New] for a cluster at a given version. A test raises it by each mesh's [peer.Mesh.Gate].
func NewAt(t testing.TB, v version.Cluster, nodes ...id.Node) *Cluster {
	t.Helper()
	return newWith(t, peer.Config{Version: v}, nodes)
}

// NewSteady is [New] for nodes that do not take each other for down because their machine is starved.
// They notice a mesh that is closed, but no cut.
func NewSteady(t testing.TB, nodes ...id.Node) *Cluster {
	t.Helper()
	return newWith(t, peer.Config{Version: version.Newest, DownAfter: 2 * patience}, nodes)
}

func newWith(t testing.TB, config peer.Config, nodes []id.Node) *Cluster {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{
		Authority: authority, t: t, config: config,
		meshes: map[id.Node]*peer.Mesh{}, paths: map[pair]*path{}, relays: map[pair]*relay{},
	}
	for _, from := range nodes {
		for _, to := range nodes {
			c.paths[pair{from, to}] = newPath()
		}
	}
	for p, out := range c.paths {
		if p.from != p.to {
			c.relays[p] = newRelay(t, out, c.paths[pair{p.to, p.from}])
		}
	}
	for _, node := range nodes {
		c.Start(node)
	}
	for p := range c.relays {
		c.Await(p.from, p.to, true)
	}
	return c
}

// Start gives node a new mesh, without handlers, as a restart would.
func (c *Cluster) Start(node id.Node) *peer.Mesh {
	c.t.Helper()
	config := c.config
	if former := c.meshes[node]; former != nil {
		config.Version = former.Gate().Version()
	}
	mesh := listenWith(c.t, config, c.Authority, node)
	c.meshes[node] = mesh
	addrs := map[id.Node]string{}
	for p, r := range c.relays {
		if p.from == node {
			addrs[p.to] = r.listener.Addr().String()
		} else if p.to == node {
			r.target.Store(mesh.Addr())
		}
	}
	mesh.SetPeers(addrs)
	return mesh
}

// Listen returns a mesh that has no peers yet.
func Listen(t testing.TB, authority *pki.Authority, node id.Node) *peer.Mesh {
	t.Helper()
	return listenWith(t, peer.Config{Version: version.Newest}, authority, node)
}

func listenWith(t testing.TB, config peer.Config, authority *pki.Authority, node id.Node) *peer.Mesh {
	t.Helper()
	credentials, err := authority.Issue(pki.Node, string(node))
	if err != nil {
		t.Fatal(err)
	}
	config.Credentials, config.Listen = credentials, "127.0.0.1:0"
	mesh, err := peer.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = mesh.Close() })
	return mesh
}

// Mesh returns node's latest mesh.
func (c *Cluster) Mesh(node id.Node) *peer.Mesh { return c.meshes[node] }

// SetRTT delays the traffic between two nodes.
func (c *Cluster) SetRTT(a, b id.Node, rtt time.Duration) {
	c.paths[pair{a, b}].delay.Store(int64(rtt / 2))
	c.paths[pair{b, a}].delay.Store(int64(rtt / 2))
}

// Cut silently stalls all that one node sends to another, until [Cluster.Heal].
// A connection that is dialled meanwhile stays silent for good, like one whose
// retransmissions have backed off.
func (c *Cluster) Cut(from, to id.Node) { c.paths[pair{from, to}].cut() }

// Isolate cuts node off from all others, both ways.
func (c *Cluster) Isolate(node id.Node) {
	for p, path := range c.paths {
		if p.from == node || p.to == node {
			path.cut()
		}
	}
}

// Heal ends every cut.
func (c *Cluster) Heal() {
	for _, path := range c.paths {
		path.heal()
	}
}

// Await returns once observer finds node alive, or down.
func (c *Cluster) Await(observer, node id.Node, alive bool) {
	c.t.Helper()
	Until(c.t, string(observer)+"'s view of "+string(node)+" to change", func() bool {
		return c.meshes[observer].Alive(node) == alive
	})
}

// Until returns once a condition holds, and fails the test if it never does.
func Until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	poll := time.NewTicker(time.Millisecond)
	defer poll.Stop()
	for !holds() {
		select {
		case <-poll.C:
		case <-ctx.Done():
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
