package e2e_test

import (
	"crypto/rand"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// The image needs about 80 s to reach the backup, and moves all the time.
func TestAFirstDeployWaitsForAnImageThatIsOnItsWay(t *testing.T) {
	topology := threeSites()
	topology.LinkMbit = 4
	c := rig.Up(t, topology)
	ballast := make([]byte, 36<<20)
	_, _ = rand.Read(ballast) // never fails
	if _, err := c.Try(deployArgs(c, c.Extended(opsSpec(nil), map[string]string{"ballast": string(ballast)}), "--primary", "london")...); err != nil {
		t.Error(err)
	}
}
