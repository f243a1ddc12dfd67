package e2e_test

import (
	"testing"
)

// Disks are replaced one at a time, with full redundancy in between.
func TestRollbackOutlivesTheDisksThatTheImageWasSentTo(t *testing.T) {
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	c.Deploy(c.Rebuilt(s.Spec, "second"))
	for _, site := range opsEurope {
		c.Must(c.Wipe(t.Context(), site))
		c.Must(c.Start(t.Context(), site))
		opsNote(s, site+"-1", site)
		s.Verify()
	}
	if _, err := c.Try("rollback", s.Name); err != nil {
		t.Error(err)
	}
}
