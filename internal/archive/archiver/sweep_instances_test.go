package archiver

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

type records map[string]catalog.Service

func (r records) Service(name string) (catalog.Service, bool) { return r[name], true }

func (r records) FetchStored(_ context.Context, name string) (catalog.Service, error) {
	return r[name], nil
}

func (r records) add(name string, state catalog.State, ancestors ...id.Incarnation) {
	record := catalog.Service{ID: id.Service{Name: name, Incarnation: 2}, State: state, Ancestors: ancestors}
	if state == catalog.Ready {
		record.DeployedAs, record.Spec.Instances = 2, spec.Instances{Max: 1}
	}
	r[name] = record
}

func TestOnlyADeletionLetsAnInstancesArchiveExpire(t *testing.T) {
	stores := &archive.Stores{Key: archive.Key{1}, Cluster: backup.Directory(t.TempDir())}
	in, known := archive.Archive{Store: stores.Cluster, Key: stores.Key}, records{}
	known.add("shop", catalog.Ready)
	known.add("shop/new", catalog.Ready)
	known.add("shop/deleted", catalog.Deleted)
	known.add("gone", catalog.Deleted)
	known.add("again", catalog.Ready, 1)
	ended := []string{"again/former", "gone/ada", "shop/deleted"}
	for _, name := range slices.Concat(ended, []string{"shop/listed", "shop/new", "shop/lost", "unknown/ada"}) {
		timeline := in.Timeline(id.Service{Name: name, Incarnation: 2}, lineage.Restarts{})
		if err := timeline.PutRelease(t.Context(), archive.Release{Number: 1, ImageDigest: "sha256:1"}); err != nil {
			t.Fatal(err)
		}
	}
	list := func(context.Context, string) (map[string]bool, error) {
		return map[string]bool{"shop/listed": true}, nil
	}
	for _, want := range [][]string{nil, ended} { // The first sweep only notes the time.
		erased := testkit.Must(SweepInstances(t.Context(), stores, known, list, time.Now().Add(time.Hour)))
		slices.Sort(erased)
		if !slices.Equal(erased, want) {
			t.Errorf("erased %v, and not %v", erased, want)
		}
	}
}

func TestADeletedKeysArchiveExpiresBesideItsNextInstance(t *testing.T) {
	stores := &archive.Stores{Key: archive.Key{1}, Cluster: backup.Directory(t.TempDir())}
	in, known := archive.Archive{Store: stores.Cluster, Key: stores.Key}, records{}
	known.add("shop", catalog.Ready)
	isRestored := map[string]bool{"shop/reused": false, "shop/restored": true}
	for name, handedOn := range isRestored {
		known.add(name, catalog.Ready, 1)
		record := known[name]
		record.Endings = []catalog.Ending{{Incarnation: 1, HandedOn: handedOn}}
		known[name] = record
		for _, incarnation := range []id.Incarnation{1, 2} {
			timeline := in.Timeline(id.Service{Name: name, Incarnation: incarnation}, lineage.Restarts{})
			testkit.Check(t, timeline.PutRelease(t.Context(), archive.Release{Number: 1, ImageDigest: "sha256:1"}))
		}
	}
	list := func(context.Context, string) (map[string]bool, error) {
		return map[string]bool{"shop/reused": true, "shop/restored": true}, nil
	}
	for range 2 {
		testkit.Must(SweepInstances(t.Context(), stores, known, list, time.Now().Add(time.Hour)))
	}
	for name, want := range map[string]int{"shop/reused": 1, "shop/restored": 2} {
		if left := testkit.Must(in.Timelines(t.Context(), name)); len(left) != want || left[0].Service.Incarnation != 2 {
			t.Errorf("%s has the timelines %v", name, left)
		}
	}
}
