package catalog_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAMirrorNoticesWhatARestoredCatalogHasLost(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, _ := follow(t, cluster.Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	moved, kept := deploy(t, c, declare("moved")).ID, deploy(t, c, declare("kept")).ID
	publish := func() {
		check(t, c.PublishMembers(t.Context(), moved, "b", []id.Node{"b"}, catalog.Voting{Voters: []id.Node{"b"}, Index: 9}))
	}
	dir, saved := cluster.Members[0].Dir, filepath.Join(t.TempDir(), "saved")
	cluster.Stop(0)
	check(t, os.CopyFS(saved, os.DirFS(dir)))
	cluster.Start(0)
	publish()
	_, seen := c.ChangedSince(0)

	cluster.Stop(0)
	stopped := time.Now()
	check(t, os.RemoveAll(dir))
	check(t, os.Rename(saved, dir))
	cluster.Start(0)
	await(t, "the loss is reported", func() bool {
		names, _ := c.ChangedSince(seen)
		return slices.Contains(names, moved.Name) && c.Unstored(moved.Name) && c.Connected()
	})
	if c.Unstored(kept.Name) {
		t.Error("a record that the catalog still has counts as lost")
	}
	if c.ConnectedFor() > time.Since(stopped) {
		t.Error("the connection is older than the member that it leads to")
	}
	publish()
	if _, err := c.FetchStored(t.Context(), moved.Name); err != nil || c.Unstored(moved.Name) {
		t.Errorf("the record has not been written back: %v", err)
	}
}

func TestAMirrorNoticesTheLossOfARecordThatItsWatchNeverShowed(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	writer, _ := follow(t, cluster.Config(node("a")))
	await(t, "the catalog answers", writer.Connected)
	record := deploy(t, writer, declare("moved"))
	c, _ := follow(t, cluster.Config(node("b")))
	await(t, "the mirror has read all records", c.Connected)

	// To this mirror, etcd comes back as if it were restored from just before the change.
	cluster.Stop(0)
	record.Revision++
	check(t, c.Learn(record))
	cluster.Start(0)
	await(t, "the loss is reported", func() bool { return c.Unstored(record.ID.Name) })
}

func TestATombstoneSparesAServiceThatTookItsNameAfterALoss(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	rebuild := func() {
		cluster.Stop(0)
		check(t, os.RemoveAll(cluster.Members[0].Dir))
		cluster.Start(0)
	}
	retired, present := cluster.Config(node("a")), cluster.Config(node("b"))
	a, stop := follow(t, retired)
	_, err := a.Delete(t.Context(), deploy(t, a, declare("shop")).ID)
	check(t, err)
	stop()
	rebuild()
	b, stop := follow(t, present)
	live := deploy(t, b, declare("shop")).ID
	stop()
	rebuild()

	a, _ = follow(t, retired)
	await(t, "the tombstone is written back", a.Connected)
	b, _ = follow(t, present)
	await(t, "the mirror has read all records", b.Connected)
	if record, _ := b.Service("shop"); record.State != catalog.Ready || !b.Unstored("shop") {
		t.Fatalf("the service is %s, and its loss is noticed: %v", record.State, b.Unstored("shop"))
	}
	check(t, b.PublishMembers(t.Context(), live, "b", []id.Node{"b"}, catalog.Voting{}))
	await(t, "the tombstone gives way", func() bool { record, _ := a.Service("shop"); return record.State == catalog.Ready })
}

func TestALeaderThatMissedADeletionDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	knowing, cutOff := cluster.Config(node("a")), cluster.Config(node("b"))
	leader, stop := follow(t, cutOff)
	service := deploy(t, leader, declare("shop")).ID
	stop()
	a, stop := follow(t, knowing)
	_, err := a.Delete(t.Context(), service)
	check(t, err)
	stop()
	cluster.Stop(0)
	check(t, os.RemoveAll(cluster.Members[0].Dir))
	cluster.Start(0)

	leader, _ = follow(t, cutOff)
	for range 3 {
		check(t, leader.PublishMembers(t.Context(), service, "b", []id.Node{"b"}, catalog.Voting{}))
	}
	follow(t, knowing)
	await(t, "the leader hears of the deletion", lookupFails(leader, "shop", catalog.ErrUnknownService))
}

func TestASecondGroupCannotKeepTheRecord(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	formerNode, presentNode := cluster.Config(node("a")), cluster.Config(node("b"))
	publish := func(c *catalog.Catalog, service id.Service, primary id.Node, index id.Index) error {
		voting := catalog.Voting{Voters: []id.Node{primary}, Index: index, Term: 2}
		if primary == "a" {
			voting.Restarts = voting.Restarts.With(lineage.Restart{Nonce: 7, Term: 2, FromIndex: 1, FromTerm: 1})
		}
		return c.PublishMembers(t.Context(), service, primary, []id.Node{primary}, voting)
	}
	a, stop := follow(t, formerNode)
	shop := deploy(t, a, declare("shop")).ID
	stop()
	b, stop := follow(t, presentNode)
	check(t, publish(b, shop, "b", 9))
	wantConflict(t, "publishing a second group to a sound catalog", publish(b, shop, "a", 100))
	stop()
	cluster.Stop(0)
	check(t, os.RemoveAll(cluster.Members[0].Dir))
	cluster.Start(0)
	a, _ = follow(t, formerNode)
	for range 3 {
		check(t, publish(a, shop, "a", 100))
	}

	b, _ = follow(t, presentNode)
	await(t, "the mirror has read all records", b.Connected)
	if record, _ := b.Service("shop"); !record.Voting.Forked {
		t.Fatalf("the present group's mirror has not noticed the fork: %+v", record.Voting)
	}
	wantConflict(t, "publishing over another history", publish(b, shop, "b", 200))
	check(t, publish(a, shop, "a", 101))
	await(t, "a later record arrives", func() bool { record, _ := b.Service("shop"); return record.Voting.Index == 101 })
	if record, _ := b.Service("shop"); !record.Voting.Forked {
		t.Error("a later record has made the mirror forget the fork")
	}
	if record, err := b.Reincarnate(t.Context(), shop, "b"); err != nil || record.Voting.Forked {
		t.Errorf("a recovery does not end the fork: %+v, %v", record.Voting, err)
	}
}

// The catalog is rebuilt as docs/operating.md advises. Until a service's leader has written its record back, etcd
// has no claim on its hosts. Every mirror still knows whose they are, so no other tenant may be given one.
func TestAHostKeepsItsTenantWhileTheCatalogIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, rebuilt := range map[string]bool{"rebuilt": true, "control, only restarted": false} {
		t.Run(name, func(t *testing.T) {
			cluster, ctx := controltest.NewCluster(t, 1), t.Context()
			c, _ := follow(t, cluster.Config(node("a")))
			await(t, "the catalog answers", c.Connected)
			victim, err := c.Create(ctx, "alice", declare("shop", "shop.example"), "sha256:0", "a")
			check(t, err)
			_, err = c.Activate(ctx, victim.ID)
			check(t, err)

			cluster.Stop(0)
			if rebuilt {
				check(t, os.RemoveAll(cluster.Members[0].Dir))
			}
			cluster.Start(0)
			if thief, err := c.Create(ctx, "mallory", declare("thief", "shop.example"), "sha256:0", "a"); err == nil {
				_, err = c.Activate(ctx, thief.ID)
				check(t, err)
			}
			if got, err := c.Lookup("shop.example"); err != nil || got.ID != victim.ID {
				t.Errorf("alice's host leads to %s of %s (%v)", got.ID.Name, got.Tenant, err)
			}

			check(t, c.PublishMembers(ctx, victim.ID, "a", []id.Node{"a"}, catalog.Voting{Voters: []id.Node{"a"}, Index: 1}))
			if thief, ok := c.Service("thief"); ok {
				check(t, c.PublishMembers(ctx, thief.ID, "a", []id.Node{"a"}, catalog.Voting{Voters: []id.Node{"a"}, Index: 1}))
			}
			if got, err := c.Lookup("shop.example"); err != nil || got.ID != victim.ID {
				t.Errorf("after both leaders have written their records, it leads to %s of %s (%v)", got.ID.Name, got.Tenant, err)
			}
		})
	}
}

// A node with an empty mirror knows no better than the rebuilt catalog, and gives the host away.
func TestAHostThatTwoTenantsClaimLeadsToNeither(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	knowing := cluster.Config(node("a"))
	a, stop := follow(t, knowing)
	victim := testkit.Must(a.Activate(ctx, testkit.Must(a.Create(ctx, "alice", declare("shop", "shop.example"), "sha256:0", "a")).ID))
	stop()
	cluster.Stop(0)
	check(t, os.RemoveAll(cluster.Members[0].Dir))
	cluster.Start(0)
	b, _ := follow(t, cluster.Config(node("b")))
	thief := testkit.Must(b.Activate(ctx, testkit.Must(b.Create(ctx, "mallory", declare("thief", "shop.example"), "sha256:0", "b")).ID))

	a, _ = follow(t, knowing)
	await(t, "the mirror has read all records", a.Connected)
	if got, err := a.Lookup("shop.example"); err == nil {
		t.Errorf("the host leads to %s", got.ID)
	}
	check(t, a.PublishMembers(ctx, victim.ID, "a", []id.Node{"a"}, catalog.Voting{}))
	testkit.Must(a.Delete(ctx, thief.ID))
	if got, err := a.Lookup("shop.example"); err != nil || got.ID != victim.ID {
		t.Errorf("the host leads to %s (%v)", got.ID, err)
	}
	_, err := b.Create(ctx, "mallory", declare("thief", "shop.example"), "sha256:0", "b")
	wantConflict(t, "taking the host again", err)
}
