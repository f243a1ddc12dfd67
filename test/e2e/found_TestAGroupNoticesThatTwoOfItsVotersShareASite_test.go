package e2e_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
)

// A machine is moved, or its --site is corrected, or its name is invited again at another site.
func TestAGroupNoticesThatTwoOfItsVotersShareASite(t *testing.T) {
	c := opsUp(t, "oslo")
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	primary, backup, _ := opsRoles(s)
	c.Must(c.Stop(t.Context(), backup))
	c.Must(c.StartWith(t.Context(), backup, devcluster.Extra{Flags: []string{"--site", "london"}}))
	var nodes []struct{ Name, Site string }
	c.Eventually("the node to be at london", func() error {
		if err := c.TryJSON(&nodes, "nodes"); err != nil || slices.Contains(nodes, struct{ Name, Site string }{backup, "london"}) {
			return err
		}
		return fmt.Errorf("the nodes are %v", nodes)
	})
	s.AwaitRedundant()
	var reported status.Service
	if !opsWithin(75*time.Second, func() bool {
		c.Must(c.TryJSON(&reported, "status", s.Name))
		return !reported.Redundant || !reported.Member("paris-1").Voter || !reported.Member("london-1").Voter
	}) {
		t.Errorf("%s and %s are both at london, are a quorum and hold both copies, oslo is free, and the status is %+v", primary, backup, reported)
	}
}
