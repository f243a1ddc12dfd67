package e2e_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// Package container tests the shares with small ones. This shows that a deployed service is put in its tenant's.
func TestATenantsAppRunsWithinThatTenantsShare(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	mallory := c.Tenant("mallory", "--memory", "128MiB")
	hog := mallory.Deploy(rig.Hostile(apps.Neighbour), "--primary", "london")
	hog.Send(streetNode, "POST /mischief/memory", "")
	c.Eventually("mallory to be told of its share", func() error {
		if told := mallory.Run("events", hog.Name); !bytes.Contains(told, []byte("that its tenant's containers share at this node")) {
			return fmt.Errorf("its events are %s", told)
		}
		return nil
	})
}
