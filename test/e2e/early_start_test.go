package e2e_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// slowStarter is a service with too few requests for a warm standby, whose app takes a second to reach its state.
type slowStarter struct {
	*rig.Service
	clients *rig.Load
	backup  string
}

func deploySlowStarter(t *testing.T, changes rig.Spec) slowStarter {
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	// This app reads its files only as it starts, so one that had seen an early state would lose writes.
	spec := rig.Hostile("cached").With(rig.Spec{"readers": "none", "placement": "manual"}).WithEnv(apps.EnvStartTime, "1s")
	s := c.Deploy(spec.With(changes), "--primary", "london")
	return slowStarter{s, s.Load(load.Config{Rate: 12, Mix: load.Mix{Writes: 0.8}}), nodeWithRole(s, status.RoleBackup)}
}

// awaitEarlyApp returns the processes of the app that waits at a node, once they differ from some earlier ones.
func (s slowStarter) awaitEarlyApp(node string, earlier []int) (pids []int) {
	s.Await("an app that waits at "+node, func(now status.Service) bool {
		pids = containerPids(s.Cluster, node)
		return now.Member(id.Node(node)).AppTimes.HeadStart >= time.Second && len(pids) > 0 && !slices.Equal(pids, earlier)
	})
	return pids
}

func (s slowStarter) expectEarlyStarts(want int) {
	s.Cluster.T.Helper()
	s.clients.Writes(5)
	got := 0
	for _, e := range s.Cluster.Events(s.Name) {
		if e.Kind == "started-early" {
			got++
		}
	}
	if got != want {
		s.Cluster.T.Errorf("%d primaries were started early, want %d", got, want)
	}
}

// check first waits for the usual evidence, since a higher rate would make the service a busy one.
func (s slowStarter) check() {
	s.Cluster.T.Helper()
	s.clients.Writes(30)
	for i := 0; i < 200 && min(s.clients.Run.Writes(), s.clients.Reads()) < 110; i++ {
		s.clients.Writes(5)
	}
	s.clients.Check(check.Options{})
}

func TestASlowAppIsStartedEarlyForAMoveANewSecretAndAFailover(t *testing.T) {
	t.Parallel()
	s := deploySlowStarter(t, rig.Spec{"early_start": true, "outbound": true})
	c := s.Cluster
	c.Run("move", s.Name, "--primary", strings.TrimSuffix(s.backup, "-1"))
	s.expectEarlyStarts(1)

	outdated := s.awaitEarlyApp("london-1", nil)
	withStdin(c, "a new password", "secrets", "set", s.Name, "PASSWORD")
	s.expectEarlyStarts(2)

	waiting := s.awaitEarlyApp("london-1", outdated)
	s.clients.Writes(5) // The state changes while it waits.
	c.Must(c.Kill(t.Context(), s.backup))
	s.Await("a failover", func(now status.Service) bool { return now.Primary.Node == "london-1" })
	s.clients.Writes(5)
	if running := containerPids(c, "london-1"); !slices.Equal(running, waiting) {
		t.Errorf("the app runs as %v, and not as the one that was waiting, %v", running, waiting)
	}
	c.Must(c.Start(t.Context(), s.backup))
	s.check()
}

func TestAnEarlyAppOrItsNodeMayBeKilledWhileItWaits(t *testing.T) {
	t.Parallel()
	s := deploySlowStarter(t, rig.Spec{"early_start": true})
	c := s.Cluster
	first := s.awaitEarlyApp(s.backup, nil)
	c.Must(c.Kill(t.Context(), s.backup))
	c.Must(c.Start(t.Context(), s.backup))
	s.AwaitRedundant()
	s.awaitEarlyApp(s.backup, first)

	faults.SignalApps(c, s.backup, syscall.SIGKILL)
	c.Must(c.Kill(t.Context(), "london-1"))
	s.Await("a failover", func(now status.Service) bool { return string(now.Primary.Node) == s.backup })
	s.clients.Writes(10)
	c.Must(c.Start(t.Context(), "london-1"))
	s.check()
}

func TestAnEarlyAppWaitsForLongerThanAnyStartMayTake(t *testing.T) {
	t.Parallel()
	limits := map[string]any{"start_timeout": "5s"}
	s := deploySlowStarter(t, rig.Spec{"early_start": true, "limits": limits, "sleep": "3s"})
	waiting := s.awaitEarlyApp(s.backup, nil)
	s.clients.Writes(80)
	s.Cluster.Run("move", s.Name, "--primary", strings.TrimSuffix(s.backup, "-1"))
	s.expectEarlyStarts(1)
	if running := containerPids(s.Cluster, s.backup); !slices.Equal(running, waiting) {
		t.Errorf("the app runs as %v, and not as the one that was waiting, %v", running, waiting)
	}
	s.awaitEarlyApp("london-1", nil)
	s.check()

	s.Cluster.Run("stop", s.Name)
	s.Await("the end of the app that was waiting", func(status.Service) bool {
		return len(containerPids(s.Cluster, "london-1")) == 0
	})
}

func TestNoAppIsStartedEarlyUnlessItsSpecAsks(t *testing.T) {
	t.Parallel()
	s := deploySlowStarter(t, nil)
	s.Cluster.Run("move", s.Name, "--primary", strings.TrimSuffix(s.backup, "-1"))
	s.expectEarlyStarts(0)
	s.check()
}
