package catalog_test

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARestoredServiceHasSourcesAndTheNextOfItsNameHasNone(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("founder"))
	founder, _ := follow(t, config)
	await(t, "the catalog answers", founder.Connected)
	service, source := deploy(t, founder, declare("shop")).ID, id.Incarnation(7)
	check(t, founder.RecordSources(t.Context(), service, catalog.Sources{Incarnations: []id.Incarnation{source}}))
	if stored, err := founder.FetchStored(t.Context(), "shop"); err != nil || !slices.Contains(stored.Predecessors(), source) {
		t.Errorf("the catalog has %+v (%v)", stored, err)
	}

	testkit.Must(founder.Delete(t.Context(), service))
	deploy(t, founder, declare("shop"))
	if record, _ := founder.Service("shop"); slices.Contains(record.Predecessors(), source) {
		t.Error("a new service of that name has the source too")
	}
}
