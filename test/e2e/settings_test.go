package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

func TestASecondPortAndASharedDirectorySurviveAPowerLossAndARestore(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	seed := t.TempDir()
	c.Must(os.WriteFile(filepath.Join(seed, "settings"), nil, 0o600))
	s := c.Deploy(splitApp().With(recordsSidecar(rig.Spec{
		"state": "/own", "shares": []string{"/data"}, "init": true, "working_dir": "/data",
		"files": rig.Spec{"/etc/motto": rig.Spec{"text": "keep it"}}, "seed": rig.Spec{"/own": seed},
	})).With(rig.Spec{"forward": []rig.Spec{{"path": "/4096", "port": apps.RecordsPort}}}), "--primary", "london")
	s.Expect("200", "rome-1", "PUT /4096/4", "kept")
	c.Must(c.PowerOff(t.Context(), "london-1"))
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
	c.Must(c.Start(t.Context(), "london-1"))
	s.AwaitRedundant()

	file := filepath.Join(t.TempDir(), "split.backup")
	c.Run("backup", s.Name, file)
	c.Run("restore", file, "--name", "twin", "--public")
	for _, each := range []*rig.Service{s, {Cluster: c, Name: "twin"}} {
		if got := each.Expect("200", "paris-1", "GET /4096/4", "").Body; got != "kept" {
			t.Errorf("the sidecar of %s has %q", each.Name, got)
		}
	}
	state := exported(s)
	for _, name := range []string{"app/data/records", "sidecars/records/own/settings"} {
		if _, err := os.Stat(filepath.Join(state, name)); err != nil {
			t.Error(err)
		}
	}
}
