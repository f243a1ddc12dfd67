package admin_test

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// shopAt is the record of a service with one member. No catalog has it.
func shopAt(member id.Node, incarnation id.Incarnation, ancestors ...id.Incarnation) catalog.Service {
	record := catalog.Service{ID: id.Service{Name: "shop", Incarnation: incarnation}, Ancestors: ancestors, Revision: 2, State: catalog.Ready, Members: []id.Node{member}}
	record.DeployedAs = append(ancestors, incarnation)[0]
	record.Release, record.Spec = 1, testkit.Must(spec.Parse("spec", []byte(shop)))
	return record
}

// The catalog is down. Node a has the old group, and b alone knows what became of it.
func TestAMemberHearsFromItsPeersThatItsIncarnationHasEnded(t *testing.T) {
	t.Parallel()
	const first, second id.Incarnation = 1 << 40, 1 << 41
	old, creating := shopAt("a", first), shopAt("d", second, first)
	creating.State = catalog.Creating
	for name, records := range map[string][2]catalog.Service{
		"recovered":                   {old, shopAt("d", second, first)},
		"recovered, and counted":      {shopAt("a", 1), shopAt("d", 2)},
		"deleted":                     {old, {ID: old.ID, Revision: 3, State: catalog.Deleted}},
		"deleted, and being deployed": {old, creating},
		"deployed twice":              {old, shopAt("b", second)},
	} {
		for _, when := range []string{"as it returns", "by way of another"} {
			t.Run(name+"/"+when, func(t *testing.T) {
				f, before, after := start(t), records[0], records[1]
				for _, node := range f.Nodes {
					node.LoseCatalog()
				}
				if when == "as it returns" {
					f.Network.Isolate("a")
				} else {
					f.Network.Cut("a", "b")
					check(t, f.Nodes["c"].Catalog.Learn(before))
				}
				f.Network.Await("b", "a", false)
				check(t, f.Nodes["a"].Catalog.Learn(before))
				check(t, f.Nodes["b"].Catalog.Learn(after))
				if when == "as it returns" {
					f.Network.Heal()
				}
				await(t, "the old group may not run", func() bool {
					record, _ := f.Nodes["a"].Catalog.Service("shop")
					return !record.Runs(before.ID)
				})
				if record, _ := f.Nodes["b"].Catalog.Service("shop"); record.ID != after.ID || record.State != after.State {
					t.Errorf("the old mirror has taken another back to %v, %s", record.ID, record.State)
				}
			})
		}
	}
}

// The catalog went down when it had told a only a part of what became of the name.
func TestANodeThatHasHeardHalfOfANewDeployHearsTheRestFromItsPeers(t *testing.T) {
	t.Parallel()
	const first, second id.Incarnation = 1 << 40, 1 << 41
	ready, creating := shopAt("d", second, first), shopAt("d", second, first)
	creating.State, ready.Revision = catalog.Creating, creating.Revision+1
	for name, half := range map[string]catalog.Service{
		"deleted":        {ID: shopAt("a", first).ID, Revision: 3, State: catalog.Deleted},
		"being deployed": creating,
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			for _, node := range f.Nodes {
				node.LoseCatalog()
			}
			f.Network.Isolate("a")
			f.Network.Await("b", "a", false)
			check(t, f.Nodes["a"].Catalog.Learn(half))
			check(t, f.Nodes["b"].Catalog.Learn(ready))
			f.Network.Heal()
			await(t, "it finds the new service", func() bool {
				record, err := f.Nodes["a"].Catalog.Lookup("shop")
				return err == nil && record.ID == ready.ID
			})
		})
	}
}

// The peer may have missed a second deletion.
func TestAPeersRecordThatFollowsADeletionTakesNoHost(t *testing.T) {
	const first, second id.Incarnation = 1 << 40, 1 << 41
	a := start(t).Nodes["a"]
	a.LoseCatalog()
	live, stale := shopAt("b", second+1), shopAt("d", second, first)
	live.ID.Name, live.Spec.Name = "store", "store"
	live.Spec.Hosts, stale.Spec.Hosts = []string{"shop.example"}, []string{"shop.example"}
	check(t, a.Catalog.Learn(catalog.Service{ID: shopAt("a", first).ID, Revision: 3, State: catalog.Deleted}))
	check(t, a.Catalog.Learn(live))
	check(t, a.Catalog.LearnEnding(stale))
	wantHostHeldUntilTheRecordIsPast(t, a.Catalog, live, stale)
}

func TestANodeThatIsToldOfASecondDeletionDoesNotReviveTheService(t *testing.T) {
	const first, second id.Incarnation = 1 << 40, 1 << 41
	a := start(t).Nodes["a"]
	a.LoseCatalog()
	stale, deleted := shopAt("d", second, first), shopAt("d", second, first)
	deleted.State, deleted.Revision = catalog.Deleted, stale.Revision+1
	check(t, a.Catalog.Learn(catalog.Service{ID: shopAt("a", first).ID, Revision: 3, State: catalog.Deleted}))
	check(t, a.Catalog.LearnEnding(deleted))
	check(t, a.Catalog.LearnEnding(stale))
	if record, err := a.Catalog.Lookup("shop"); err == nil {
		t.Errorf("the name leads to the deleted %v", record.ID)
	}
}

// a has lost the catalog, and knows only of the first deletion. Another peer may yet offer it the second service.
func TestANodeThatKnowsOneDeletionHearsFromItsPeersOfAllThatFollows(t *testing.T) {
	t.Parallel()
	const first, second, third id.Incarnation = 1 << 40, 1 << 41, 1 << 42
	stale, deleted, creating := shopAt("d", second, first), shopAt("d", second, first), shopAt("d", third, first, second)
	deleted.State, deleted.Revision, creating.State = catalog.Deleted, stale.Revision+1, catalog.Creating
	for _, later := range []catalog.Service{deleted, creating} {
		t.Run(string(later.State), func(t *testing.T) {
			f := startWithoutCatalog(t)
			a := f.Nodes["a"].Catalog
			check(t, a.Learn(catalog.Service{ID: shopAt("a", first).ID, Revision: 3, State: catalog.Deleted}))
			check(t, f.Nodes["b"].Catalog.Learn(later))
			await(t, "it knows that the second has ended", func() bool { record, _ := a.Service("shop"); return record.Ends(stale.ID) })
			check(t, a.LearnEnding(stale))
			if record, err := a.Lookup("shop"); err == nil {
				t.Errorf("the name leads to the deleted %v", record.ID)
			}
		})
	}
}

func startWithoutCatalog(t *testing.T) fixture {
	f := start(t)
	for _, node := range f.Nodes {
		node.LoseCatalog()
	}
	return f
}

func TestARecordIsOfferedAgainWhenItBecomesReady(t *testing.T) {
	const first, second id.Incarnation = 1 << 40, 1 << 41
	f := startWithoutCatalog(t)
	a, b := f.Nodes["a"].Catalog, f.Nodes["b"].Catalog
	ready, creating := shopAt("d", second, first), shopAt("d", second, first)
	creating.State, ready.Revision = catalog.Creating, creating.Revision+1
	check(t, a.Learn(shopAt("a", first)))
	check(t, b.Learn(creating))
	await(t, "it hears of the deploy", func() bool { record, _ := a.Service("shop"); return record.ID == creating.ID })
	check(t, b.Learn(ready))
	await(t, "it finds the new service", func() bool { _, err := a.Lookup("shop"); return err == nil })
}

// b has an old record of the second service, which may have given up its host since.
func TestARecordThatIsPassedOnTakesNoHost(t *testing.T) {
	f, live, stale := passOnAStaleRecord(t)
	wantHostHeldUntilTheRecordIsPast(t, f.Nodes["a"].Catalog, live, stale)
}

func TestAPeerThatKnowsWhoGaveAHostUpSettlesItsDispute(t *testing.T) {
	f, live, stale := passOnAStaleRecord(t)
	mirror := f.Nodes["a"].Catalog
	wantRefused(t, mirror, "shop.example")
	stale.Spec.Hosts, stale.Release, stale.Revision = nil, stale.Release+1, stale.Revision+1
	check(t, f.Nodes["d"].Catalog.Learn(stale))
	await(t, "the host is served", func() bool {
		record, err := mirror.Lookup("shop.example")
		return err == nil && record.ID == live.ID
	})
}

// No node that can be reached knows which of the two gave the host up.
func TestAHostIsServedThoughAStaleRecordClaimsIt(t *testing.T) {
	if testkit.KnownBug(t, "the host is not served") {
		return
	}
	f, live, _ := passOnAStaleRecord(t)
	if record, err := f.Nodes["a"].Catalog.Lookup("shop.example"); err != nil || record.ID != live.ID {
		t.Errorf("the host is not served: %v", err)
	}
}

func passOnAStaleRecord(t *testing.T) (f fixture, live, stale catalog.Service) {
	const first, second id.Incarnation = 1 << 40, 1 << 41
	f = startWithoutCatalog(t)
	a := f.Nodes["a"].Catalog
	live, stale = shopAt("b", second+1), shopAt("d", second, first)
	live.ID.Name, live.Spec.Name = "store", "store"
	live.Spec.Hosts, stale.Spec.Hosts = []string{"shop.example"}, []string{"shop.example"}
	check(t, a.Learn(shopAt("a", first)))
	check(t, a.Learn(live))
	check(t, f.Nodes["b"].Catalog.Learn(stale))
	await(t, "the first may not run", func() bool { record, _ := a.Service("shop"); return record.ID == stale.ID })
	return f, live, stale
}

// wantHostHeldUntilTheRecordIsPast expects a stale record to cost a live service only the host that both claim, and
// only until the mirror has the stale one's successor.
func wantHostHeldUntilTheRecordIsPast(t *testing.T, mirror *catalog.Catalog, live, stale catalog.Service) {
	t.Helper()
	wantLive := func(host string) {
		if record, err := mirror.Lookup(host); err != nil || record.ID != live.ID {
			t.Errorf("%s leads to %v: %v", host, record.ID, err)
		}
	}
	wantRefused(t, mirror, "shop.example")
	wantLive(live.ID.Name)
	deleted := stale
	deleted.State, deleted.Revision = catalog.Deleted, stale.Revision+1
	check(t, mirror.LearnEnding(deleted))
	wantLive("shop.example")
}

// wantRefused expects a host to lead to no service, and not to be denied either.
func wantRefused(t *testing.T, mirror *catalog.Catalog, host string) {
	t.Helper()
	if record, err := mirror.Lookup(host); err == nil || errors.Is(err, catalog.ErrUnknownService) {
		t.Errorf("%s leads to %v: %v", host, record.ID, err)
	}
}
