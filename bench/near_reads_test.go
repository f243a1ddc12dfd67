package bench

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var nearReadsMbit = flag.Float64("near-reads-mbit", 1000, "the rate of the links to the crowd in BenchmarkNearReads")
var nearReadsSpareMiB = flag.Int64("near-reads-spare-mib", 0,
	"if set, all that the crowd's disks can spare in BenchmarkNearReads, so that it gets a cache")

// BenchmarkNearReads brings a crowd at once to a continent with no copy, and measures how soon its session reads
// are answered there.
func BenchmarkNearReads(b *testing.B) {
	const level, arrival, crowd = "session", 5 * time.Second, 1
	topology := Reference(1)
	topology.LinkMbit = 10_000 // which shortens the copying at home
	c := Up(b, topology, StateBytes())
	for _, from := range Continents[0] {
		for _, to := range Continents[crowd] {
			c.Must(c.Slow(b.Context(), from, to, devcluster.Slowness{Mbit: *nearReadsMbit}))
		}
	}
	if *nearReadsSpareMiB > 0 {
		for _, site := range Continents[crowd] {
			c.Must(c.FillDisk(b.Context(), site, *nearReadsSpareMiB<<20+diskspace.QueueReserveBytes))
		}
	}
	spec := Quaystall().With(rig.Spec{"consistency": level, "placement": "auto", "archive": "none"})
	service := Deploy(c, spec, Seed(b, StateBytes()), Continents[0][0])
	service.AwaitRedundant()

	demand := demandCurve(func(site string, at time.Duration) float64 {
		if ContinentOf(site) == 0 || ContinentOf(site) == crowd && at >= arrival {
			return crowdOn(crowd, site)
		}
		return 0
	})
	restore, length := CollectRarely(), Length(100*time.Second)
	clients := service.Load(Clients(load.Config{Demand: demand.scaled(), Mix: dayMix()}))
	arrived := time.Now().Add(arrival - clients.Elapsed())
	Hold(b, arrival+length)
	restore()
	clients.Check(check.Options{Timeout: checkTimeout})

	reads := newRequests(check.Waits(clients.Record()), level).those(func(r request) bool {
		return r.Kind == load.Read && ContinentOf(r.Site) == crowd && span{arrival, arrival + length}.holds(r.Due)
	})
	isNear := func(r request) bool {
		return slices.Contains(Continents[crowd], r.ServedBy) && r.Wait < 100*time.Millisecond
	}
	var shares []string
	nearFrom := length
	for at := time.Duration(0); at < length; at += time.Second {
		second := reads.those(func(r request) bool { return span{at, at + time.Second}.holds(r.Due - arrival) })
		share := percent(len(second.those(isNear)), len(second))
		if shares = append(shares, fmt.Sprintf("%.0f", share)); share >= 90 {
			nearFrom = min(nearFrom, at)
		}
	}
	for _, e := range c.Events(service.Name) {
		kinds := []string{"copy-started", "partial-copy", "copied", "planned-cache", "cache-opened", "cache-dropped"}
		if e.Time.After(arrived) && slices.Contains(kinds, e.Kind) {
			Progressf("%5.1f s %s %s: %s", e.Time.Sub(arrived).Seconds(), e.Node, e.Kind, e.Message)
		}
	}
	Progressf("near reads in each second, %%: %s", strings.Join(shares, " "))
	table, later := NewTable(b), reads.those(func(r request) bool { return r.Due >= arrival+nearFrom })
	if *nearReadsSpareMiB > 0 { // The target is for a site with room.
		table.Notef("until 90% of the crowd's reads are near", "%.0f s", nearFrom.Seconds())
	} else {
		table.AtMost("until 90% of the crowd's reads are near", "%.0f s", nearFrom.Seconds(), 15)
	}
	table.Notef("near from then on", "%.2f%%", percent(len(later.those(isNear)), len(later)))
	for _, m := range service.AwaitRedundant().Members {
		if m.CacheBytes > 0 {
			table.Notef("the cache at "+string(m.Node), "%d MiB", m.CacheBytes>>20)
		}
	}
	table.Notef("the crowd's reads", "%s", percentiles(reads.times(func(r request) time.Duration { return r.Wait })))
}
