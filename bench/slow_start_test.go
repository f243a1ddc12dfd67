package bench

import (
	"flag"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var earlyStart = flag.Bool("early-start", true, "the spec's early_start in BenchmarkSlowStart")

// BenchmarkSlowStart moves an app that takes 20 s to reach its state, and then cuts the power of its node.
func BenchmarkSlowStart(b *testing.B) {
	table, boot := NewTable(b), Length(20*time.Second)
	topology := rig.Sites(2*writeFloor, homeSite, nearSite, farSite)
	topology.RTTMillis[homeSite][nearSite] = millis(writeFloor)
	c := rig.Up(b, topology)
	service := c.Deploy(rig.Hostile("cached").With(rig.Spec{
		"readers": "none", "placement": "manual", "early_start": *earlyStart,
	}).WithEnv(apps.EnvStartTime, boot.String()), "--primary", homeSite)

	stopMillis := func(change func()) float64 {
		clients := service.Load(load.Config{Rate: 100, Mix: load.Mix{Writes: 0.8}, Gateways: gatewayAt(c, farSite)})
		Hold(b, boot+5*time.Second)
		from, before := clients.Elapsed(), service.Primary()
		change()
		service.Await("another primary", func(s status.Service) bool {
			return s.Primary.Node != "" && string(s.Primary.Node) != before
		})
		clients.Writes(100)
		around := span{from, clients.Elapsed()}
		clients.Check(check.Options{})
		return millis(around.longestStop(check.Waits(clients.Record())).length())
	}
	move := func() { c.Run("move", service.Name, "--primary", nearSite) }
	table.AtMost("writes stop for a move", "%.0f ms", stopMillis(move), 500)
	powerOff := func() { c.Must(c.PowerOff(b.Context(), nearNode)) }
	table.AtMost("writes stop for a failover", "%.0f ms", stopMillis(powerOff), 1500)
}
