package e2e_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestEveryNewPrimaryOfABusyServiceStartsWarm(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]rig.Spec{
		"sqlite": rig.Quaystall().With(rig.Spec{"readers": "live"}), "mmap": rig.Hostile("mmap").With(rig.Spec{"readers": "none"}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := spec.With(rig.Spec{"placement": "manual"})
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
				if !standsBy(backup) || len(containerPids(c, backup)) == 0 {
					return errors.New("it has cached nothing, or has no container")
				}
				return nil
			})
			clients.Writes(100)
			// Without readers, the backup's only process is the one that waits to become the app.
			waiting, alone := containerPids(c, backup), spec["readers"] == "none"
			if !alone {
				faults.SignalApps(c, backup, syscall.SIGKILL) // the mount is still of use
			}
			c.Must(c.Kill(t.Context(), "london-1"))
			clients.Writes(300)
			if running := containerPids(c, backup); alone && !slices.Equal(running, waiting) {
				t.Errorf("the app runs as %v, and not in the container that was waiting, %v", running, waiting)
			}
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

// A container that is set up early would miss a program that the app installs in its state later.
func TestNoContainerWaitsIfItsCommandIsSoughtInTheState(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	spec := rig.Hostile("mmap").With(rig.Spec{"readers": "none", "command": []string{"hostile", "mmap"}}).WithEnv("PATH", "/data/bin:/")
	service := c.Deploy(spec, "--primary", "london")
	backup, clients := nodeWithRole(service, status.RoleBackup), service.Load(load.Config{Rate: 300})
	c.Eventually("the backup stands by", func() error {
		if c.Metrics(backup).Sum("driftwell_standby_bytes") == 0 {
			return errors.New("it has cached nothing")
		}
		return nil
	})
	clients.Writes(200)
	c.Eventually("its container is thrown away", func() error {
		if pids := containerPids(c, backup); len(pids) > 0 {
			return fmt.Errorf("it has the processes %v", pids)
		}
		return nil
	})
	clients.Check(check.Options{})
}

func containerPids(c *rig.Cluster, node string) []int {
	machines, err := c.Status(c.T.Context())
	c.Must(err)
	return machines.Node(node).ContainerPids
}
