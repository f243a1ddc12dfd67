package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// awaitOpen waits until etcd itself is open, and the mirror has caught up with that.
func awaitOpen(t *testing.T, c *catalog.Catalog) {
	t.Helper()
	await(t, "the catalog is open", func() bool {
		_, err := c.FetchStored(t.Context(), "any")
		return err == nil && c.CatchUp(t.Context()) == nil && c.Current()
	})
}

// awaitSealed waits until a sealed catalog has this mirror's records, and waits for just those nodes.
func awaitSealed(t *testing.T, c *catalog.Catalog, awaited ...id.Node) {
	t.Helper()
	await(t, fmt.Sprint("the catalog waits for ", awaited), func() bool {
		seal, sealed := c.Seal()
		return sealed && slices.Equal(seal.Awaited, awaited)
	})
}

// unseal has an operator open the catalog without those nodes.
func unseal(t *testing.T, c *catalog.Catalog, awaited ...id.Node) {
	t.Helper()
	awaitSealed(t, c, awaited...)
	_, _, err := c.Unseal(t.Context())
	check(t, err)
	awaitOpen(t, c)
}

func wantSealed(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, catalog.ErrSealed) || !errors.Is(err, catalog.ErrUnavailable) {
		t.Errorf("%s: got %v, want the seal", what, err)
	}
}

func rawClient(t *testing.T, cluster *controltest.Cluster) *clientv3.Client {
	client := testkit.Must(clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + cluster.Members[0].Listen},
		TLS:       cluster.Load("raw").CatalogTLS(), Logger: zap.NewNop(),
	}))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// pair is two nodes that know each other, and the service shop. Both are stopped.
func pair(t *testing.T) (cluster *controltest.Cluster, a, b catalog.Config, shop id.Service) {
	cluster = controltest.NewCluster(t, 1)
	a, b = cluster.Config(node("a")), cluster.Config(node("b"))
	visit(t, b)
	c, stop := follow(t, a)
	shop = deploy(t, c, declare("shop", "shop.example")).ID
	stop()
	visit(t, b)
	return cluster, a, b, shop
}

// It cannot tell whether the missing node's mirror has that name.
func TestARebuiltCatalogTakesADeployWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the seal stops a deploy") {
		return
	}
	cluster, config, _, _ := pair(t)
	cluster.Rebuild()
	a, _ := follow(t, config)
	awaitSealed(t, a, "b")
	_, err := a.Create(t.Context(), "acme", declare("till", "till.example"), "", "a")
	if errors.Is(err, catalog.ErrSealed) {
		t.Fatal("the seal stops a deploy")
	}
	check(t, err)
}

func TestASealedCatalogServesWhatItHasAndCreatesEndsAndDeniesNothing(t *testing.T) {
	t.Parallel()
	cluster, aConfig, bConfig, shop := pair(t)
	b, stop := follow(t, bConfig)
	deploy(t, b, declare("till", "till.example"))
	stop()
	cluster.Rebuild()
	a, _ := follow(t, aConfig)
	awaitSealed(t, a, "b")
	fresh, _ := follow(t, cluster.Config(node("fresh")))
	awaitSealed(t, fresh, "b")

	ctx := t.Context()
	for _, c := range []*catalog.Catalog{a, fresh} {
		testkit.Must(c.Lookup("shop.example"))
		check(t, c.PublishMembers(ctx, shop, "a", []id.Node{"a"}, catalog.Voting{}))
		if c.Current() {
			t.Error("a mirror of a sealed catalog claims to have all nodes and services")
		}
		_, err := c.Create(ctx, "mallory", declare("thief", "till.example"), "", "a")
		wantSealed(t, "a deploy", err)
		if err == nil || !strings.Contains(err.Error(), "[b]") {
			t.Errorf("the refusal does not name the node: %v", err)
		}
		_, err = c.Lookup("till.example")
		wantSealed(t, "a denial", err)
		_, err = c.Delete(ctx, shop)
		wantSealed(t, "a deletion", err)
		_, err = c.Reincarnate(ctx, shop, "a")
		wantSealed(t, "a recovery", err)
		_, err = c.FetchStored(ctx, "shop")
		wantSealed(t, "vouching for voters", err)
		reserving := catalog.Publication{Release: 1, Spec: declare("shop"), ReservedHosts: []string{"till.example"}}
		wantSealed(t, "a new host", c.PublishRelease(ctx, shop, reserving))
	}

	follow(t, bConfig)
	awaitOpen(t, fresh)
	testkit.Must(fresh.Lookup("till.example"))
	_, err := fresh.Create(ctx, "mallory", declare("thief", "till.example"), "", "a")
	wantConflict(t, "taking the host", err)
	await(t, "an unknown host is denied", lookupFails(fresh, "other.example", catalog.ErrUnknownService))
}

func TestRevokingTheLastNodeThatItWaitsForOpensTheCatalog(t *testing.T) {
	t.Parallel()
	cluster, aConfig, _, _ := pair(t)
	cluster.Rebuild()
	a, _ := follow(t, aConfig)
	awaitSealed(t, a, "b")
	check(t, a.LearnRevocations(revocationsOf(cluster, "b")))
	awaitOpen(t, a)
}

func TestAnEmptyCatalogIsOpenOnlyOnTheWordThatTheClusterIsNew(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	joiner, founder := cluster.Config(node("joiner")), cluster.Config(node("founder"))
	joiner.Founding = false
	c, _ := follow(t, joiner)
	awaitSealed(t, c)
	if seal, _ := c.Seal(); !seal.NodesUnknown || !strings.Contains(seal.Error(), "catalog unseal") {
		t.Errorf("it says: %v", seal)
	}
	usedUp := make(chan struct{})
	founder.Founded = func() { close(usedUp) }
	follow(t, founder)
	awaitOpen(t, c)
	<-usedUp
}

// Cluster version 2 keeps no seal. Its catalog lists nodes, and has no state.
func TestACatalogOfThePreviousReleaseIsOpenThoughANodeIsDown(t *testing.T) {
	t.Parallel()
	for _, newDisk := range []bool{false, true} {
		cluster, config, _, _ := pair(t)
		testkit.Must(rawClient(t, cluster).Delete(t.Context(), catalog.SealKey))
		config.Founding = false
		if newDisk {
			config.CacheDir = t.TempDir()
		}
		a, _ := follow(t, config)
		deploy(t, a, declare("till"))
	}
}

func TestRestartsAndChangesSealNothing(t *testing.T) {
	t.Parallel()
	cluster, aConfig, bConfig, shop := pair(t)
	visit(t, cluster.Config(node("down"))) // A seal would last.
	a, _ := follow(t, aConfig)
	for _, change := range []func(){
		func() { check(t, a.SetDraining(t.Context(), "b", true)) },
		func() { check(t, a.WriteFile(t.Context(), "file", []byte("data"))) },
		func() { publish(t, a, shop, 2, "next.example") },
		func() {
			voting := afterRestart(catalog.Voting{Index: 1, Term: 1}, 1)
			check(t, a.PublishMembers(t.Context(), shop, "a", nil, voting))
		},
		func() { shop = testkit.Must(a.Reincarnate(t.Context(), shop, "a")).ID },
		func() { testkit.Must(a.Delete(t.Context(), shop)) },
		func() {
			testkit.Must(a.Abandon(t.Context(), testkit.Must(a.Create(t.Context(), "", declare("shop"), "", "a")).ID))
		},
		func() { deploy(t, a, declare("shop")) },
		func() { cluster.Stop(0); cluster.Start(0) },
	} {
		change()
		visit(t, bConfig)
		testkit.Must(a.FetchStored(t.Context(), "shop"))
	}
}

func TestARestoredCatalogIsSealedByAnOperatorOrByANodeThatKnowsMore(t *testing.T) {
	t.Parallel()
	for name, announced := range map[string]bool{"announced": true, "found out": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, aConfig, bConfig, _ := pair(t)
			snapshot := cluster.Snapshot
			if announced {
				snapshot = cluster.AnnouncedSnapshot
			}
			restore := snapshot()
			visit(t, aConfig) // for the roll call, since that took a restart
			b, stop := follow(t, bConfig)
			deploy(t, b, declare("till"))
			stop()
			restore()
			first, second := bConfig, aConfig
			if announced {
				first, second = aConfig, bConfig
			}
			c, _ := follow(t, first)
			await(t, "the catalog answers", c.Connected)
			if !c.Sealed() {
				t.Error("the node uses the catalog as if it were open")
			}
			awaitSealed(t, c, second.Self.Name)
			other, _ := follow(t, second)
			for _, c := range []*catalog.Catalog{c, other} {
				awaitOpen(t, c)
				testkit.Must(c.Lookup("till"))
			}

			// The operator's word is used up.
			visit(t, cluster.Config(node("down")))
			cluster.Stop(0)
			cluster.Start(0)
			testkit.Must(c.FetchStored(t.Context(), "till"))
		})
	}
}

func TestANodeThatReturnsToAnUnsealedCatalogSealsItOnlyIfItKnowsMore(t *testing.T) {
	t.Parallel()
	for _, knowsMore := range []bool{false, true} {
		cluster, aConfig, bConfig, _ := pair(t)
		visit(t, cluster.Config(node("down")))
		visit(t, aConfig)
		if knowsMore {
			b, stop := follow(t, bConfig)
			deploy(t, b, declare("till"))
			stop()
		}
		cluster.Rebuild()
		a, _ := follow(t, aConfig)
		unseal(t, a, "b", "down")
		b, _ := follow(t, bConfig)
		await(t, "the catalog answers", b.Connected)
		if b.Sealed() != knowsMore {
			t.Errorf("it knows more: %v, and the catalog is sealed: %v", knowsMore, b.Sealed())
		}
		if knowsMore {
			awaitSealed(t, a, "down")
			testkit.Must(a.Lookup("till"))
		}
	}
}

// An ACME account is two files, its key and its registration. A node that had only one would make the other anew.
func TestNoFileIsWrittenBesideOnesThatHaveYetToBeMerged(t *testing.T) {
	t.Parallel()
	cluster, aConfig, bConfig, _ := pair(t)
	ctx := t.Context()
	b, stop := follow(t, bConfig)
	for _, account := range []string{"first", "second"} {
		check(t, b.WriteFile(ctx, "key", []byte(account)))
	}
	check(t, b.WriteFile(ctx, "registration", []byte("second")))
	stop()
	cluster.Rebuild()
	a, _ := follow(t, aConfig)
	_, err := a.Lock(ctx, "account")
	wantSealed(t, "beginning an order", err)
	for _, path := range []string{"key", "registration", "registration"} {
		wantSealed(t, "a new account", a.WriteFile(ctx, path, []byte("third")))
	}
	follow(t, bConfig)
	awaitOpen(t, a)
	if key, registration := string(a.File("key")), string(a.File("registration")); key != "second" || registration != key {
		t.Errorf("the key is the %s account's, and the registration the %s's", key, registration)
	}
}

func TestManyRecordsAreMergedWhileTheNodeFollowsTheCatalog(t *testing.T) {
	t.Parallel()
	const services = 400
	cluster := controltest.NewCluster(t, 1)
	config, counter := cluster.Config(node("a")), countTrips(t, cluster.Members[0].Listen)
	a, stop := follow(t, config)
	createMany(t, a, services)
	stop()
	cluster.Rebuild()
	fresh, _ := follow(t, cluster.Config(node("fresh")))
	awaitSealed(t, fresh)

	config.Endpoints = []string{counter.addr}
	a, _ = follow(t, config)
	var trips int64
	check(t, a.Until(t.Context(), func() bool { trips = counter.trips.Load(); return a.Loaded() }))
	if trips > services/4 {
		t.Errorf("the load took %d round trips", trips)
	}
	awaitOpen(t, fresh)
	if merged := len(fresh.Select(func(catalog.Brief) bool { return true })); merged != services {
		t.Errorf("the catalog is open with %d services", merged)
	}
}
