package catalog_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A restored catalog has such keys, if a leader publishes before the merge has reached its record.
func TestAHostThatNoRecordHoldsIsFreeWhateverItsKeySays(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	a, _ := follow(t, cluster.Config(node("a")))
	shop := deploy(t, a, declare("shop", "held.example"))
	raw := rawClient(t, cluster)
	for _, host := range []string{"again.example", "passed.example"} {
		testkit.Must(raw.Put(ctx, "/driftwell/hosts/"+host, "shop"))
	}

	deploy(t, a, declare("other", "passed.example"))
	next := catalog.Publication{Release: 2, Spec: declare("shop", "held.example", "again.example")}
	check(t, a.PublishRelease(ctx, shop.ID, next))
	for _, host := range []string{"held.example", "again.example", "passed.example"} {
		_, err := a.Create(ctx, "", declare("third", host), "sha256:0", "a")
		wantConflict(t, "taking "+host, err)
	}
}

func TestARecordThatIsTooLargeForEtcdIsRefusedAndOneThatFitsIsStored(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	a, _ := follow(t, cluster.Config(node("a")))
	half := declare("half")
	half.Env = map[string]string{"TEXT": strings.Repeat("<", 140<<10)}
	deploy(t, a, half)
	large := declare("shop")
	large.Env = map[string]string{"TEXT": strings.Repeat("<", 230<<10)}
	check(t, catalog.CheckFits(large))
	shop := deploy(t, a, large)

	large.Env = map[string]string{"TEXT": strings.Repeat("<", 260<<10)}
	if catalog.CheckFits(large) == nil {
		t.Error("a spec that etcd cannot store was said to fit")
	}
	wantConflict(t, "publishing it", a.PublishRelease(t.Context(), shop.ID, catalog.Publication{Release: 2, Spec: large}))
}
