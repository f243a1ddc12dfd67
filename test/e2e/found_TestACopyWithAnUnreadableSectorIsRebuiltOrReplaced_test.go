package e2e_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// A flipped bit in the same place is mended within seconds: see TestTheScrubFindsAFlippedBitThatNobodyReads.
func TestACopyWithAnUnreadableSectorIsRebuiltOrReplaced(t *testing.T) {
	dir, blob := coldBlob(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome", "oslo")) // one to spare
	s := c.Deploy(rig.Hostile("blobs").With(rig.Spec{"readers": "none", "sleep": "never"}), "--import", dir, "--primary", "london")
	s.Verify()
	backup := nodeWithRole(s, status.RoleBackup)
	machines, err := c.Status(t.Context())
	c.Must(err)
	paths, _ := filepath.Glob(filepath.Join(machines.Node(backup).Dir, "services/*/volume/blocks"))
	c.Must(c.Stop(t.Context(), backup))
	stateSpoilSector(t, c, paths[0], blob[len(blob)/2:][:64])
	since := time.Now()
	c.Must(c.Start(t.Context(), backup))

	// A copy that is down is replaced after a minute.
	redundant, samples := 0, 0
	for ; time.Since(since) < 100*time.Second; time.Sleep(time.Second) {
		for _, e := range c.Events(s.Name) {
			if e.Kind == "copied" && e.Time.After(since) {
				s.Verify()
				return
			}
		}
		var reported status.Service
		if samples++; c.TryJSON(&reported, "status", s.Name) == nil && reported.Redundant {
			redundant++
		}
	}
	t.Errorf("100 s later no new copy has been made, and status said %d times in %d that the service is redundant", redundant, samples)
	events := c.Events(s.Name)
	for _, e := range events[max(0, len(events)-6):] {
		t.Log(e.Time.Sub(since).Round(time.Millisecond), e.Node, e.Kind, e.Message)
	}
}
