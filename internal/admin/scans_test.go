package admin_test

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATenantsExportsTakeTurnsAndHoldUpNobodyElses(t *testing.T) {
	const calls, atOnce = 24, 4
	f := start(t)
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	mallory.mustDeploy("a")
	var begun atomic.Int32
	finish := make(chan struct{})
	f.Host.Edit(func(s *admintest.State) { s.Exporting = func() { begun.Add(1); <-finish } })
	var exports sync.WaitGroup
	for range calls {
		exports.Go(func() {
			if err := mallory.client.Export(t.Context(), "shop", func(io.Reader) error { return nil }); err != nil {
				t.Errorf("an export that waited has failed: %v", err)
			}
		})
	}
	defer exports.Wait()
	defer close(finish)
	testkit.Await(t, "the first have begun", func() bool { return begun.Load() >= atOnce })
	for range calls {
		_, err := f.client.Verify(t.Context(), "shop")
		check(t, err)
	}
	if n := int(begun.Load()); n > atOnce*len(f.Nodes) {
		t.Errorf("%d nodes run %d exports of one tenant", len(f.Nodes), n)
	}
}
