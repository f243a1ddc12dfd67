package bench

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	stallsPercent = flag.Float64("stalls-percent", 45, "the share of the time for which BenchmarkStalls stalls a machine")
	stallsRoles   = flag.String("stalls-roles", "gateway,voter,primary", "whose machine each of its runs stalls")
)

// BenchmarkStalls has one machine's host stall it for a spell, at Europe's peak, while its neighbour is calm.
// The machine is only a gateway, or the near voter, or the primary. The spell's first seconds count too.
func BenchmarkStalls(b *testing.B) {
	for role := range strings.SplitSeq(*stallsRoles, ",") {
		b.Run(role, func(b *testing.B) { runStalls(b, role) })
	}
}

func runStalls(b *testing.B, role string) {
	const level, calmFor = "session", 5 * time.Second
	topology := starvedSites()
	topology.Sites[0].Cores = *cores
	c := rig.Up(b, topology)
	spec := Quaystall().With(rig.Spec{"consistency": level, "placement": "auto"})
	service := Deploy(c, spec, Seed(b, StateBytes()), starvedHome)
	service.AwaitRedundant()
	c.Run("copy", "add", service.Name, "--site", starvedFar)
	c.Run("placement", "resume", service.Name)
	victim := machineInRole(b, c, service.AwaitRedundant(), role)

	restore := CollectRarely()
	demand := demandCurve(func(site string, _ time.Duration) float64 {
		return map[string]float64{starvedHome: 2700, starvedNear: 2700, starvedFar: 300}[site]
	})
	clients := service.Load(Clients(load.Config{Mix: dayMix(), Demand: demand.scaled()}))
	Hold(b, usualWarmUp+calmFor)
	began, from := time.Now(), clients.Elapsed()
	c.Must(c.Noise(b.Context(), victim, *stallsPercent))
	Hold(b, Length(time.Minute))
	spell := span{from, clients.Elapsed()}
	c.Must(c.Noise(b.Context(), victim, 0))
	restore()
	clients.Check(check.Options{Timeout: checkTimeout})

	for _, e := range c.Events(service.Name) {
		if e.Time.After(began) && slices.Contains([]string{"demoted", "handover-started"}, e.Kind) {
			Progressf("%5.1f s %s %s: %s", e.Time.Sub(began).Seconds(), e.Node, e.Kind, e.Message)
		}
	}
	all, table := newRequests(check.Waits(clients.Record()), level), NewTable(b)
	for i, part := range []span{{from - calmFor, from}, spell, {(spell.from + spell.to) / 2, spell.to}} {
		name := []string{"before", "in the spell", "in its second half"}[i]
		for _, kind := range []load.Kind{load.Read, load.Write} {
			those := all.those(func(r request) bool { return r.Kind == kind && part.holds(r.Due) && !r.teleported })
			table.Notef(name+": "+kindNames[kind], "%s", percentiles(those.excesses()))
		}
	}
}

func machineInRole(b *testing.B, c *rig.Cluster, s status.Service, role string) string {
	for _, node := range c.Nodes() {
		isMember := slices.ContainsFunc(s.Members, func(m status.MemberStatus) bool { return string(m.Node) == node.Name })
		if map[string]bool{
			"gateway": node.Site == starvedHome && !isMember,
			"voter":   node.Site == starvedNear && isMember,
			"primary": node.Name == string(s.Primary.Node),
		}[role] {
			return node.Name
		}
	}
	b.Fatalf("no machine has the role %q", role)
	return ""
}
