// Package controltest gives tests a real catalog: etcd members inside the
// test's process, and mirrors that follow them. All that it starts ends with
// the test.
package controltest

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/etcd"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Cluster is a catalog's members, and the authority that they trust.
type Cluster struct {
	Authority *credentials.Authority
	Members   []etcd.Config

	t     testing.TB
	stops []func()
	// hasLost is set once the catalog has lost data, after which no new node takes the cluster for new.
	hasLost bool
}

// NewCluster starts a catalog of that many members.
func NewCluster(t testing.TB, members int) *Cluster {
	authority, err := credentials.OpenAuthority(t.TempDir())
	testkit.Check(t, err)
	return NewClusterOf(t, authority, members)
}

// NewClusterOf is [NewCluster] for a given authority.
func NewClusterOf(t testing.TB, authority *credentials.Authority, members int) *Cluster {
	c := &Cluster{Authority: authority, t: t, stops: make([]func(), members)}
	peers := make(map[string]string)
	for i := range members {
		name := "catalog" + strconv.Itoa(i)
		peers[name] = FreeAddr(t)
		c.Members = append(c.Members, etcd.Config{
			Name: name, Dir: filepath.Join(t.TempDir(), "etcd"), Listen: FreeAddr(t), Peer: peers[name],
			Cluster: peers, Credentials: c.Load(id.Node(name)), Logger: slog.New(slog.DiscardHandler),
		})
	}
	for i := range members {
		c.Start(i)
	}
	return c
}

// Start starts a member that is stopped.
func (c *Cluster) Start(member int) {
	config := c.Members[member]
	var err error
	config.Credentials, err = credentials.LoadNode(config.Credentials.Dir) // a new process knows only its disk
	testkit.Check(c.t, err)
	c.stops[member] = testkit.Run(c.t, func(ctx context.Context) {
		if err := RunMember(ctx, config); err != nil {
			c.t.Errorf("%s: %v", config.Name, err)
		}
	})
}

// RunMember is [etcd.Run], but tries again for a few seconds if a port is taken. A child that another test has
// just forked, as [testkit.KnownBug] does, keeps a closed listener open until its own program begins.
func RunMember(ctx context.Context, config etcd.Config) error {
	const tries, pause = 100, 50 * time.Millisecond
	for try := 1; ; try++ {
		err := etcd.Run(ctx, config)
		if !errors.Is(err, syscall.EADDRINUSE) || try == tries {
			return err
		}
		notify.Sleep(ctx, pause)
	}
}

// Stop stops a member, and keeps its disk.
func (c *Cluster) Stop(member int) { c.stops[member]() }

// Rebuild starts all members again, without their data.
func (c *Cluster) Rebuild() { c.replaceData(func(int, string) error { return nil }) }

// Snapshot copies the members' directories. The result puts those copies back, and tells nobody.
func (c *Cluster) Snapshot() (restore func()) { return c.snapshot(false) }

// AnnouncedSnapshot is [Cluster.Snapshot] for an operator who says that the catalog has been restored.
func (c *Cluster) AnnouncedSnapshot() (restore func()) { return c.snapshot(true) }

func (c *Cluster) snapshot(announce bool) (restore func()) {
	var saved []string
	c.whileStopped(func(_ int, dir string) error {
		saved = append(saved, c.t.TempDir())
		return os.CopyFS(saved[len(saved)-1], os.DirFS(dir))
	})
	return func() {
		c.replaceData(func(i int, dir string) error {
			err := os.CopyFS(dir, os.DirFS(saved[i]))
			if err == nil && announce {
				err = os.WriteFile(filepath.Join(dir, "restored"), nil, 0o600)
			}
			return err
		})
	}
}

func (c *Cluster) replaceData(fill func(member int, dir string) error) {
	c.hasLost = true
	c.whileStopped(func(i int, dir string) error { return errors.Join(os.RemoveAll(dir), fill(i, dir)) })
}

func (c *Cluster) whileStopped(change func(member int, dir string) error) {
	for i := range c.Members {
		c.Stop(i)
	}
	for i, member := range c.Members {
		testkit.Check(c.t, change(i, member.Dir))
	}
	for i := range c.Members {
		c.Start(i)
	}
}

// Issue returns a new directory of credentials for a node.
func (c *Cluster) Issue(name id.Node) string {
	dir := c.t.TempDir()
	testkit.Check(c.t, c.Authority.Issue(name, dir))
	return dir
}

// Load returns new credentials for a node.
func (c *Cluster) Load(name id.Node) *credentials.Node {
	issued, err := credentials.LoadNode(c.Issue(name))
	testkit.Check(c.t, err)
	return issued
}

// Config returns the configuration of a node's mirror, with an empty cache.
func (c *Cluster) Config(self catalog.Node) catalog.Config {
	issued := c.Load(self.Name)
	config := catalog.Config{
		Self: self, Credentials: issued.Credentials, TLS: issued.CatalogTLS(), Domain: "localhost",
		CacheDir: c.t.TempDir(), Logger: slog.New(slog.DiscardHandler), Founding: !c.hasLost, Founded: func() {},
	}
	for _, member := range c.Members {
		config.Endpoints = append(config.Endpoints, member.Listen)
	}
	return config
}

// FreeAddr returns a loopback address on which nothing listens. Its IP address
// is drawn at random, so that tests that run at once do not take each other's. It avoids
// those of development clusters, which route parts of 127.128.0.0/9 away from the loopback.
func FreeAddr(t testing.TB) string {
	ip := net.IPv4(127, byte(3+rand.N(125)), byte(rand.N(256)), byte(1+rand.N(254)))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: ip})
	testkit.Check(t, err)
	testkit.Check(t, listener.Close())
	return listener.Addr().String()
}
