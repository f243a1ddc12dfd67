package admin_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// wipe returns the endpoint of a node with a new disk, once that hears all the others.
func (f fixture) wipe(node id.Node) (endpoint int) {
	f.Wipe(f.t, node)
	await(f.t, "it knows all nodes", func() bool { return len(f.Nodes[node].Catalog.Nodes()) == len(f.Nodes) })
	for other := range f.Nodes {
		if other != node {
			f.Network.Await(node, other, true)
		}
	}
	return len(f.Config.Endpoints) - 1
}

func TestANodeWithANewDiskKnowsAServiceThatHasNoLeaderAfterARebuild(t *testing.T) {
	f := start(t)
	first := f.mustDeploy("b")
	f.Nodes["a"].Kill()
	f.Etcd.Rebuild()
	at := f.wipe("a")
	for call, want := range map[string]string{
		"GET /v1/services":               `"name":"shop"`,
		"GET /v1/services/shop":          `"primary"`,
		"GET /v1/services/shop/recovery": "Later writes may be lost",
	} {
		await(t, call+" is not refused", func() bool {
			code, body := f.call(at, f.Config.Token, call)
			if code != http.StatusServiceUnavailable && !strings.Contains(body, want) {
				t.Errorf("%s: got %d %s", call, code, body)
			}
			return code != http.StatusServiceUnavailable
		})
	}
	f.wantLookup(nil, "a")
	f.Config.Endpoints = f.Config.Endpoints[at:]
	f.client = admin.NewClient(f.Config)
	defer f.client.Close()
	if second := f.mustDeploy(""); second.Incarnation != first.Incarnation {
		t.Error("the name has been taken by another service")
	}
}

// sealWithout rebuilds the catalog while a node is down, and waits until all the others have told it what they know.
func (f fixture) sealWithout(down id.Node) {
	f.Nodes[down].Kill()
	f.Etcd.Rebuild()
	for name, node := range f.Nodes {
		await(f.t, "the catalog waits for one node", func() bool {
			seal, _ := node.Catalog.Seal()
			return name == down || slices.Equal(seal.Awaited, []id.Node{down})
		})
	}
}

func TestANodeSaysThatItCannotReachTheCatalog(t *testing.T) {
	f := start(t)
	unreachable := func() bool { return testkit.Must(f.client.CatalogSeal(t.Context())).Unreachable }
	await(t, "the catalog is within reach", func() bool { return !unreachable() })
	f.Etcd.Stop(0)
	await(t, "the node says that it is not", unreachable)
}

func TestASealedCatalogSaysWhomItWaitsFor(t *testing.T) {
	f, ctx := startSteady(t), t.Context()
	f.mustDeploy("b")
	testkit.Must(f.client.CreateTenant(ctx, "acme", tenant.DefaultTerms()))
	token, _, err := f.client.CreateToken(ctx, "acme", admin.TokenRequest{})
	check(t, err)
	f.sealWithout("d")

	const advice = "[d]. Start them"
	var calls sync.WaitGroup
	for _, call := range []string{
		"GET /v1/services/other", "DELETE /v1/services/shop", "GET /v1/services/shop/recovery",
		"GET /v1/tenants/other", "DELETE /v1/tenants/acme", "DELETE /v1/tenants/acme/tokens/other",
	} {
		calls.Go(func() {
			code, body := f.call(0, f.Config.Token, call)
			if code != http.StatusServiceUnavailable || !strings.Contains(body, advice) {
				t.Errorf("%s: got %d %s", call, code, body)
			}
		})
	}
	_, err = f.deploy(ctx, shop+"env: {NEXT: release}", "", nil)
	wantError(t, err, admin.Unavailable, advice)
	calls.Wait()
	if warnings := testkit.Must(f.client.Status(ctx, "shop")).Warnings; !strings.Contains(fmt.Sprint(warnings), advice) {
		t.Errorf("the status warns of %q", warnings)
	}
	for _, node := range testkit.Must(f.client.Nodes(ctx)) {
		if node.Awaited != (node.Name == "d") {
			t.Errorf("the list of nodes has %+v", node)
		}
	}
	check(t, f.client.RevokeToken(ctx, "acme", token.ID))

	if lifted := testkit.Must(f.client.UnsealCatalog(ctx)); !slices.Equal(lifted.Awaited, []id.Node{"d"}) {
		t.Errorf("it has lifted %+v", lifted)
	}
	if seal := testkit.Must(f.client.UnsealCatalog(ctx)); seal.Sealed {
		t.Errorf("it is still sealed: %+v", seal)
	}
	f.mustDeploy("")
}

func TestOnlyAForcedDeletionSettlesAContestedOne(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	b := f.Nodes["b"].Catalog
	restored := testkit.Must(b.Fetch(t.Context(), "shop"))
	restored.Voting.Restarts = restored.Voting.Restarts.With(lineage.Restart{Nonce: 1, Term: 2})
	check(t, f.client.Delete(t.Context(), "shop", false))
	check(t, b.Learn(restored))
	for _, node := range f.Nodes {
		await(t, "all nodes stop the name", func() bool {
			record, _ := node.Catalog.Service("shop")
			return record.Contested()
		})
	}
	wantError(t, f.client.Delete(t.Context(), "shop", false), admin.Conflict, "delete NAME --force")
	check(t, f.client.Delete(t.Context(), "shop", true))
	f.wantLookup(catalog.ErrUnknownService, "a", "b", "c", "d")
}

// Neither node that knows the service can reach the catalog, and one of them has missed the deletion.
func TestAnOldMirrorDoesNotReviveADeletedService(t *testing.T) {
	f := start(t)
	f.Nodes["c"].LoseCatalog()
	f.Nodes["d"].LoseCatalog()
	record := catalog.Service{ID: id.Service{Name: "shop", Incarnation: 1}, Revision: 2, State: catalog.Ready}
	record.Release, record.Spec = 1, testkit.Must(spec.Parse("spec", []byte(shop)))
	check(t, f.Nodes["c"].Catalog.Learn(record))
	check(t, f.Nodes["d"].Catalog.Learn(catalog.Service{ID: record.ID, Revision: 3, State: catalog.Deleted}))
	if code, body := f.call(0, f.Config.Token, "GET /v1/services/shop"); code != http.StatusNotFound {
		t.Errorf("got %d %s", code, body)
	}
	f.wantLookup(catalog.ErrUnknownService, "a")
}

func TestANodeWithANewDiskDoesNotDenyAServiceWhoseNodesAreDown(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	for _, node := range f.Nodes {
		node.Kill()
	}
	f.Etcd.Rebuild()
	f.Wipe(t, "a")
	wantRefused(t, f.Nodes["a"].Catalog, "shop")
	for _, call := range []string{"GET /v1/services", "GET /v1/services/shop"} {
		if code, body := f.call(len(f.Config.Endpoints)-1, f.Config.Token, call); code != http.StatusServiceUnavailable {
			t.Errorf("%s: got %d %s", call, code, body)
		}
	}
}

// No node but b knows the service. Its record has no leader to publish it.
func TestADeployTakesNoHostThatOnlyAnotherMirrorShowsAsTaken(t *testing.T) {
	f := start(t)
	lost := shopAt("b", 1<<40)
	lost.ID.Name, lost.Spec.Name, lost.Spec.Hosts = "lost", "lost", []string{"lost.example", "shop.localhost"}
	f.Etcd.Stop(0)
	check(t, f.Nodes["b"].Catalog.Learn(lost))
	f.Etcd.Rebuild()
	var err error
	await(t, "the catalog is no longer sealed", func() bool {
		_, err = f.deploy(t.Context(), shop, "a", nil)
		return err == nil || !strings.Contains(err.Error(), "sealed")
	})
	wantError(t, err, admin.Conflict, `the host "shop" belongs to the service "lost"`)
}

func TestAnOldMirrorDoesNotHoldUpAHostThatTheCatalogShowsAsFree(t *testing.T) {
	f := start(t)
	a, b := f.Nodes["a"].Catalog, f.Nodes["b"]
	b.LoseCatalog()
	declared := testkit.Must(spec.Parse("spec", []byte(shop+"hosts: [former.example]")))
	declared.Name = "former"
	former := testkit.Must(a.Activate(t.Context(), testkit.Must(a.Create(t.Context(), "", declared, digest, "a")).ID))
	check(t, b.Catalog.Learn(former))
	declared.Hosts = nil
	next := catalog.Publication{Release: 2, Spec: declared, ImageDigest: digest}
	check(t, a.PublishRelease(t.Context(), former.ID, next))
	_, err := f.deploy(t.Context(), shop+"hosts: [former.example]", "a", nil)
	check(t, err)
}

func TestADeployTakesNoHostOfALostServiceWhoseNodesAreDown(t *testing.T) {
	f := start(t)
	f.Nodes["d"].Kill()
	lost := testkit.Must(spec.Parse("spec", []byte(shop+"hosts: [lost.example]")))
	lost.Name = "lost"
	f.Etcd.Stop(0)
	check(t, f.Nodes["d"].Catalog.Learn(catalog.Service{
		ID: id.Service{Name: "lost", Incarnation: 1 << 40}, State: catalog.Ready,
		Publication: catalog.Publication{Spec: lost},
	}))
	f.sealWithout("d")
	_, err := f.deploy(t.Context(), shop+"hosts: [lost.example]", "a", nil)
	wantError(t, err, admin.Unavailable, "sealed")

	testkit.Run(t, f.Nodes["d"].Catalog.Run)
	_, err = f.deploy(t.Context(), shop+"hosts: [lost.example]", "a", nil)
	wantError(t, err, admin.Conflict, `belongs to the service "lost"`)
}

func TestANodeThatCannotReachTheCatalogDeniesNoName(t *testing.T) {
	f := start(t)
	f.Nodes["a"].LoseCatalog()
	check(t, f.Nodes["b"].Catalog.Learn(shopAt("b", 1<<40))) // a has missed the news
	if code, body := f.call(0, f.Config.Token, "GET /v1/services/shop"); code != http.StatusServiceUnavailable {
		t.Errorf("got %d %s", code, body)
	}
}

func TestAnOperatorIsToldWhomARestartedCatalogWaitsFor(t *testing.T) {
	f := start(t)
	f.Nodes["c"].Kill()
	f.Nodes["d"].Kill()
	f.Etcd.Stop(0)
	f.Etcd.Start(0)
	await(t, "a report of the absent nodes", func() bool {
		seal, err := f.client.CatalogSeal(t.Context())
		namesBoth := slices.Equal(seal.Awaited, []id.Node{"c", "d"})
		return err == nil && namesBoth && strings.Contains(seal.Problem, "restarted")
	})
}
