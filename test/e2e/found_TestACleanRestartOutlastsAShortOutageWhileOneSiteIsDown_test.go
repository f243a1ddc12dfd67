package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// One of three sites is down. Another node is restarted cleanly, and cannot reach the third for its first seconds.
func TestACleanRestartOutlastsAShortOutageWhileOneSiteIsDown(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]time.Duration{"with an outage": 4 * time.Second, "control": 0} {
		t.Run(name, func(t *testing.T) {
			c, ctx := rig.Up(t, rig.Sites(10*time.Millisecond, "a", "b", "c")), t.Context()
			s := c.Deploy(rig.Quaystall().With(rig.Spec{"placement": "manual"}), "--primary", "a")
			s.AwaitRedundant()
			c.Must(c.PowerOff(ctx, "c-1"))
			book(s, "a-1", 1, "saved")
			c.Must(c.Stop(ctx, "b-1"))
			if outage > 0 {
				c.Must(c.Cut(ctx, "a-1", "b-1", false))
			}
			c.Must(c.Start(ctx, "b-1"))
			time.Sleep(outage)
			c.Must(c.Heal(ctx))
			if reported, ok := consensusSoon(s, "a-1", 30*time.Second, func(reported status.Service) bool { return reported.Primary.Node != "" }); !ok {
				t.Errorf("one member has failed, and there is no primary: %s", reported.Problem)
			}
		})
	}
}
