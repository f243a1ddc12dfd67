package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASuccessorEitherTakesOverOrIsDropped(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	old := deploy(t, c, declare("shop")).ID
	try := func(edit catalog.Edit) error { _, err := c.EditSuccessor(t.Context(), "shop", edit); return err }
	do := func(edit catalog.Edit) catalog.Service {
		return testkit.Must(c.EditSuccessor(t.Context(), "shop", edit))
	}
	nominate := catalog.Nominate(old, catalog.Successor{Founder: "a"})

	first, second := do(nominate).Next(), do(nominate).Next()
	wantConflict(t, "deciding for one that was displaced", try(catalog.Decide(first, catalog.Group{})))
	wantConflict(t, "taking over undecided", try(catalog.TakeOver(second, catalog.Stop{})))
	do(catalog.Decide(second, catalog.Group{}))
	wantConflict(t, "displacing one that is decided", try(nominate))
	if record := do(catalog.Drop(second, false)); !record.Awaits(second) || !record.Runs(old) {
		t.Fatalf("one that was decided is gone: %+v", record)
	}
	do(catalog.TakeOver(second, catalog.Stop{}))
	record := do(catalog.TakeOver(second, catalog.Stop{}))
	if !record.Runs(second) || !record.Ends(old) || record.Ends(first) || !record.HasDropped(first) {
		t.Errorf("after the restore: %+v", record)
	}

	third := do(catalog.Nominate(second, catalog.Successor{Founder: "a"})).Next()
	do(catalog.Decide(third, catalog.Group{}))
	recovered := testkit.Must(c.Reincarnate(t.Context(), second, "a")).ID
	wantConflict(t, "taking over after a recovery", try(catalog.TakeOver(third, catalog.Stop{})))
	fourth := do(catalog.Nominate(recovered, catalog.Successor{Founder: "a"})).Next()
	if record = testkit.Must(c.Delete(t.Context(), recovered)); !record.HasDropped(third) || !record.HasDropped(fourth) {
		t.Errorf("the tombstone has dropped only %v", record.Dropped)
	}
}

func TestWhatARestoreNeedsIsRecorded(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	last := catalog.Last{Version: 9, Release: 2, Safeguards: spec.Safeguards{Private: true}}
	sources := catalog.Sources{Incarnations: []id.Incarnation{7}}.Parting(7, 100)
	if testkit.Must(c.FetchOnceOpen(t.Context(), "shop")).HasLostSafeguards() {
		t.Error("a name that was never used has lost its safeguards")
	}
	service := deploy(t, c, declare("shop")).ID
	testkit.Check(t, c.RecordSources(t.Context(), service, sources))
	if record, _ := c.Service("shop"); record.AsSource().PartedAt[7] != 100 {
		t.Errorf("the sources are %+v", record.AsSource())
	}
	record := testkit.Must(c.DeleteDespite(t.Context(), service, &catalog.Retired{Last: last}))
	for range 40 {
		failed := testkit.Must(c.Create(t.Context(), "", declare("shop"), "sha256:0", "a"))
		record = testkit.Must(c.Withdraw(t.Context(), failed.ID))
	}
	if !record.Safeguards().Private || record.HasLostSafeguards() {
		t.Errorf("the tombstone has %+v", record.LastServed())
	}
}

func TestOnlyANameThatHasServedCanHaveLostItsSafeguards(t *testing.T) {
	served, unready := []catalog.Ending{{Incarnation: 1}}, []catalog.Ending{{Incarnation: 1, Unready: true}}
	for name, c := range map[string]struct {
		record catalog.Service
		want   bool
	}{
		"unused":                 {catalog.Service{State: catalog.Deleted}, false},
		"serving again":          {catalog.Service{State: catalog.Ready, Endings: served}, false},
		"never ready":            {catalog.Service{State: catalog.Deleted, Endings: unready}, false},
		"deleted by 0.3.0":       {catalog.Service{State: catalog.Deleted, Endings: served}, true},
		"deleted with no ending": {catalog.Service{State: catalog.Deleted, ID: id.Service{Incarnation: 1}}, true},
	} {
		if got := c.record.HasLostSafeguards(); got != c.want {
			t.Errorf("a name that is %s gives %v", name, got)
		}
	}
}
