package e2e_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// On a full disk of its own, this app would be told ENOSPC at each start, and would go on serving.
func TestAFullServiceSurvivesRestarts(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	spec := stateFiler().With(rig.Spec{"resources": map[string]any{"disk": "64MiB"}})
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "saved")
	spec = spec.WithEnv("FILL", "yes")
	c.Deploy(spec)
	for move := range 40 {
		time.Sleep(500 * time.Millisecond)
		var reported status.Service
		c.Must(c.TryJSON(&reported, "status", s.Name))
		answer := s.Send("paris-1", "GET /files/a", "")
		t.Logf("after %d moves the state has %d MiB, and a read gets %s", move, reported.StateBytes>>20, answer.Outcome())
		if answer.Status != 200 {
			t.Error("the service no longer answers")
			break
		}
		if _, err := c.Try("move", s.Name, "--primary", stateSiteOf(nodeWithRole(s, status.RoleBackup))); err != nil {
			t.Log(err)
		}
	}
	if t.Failed() {
		events := c.Events(s.Name)
		for _, e := range events[len(events)-6:] {
			t.Log(e.Node, e.Kind, e.Message)
		}
		roomy := c.WriteSpec(stateFiler().With(rig.Spec{"resources": map[string]any{"disk": "1GiB"}})) // and with no job
		for _, command := range [][]string{{"backup", s.Name, filepath.Join(t.TempDir(), "backup")}, {"deploy", roomy}, {"deploy", roomy, "--skip-rehearsal", "--force"}} {
			_, err := c.Try(command...)
			t.Log(command[0], ": ", err)
		}
	}
}
