package bench

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	journalMode = flag.String("journal", "wal", "SQLite's journal_mode in BenchmarkCapacity and BenchmarkPeak")
	peakReads   = flag.Float64("peak-reads", requestsPerSecond-bookingsPerSecond, "reads a second in BenchmarkPeak: fewer suit a machine too small for all nodes and clients")
	peakWrites  = flag.Float64("peak-writes", bookingsPerSecond, "writes a second in BenchmarkPeak: with -cold, even the bare app may manage fewer")
	cold        = flag.Bool("cold", false, "empty the whole machine's page cache before those benchmarks, and leave out no warm-up")
	fresh       = flag.Bool("fresh", false, "start those benchmarks the moment that the service is deployed, and leave out no warm-up")
	withBare    = flag.Bool("bare", true, "run the bare app too in BenchmarkCapacity, BenchmarkPeak and BenchmarkStreams, and compare")
)

const (
	// A flood offers more writes than any machine takes, of which so many are let in at a time.
	floodRate, floodInFlight = 12_000, 384
	usualWarmUp              = 5 * time.Second
	// writeFloor is the round trip to the nearest other site.
	writeFloor = 10 * time.Millisecond
)

// BenchmarkCapacity is the highest write rate, against the bare app's with real fsync.
func BenchmarkCapacity(b *testing.B) {
	table, flood := NewTable(b), load.Config{Rate: floodRate, Mix: load.Mix{Writes: 0.99}, MaxInFlight: floodInFlight}
	var bare stretch
	if *withBare {
		bare = runBare(b, flood, "full")
		table.Notef("bare, with fsync: writes", "%.0f/s", bare.writeRate())
		table.Notef("bare, with fsync: CPU for each", "%s", bare.each(bare.appCPU))
		table.Notef("bare, with its syncs off: writes", "%.0f/s", runBare(b, flood, "off").writeRate())
	}
	replicated := runReplicated(b, flood)
	table.Notef("replicated: writes", "%.0f/s", replicated.writeRate())
	replicated.reportCost(table)
	if *withBare {
		table.AtLeast("replicated / bare", "%.2fx", replicated.writeRate()/bare.writeRate(), 2)
	}
}

// BenchmarkPeak is the main job's peak with no moves or faults, and with all
// clients at the primary's site, against the bare app with its syncs off.
func BenchmarkPeak(b *testing.B) {
	table, peak := NewTable(b), load.Config{Rate: *peakWrites + *peakReads, Mix: load.DefaultMix, MaxInFlight: maxInFlightWriters}
	peak.Mix.Writes = *peakWrites / peak.Rate
	var bare stretch
	if *withBare {
		bare = runBare(b, peak, "off")
		table.Notef("bare: writes wait", "%s", describe(bare.waits(load.Write, 0)))
		table.Notef("bare: reads wait", "%s", describe(bare.waits(load.Read, 0)))
		table.Notef("bare: CPU for each request", "%s", bare.each(bare.appCPU))
	}
	replicated := runReplicated(b, peak)
	excess := replicated.waits(load.Write, writeFloor)
	table.Notef("writes", "%.0f/s", replicated.writeRate())
	table.Notef("their excess wait", "%s", describe(excess))
	table.Notef("  its p99, by tenths of the run", "%.0f ms", replicated.timeline(10))
	table.Notef("  at the gate", "%s", describe(replicated.stage(func(t load.Timing) float32 { return t.QueueMillis })))
	table.Notef("  in the app", "%s", describe(replicated.stage(func(t load.Timing) float32 { return t.AppMillis })))
	table.Notef("  cut and commit, with the round trip", "%s", describe(replicated.stage(func(t load.Timing) float32 { return t.CommitMillis })))
	table.Notef("reads wait", "%s", describe(replicated.waits(load.Read, 0)))
	table.AtMost("the generator's p99 lateness", "%.1f ms", millis(replicated.lateness), 2)
	replicated.reportCost(table)
	if *withBare {
		table.AtMost("p99 excess of writes", "%.1f ms", millis(excess.P99), millis(bare.waits(load.Write, 0).P99)+10)
	}
	table.AtMost("CPU of Driftwell / of the app", "%.2fx", (replicated.nodeCPU+replicated.flusherCPU).Seconds()/replicated.appCPU.Seconds(), 1)
}

// stretch is a part of a checked run, after its warm-up.
type stretch struct {
	from, to                               time.Duration
	attempts                               []load.Attempt // those that succeeded in it
	all                                    []check.Wait
	lateness                               time.Duration
	appCPU, nodeCPU, flusherCPU, backupCPU time.Duration
	cuts, memoryBytes, cachedBytes         float64
	writtenBytes, shippedBytes             float64
}

func runBare(b *testing.B, config load.Config, synchronous string) (s stretch) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // the generator's pauses would count as waits
	app := startBareApp(b, Seed(b, StateBytes()), "--synchronous", synchronous, "--journal", *journalMode)
	config.Bare, config.Path = true, filepath.Join(b.TempDir(), "bare.record")
	config.Gateways = []load.Gateway{{Site: homeSite, URL: "http://" + app.at}}
	warmUp := chill(b)
	run, err := load.Start(b.Context(), Clients(config))
	must(b, err)
	Hold(b, warmUp)
	s.from, s.appCPU = run.Elapsed(), -rig.CPUOf(app.process.Process.Pid)
	Hold(b, Length(30*time.Second))
	s.to, s.appCPU = run.Elapsed(), s.appCPU+rig.CPUOf(app.process.Process.Pid)
	must(b, run.Finish())
	s.judge(b, config.Path)
	app.kill()
	must(b, os.RemoveAll(app.dir)) // or the kernel would write it out during the next run
	return s
}

func runReplicated(b *testing.B, config load.Config) (s stretch) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	spec := Quaystall().With(rig.Spec{"env": map[string]string{"QUAYSTALL_JOURNAL": *journalMode}})
	service := deployAtHome(b, spec, Seed(b, StateBytes()))
	c := service.Cluster
	if !*fresh {
		awaitIndex(c, homeNode)
	}
	config.Gateways = gatewayAt(c, homeSite)
	warmUp := chill(b)
	run := service.Load(Clients(config))
	Hold(b, warmUp)

	cuts, before := c.Metrics(homeNode).Sum("driftwell_cuts_total"), c.Sample()
	s.from = run.Elapsed()
	Progressf("measuring; the primary's node has pid %d", c.Nodes()[0].Pid)
	if length := Length(30 * time.Second); *primaryProfile != "" {
		encodingShare(c, length)
	} else {
		Hold(b, length)
	}
	s.to = run.Elapsed()
	after := c.Sample()
	first, last := before.Nodes[homeNode], after.Nodes[homeNode]
	s.appCPU, s.nodeCPU, s.flusherCPU = last.AppCPU-first.AppCPU, last.CPU-first.CPU, last.FlusherCPU-first.FlusherCPU
	s.backupCPU = after.Nodes[nearNode].CPU - before.Nodes[nearNode].CPU
	s.cuts, s.memoryBytes = c.Metrics(homeNode).Sum("driftwell_cuts_total")-cuts, float64(last.MemoryBytes)
	s.cachedBytes = float64(c.CachedBytes(homeNode))
	s.writtenBytes = float64(last.AppFileBytes - first.AppFileBytes)
	s.shippedBytes = trafficBetween(before, after, homeSite, nearSite).wireBytes

	must(b, run.Finish())
	s.judge(b, run.Path)
	service.Verify()
	return s
}

// chill does what -cold asks for, and returns the warm-up to leave out.
func chill(b *testing.B) time.Duration {
	if *fresh && !*cold {
		return 0
	} else if !*cold {
		return usualWarmUp
	}
	syscall.Sync()
	must(b, os.WriteFile("/proc/sys/vm/drop_caches", []byte("1"), 0))
	return 0
}

// judge checks every answer in a record, and keeps those of the stretch.
func (s *stretch) judge(b *testing.B, path string) {
	report, err := check.File(b.Context(), path, check.Options{Timeout: checkTimeout, MinReads: 1})
	must(b, err)
	must(b, report.Err())
	record, err := load.ReadFile(path)
	must(b, err)
	s.all, s.lateness = check.Waits(record), report.Lateness.P99
	for _, a := range record.Attempts {
		if a.Succeeded() && !a.Traits.Has(load.Replayed) && s.from <= a.Done && a.Done < s.to {
			s.attempts = append(s.attempts, a)
		}
	}
}

func (s stretch) writeRate() float64 {
	return float64(s.stage(func(load.Timing) float32 { return 0 }).Count) / (s.to - s.from).Seconds()
}

// waits describes by how much the requests that were due in the stretch waited longer than floor.
func (s stretch) waits(kind load.Kind, floor time.Duration) check.Spread {
	var waits []time.Duration
	for _, w := range s.all {
		if w.Kind != kind || w.Due < s.from || w.Due >= s.to {
			continue
		}
		if w.Wait != check.Forever {
			w.Wait = max(0, w.Wait-floor)
		}
		waits = append(waits, w.Wait)
	}
	return check.NewSpread(waits)
}

// timeline returns the writes' p99 excess, in milliseconds, in each of so many parts of the stretch.
func (s stretch) timeline(parts int) (p99 []float64) {
	step := (s.to - s.from) / time.Duration(parts)
	for i := range time.Duration(parts) {
		part := stretch{from: s.from + i*step, to: s.from + (i+1)*step, all: s.all}
		if wait := part.waits(load.Write, writeFloor).P99; wait == check.Forever {
			p99 = append(p99, math.Inf(1))
		} else {
			p99 = append(p99, millis(wait))
		}
	}
	return p99
}

// stage describes one part of the writes' Server-Timing.
func (s stretch) stage(millis func(load.Timing) float32) check.Spread {
	var times []time.Duration
	for _, a := range s.attempts {
		if a.Kind == load.Write {
			times = append(times, time.Duration(millis(a.Timing)*float32(time.Millisecond)))
		}
	}
	return check.NewSpread(times)
}

func (s stretch) each(cpu time.Duration) string {
	return fmt.Sprintf("%.0f µs (%.2f cores)", 1e6*cpu.Seconds()/float64(len(s.attempts)), cpu.Seconds()/(s.to-s.from).Seconds())
}

func (s stretch) reportCost(table *Table) {
	table.Notef("cuts", "%.0f/s", s.cuts/(s.to-s.from).Seconds())
	table.Notef("bytes to the nearest backup", "%.2f MB/s, 1/%.1f of what the app wrote",
		s.shippedBytes/1e6/(s.to-s.from).Seconds(), s.writtenBytes/s.shippedBytes)
	table.Notef("CPU for each request: the app's containers", "%s", s.each(s.appCPU))
	table.Notef("  the primary's node", "%s", s.each(s.nodeCPU))
	table.Notef("  its flusher", "%s", s.each(s.flusherCPU))
	table.Notef("  the nearest backup's node", "%s", s.each(s.backupCPU))
	table.Notef("memory of the primary's node", "%.0f MB, and %.0f MB of its disk in the page cache, for %.0f MB of state",
		s.memoryBytes/1e6, s.cachedBytes/1e6, float64(StateBytes())/1e6)
}

func describe(s check.Spread) string {
	text := fmt.Sprintf("p50 %.1f, p90 %.1f, p99 %.1f, max %.1f ms", millis(s.P50), millis(s.P90), millis(s.P99), millis(s.Max))
	return strings.ReplaceAll(text, fmt.Sprintf("%.1f", millis(check.Forever)), "∞")
}
