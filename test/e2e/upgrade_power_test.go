//go:build upgrade

package e2e_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// Members of both programs must lead, join and leave after such restarts, and none may take one for a fork.
func TestPowerCutsAndMovesDuringAnUpgradeSetNothingAside(t *testing.T) {
	c := upOn(t, previousProgram(), 4*time.Millisecond, "london", "paris", "rome", "oslo")
	services := []*rig.Service{
		c.Deploy(rig.Quaystall().With(rig.Spec{"consistency": "session"}), "--primary", "london"),
		c.Deploy(rig.Quaystall().With(rig.Spec{"name": "alone", "f": 0}), "--primary", "london"),
	}
	var runs []*rig.Load
	for _, s := range services {
		c.Run("copy", "add", s.Name, "--site", "oslo")
		runs = append(runs, s.Load(load.Config{Rate: 50}))
	}
	nodes := []string{"london-1", "paris-1", "rome-1", "oslo-1"}
	for i, step := range []struct {
		upgraded int
		goDown   func(context.Context, string) error
		moves    []string
	}{
		{1, c.PowerOff, []string{"paris", "london"}},
		{3, c.PowerOff, []string{"oslo", "rome"}},
		{3, c.Stop, []string{"paris"}},
		{4, c.PowerOff, []string{"oslo"}},
		{4, c.PowerOff, []string{"london"}},
	} {
		for _, clients := range runs {
			clients.Writes(30)
			clients.Notef("all go down, and %d return with the new program", step.upgraded)
		}
		for _, node := range nodes {
			c.Must(step.goDown(t.Context(), node))
		}
		c.install(newProgram())
		for i, node := range nodes {
			if i == step.upgraded {
				c.install(previousProgram())
			}
			c.Must(c.Start(t.Context(), node))
		}
		c.Run("nodes", "--wait")
		for i, s := range services {
			runs[i].Writes(30)
			for _, site := range step.moves {
				c.Run("move", s.Name, "--primary", site)
			}
			// The next power cut takes the events with it.
			if events := string(c.Run("events", s.Name)); strings.Contains(events, "aside") || strings.Contains(events, "two histories") {
				t.Errorf("the events are:\n%s", events)
			}
		}
		if i == 3 { // the first step with no old node
			c.finishUpgrade()
		}
	}
	for i, s := range services {
		runs[i].Writes(30)
		t.Log(runs[i].Check(check.Options{}).Summary)
		s.Verify()
	}
}
