package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// docs/deploying.md: a backup "needs nothing of its cluster", and "Old session tokens count as absent."
func TestOldTokensCountAsAbsentAfterARestoreIntoANewCluster(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	var token string
	t.Run("the same cluster", func(t *testing.T) {
		c := rig.Up(t, threeSites())
		s := c.Deploy(errandSpec(), "--primary", "london")
		token = s.Expect("200", "london-1", "POST /noise/1", "").Header.Get("Driftwell-Session")
		c.Run("backup", s.Name, path)
		c.Run("delete", s.Name, "--yes")
		c.Run("restore", path, "--primary", "london")
		s.Expect("200", "london-1", "GET /", "", "Driftwell-Session", token)
	})
	t.Run("a new cluster", func(t *testing.T) {
		c := rig.Up(t, threeSites())
		c.Run("restore", path, "--primary", "london")
		(&rig.Service{Cluster: c, Name: "errand"}).Expect("200", "london-1", "GET /", "", "Driftwell-Session", token)
	})
}
