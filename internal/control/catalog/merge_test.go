package catalog_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAMirrorMergesWhatARestoredCatalogHasLost(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, _ := follow(t, cluster.Config(node("a")))
	moved := deploy(t, c, declare("moved")).ID
	restore := cluster.Snapshot()
	check(t, c.PublishMembers(t.Context(), moved, "b", []id.Node{"b"}, catalog.Voting{Voters: []id.Node{"b"}, Index: 9}))
	before := time.Now()
	restore()
	wantStored(t, cluster, "moved", func(stored catalog.Service) bool { return stored.Voting.Index == 9 })
	awaitOpen(t, c)
	if c.ConnectedFor() > time.Since(before) {
		t.Error("the connection is older than the member that it leads to")
	}
}

// wantStored waits until a node with a new disk reads such a record.
func wantStored(t *testing.T, cluster *controltest.Cluster, name string, wanted func(catalog.Service) bool) {
	t.Helper()
	fresh, _ := follow(t, cluster.Config(node("fresh")))
	await(t, "the catalog has "+name+" again", func() bool {
		stored, listed := fresh.Service(name)
		return listed && wanted(stored)
	})
}

func isReady(s catalog.Service) bool { return s.State == catalog.Ready }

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
	wantStored(t, cluster, "moved", func(stored catalog.Service) bool { return stored.Revision == record.Revision })
}

func TestATombstoneSparesAServiceThatTookItsNameAfterALoss(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	retired, present := cluster.Config(node("a")), cluster.Config(node("b"))
	a, stop := follow(t, retired)
	_, err := a.Delete(t.Context(), deploy(t, a, declare("shop")).ID)
	check(t, err)
	stop()
	cluster.Rebuild()
	present.Founding = false
	b, stop := follow(t, present)
	unseal(t, b)
	live := deploy(t, b, declare("shop")).ID
	stop()
	cluster.Rebuild()

	a, _ = follow(t, retired)
	awaitOpen(t, a)
	b, _ = follow(t, present)
	await(t, "the mirror has read all records", b.Connected)
	if record, _ := b.Service("shop"); !record.Runs(live) {
		t.Fatalf("the service is %s", record.State)
	}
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
	cluster.Rebuild()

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
	cluster.Rebuild()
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
	awaitOpen(t, b)
	wantConflict(t, "publishing the second group again", publish(a, shop, "a", 101))
	if record, err := b.Reincarnate(t.Context(), shop, "b"); err != nil || record.Voting.Forked {
		t.Errorf("a recovery does not end the fork: %+v, %v", record.Voting, err)
	}
}

// Until the mirrors have been merged, etcd has no claim on a service's hosts. No other tenant may be given one.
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

			if rebuilt {
				cluster.Rebuild()
			} else {
				cluster.Stop(0)
				cluster.Start(0)
			}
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

// An operator unseals the catalog too early, and a node with an empty mirror gives the host away.
func TestAHostThatTwoTenantsClaimLeadsToNeither(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	knowing := cluster.Config(node("a"))
	a, stop := follow(t, knowing)
	victim := testkit.Must(a.Activate(ctx, testkit.Must(a.Create(ctx, "alice", declare("shop", "shop.example"), "sha256:0", "a")).ID))
	stop()
	cluster.Rebuild()
	b, _ := follow(t, cluster.Config(node("b")))
	unseal(t, b)
	thief := testkit.Must(b.Activate(ctx, testkit.Must(b.Create(ctx, "mallory", declare("thief", "shop.example"), "sha256:0", "b")).ID))

	a, _ = follow(t, knowing)
	await(t, "the mirror has read all records", a.Connected)
	if got, err := a.Lookup("shop.example"); err == nil {
		t.Errorf("the host leads to %s", got.ID)
	}
	check(t, a.PublishMembers(ctx, victim.ID, "a", []id.Node{"a"}, catalog.Voting{}))
	awaitOpen(t, a)
	testkit.Must(a.Delete(ctx, thief.ID))
	if got, err := a.Lookup("shop.example"); err != nil || got.ID != victim.ID {
		t.Errorf("the host leads to %s (%v)", got.ID, err)
	}
	_, err := b.Create(ctx, "mallory", declare("thief", "shop.example"), "sha256:0", "b")
	wantConflict(t, "taking the host again", err)
}
