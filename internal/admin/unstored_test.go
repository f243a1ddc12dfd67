package admin_test

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// rebuildCatalog empties the catalog. No service here has a leader to write its record back.
func (f fixture) rebuildCatalog() {
	f.Etcd.Stop(0)
	check(f.t, os.RemoveAll(f.Etcd.Members[0].Dir))
	f.Etcd.Start(0)
}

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

func TestANodeWithANewDiskKnowsAServiceThatOnlyOtherMirrorsHave(t *testing.T) {
	t.Parallel()
	for call, want := range map[string]string{
		"GET /v1/services":               `"name":"shop"`,
		"GET /v1/services/shop":          `"primary"`,
		"GET /v1/services/shop/recovery": "Later writes may be lost",
		"deploy":                         "",
		"gateway":                        "",
		"first denial":                   "",
	} {
		t.Run(call, func(t *testing.T) {
			f := start(t)
			first := f.mustDeploy("b")
			f.rebuildCatalog()
			await(t, "the loss is noticed", func() bool { return f.Nodes["b"].Catalog.Unstored("shop") })
			at := f.wipe("a")
			mirror := f.Nodes["a"].Catalog
			switch call {
			case "gateway":
				await(t, "the service is known", func() bool { _, err := mirror.Lookup("shop"); return err == nil })
			case "first denial":
				check(t, f.Nodes["a"].Server.HearFromAll(t.Context()))
				f.wantLookup(nil, "a")
			case "deploy":
				f.Config.Endpoints = f.Config.Endpoints[at:]
				f.client = admin.NewClient(f.Config)
				defer f.client.Close()
				if second := f.mustDeploy(""); second.Incarnation != first.Incarnation {
					t.Error("the name has been taken by another service")
				}
			default:
				if code, body := f.call(at, f.Config.Token, call); code != http.StatusOK || !strings.Contains(body, want) {
					t.Errorf("got %d %s", code, body)
				}
			}
			if _, err := mirror.FetchStored(t.Context(), "shop"); !errors.Is(err, catalog.ErrUnstored) {
				t.Errorf("the catalog has been given a record that no leader vouches for: %v", err)
			}
		})
	}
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
	if testkit.KnownBug(t, "the service is denied") {
		return
	}
	f := start(t)
	f.mustDeploy("b")
	for _, node := range f.Nodes {
		node.Kill()
	}
	f.rebuildCatalog()
	f.Wipe(t, "a")
	if _, err := f.Nodes["a"].Catalog.Lookup("shop"); errors.Is(err, catalog.ErrUnknownService) {
		t.Error("the service is denied")
	}
}

// No node but b knows the service, and b cannot find out that the catalog has lost it.
func TestADeployTakesNoHostThatOnlyAnotherMirrorShowsAsTaken(t *testing.T) {
	f := start(t)
	b := f.Nodes["b"]
	b.LoseCatalog()
	lost := shopAt("b", 1<<40)
	lost.ID.Name, lost.Spec.Name, lost.Spec.Hosts = "lost", "lost", []string{"lost.example", "shop.localhost"}
	check(t, b.Catalog.Learn(lost))
	_, err := f.deploy(t.Context(), shop, "a", nil)
	wantError(t, err, admin.Conflict, `the host "shop" belongs to the service "lost"`)

	lost.Spec.Hosts, lost.Revision = lost.Spec.Hosts[:1], lost.Revision+1
	check(t, b.Catalog.Learn(lost))
	f.mustDeploy("a")
	_, err = f.deploy(t.Context(), shop+"hosts: [lost.example]", "", nil)
	wantError(t, err, admin.Conflict, `the host "lost.example" belongs to the service "lost"`)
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
	check(t, a.PublishRelease(t.Context(), former.ID, catalog.Publication{Release: 2, Spec: declared, ImageDigest: digest}))
	_, err := f.deploy(t.Context(), shop+"hosts: [former.example]", "a", nil)
	check(t, err)
}

func TestADeployTakesNoHostOfALostServiceWhoseNodesAreDown(t *testing.T) {
	if testkit.KnownBug(t, "the host has been given away") {
		return
	}
	f := start(t)
	lost := shopAt("b", 1<<40)
	lost.ID.Name, lost.Spec.Name, lost.Spec.Hosts = "lost", "lost", []string{"lost.example"}
	f.Nodes["d"].Kill()
	check(t, f.Nodes["d"].Catalog.Learn(lost))
	for _, node := range []id.Node{"a", "b", "c"} {
		f.Network.Await(node, "d", false)
	}
	if _, err := f.deploy(t.Context(), shop+"hosts: [lost.example]", "a", nil); err == nil {
		t.Error("the host has been given away")
	}
}
