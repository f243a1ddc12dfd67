package catalog_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// deletion has a service restart twice, and deletes it. It returns the record after each of those steps, and the one before them.
func deletion(t *testing.T) (c *catalog.Catalog, records []catalog.Service) {
	return deletionIn(t, controltest.NewCluster(t, 1))
}

func deletionIn(t *testing.T, cluster *controltest.Cluster) (c *catalog.Catalog, records []catalog.Service) {
	c, _ = follow(t, cluster.Config(node("a")))
	shop := deploy(t, c, declare("shop"))
	voting := catalog.Voting{Voters: []id.Node{"a"}, Index: 1, Term: 1}
	for nonce := range uint64(3) {
		check(t, c.PublishMembers(t.Context(), shop.ID, "a", voting.Voters, voting))
		records = append(records, testkit.Must(c.Fetch(t.Context(), "shop")))
		voting = afterRestart(voting, nonce)
	}
	return c, append(records, testkit.Must(c.Delete(t.Context(), shop.ID)))
}

func afterRestart(v catalog.Voting, nonce uint64) catalog.Voting {
	v.Restarts = v.Restarts.With(lineage.Restart{Nonce: nonce, Term: v.Term + 1, FromIndex: v.Index, FromTerm: v.Term})
	v.Index, v.Term = v.Index+1, v.Term+1
	return v
}

// mirrorOf returns what a node makes of records of one name.
func mirrorOf(t *testing.T, records ...catalog.Service) catalog.Service {
	c := catalog.Open(catalog.Config{CacheDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	for _, record := range records {
		check(t, c.Learn(record))
	}
	merged, _ := c.Service("shop")
	return merged
}

// The cluster is restored from snapshots, but for one machine, which returns with the tombstone.
func TestAServiceThatWasRestoredOutlivesItsOldTombstone(t *testing.T) {
	t.Parallel()
	_, records := deletion(t)
	tombstone := records[3]
	for i, old := range records[:3] {
		if !mirrorOf(t, old, tombstone).ShowsDeleted(old.ID) || !mirrorOf(t, tombstone, old).ShowsDeleted(old.ID) {
			t.Errorf("record %d, from before the deletion, has undone it", i)
		}
		restored := old
		restored.Voting = afterRestart(old.Voting, 99)
		if !mirrorOf(t, restored, tombstone).Runs(old.ID) || !mirrorOf(t, tombstone, restored).Runs(old.ID) {
			t.Errorf("the service was restored to record %d, has restarted, and is erased", i)
		}
	}
}

func TestAServiceThatWasRestoredOutlivesALaterOneOfItsName(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "counts as deleted") {
		return
	}
	c, records := deletion(t)
	restored := records[0]
	restored.Voting = afterRestart(restored.Voting, 99)
	if mirrorOf(t, restored, deploy(t, c, declare("shop"))).ShowsDeleted(restored.ID) {
		t.Error("the service was restored, has restarted, and counts as deleted")
	}
}

// The cluster is restored, but for one machine, and the service is then deleted. That machine knows of a restart that the restore undid.
func TestAServiceThatWasDeletedAfterARestoreStaysDeleted(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	_, records := deletionIn(t, cluster)
	leftOut := records[1]
	leftOut.Voting = afterRestart(leftOut.Voting, 99)
	returned := catalog.Open(cluster.Config(node("d")))
	check(t, returned.Learn(leftOut))
	testkit.Run(t, returned.Run)
	await(t, "the machine has read the catalog", returned.Connected)
	check(t, returned.EndIfErased(t.Context(), "shop", heldBy()))
	await(t, "the machine has taken the tombstone", func() bool { known, _ := returned.Service("shop"); return known.State == catalog.Deleted })
	if known, _ := returned.Service("shop"); !mirrorOf(t, records[3], known, leftOut).ShowsDeleted(leftOut.ID) {
		t.Error("the deleted service has come back")
	}
}

func TestAServiceThatWasDeletedAfterARestoreStaysDeletedThoughItsQuorumWasLeftOut(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "has come back") {
		return
	}
	c, records := deletion(t)
	leftOut := records[1]
	leftOut.Voting = afterRestart(leftOut.Voting, 99)
	check(t, c.Learn(leftOut))
	check(t, c.EndIfErased(t.Context(), "shop", heldBy(leftOut.Voting.Voters...)))
	if !testkit.Must(c.Fetch(t.Context(), "shop")).ShowsDeleted(leftOut.ID) {
		t.Error("the deleted service has come back")
	}
}

// The two histories have counted to the same revision. What replaces the record also loses the mark by which it is found.
func TestARecordTakesNothingFromATombstoneThatItOutlives(t *testing.T) {
	t.Parallel()
	_, records := deletion(t)
	restored, tombstone := records[2], records[3]
	restored.Voting, restored.Revision = afterRestart(restored.Voting, 99), tombstone.Revision
	tombstone.Vacancies = []catalog.Vacancy{{Claim: 1}}
	if known := mirrorOf(t, restored, tombstone); len(known.Vacancies) > 0 {
		t.Errorf("a service that runs has given up %+v", known.Vacancies)
	}
}

func heldBy(nodes ...id.Node) func(context.Context, id.Service, []id.Node) []id.Node {
	return func(context.Context, id.Service, []id.Node) []id.Node { return nodes }
}

// A restore has undone a deletion, and the catalog alone has then been restored to after that.
func TestAServiceWhoseQuorumMayLiveOutlivesATombstoneInTheCatalog(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, records := deletionIn(t, cluster)
	restored := records[1]
	restored.Voting = afterRestart(restored.Voting, 99)
	restored.Voting.Voters = []id.Node{"a", "b", "c"}
	check(t, c.Learn(restored))
	for _, holders := range [][]id.Node{{"a", "b"}, {"d", "e"}} { // It may have moved.
		check(t, c.EndIfErased(t.Context(), "shop", heldBy(holders...)))
		if !testkit.Must(c.Fetch(t.Context(), "shop")).Runs(restored.ID) {
			t.Fatalf("the service has been ended, though %v have it", holders)
		}
	}
	check(t, c.EndIfErased(t.Context(), "shop", heldBy("a")))
	if record := testkit.Must(c.Fetch(t.Context(), "shop")); !record.ShowsDeleted(restored.ID) || !record.EndedWithout(restored.ID, restored.Voting.Restarts) {
		t.Errorf("want it ended, and the last copy spared: %+v", record)
	}
}

func TestNothingIsSparedOfADeployThatWasWithdrawn(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	shop := testkit.Must(c.Create(t.Context(), "", declare("shop"), "sha256:0", "a"))
	if testkit.Must(c.Withdraw(t.Context(), shop.ID)).EndedWithout(shop.ID, afterRestart(catalog.Voting{}, 1).Restarts) {
		t.Error("a restart keeps the files of a service that never took a request")
	}
}

// As above, but the service has moved to a machine that joined after the snapshot, and no listed node remembers that.
func TestAServiceWhoseVotersNoListedNodeKnowsOutlivesATombstoneInTheCatalog(t *testing.T) {
	t.Parallel()
	for name, voter := range map[string]id.Node{"it has moved": "unlisted", "control, it has not": "a"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if voter == "unlisted" && testkit.KnownBug(t, "has been ended, though") {
				return
			}
			c, records := deletion(t)
			old := records[1]
			old.Voting = afterRestart(old.Voting, 99)
			old.Voting.Voters = []id.Node{"a"}
			check(t, c.Learn(old))
			check(t, c.EndIfErased(t.Context(), "shop", func(_ context.Context, _ id.Service, asked []id.Node) []id.Node {
				return slices.DeleteFunc(asked, func(n id.Node) bool { return n != voter })
			}))
			if !testkit.Must(c.Fetch(t.Context(), "shop")).Runs(old.ID) {
				t.Errorf("the service has been ended, though its only voter, %s, has it", voter)
			}
		})
	}
}
