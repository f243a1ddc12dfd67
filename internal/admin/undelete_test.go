package admin_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARecordKeepsWhichHistoriesOfItsNameHaveEnded(t *testing.T) {
	f := start(t)
	c := f.Nodes["b"].Catalog
	published := lineage.Restarts{}.With(lineage.Restart{Nonce: 1, Term: 2, FromIndex: 1000, FromTerm: 1})
	reported, restored := published.With(lineage.Restart{Nonce: 2, Term: 3}), lineage.Restarts{}.With(lineage.Restart{Nonce: 3, Term: 2})
	f.mustDeploy("b")
	first := testkit.Must(c.Fetch(t.Context(), "shop")).ID
	check(t, c.PublishMembers(t.Context(), first, "b", []id.Node{"b"}, catalog.Voting{Voters: []id.Node{"b"}, Index: 1001, Term: 2, Restarts: published}))
	second := testkit.Must(c.Reincarnate(t.Context(), first, "b"))
	for _, node := range f.Nodes {
		check(t, node.Catalog.Learn(second))
	}
	f.Host.Edit(func(s *admintest.State) { s.Restarts = reported })
	check(t, f.client.Delete(t.Context(), "shop", false))
	f.mustDeploy("b")
	record := testkit.Must(c.Fetch(t.Context(), "shop"))
	for service, last := range map[id.Service]lineage.Restarts{first: published, second.ID: reported} {
		if record.EndedWithout(service, lineage.Restarts{}) || record.EndedWithout(service, published) || record.EndedWithout(service, last) {
			t.Errorf("%s is not known to have ended with its own restarts: %+v", service, record.Endings)
		}
		if !record.EndedWithout(service, restored) {
			t.Errorf("%s is taken to have ended with another history's restart: %+v", service, record.Endings)
		}
	}
}

func TestADrainTellsOfACopyThatItsDeletionHasSpared(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	kept := []id.Service{testkit.Must(f.Nodes["b"].Catalog.Fetch(t.Context(), "shop")).ID}
	check(t, f.client.Delete(t.Context(), "shop", false))
	f.Host.Edit(func(s *admintest.State) { s.Aside, s.Late = kept, kept })
	if drained, err := f.client.Drain(t.Context(), "d", func(operator.Progress) {}); err != nil || drained.SetAside != "shop" {
		t.Errorf("the drain gives %+v, %v", drained, err)
	}
}

// The quorum of the incarnation before has confirmed nothing, and may still be serving.
func TestTheDeletionOfARecoveredServiceNamesTheNodesThatMissIt(t *testing.T) {
	f := start(t)
	f.Nodes["d"].Kill()
	for _, node := range []id.Node{"a", "b", "c"} {
		f.Network.Await(node, "d", false)
	}
	c := f.Nodes["b"].Catalog
	var old, recovered []id.Service
	for range 5 { // Later uses of the name make it forget nothing.
		f.mustDeploy("b")
		old = append(old, testkit.Must(c.Fetch(t.Context(), "shop")).ID)
		record := testkit.Must(c.Reincarnate(t.Context(), old[len(old)-1], "b"))
		recovered = append(recovered, record.ID)
		for _, node := range []id.Node{"a", "c"} {
			check(t, f.Nodes[node].Catalog.Learn(record))
		}
		check(t, f.client.Delete(t.Context(), "shop", false))
	}
	record := testkit.Must(c.Fetch(t.Context(), "shop"))
	if !record.DeletedByForce(old[0]) || !record.DeletedByForce(old[4]) {
		t.Errorf("d would erase what it has taken since: %+v", record.Forced)
	}
	if record.DeletedByForce(recovered[0]) || record.DeletedByForce(recovered[4]) {
		t.Errorf("the recovered group has confirmed its deletion: %+v", record.Forced)
	}
}

// What an earlier deletion has left may be another tenant's, and has writes that nobody has given up.
func TestADeletionErasesWhatIsSetAsideOfItsOwnServiceOnly(t *testing.T) {
	f := start(t)
	c := f.Nodes["b"].Catalog
	f.mustDeploy("b")
	earlier := testkit.Must(c.Fetch(t.Context(), "shop")).ID
	check(t, f.client.Delete(t.Context(), "shop", false))
	f.mustDeploy("b")
	first := testkit.Must(c.Fetch(t.Context(), "shop")).ID
	recovered := testkit.Must(c.Reincarnate(t.Context(), first, "b"))
	for _, node := range f.Nodes {
		check(t, node.Catalog.Learn(recovered))
	}
	f.Host.Edit(func(s *admintest.State) { s.Aside = []id.Service{earlier, first, recovered.ID} })
	check(t, f.client.Delete(t.Context(), "shop", false))
	if left := f.Host.State().Aside; len(left) != 1 || left[0] != earlier {
		t.Errorf("%v are left, want %v", left, earlier)
	}
}
