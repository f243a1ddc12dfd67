package bench

import (
	"fmt"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// BenchmarkTogether is the CPU of BenchmarkPeak's mix for each program in -builds. Each has a cluster of its own, and
// all are loaded at the same time, so a busy machine slows them alike. That shows differences of a few percent.
func BenchmarkTogether(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	table, builds := NewTable(b), strings.Split(*hopBuilds, ",")
	var services []*rig.Service
	for _, build := range builds {
		service := deployBuildAtHome(b, build, Quaystall(), Seed(b, StateBytes()))
		awaitIndex(service.Cluster, homeNode)
		services = append(services, service)
	}
	peak := load.Config{Rate: *peakWrites + *peakReads, Mix: load.DefaultMix, MaxInFlight: maxInFlightWriters}
	peak.Mix.Writes = *peakWrites / peak.Rate
	var runs []*rig.Load
	for i, service := range services {
		peak.Gateways = gatewayAt(service.Cluster, homeSite)
		runs = append(runs, service.Load(Clients(peak)))
		Progressf("%s has pids %v", filepath.Base(builds[i]), pidsOf(service.Cluster))
	}
	Hold(b, usualWarmUp)
	Progressf("measuring")
	stretches, before, after := make([]stretch, len(runs)), make([]rig.Sample, len(runs)), make([]rig.Sample, len(runs))
	for i, run := range runs {
		stretches[i].from, before[i] = run.Elapsed(), services[i].Cluster.Sample()
	}
	Hold(b, Length(10*time.Second))
	for i, run := range runs {
		stretches[i].to, after[i] = run.Elapsed(), services[i].Cluster.Sample()
	}
	for _, run := range runs {
		must(b, run.Finish())
	}
	table.Notef("for each request", "µs at the primary | the near node | the far one | the app; median waits")
	for i, s := range stretches {
		s.judge(b, runs[i].Path)
		row := ""
		add := func(cpu time.Duration) { row += fmt.Sprintf("%.0f | ", 1e6*cpu.Seconds()/float64(len(s.attempts))) }
		for _, node := range []string{homeNode, nearNode, farSite + "-1"} {
			add(after[i].Nodes[node].CPU - before[i].Nodes[node].CPU)
		}
		add(after[i].Nodes[homeNode].AppCPU - before[i].Nodes[homeNode].AppCPU)
		table.Notef(filepath.Base(builds[i]), "%sread %.2f, write's excess %.1f ms; %.0f MB", row,
			millis(s.waits(load.Read, 0).P50), millis(s.waits(load.Write, writeFloor).P50),
			float64(after[i].Nodes[homeNode].MemoryBytes)/1e6)
		services[i].Verify()
	}
}

func pidsOf(c *rig.Cluster) (pids []int) {
	for _, node := range c.Nodes() {
		pids = append(pids, node.Pid)
	}
	return pids
}
