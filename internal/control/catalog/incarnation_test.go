package catalog_test

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestANameThatIsUsedAgainAfterALossIsAnotherService(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	away := cluster.Config(node("a"))
	a, stop := follow(t, away)
	lost := deploy(t, a, declare("shop"))
	stop()
	cluster.Rebuild()

	b, _ := follow(t, cluster.Config(node("b")))
	unseal(t, b)
	first := deploy(t, b, declare("shop"))
	if first.ID == lost.ID {
		t.Fatalf("two services are both %s, and so share their files and messages", first.ID)
	}
	tombstone, err := b.Delete(t.Context(), first.ID)
	check(t, err)
	second := deploy(t, b, declare("shop"))
	if first.Ends(lost.ID) || tombstone.Ends(lost.ID) || second.Ends(lost.ID) || lost.Ends(second.ID) {
		t.Error("a record ends a service that it never knew")
	}
	a, _ = follow(t, away)
	for _, c := range []*catalog.Catalog{a, b} {
		await(t, "neither keeps the name", lookupFails(c, "shop", catalog.ErrContested))
	}
	awaitOpen(t, b)
	_, err = b.Delete(t.Context(), second.ID)
	wantConflict(t, "deleting one of two", err)
	chosen, err := b.Reincarnate(t.Context(), lost.ID, "a")
	check(t, err)
	if !bytes.Equal(chosen.TokenKey, lost.TokenKey) || chosen.ShowsDeleted(second.ID) || chosen.ShowsDeleted(lost.ID) {
		t.Errorf("the earlier service was chosen, and the record is %+v", chosen)
	}
	check(t, a.Learn(second))
	await(t, "the chosen one has the name", func() bool { record, _ := a.Service("shop"); return record.Runs(chosen.ID) })
}

// A node that remembers a deploy as unfinished abandons it in a rebuilt catalog, and then the service's own record returns.
func TestAServiceOutranksTheAbandonmentOfItsDeploy(t *testing.T) {
	t.Parallel()
	for name, usedAgain := range map[string]bool{"the name stays free": false, "the name is used again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, ctx := controltest.NewCluster(t, 1), t.Context()
			member, behind := cluster.Config(node("a")), cluster.Config(node("b"))
			b, stop := follow(t, behind)
			served := testkit.Must(b.Create(ctx, "", declare("shop"), "sha256:0", "a")).ID
			stop()
			a, stop := follow(t, member)
			testkit.Must(a.Activate(ctx, served))
			stop()
			cluster.Rebuild()

			b, _ = follow(t, behind)
			awaitOpen(t, b) // It has never heard of a.
			record := testkit.Must(b.Abandon(ctx, served))
			if usedAgain {
				record = deploy(t, b, declare("shop"))
			}
			if record.ShowsDeleted(served) {
				t.Error("a guess lets the copies be erased")
			}
			follow(t, member)
			if usedAgain {
				await(t, "both wait for an operator", lookupFails(b, "shop", catalog.ErrContested))
				return
			}
			await(t, "the service is back", func() bool { record, _ := b.Service("shop"); return record.Runs(served) })
		})
	}
}

func TestAMirrorThatMissedManyDeploysContestsNothing(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	first := deploy(t, c, declare("shop"))
	last := first
	for range 40 {
		testkit.Must(c.Delete(t.Context(), last.ID))
		last = deploy(t, c, declare("shop"))
	}
	check(t, c.Learn(first))
	if record, _ := c.Service("shop"); !record.Runs(last.ID) {
		t.Errorf("the record is %+v", record)
	}
}

func TestARecordOfAnEarlierVersionEndsTheIncarnationsThatItCounted(t *testing.T) {
	shop := func(n id.Incarnation) id.Service { return id.Service{Name: "shop", Incarnation: n} }
	counted, next := catalog.Service{ID: shop(3)}, catalog.Service{ID: shop(1 << 50), Ancestors: []id.Incarnation{3}}
	if !counted.Ends(shop(1)) || counted.Ends(shop(3)) || !next.Ends(shop(2)) || !next.Ends(shop(3)) || next.Ends(shop(4)) {
		t.Error("want 3 to end 1 and 2, and its successor to end 1 to 3")
	}
}

func TestADeployThatWasAbandonedCanStillBeDeleted(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	service := testkit.Must(c.Create(t.Context(), "", declare("shop"), "sha256:0", "a")).ID
	testkit.Must(c.Abandon(t.Context(), service))
	if record := testkit.Must(c.Withdraw(t.Context(), service)); !record.ShowsDeleted(service) {
		t.Errorf("the record is %+v", record)
	}
}
