package e2e_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestEveryNewPrimaryOfABusyServiceStartsWarm(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]rig.Spec{"sqlite": rig.Quaystall(), "mmap": rig.Hostile("mmap")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := spec.With(rig.Spec{"readers": "live", "placement": "manual"})
			c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
			service := c.Deploy(spec, "--primary", "london")
			backup, witness := nodeWithRole(service, status.RoleBackup), nodeWithRole(service, status.RoleWitness)
			standsBy := func(node string) bool { return c.Metrics(node).Sum("driftwell_standby_bytes") > 0 }
			expectWarmStarts := func(node string, want int) {
				t.Helper()
				got := 0
				for _, e := range c.Events(service.Name) {
					if e.Kind == "standby-promoted" && string(e.Node) == node {
						got++
					}
				}
				if got != want {
					t.Errorf("%s has started %d primaries on a warm mount, want %d", node, got, want)
				}
			}
			if standsBy(backup) {
				t.Error("a service that nobody uses has a standby")
			}

			clients := service.Load(load.Config{Rate: 300})
			c.Eventually("the backup stands by", func() error {
				if !standsBy(backup) {
					return errors.New("it has cached nothing")
				}
				return nil
			})
			clients.Writes(100)
			c.Must(c.Kill(t.Context(), "london-1"))
			clients.Writes(300)
			c.Must(c.Start(t.Context(), "london-1"))
			service.AwaitRedundant()
			expectWarmStarts(backup, 1)

			c.Run("move", service.Name, "--primary", strings.TrimSuffix(witness, "-1")) // which has no copy yet
			clients.Writes(300)
			expectWarmStarts(witness, 1)

			c.Deploy(spec.WithEnv("EDITION", "second"))
			clients.Writes(100)
			expectWarmStarts(witness, 2)

			clients.Check(check.Options{})
			service.Verify()
		})
	}
}
