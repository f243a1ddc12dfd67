package bench

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var against = flag.String("against", "", "the absolute path of the program that BenchmarkAgainst compares this one with")

// BenchmarkAgainst compares two builds as BenchmarkCost would measure them. Each has a cluster
// of its own, and they take turns under load, so that a machine whose speed drifts favours neither.
func BenchmarkAgainst(b *testing.B) {
	if *against == "" {
		b.Skip("it needs -against")
	}
	peak, writes := dayMix(), dayMix()
	writes.Writes, writes.ReadAfterWrite = 0.99, 0
	phases := []struct {
		name   string
		mix    load.Mix
		share  float64
		rounds int
	}{{"warm-up", peak, 1, 1}, {"peak", peak, 1, 3}, {"writes alone", writes, peak.Writes, 1}, {"1.5 × peak", peak, 1.5, 3}}
	for _, level := range levels {
		b.Run(level, func(b *testing.B) {
			table, names := NewTable(b), [2]string{"other", "this"}
			var builds [2]hops
			var deploying sync.WaitGroup
			for i, binary := range []string{withOurNetwork(b, *against), ""} {
				deploying.Go(func() { builds[i] = deployForCost(b, level, binary) })
			}
			deploying.Wait()
			if b.Failed() {
				return
			}
			table.Notef("", "requests/s, unanswered; cores: primary's machine, node, app; gateway; writes' excess p50/p99; reads' p99; lateness")
			for _, phase := range phases {
				for range phase.rounds {
					for i, h := range builds {
						table.Notef(phase.name+", "+names[i], "%s", h.summary(h.measure(phase.mix, phase.share, level)))
					}
				}
			}
		})
	}
}

// withOurNetwork returns a program that is binary, except that this build runs the cluster's network and confines its nodes.
func withOurNetwork(b *testing.B, binary string) string {
	ours, err := rig.Binary()
	must(b, err)
	path := filepath.Join(b.TempDir(), "driftwell")
	must(b, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\n[ \"$1\" = dev ] && exec '%s' \"$@\"\nexec '%s' \"$@\"\n", ours, binary), 0o755))
	return path
}

func (h hops) summary(c cost) string {
	writes, reads := c.of(load.Write).excesses(), c.of(load.Read).those(request.possibleRead).excesses()
	return fmt.Sprintf("%.0f, %d; %.2f %.2f %.2f; %.2f; %.1f/%.0f; %.0f; %.1f", c.rate(load.Read)+c.rate(load.Write), c.unanswered(),
		c.cores(h.primary, machineCPU), c.cores(h.primary, nodeCPU), c.cores(h.primary, appCPU), c.cores(h.gateway, nodeCPU),
		quantileMillis(writes, 0.5), quantileMillis(writes, 0.99), quantileMillis(reads, 0.99), quantileMillis(c.lateness(), 0.99))
}
