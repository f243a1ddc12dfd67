package reconcile

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
)

func TestNoClientBlocksAFlight(t *testing.T) {
	limping := func(strain float64) limp.Health {
		return limp.Health{Strain: strain, Peak: strain, Why: "it is stalled"}
	}
	for name, c := range map[string]struct {
		health limp.Health
		to     id.Site
		want   drain.Policy
	}{
		"a move for demand":                 {limp.Health{}, "b", drain.SpareAll},
		"one from an ailing node":           {limping(0.3), "b", drain.SpareAll},
		"one from a crippled node":          {limping(0.6), "b", drain.AwaitOrGiveWay},
		"one to the pin":                    {limp.Health{}, "pinned", drain.AwaitOrGiveWay},
		"a sound node's to its neighbour":   {limp.Health{}, "a", drain.SpareAll},
		"an ailing node's to its neighbour": {limping(0.3), "a", drain.AwaitOrGiveWay},
	} {
		plan, from := mover.Plan{Primary: "to", Reason: "it pays"}, mover.Node{Site: "a", Health: c.health}
		if got := policyFor(plan, "pinned", from, mover.Node{Name: "to", Site: c.to}); got != c.want {
			t.Errorf("%s has policy %v, want %v", name, got, c.want)
		}
	}
}
