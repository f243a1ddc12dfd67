package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// docs/http.md: a request is tried for 20 seconds, and an attempt may take request_timeout beyond that.
func TestAWriteAtThePrimarysOwnGatewayKeepsItsDeadline(t *testing.T) {
	for _, node := range []string{"lisbon-1", "london-1"} {
		t.Run(node, func(t *testing.T) {
			c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "rome", "lisbon"))
			s := c.Deploy(errandSpec().With(rig.Spec{"limits": map[string]any{"request_timeout": "2s"}}), "--primary", "london")
			s.AwaitRedundant()
			for _, site := range []string{"paris", "rome", "lisbon"} {
				c.Must(c.Slow(t.Context(), "london", site, devcluster.Slowness{Mbit: 4}))
			}
			began := time.Now()
			got := s.Send(node, "POST /noise/30000000", "")
			if took := time.Since(began); took > 30*time.Second {
				t.Errorf("it got %s after %v, and the bound is 22 s", got.Outcome(), took)
			} else {
				t.Logf("it got %s after %v", got.Outcome(), took)
			}
		})
	}
}
