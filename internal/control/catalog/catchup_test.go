package catalog_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAMirrorThatHasCaughtUpHasAllThatCameBefore(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	a, _ := follow(t, cluster.Config(node("a")))
	b, _ := follow(t, cluster.Config(node("b")))
	await(t, "the catalog answers", a.Connected)
	check(t, a.CatchUp(t.Context())) // The watch has yet to bring anything.
	var deploying sync.WaitGroup
	for i := range 16 {
		deploying.Go(func() {
			name := fmt.Sprint("shop", i)
			testkit.Must(b.Create(t.Context(), "", declare(name), "sha256:0", "b"))
			err := a.CatchUp(t.Context())
			if _, known := a.Service(name); err != nil || !known {
				t.Errorf("it does not know %s: %v", name, err)
			}
		})
	}
	deploying.Wait()

	// The last change is one that no mirror follows.
	shop := deploy(t, b, declare("shop", "shop.example"))
	check(t, b.SettleHosts(t.Context(), testkit.Must(b.Delete(t.Context(), shop.ID))))
	check(t, a.CatchUp(t.Context()))
}
