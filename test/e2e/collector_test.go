package e2e_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// A start must not wait for the node's own mount at a moment when the collector cannot stop it.
func TestBoundsAContainerStartsWhileTheNodeCollectsGarbage(t *testing.T) {
	if !*fullSize {
		t.Skip("it needs -full-size")
	}
	c := rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(4*time.Millisecond, opsEurope...), Extra: devcluster.Extra{Env: []string{"GOGC=20"}},
	})
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"resources": rig.Spec{"disk": "64MiB"}}), "--primary", "london")
	file := filepath.Join(t.TempDir(), "backup")
	s.Expect("200", "london-1", "POST /spread", "")
	s.Expect("200", "london-1", "POST /report?mib=400", "") // Indexing this makes garbage as the app starts.
	c.Run("backup", s.Name, file)
	for range 6 {
		c.Run("delete", s.Name, "--yes")
		c.Run("restore", file)
	}
}
