package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestCleanStopsAndRebootsNeedNoOperatorThoughASiteStaysDown(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c"))
	service := c.Deploy(rig.Quaystall(), "--primary", "a")
	clients := service.Load(load.Config{Rate: 100})
	clients.Writes(20)
	// Only c-1 is left to hold the proof of b-1's stop.
	for _, node := range []string{"a-1", "b-1", "c-1"} {
		c.Must(c.Stop(t.Context(), node))
	}
	c.Must(c.Start(t.Context(), "a-1"))
	c.Must(c.Start(t.Context(), "b-1"))
	clients.Writes(100)

	// The machine of a node that has stopped runs `node prepare-reboot` as it goes off.
	c.Must(c.Stop(t.Context(), "b-1"))
	c.Must(c.PowerOff(t.Context(), "b-1"))
	c.Must(c.Start(t.Context(), "b-1"))
	clients.Writes(100)

	c.Must(c.Start(t.Context(), "c-1"))
	service.AwaitRedundant()
	clients.Check(check.Options{})
	service.Verify()
}

func TestCrashesNeedNoOperatorWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c"))
	service := c.Deploy(rig.Quaystall(), "--primary", "a")
	clients := service.Load(load.Config{Rate: 100})
	clients.Writes(20)
	c.Must(c.PowerOff(t.Context(), "c-1"))
	for _, killed := range [][]string{{"a-1"}, {"b-1"}, {"a-1", "b-1"}} {
		for _, node := range killed {
			c.Must(c.Kill(t.Context(), node))
		}
		for _, node := range killed {
			c.Must(c.Start(t.Context(), node))
		}
		clients.Writes(100)
	}

	// The machine runs on, and its memory shows that this disk is not the one that the node left.
	c.Must(c.SaveDisk(t.Context(), "b-1"))
	clients.Writes(100)
	c.Must(c.RestoreDisk(t.Context(), "b-1"))
	c.Must(c.Start(t.Context(), "b-1"))
	service.Await("the old disk to wait", func(s status.Service) bool {
		return s.Primary.Node == "" && strings.Contains(s.Problem, "recover")
	})
	c.Must(c.Start(t.Context(), "c-1"))
	clients.Writes(100)
	service.AwaitRedundant()
	clients.Check(check.Options{})
	service.Verify()
}

func TestOneCommandEndsTheWaitAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c"))
	services := []*rig.Service{c.Deploy(rig.Quaystall()), c.Deploy(rig.Quaystall().With(rig.Spec{"name": "other"}))}
	clients := services[0].Load(load.Config{Rate: 100})
	clients.Writes(20)
	for _, node := range []string{"a-1", "b-1", "c-1"} {
		c.Must(c.PowerOff(t.Context(), node))
	}
	c.Must(c.Start(t.Context(), "a-1"))
	c.Must(c.Start(t.Context(), "b-1"))
	services[0].Await("advice", func(s status.Service) bool {
		return strings.Contains(s.Problem, "`driftwell node vouch a-1 b-1 --off c-1`")
	})
	for mistake, want := range map[string]string{
		"a-1 --off b-1": "b-1 is running", "a-1 --off a-1": "cannot be both", "a-1 c-1": "c-1", "--off c-1": "needs NODE",
	} {
		_, err := c.Try(append([]string{"node", "vouch"}, strings.Fields(mistake)...)...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("vouch %s: got %v, want %q", mistake, err, want)
		}
	}

	c.Run("node", "vouch", "a-1", "b-1", "--off", "c-1")
	clients.Writes(100)
	services[1].Await("a primary", func(s status.Service) bool { return s.Primary.Node != "" })
	c.Must(c.Start(t.Context(), "c-1"))
	services[0].AwaitRedundant()
	clients.Check(check.Options{})
	services[0].Verify()
}
