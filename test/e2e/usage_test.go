package e2e_test

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestATenantsUseIsCountedAndKeptAndShownToNoOther(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(0, "london"))
	acme, other := c.Tenant("acme"), c.Tenant("other")
	s := acme.Deploy(rig.Hostile("cached").With(rig.Spec{"f": 0}))
	for range 3 {
		s.Expect("200", "london-1", "POST /echo", "")
	}
	s.Await("the app's use", func(reported status.Service) bool {
		app := reported.Member("london-1").App
		return app.CPUSeconds > 0 && app.MemoryBytes > 0
	})
	for _, name := range []string{"driftwell_app_cpu_seconds_total", "driftwell_app_memory_bytes"} {
		if c.Metrics("london-1").Sum(name) == 0 {
			t.Errorf("%s is not exported", name)
		}
	}
	usageFor := func(asker *rig.Cluster) (used admin.Usage, _ error) {
		err := asker.TryJSON(&used, "usage", "--from", "2000-01-01", "--to", "2999-01-01")
		return used, err
	}
	isCounted := func() error {
		used, err := usageFor(acme)
		for _, u := range used.Tenants {
			if u.Requests == 3 && min(u.CPUSeconds, u.MemoryByteSeconds, u.DiskByteSeconds) > 0 {
				return nil
			}
		}
		return fmt.Errorf("it is %+v: %w", used, err)
	}
	c.Eventually("the tenant's use", isCounted)
	if used, err := usageFor(other); err != nil || len(used.Tenants) > 0 {
		t.Errorf("another tenant is told %+v, %v", used, err)
	}
	expectFailure(c, []string{"usage", "--from", "January"}, "not a date")

	c.Must(c.Stop(t.Context(), "london-1"))
	c.Must(c.Start(t.Context(), "london-1"))
	c.Eventually("the same after a restart", isCounted)
}
