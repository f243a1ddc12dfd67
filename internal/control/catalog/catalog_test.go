package catalog_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

var (
	check = testkit.Check
	await = testkit.Await
)

func node(name id.Node) catalog.Node { return catalog.Node{Name: name, Site: "london"} }

func follow(t *testing.T, config catalog.Config) (c *catalog.Catalog, stop func()) {
	c = catalog.Open(config)
	return c, testkit.Run(t, c.Run)
}

func declare(name string, hosts ...string) spec.Spec {
	s := spec.Default()
	s.Name, s.Hosts = name, hosts
	return s
}

func deploy(t *testing.T, c *catalog.Catalog, declared spec.Spec) catalog.Service {
	t.Helper()
	awaitOpen(t, c)
	service, err := c.Create(t.Context(), "", declared, "sha256:0", "a")
	check(t, err)
	service, err = c.Activate(t.Context(), service.ID)
	check(t, err)
	return service
}

func lookupFails(c *catalog.Catalog, host string, want error) func() bool {
	return func() bool {
		_, err := c.Lookup(host)
		return errors.Is(err, want)
	}
}

func wantConflict(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("%s: got %v, want a conflict", what, err)
	}
}

func TestLifeOfAName(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	a, _ := follow(t, cluster.Config(node("a")))
	b, _ := follow(t, cluster.Config(node("b")))
	await(t, "the nodes know each other", func() bool { return len(a.Nodes()) == 2 && len(b.Nodes()) == 2 })

	abandoned, err := a.Create(ctx, "", declare("shop", "shop.example"), "sha256:0", "a")
	check(t, err)
	await(t, "b sees the deploy", lookupFails(b, "shop", catalog.ErrCreating))
	_, err = b.Abandon(ctx, abandoned.ID)
	check(t, err)
	_, err = a.Activate(ctx, abandoned.ID)
	wantConflict(t, "activating an abandoned deploy", err)

	first := deploy(t, a, declare("shop", "shop.example"))
	_, err = b.Abandon(ctx, first.ID)
	wantConflict(t, "abandoning a ready service", err)
	for _, host := range []string{"shop", "SHOP.localhost:8080", "shop.example."} {
		await(t, host+" is served", lookupFails(b, host, nil))
	}
	if !lookupFails(b, "shop.example.localhost", catalog.ErrUnknownService)() {
		t.Error("a host was served under the cluster's domain")
	}

	second, err := b.Reincarnate(ctx, first.ID, "b")
	check(t, err)
	if second.ShowsDeleted(first.ID) || !slices.Equal(second.RecoveredFrom(), []id.Incarnation{first.ID.Incarnation}) {
		t.Error("a recovery counts as a deletion")
	}
	_, err = a.Reincarnate(ctx, first.ID, "a")
	wantConflict(t, "reincarnating twice", err)
	wantConflict(t, "publishing for an old incarnation", a.PublishMembers(ctx, first.ID, "a", nil, catalog.Voting{}))
	check(t, a.PublishMembers(ctx, second.ID, "c", []id.Node{"b", "c"}, catalog.Voting{Index: 9}))
	wantConflict(t, "publishing earlier members", a.PublishMembers(ctx, second.ID, "a", []id.Node{"a"}, catalog.Voting{Index: 8}))
	await(t, "b has the hints", func() bool { s, _ := b.Service("shop"); return s.Primary == "c" })

	_, err = a.Delete(ctx, second.ID)
	check(t, err)
	await(t, "b sees the deletion", lookupFails(b, "shop.example", catalog.ErrUnknownService))
	check(t, b.Learn(second))
	if s, _ := b.Service("shop"); s.State != catalog.Deleted {
		t.Errorf("a late record took the mirror back to %+v", s)
	}
	third := deploy(t, b, declare("shop"))
	endsBoth := third.ShowsDeleted(first.ID) && third.ShowsDeleted(second.ID) && third.RecoveredFrom() == nil
	if third.ID.Incarnation <= second.ID.Incarnation || !endsBoth || !bytes.Equal(third.TokenKey, first.TokenKey) {
		t.Errorf("the name was reused as %+v", third)
	}
}

func TestOneServiceHoldsAHost(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	deploy(t, c, declare("shop", "shop.localhost", "till.localhost"))
	for _, declared := range []spec.Spec{declare("shop"), declare("till"), declare("x", "shop"), declare("x", "shop.localhost")} {
		_, err := c.Create(t.Context(), "", declared, "", "a")
		wantConflict(t, fmt.Sprint(declared.Name, declared.Hosts), err)
	}

	var racing sync.WaitGroup
	var winners atomic.Int32
	for i := range 8 {
		racing.Go(func() {
			if _, err := c.Create(t.Context(), "", declare(fmt.Sprint("s", i), "wanted.example"), "", "a"); err == nil {
				winners.Add(1)
			} else {
				wantConflict(t, "losing the race", err)
			}
		})
	}
	racing.Wait()
	if winners.Load() != 1 {
		t.Errorf("%d services hold one host", winners.Load())
	}
}

func TestANodeStartsWithTheCatalogGone(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("a"))
	c, stop := follow(t, config)
	deploy(t, c, declare("shop"))
	deploy(t, c, declare("till"))
	stop()
	cluster.Stop(0)

	c, stop = follow(t, config)
	if s, err := c.Lookup("shop"); err != nil || s.Router == nil || len(c.Nodes()) != 1 {
		t.Errorf("the cache gave %+v, %v and the nodes %v", s, err, c.Nodes())
	}
	await(t, "the cache is trusted", lookupFails(c, "other", catalog.ErrUnknownService))
	stop()

	path := filepath.Join(config.CacheDir, "records")
	data, err := os.ReadFile(path)
	check(t, err)
	till := bytes.LastIndex(data, []byte("service.till"))
	check(t, os.WriteFile(path, append(data[:till], bytes.Replace(data[till:], []byte(`"f":1`), []byte(`"f":0`), 1)...), 0o600))
	damaged, _ := follow(t, config)
	empty, _ := follow(t, cluster.Config(node("b")))
	if _, err := empty.Fetch(t.Context(), "shop"); !errors.Is(err, catalog.ErrUnavailable) {
		t.Errorf("fetching without a catalog: %v", err)
	}
	if !lookupFails(damaged, "shop", nil)() || !lookupFails(damaged, "till", catalog.ErrNotLoaded)() {
		t.Error("damage to one record must cost that record, and must not pass for its absence")
	}
	if !lookupFails(empty, "shop", catalog.ErrNotLoaded)() {
		t.Error("a mirror that never loaded claims to know")
	}

	cluster.Start(0)
	await(t, "the damaged mirror is refilled", lookupFails(damaged, "till", nil))
	await(t, "the empty mirror is filled", lookupFails(empty, "till", nil))
}

func TestACacheThatCannotBeWrittenCatchesUp(t *testing.T) {
	t.Parallel()
	config := controltest.NewCluster(t, 1).Config(node("a"))
	obstacle := filepath.Join(config.CacheDir, "partial")
	check(t, os.MkdirAll(obstacle, 0o700))
	c, _ := follow(t, config)
	check(t, c.Learn(deploy(t, c, declare("shop"))))
	check(t, os.Remove(obstacle))
	await(t, "the cache holds the service", func() bool { return lookupFails(catalog.Open(config), "shop", nil)() })
}

func TestARebuiltCatalogReusesNoIncarnation(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, _ := follow(t, cluster.Config(node("a")))
	first := deploy(t, c, declare("shop"))
	cluster.Rebuild()
	awaitOpen(t, c)

	_, err := c.Create(t.Context(), "", declare("shop"), "", "a")
	wantConflict(t, "taking the name of a running service", err)
	_, err = c.Delete(t.Context(), first.ID)
	check(t, err)
	if second := deploy(t, c, declare("shop")); second.ID.Incarnation <= first.ID.Incarnation {
		t.Errorf("%v follows %v", second.ID, first.ID)
	}
}

func TestChangesGoOnAsMembersComeAndGo(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 3)
	// This one accepts connections and says nothing, as a paused member does.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { check(t, silent.Close()) })
	config := cluster.Config(node("a"))
	config.Endpoints = append([]string{silent.Addr().String()}, config.Endpoints...)
	a, _ := follow(t, config)
	b, _ := follow(t, cluster.Config(node("b")))
	deploy(t, a, declare("first"))
	for i := range cluster.Members {
		cluster.Stop(i)
		name := fmt.Sprint("s", i)
		deploy(t, a, declare(name))
		await(t, "b sees "+name, lookupFails(b, name, nil))
		cluster.Start(i)
	}
}

func TestAnotherClustersNodeIsKeptOut(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	insider, _ := follow(t, cluster.Config(node("a")))
	await(t, "the catalog answers", insider.Connected)

	authority, err := credentials.OpenAuthority(t.TempDir())
	check(t, err)
	dir := t.TempDir()
	check(t, authority.Issue("b", dir))
	foreign, err := credentials.LoadNode(dir)
	check(t, err)
	config := cluster.Config(node("b"))
	config.TLS.GetClientCertificate = foreign.CatalogTLS().GetClientCertificate
	outsider, _ := follow(t, config)
	if _, err := outsider.Fetch(t.Context(), "shop"); !errors.Is(err, catalog.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestDrainingOutlastsARestart(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, stop := follow(t, cluster.Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	check(t, c.SetDraining(t.Context(), "a", true))
	wantConflict(t, "draining an unknown node", c.SetDraining(t.Context(), "z", true))
	stop()

	c, _ = follow(t, cluster.Config(catalog.Node{Name: "a", Site: "london", Addr: "moved"}))
	await(t, "the mirror is loaded", c.Loaded)
	if a, _ := c.Node("a"); !a.Draining || a.Addr != "moved" {
		t.Errorf("the node came back as %+v", a)
	}
}

func TestAReleaseClaimsItsHostsAndIsNeverUnpublished(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	shop, blog := deploy(t, c, declare("shop", "old.example")), deploy(t, c, declare("blog"))
	publish := func(service catalog.Service, p catalog.Publication) error {
		return c.PublishRelease(t.Context(), service.ID, p)
	}
	reserving := func(service catalog.Service, host string) catalog.Publication {
		return catalog.Publication{Release: 1, Spec: service.Spec, ReservedHosts: []string{host}}
	}
	check(t, publish(shop, reserving(shop, "new.example")))
	wantConflict(t, "a reserved host", publish(blog, reserving(blog, "new.example")))
	wantConflict(t, "a host that is still in use", publish(blog, reserving(blog, "old.example")))

	check(t, publish(shop, catalog.Publication{Release: 2, Spec: declare("shop", "new.example")}))
	check(t, publish(shop, shop.Publication)) // by a deposed primary
	check(t, publish(blog, reserving(blog, "old.example")))
	if found, err := c.Lookup("new.example"); err != nil || found.ID != shop.ID || found.Release != 2 {
		t.Errorf("got %+v, %v", found, err)
	}
}
