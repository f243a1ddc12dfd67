package placement

import (
	"math"
	"slices"
)

// failoverWeight is how much the wait after losing the primary counts, beside the
// wait now. It is what keeps a second copy in a busy region.
const failoverWeight = 0.05

// model prices placements under one demand. Its unit is seconds of waiting a
// second, summed over all clients, and it counts network time only. Sites are
// indexes into the network.
type model struct {
	network *Network
	rates   []Demand
	total   Demand
	// primary is what the requests that need the primary cost, by its site.
	primary []float64
	// pin is the only site allowed the primary, or -1.
	pin int
}

// newModel takes, for each site, the round trip in which a primary there commits.
func newModel(network *Network, rates []Demand, commit []float64, pin int) *model {
	m := &model{network: network, rates: rates, total: sum(rates), primary: make([]float64, len(rates)), pin: pin}
	for site := range m.primary {
		m.primary[site] = m.total.Writes * commit[site]
	}
	for client, d := range rates {
		if trips := d.Writes + d.PrimaryReads; trips > 0 {
			for site, rtt := range network.rtt[client] {
				m.primary[site] += trips * rtt
			}
		}
	}
	return m
}

// reads is what the requests that any copy may answer cost.
func (m *model) reads(copies []int) (total float64) {
	for client, d := range m.rates {
		if d.CopyReads > 0 {
			nearest := math.Inf(1)
			for _, site := range copies {
				if rtt := m.network.rtt[client][site]; rtt < nearest {
					nearest = rtt
				}
			}
			total += d.CopyReads * nearest
		}
	}
	return total
}

// distance is the mean round trip from all requests to a site. There must be some.
func (m *model) distance(site int) (total float64) {
	for client, d := range m.rates {
		total += d.Total() * m.network.rtt[site][client]
	}
	return total / m.total.Total()
}

// heart returns the site at the least distance.
func (m *model) heart() (site int, distance float64) {
	distance = math.Inf(1)
	for other := range m.rates {
		if d := m.distance(other); d < distance {
			site, distance = other, d
		}
	}
	return site, distance
}

// best returns which of the copies should be the primary, leaving out one site.
// It is that site if there is no other.
func (m *model) best(copies []int, except int) int {
	if m.pin != except && slices.Contains(copies, m.pin) {
		return m.pin
	}
	best := except
	for _, site := range copies {
		if site != except && (best == except || m.primary[site] < m.primary[best]) {
			best = site
		}
	}
	return best
}

// cost is what the planner minimises over sets of copies.
type cost struct{ primary, failover, reads float64 }

func (c cost) total() float64 { return c.primary + c.failover + c.reads }

func (m *model) cost(copies []int) cost {
	primary := m.best(copies, -1)
	return cost{m.primary[primary], failoverWeight * m.primary[m.best(copies, primary)], m.reads(copies)}
}

// mean is the wait of an average request, in seconds.
func (m *model) mean(primary int, copies []int) float64 {
	if m.total.Total() == 0 {
		return 0
	}
	return (m.primary[primary] + m.reads(copies)) / m.total.Total()
}

// commitTrips returns each site's round trip to the f-th nearest other that may vote.
func commitTrips(network *Network, mayVote []bool, f int) []float64 {
	trips := make([]float64, len(mayVote))
	nearest := make([]float64, 0, f+1)
	for site := range trips {
		nearest = nearest[:0]
		for other, rtt := range network.rtt[site] {
			if other != site && mayVote[other] && f > 0 && (len(nearest) < f || rtt < nearest[f-1]) {
				at, _ := slices.BinarySearch(nearest, rtt)
				nearest = slices.Insert(nearest, at, rtt)[:min(f, len(nearest)+1)]
			}
		}
		if len(nearest) > 0 {
			trips[site] = nearest[len(nearest)-1]
		}
	}
	return trips
}

func without(sites []int, site int) []int {
	return slices.DeleteFunc(slices.Clone(sites), func(s int) bool { return s == site })
}
