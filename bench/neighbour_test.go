package bench

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	neighbourRate = flag.Float64("neighbour-rate", requestsPerSecond, "Quaystall's requests a second in BenchmarkNeighbour")
	mischiefs     = flag.String("mischiefs", "cpu log forks memory tmp state cpu,log,tmp,state", "what the neighbour does in each phase of BenchmarkNeighbour")
)

// BenchmarkNeighbour is Quaystall's waits while a tenant with the default terms
// does its worst on the same nodes, against its waits alone, before and after.
func BenchmarkNeighbour(b *testing.B) {
	defer CollectRarely()()
	service := deployAtHome(b, Quaystall(), Seed(b, StateBytes()))
	c := service.Cluster
	awaitIndex(c, homeNode)
	mallory := c.Tenant("mallory")
	config := load.Config{Rate: *neighbourRate, Mix: load.DefaultMix, MaxInFlight: maxInFlightWriters, Gateways: gatewayAt(c, homeSite)}

	table := NewTable(b)
	for phase := range strings.FieldsSeq("alone " + *mischiefs + " alone") {
		var neighbour *rig.Service
		if phase != "alone" {
			neighbour = mallory.Deploy(rig.Hostile(apps.Neighbour), "--primary", homeSite)
			for mischief := range strings.SplitSeq(phase, ",") {
				neighbour.Send(homeNode, "POST /mischief/"+mischief, "")
			}
		}
		run := service.Load(Clients(config))
		Hold(b, 2*time.Second)
		s, before := stretch{from: run.Elapsed()}, c.Sample()
		Hold(b, Length(20*time.Second))
		s.to, s.nodeCPU = run.Elapsed(), c.Sample().Nodes[homeNode].CPU-before.Nodes[homeNode].CPU
		must(b, run.Finish())
		if neighbour != nil {
			mallory.Run("delete", neighbour.Name, "--yes")
		}
		s.judge(b, run.Path)
		table.Notef(phase+": writes wait", "%s", describe(s.waits(load.Write, 0)))
		table.Notef("  reads wait", "%s", describe(s.waits(load.Read, 0)))
		table.Notef("  the node's own CPU", "%.2f cores", s.nodeCPU.Seconds()/(s.to-s.from).Seconds())
	}
}
