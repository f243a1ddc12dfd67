package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// BenchmarkCommit is what one cut costs each of three nodes, with -peak-writes writes a second and next to no reads.
// Each program in -builds has a cluster of its own, and they take turns.
func BenchmarkCommit(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	table, builds := NewTable(b), strings.Split(*hopBuilds, ",")
	var services []*rig.Service
	for _, build := range builds {
		service := deployBuildAtHome(b, build, Quaystall(), Seed(b, StateBytes()))
		awaitIndex(service.Cluster, homeNode)
		services = append(services, service)
	}
	table.Notef("for each write", "µs of CPU, and sleeps, at the primary | the near node | the far one")
	for range 3 {
		for i, service := range services {
			table.Notef(filepath.Base(builds[i]), "%s", costOfCommits(b, service))
		}
	}
	for _, service := range services {
		service.Verify()
	}
}

func costOfCommits(b *testing.B, service *rig.Service) string {
	c, mix := service.Cluster, load.DefaultMix
	mix.Writes = 0.98
	run := service.Load(Clients(load.Config{
		Gateways: gatewayAt(c, homeSite), Rate: *peakWrites / mix.Writes, Mix: mix, MaxInFlight: maxInFlightWriters,
	}))
	Hold(b, 2*time.Second)
	cuts, sleeps := -c.Metrics(homeNode).Sum("driftwell_cuts_total"), map[string]int{}
	var pids []int
	for _, node := range c.Nodes() {
		sleeps[node.Name], pids = -sleepsOf(node.Pid), append(pids, node.Pid)
	}
	Progressf("measuring the nodes with pids %v", pids)
	s, before := stretch{from: run.Elapsed()}, c.Sample()
	Hold(b, Length(6*time.Second))
	after := c.Sample()
	s.to = run.Elapsed()
	for _, node := range c.Nodes() {
		sleeps[node.Name] += sleepsOf(node.Pid)
	}
	cuts += c.Metrics(homeNode).Sum("driftwell_cuts_total")
	must(b, run.Finish())
	s.judge(b, run.Path)

	writes, row := s.writeRate()*(s.to-s.from).Seconds(), ""
	for _, node := range []string{homeNode, nearNode, farSite + "-1"} {
		cpu := after.Nodes[node].CPU - before.Nodes[node].CPU
		row += fmt.Sprintf("%.0f, %.1f | ", float64(cpu.Microseconds())/writes, float64(sleeps[node])/writes)
	}
	first, last := before.Nodes[homeNode], after.Nodes[homeNode]
	sent := trafficBetween(before, after, homeSite, nearSite).wireBytes
	commit := s.stage(func(t load.Timing) float32 { return t.CommitMillis })
	return row + fmt.Sprintf("app %.0f; %.2f cuts; 1/%.1f sent; cut and commit less the trip %.1f, p99 %.1f ms",
		float64((last.AppCPU-first.AppCPU).Microseconds())/writes, cuts/writes,
		float64(last.AppFileBytes-first.AppFileBytes)/sent, millis(commit.P50-writeFloor), millis(commit.P99-writeFloor))
}

// sleepsOf counts the times that a process's threads have given up a processor of their own accord.
func sleepsOf(pid int) (sleeps int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // the pattern is valid
	for _, path := range paths {
		text, _ := os.ReadFile(path) // a thread may have ended
		_, rest, _ := strings.Cut(string(text), "\nvoluntary_ctxt_switches:")
		var count int
		_, _ = fmt.Sscan(rest, &count)
		sleeps += count
	}
	return sleeps
}

// BenchmarkLargeWrite is how fast 1 GiB of new, random files commits, for each program in -builds.
func BenchmarkLargeWrite(b *testing.B) {
	const files, fileBytes = 4, 256 * MiB
	table := NewTable(b)
	for build := range strings.SplitSeq(*hopBuilds, ",") {
		b.Run(filepath.Base(build), func(b *testing.B) {
			service := deployBuildAtHome(b, build, rig.Hostile("blobs"), Seed(b, StateBytes()))
			c := service.Cluster
			before := c.Sample()
			for i := range files {
				service.Expect("200", homeNode, fmt.Sprintf("POST /blobs/%d?bytes=%d", i, fileBytes), "")
			}
			after := c.Sample()
			cpu := func(node string) float64 { return (after.Nodes[node].CPU - before.Nodes[node].CPU).Seconds() }
			table.Notef(filepath.Base(build),
				"%.0f MB/s; seconds of CPU: the primary's node %.1f, the near one %.1f, the app %.1f",
				files*fileBytes/1e6/after.At.Sub(before.At).Seconds(), cpu(homeNode), cpu(nearNode),
				(after.Nodes[homeNode].AppCPU - before.Nodes[homeNode].AppCPU).Seconds())
			service.Verify()
		})
	}
}
