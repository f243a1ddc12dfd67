package directory

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnUnfinishedRestoreOwesItsKeysToTheNext(t *testing.T) {
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	defer func() { testkit.Check(t, v.Close()) }()
	rows := table{view: testkit.Must(v.Head()), parent: catalog.Service{DeployedAs: 1}}
	defer rows.view.Close()
	restore := func(at time.Time, owed map[string]time.Time, keys ...string) {
		t.Helper()
		got := testkit.Must(Restore(rows.view, catalog.Service{State: catalog.Deleted}, at))
		slices.Sort(got.Keys)
		if !slices.Equal(got.Keys, keys) || !maps.EqualFunc(got.Owed, owed, time.Time.Equal) {
			t.Errorf("got %+v, want the keys %v, and %v owed", got, keys, owed)
		}
		testkit.Check(t, ledger.Rebase(rows.view, got.Files...))
		rows.parent.DeployedAs++
	}
	for key := range 4 {
		testkit.Check(t, rows.put(usualRecord(key)))
	}
	first, second, third := time.Unix(1, 0), time.Unix(2, 0), time.Unix(3, 0)
	restore(first, nil, "key-0", "key-1", "key-2", "key-3")

	back, deleted, withdrawn := usualRecord(0), usualRecord(1), usualRecord(2)
	deleted.State, withdrawn.State, withdrawn.Abandoned = catalog.Deleted, catalog.Deleted, true
	for _, record := range []catalog.Service{back, deleted, withdrawn} {
		testkit.Check(t, rows.put(record))
	}
	restore(second, map[string]time.Time{"key-2": first, "key-3": first}, "key-0")
	restore(third, map[string]time.Time{"key-0": second, "key-2": first, "key-3": first})
}

func TestARestoreInPlaceToBeforeADeletionOwesTheKeysOfThatTime(t *testing.T) {
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	defer func() { testkit.Check(t, v.Close()) }()
	rows := table{view: testkit.Must(v.Head()), parent: catalog.Service{DeployedAs: 1}}
	defer rows.view.Close()
	testkit.Check(t, rows.put(usualRecord(0)))
	for i, present := range []catalog.Service{{DeployedAs: 1}, {DeployedAs: 2}} {
		present.State = catalog.Ready
		testkit.Must(Restore(rows.view, present, time.Unix(1, 0)))
		if owed := testkit.Must(readOwed(rows.view)); len(owed) != i {
			t.Errorf("in the service that was deployed as %d, it owes %v", present.DeployedAs, owed)
		}
	}
}

func TestARestoredServiceKnowsThatItsReleaseHadHalted(t *testing.T) {
	if testkit.KnownBug(t, "the release is offered to every instance again") {
		return
	}
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	defer func() { testkit.Check(t, v.Close()) }()
	rows := table{view: testkit.Must(v.Head()), parent: catalog.Service{DeployedAs: 1}}
	defer rows.view.Close()
	testkit.Check(t, rows.put(usualRecord(0)))
	testkit.Check(t, rows.editHeader(func(h *header) { h.Sweep = sweep{Origin: "bad", Halted: true} }))
	listed := testkit.Must(Restore(rows.view, catalog.Service{State: catalog.Deleted}, time.Unix(1, 0)))
	testkit.Check(t, ledger.Rebase(rows.view, listed.Files...))
	rows.parent.DeployedAs++
	history := release.Found(release.Request{ID: "restore", Code: new(release.Code)}, time.Unix(2, 0))
	if !newGoal(history, testkit.Must(rows.header()).Sweep).Halted {
		t.Error("the release is offered to every instance again")
	}
}
