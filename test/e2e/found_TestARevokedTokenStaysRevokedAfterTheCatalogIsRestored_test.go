package e2e_test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

// The nodes remember the revocation, and none of them tells the catalog.
func TestARevokedTokenStaysRevokedAfterTheCatalogIsRestored(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	acme := c.Tenant("acme")
	s := acme.Deploy(opsSpec(nil), "--primary", "london")
	opsWithCatalogDown(c, func(dir string) error { return exec.Command("cp", "-a", dir, dir+".saved").Run() })
	var tokens []struct{ ID string }
	c.Must(c.TryJSON(&tokens, "token", "list", "acme"))
	c.Run("token", "revoke", "acme", tokens[0].ID)
	opsWithCatalogDown(c, func(dir string) error {
		return errors.Join(os.RemoveAll(dir), os.Rename(dir+".saved", dir))
	})
	s.Cluster = c
	opsReplaceDisk(s, "rome-1")
	expectFailure(acme.At("london-1"), []string{"status", s.Name}, "revoked")
	if _, err := acme.At("rome-1").Try("delete", s.Name, "--yes"); err == nil {
		t.Error("a revoked token has deleted the service")
	}
}
