package bench

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/days"
	"github.com/driftwell/driftwell/test/load"
)

// Continents lists the sites of the [Network], in the order in which daylight reaches them on the reference day.
var Continents = continentsOf(dayWorld)

// ContinentOf returns an index into [Continents], or -1.
func ContinentOf(site string) int {
	return slices.IndexFunc(Continents, func(sites []string) bool { return slices.Contains(sites, site) })
}

// Reference returns the reference network, with that many nodes at each site.
func Reference(nodes int) devcluster.Topology { return topologyOf(days.Reference(), nodes) }

// ReferenceDay returns each site's requests a second through a day of that length.
func ReferenceDay(day time.Duration) func(site string, at time.Duration) float64 {
	return func(site string, at time.Duration) float64 {
		continent := ContinentOf(site)
		daylight := max(0, math.Cos(2*math.Pi*(at.Seconds()/day.Seconds()-float64(continent)/3)))
		return (300 + 5100*daylight*daylight) / float64(len(Continents[continent]))
	}
}

// Floor is the part of a request's wait that the network alone explains. Reads
// at any level but linearizable are held to the floor of session reads.
func Floor(topology devcluster.Topology, level string, w check.Wait) time.Duration {
	rtt := func(a, b string) time.Duration {
		if a == b || a == "" || b == "" {
			return 0
		}
		return topology.RTT(a, b)
	}
	toPrimary := rtt(w.Site, w.Primary)
	if w.Kind == load.Write {
		nearest := time.Duration(math.MaxInt64)
		for _, site := range topology.Sites {
			if site.Name != w.Primary {
				nearest = min(nearest, rtt(w.Primary, site.Name))
			}
		}
		return toPrimary + nearest
	}
	if cmp.Or(level, "linearizable") == "linearizable" {
		return toPrimary
	}
	var farthest time.Duration
	if continent := ContinentOf(w.Site); continent >= 0 {
		for _, site := range Continents[continent] {
			farthest = max(farthest, rtt(w.Site, site))
		}
	}
	return min(toPrimary, rtt(w.Site, w.ServedBy), farthest)
}

// Excess is a request's wait less its [Floor], and never below zero.
func Excess(topology devcluster.Topology, level string, w check.Wait) time.Duration {
	if w.Wait == check.Forever {
		return check.Forever
	}
	return max(0, w.Wait-Floor(topology, level, w))
}
