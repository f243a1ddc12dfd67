package catalog_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// deletion has a service restart twice, and deletes it. It returns the record before and after each step.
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

// wantContested expects that in either order, two records stop the name, and let nothing be erased.
func wantContested(t *testing.T, live, other catalog.Service) {
	t.Helper()
	for _, merged := range []catalog.Service{mirrorOf(t, live, other), mirrorOf(t, other, live)} {
		choosable := merged.Contested() && merged.State == catalog.Ready && slices.Contains(merged.Sources(), live.ID)
		if !choosable || merged.Runs(live.ID) || merged.Runs(other.ID) || merged.ShowsDeleted(live.ID) {
			t.Errorf("an operator is left no choice between %v and %v: %+v", live.ID, other.ID, merged)
		}
	}
}

// The cluster is restored from snapshots, but for one machine, which returns with the tombstone.
func TestAServiceThatWasRestoredContestsItsOldTombstone(t *testing.T) {
	t.Parallel()
	_, records := deletion(t)
	tombstone := records[3]
	for i, old := range records[:3] {
		if !mirrorOf(t, old, tombstone).ShowsDeleted(old.ID) || !mirrorOf(t, tombstone, old).ShowsDeleted(old.ID) {
			t.Errorf("record %d, from before the deletion, has undone it", i)
		}
		old.Voting = afterRestart(old.Voting, 99)
		wantContested(t, old, tombstone)
	}
}

func TestAServiceThatWasRestoredOutlivesItsOldTombstoneByItself(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the service waits for an operator") {
		return
	}
	_, records := deletion(t)
	restored := records[0]
	restored.Voting = afterRestart(restored.Voting, 99)
	if merged := mirrorOf(t, restored, records[3]); merged.Contested() || !merged.Runs(restored.ID) {
		t.Error("the service waits for an operator")
	}
}

func TestAServiceThatWasRestoredContestsALaterOneOfItsName(t *testing.T) {
	t.Parallel()
	c, records := deletion(t)
	restored, later := records[0], deploy(t, c, declare("shop"))
	restored.Voting = afterRestart(restored.Voting, 99)
	wantContested(t, restored, later)
	wantContested(t, restored, testkit.Must(c.Delete(t.Context(), later.ID)))
	if merged := mirrorOf(t, records[1], later); !merged.Runs(later.ID) {
		t.Errorf("a record from before the deletion has stopped the next service: %+v", merged)
	}
}

// Former members were restored with the catalog, restarted, and were deleted. The present group has never restarted.
func TestAServiceContestsTheDeletionOfASecondGroup(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	former := deploy(t, c, declare("shop"))
	former.Voting = catalog.Voting{Index: 5, Term: 1}
	present, second := former, catalog.Retired{Restarts: afterRestart(former.Voting, 1).Restarts}
	present.Voting.Index = 9
	tombstone := testkit.Must(c.DeleteDespite(t.Context(), former.ID, &second))
	wantContested(t, present, tombstone)
	if !mirrorOf(t, former, tombstone).ShowsDeleted(former.ID) {
		t.Error("a record that is only old has undone the deletion")
	}
}

func TestOnlyAnotherHistoryContestsADeletionAfterManyRestarts(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	early := deploy(t, c, declare("shop"))
	early.Voting = afterRestart(catalog.Voting{Index: 1, Term: 1}, 0)
	late := early
	for nonce := range uint64(150) {
		late.Voting = afterRestart(late.Voting, nonce)
	}
	check(t, c.PublishMembers(t.Context(), late.ID, "a", nil, late.Voting))
	tombstone := testkit.Must(c.Delete(t.Context(), late.ID))
	if !mirrorOf(t, early, tombstone).ShowsDeleted(early.ID) {
		t.Error("a record that is only old has undone the deletion")
	}
	late.Voting = afterRestart(late.Voting, 999)
	wantContested(t, late, tombstone)
}

// A machine that was left out of a restore brings a record with a restart that the catalog's deletion did not know of.
// The same two records meet if a restore has undone the deletion, and the catalog alone is then restored to after it.
// Whichever nodes are listed, up or voters, nothing but an operator ends the service or brings it back.
func TestAnOperatorSettlesAContestedDeletionForGood(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ usedAgain, keep bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cluster, ctx := controltest.NewCluster(t, 1), t.Context()
			c, records := deletionIn(t, cluster)
			if test.usedAgain {
				later := deploy(t, c, declare("shop"))
				records = append(records, later, testkit.Must(c.Delete(ctx, later.ID)))
			}
			leftOut := records[1]
			leftOut.Voting = afterRestart(leftOut.Voting, 99)
			leftOut.Voting.Voters = []id.Node{"unlisted"}
			returned := catalog.Open(cluster.Config(node("d")))
			check(t, returned.Learn(leftOut))
			testkit.Run(t, returned.Run)
			for _, c := range []*catalog.Catalog{c, returned} {
				await(t, "the name is contested", lookupFails(c, "shop", catalog.ErrContested))
			}
			awaitOpen(t, c)
			contested := testkit.Must(c.Fetch(ctx, "shop"))
			_, err := c.Create(ctx, "", declare("shop"), "", "a")
			wantConflict(t, "taking the name", err)

			var settled catalog.Service
			if test.keep {
				settled = testkit.Must(c.Reincarnate(ctx, leftOut.ID, "d"))
			} else {
				settled = testkit.Must(c.ConfirmDeletion(ctx, leftOut.ID))
			}
			for _, old := range append(records, leftOut, contested) {
				for _, merged := range []catalog.Service{mirrorOf(t, old, settled), mirrorOf(t, settled, old)} {
					same := merged.ID == settled.ID && merged.State == settled.State
					if !same || merged.Runs(merged.ID) != test.keep || merged.ShowsDeleted(leftOut.ID) == test.keep {
						t.Errorf("%v (%s) has undone the choice: %+v", old.ID, old.State, merged)
					}
				}
			}
			if !test.keep && !settled.EndedWithout(leftOut.ID, leftOut.Voting.Restarts) {
				t.Error("the copies of the other history would be erased")
			}
		})
	}
}

func TestAChoiceBetweenTwoGroupsIsNotContestedByTheOther(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	first := deploy(t, c, declare("shop"))
	second, began := first, catalog.Voting{Index: 1, Term: 1}
	first.Voting, second.Voting = afterRestart(began, 1), afterRestart(began, 2)
	check(t, errors.Join(c.Learn(first), c.Learn(second)))
	wait := func() bool {
		stored, err := c.FetchStored(t.Context(), "shop")
		return err == nil && stored.Voting.Forked
	}
	await(t, "the catalog has the fork", wait)
	chosen := testkit.Must(c.Reincarnate(t.Context(), first.ID, "a"))
	if merged := mirrorOf(t, chosen, first, second); !merged.Runs(chosen.ID) {
		t.Errorf("the record is %+v", merged)
	}
}

// The catalog is opened without the nodes that saw the deploy finish, and an operator deletes what seems to be stuck.
func TestAServiceThatHasServedContestsTheWithdrawalOfItsDeploy(t *testing.T) {
	t.Parallel()
	var served catalog.Service
	a, _, service := rebuildBehind(t, false, func(b *catalog.Catalog, service id.Service) {
		served = testkit.Must(b.Activate(t.Context(), service))
	})
	_, _, err := a.Unseal(t.Context())
	check(t, err)
	wantContested(t, served, testkit.Must(a.Withdraw(t.Context(), service)))

	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("c")))
	tombstone, _ := a.Service(service.Name)
	check(t, errors.Join(c.Learn(served), c.Learn(tombstone)))
	testkit.Must(c.FetchOnceOpen(t.Context(), service.Name))
	settled := mirrorOf(t, tombstone, served, testkit.Must(c.ConfirmDeletion(t.Context(), service)))
	if !settled.ShowsDeleted(service) || !settled.DeletedByForce(service) || settled.EndingOf(service).Unready {
		t.Errorf("its copies would be erased, or it is not deleted: %+v", settled)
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
