package e2e_test

import (
	"os"
	"testing"
)

// This is the procedure in operating.md. Leaders write their services' records back, and nobody writes the tenants'.
func TestTenantsOutliveARebuiltCatalog(t *testing.T) {
	t.Parallel()
	for name, rebuilt := range map[string]bool{"control": false, "rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t)
			acme := c.Tenant("acme")
			s := acme.Deploy(opsSpec(nil), "--primary", "london")
			if rebuilt {
				opsWithCatalogDown(c, os.RemoveAll)
			}
			opsReplaceDisk(s, "rome-1")
			acme.At("london-1").Run("status", s.Name)
			if _, err := acme.At("rome-1").Try("status", s.Name); err != nil {
				t.Error(err)
			}
		})
	}
}
