package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// regionRTT is the farthest, in seconds, that two sites can be apart and still
// stand in for each other. The planner knows of no continents but these regions.
const regionRTT = 0.05

// Network is the round trips between all pairs of sites. It never changes, so
// any number of planners may share one.
type Network struct {
	sites []id.Site
	index map[id.Site]int
	rtt   [][]float64 // seconds
}

// NewNetwork asks rtt about every pair of different sites.
func NewNetwork(sites []id.Site, rtt func(a, b id.Site) time.Duration) *Network {
	n := &Network{sites: sites, index: make(map[id.Site]int, len(sites)), rtt: make([][]float64, len(sites))}
	for i, a := range sites {
		n.index[a], n.rtt[i] = i, make([]float64, len(sites))
		for j, b := range sites[:i] {
			n.rtt[i][j] = rtt(a, b).Seconds()
			n.rtt[j][i] = n.rtt[i][j]
		}
	}
	return n
}

// RTT returns the round trip between two sites, or zero if either is unknown.
func (n *Network) RTT(a, b id.Site) time.Duration {
	i, knownA := n.index[a]
	j, knownB := n.index[b]
	if !knownA || !knownB {
		return 0
	}
	return seconds(n.rtt[i][j])
}

// Nearest returns which of some sites, at least one, is nearest to site.
func (n *Network) Nearest(site id.Site, among []id.Site) id.Site {
	return slices.MinFunc(among, func(a, b id.Site) int { return cmp.Compare(n.RTT(site, a), n.RTT(site, b)) })
}

// toNearest returns the round trip from a site to the nearest of some others.
func (n *Network) toNearest(site int, among []int) float64 {
	nearest, rtt := math.Inf(1), n.rtt[site]
	for _, other := range among {
		if rtt[other] < nearest {
			nearest = rtt[other]
		}
	}
	return nearest
}

// regional returns the requests a second from a site and those near it.
func (n *Network) regional(rates []Demand, site int) (total float64) {
	for other, d := range rates {
		if n.rtt[site][other] <= regionRTT {
			total += d.Total()
		}
	}
	return total
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
