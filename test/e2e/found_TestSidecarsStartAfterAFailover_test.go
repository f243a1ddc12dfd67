package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// The service deploys and serves. Only after a kill does its database need a recovery, which each restart of all begins again.
func TestSidecarsStartAfterAFailover(t *testing.T) {
	for name, recovery := range map[string]string{"control": "0s", "the database recovers for 2s": "2s"} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t)
			s := c.Deploy(opsSpec(rig.Spec{"sidecars": map[string]rig.Spec{
				"db":   {"image": opsImage, "command": []string{"/notes", "db"}, "state": "/data", "port": 7001, "env": map[string]string{"RECOVERY": recovery}},
				"pool": {"image": opsImage, "command": []string{"/notes", "pool"}, "port": 7002},
			}}), "--primary", "london")
			primary, backup, _ := opsRoles(s)
			opsNote(s, primary, "before")
			c.Must(c.Kill(t.Context(), primary))
			c.Must(c.Start(t.Context(), primary))
			if !opsWithin(70*time.Second, func() bool { return s.Send(backup, "GET /notes", "").Status == 200 }) {
				t.Errorf("the service is still down after 70 s:\n%s", c.Run("status", s.Name))
			}
		})
	}
}
