package admin

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestARehearsalGoesToAnUpgradedNode(t *testing.T) {
	nodes := []catalog.Node{
		{Name: "a", Protocol: version.Newest},
		{Name: "b", Protocol: version.Newest - 1},
		{Name: "c", Protocol: version.Newest},
	}
	if got := catalog.Names(rankForRehearsal(nodes, "a")); !slices.Equal(got, []id.Node{"c", "a", "b"}) {
		t.Errorf("the order is %v", got)
	}
}

func TestARestoreWaitsForASlowStoreAndIsCalledOffByOneThatFails(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		for _, c := range []struct {
			takes     time.Duration
			problem   string
			isRefused bool
		}{{30 * time.Second, "", false}, {0, "the store is down", true}, {time.Hour, "", true}} {
			flush := func(ctx context.Context, _ id.Service, _ bool) (operator.Flushed, error) {
				notify.Sleep(ctx, c.takes)
				return operator.Flushed{Problem: c.problem}, ctx.Err()
			}
			if err := awaitFlush(t.Context(), id.Service{Name: "shop"}, flush); (err != nil) != c.isRefused {
				t.Errorf("%+v gives %v", c, err)
			}
		}
	})
}
