package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/driftwell/driftwell/internal/control/limp"
)

// model prices placements under one demand. Its unit is seconds of waiting a
// second, summed over all clients, and it counts network time and what a worse host
// would add to it. Sites are indexes into the network.
type model struct {
	network *Network
	rates   []Demand
	total   Demand
	// primary is what the requests that need the primary cost, by its site.
	primary []float64
	// pin is the only site allowed the primary, or -1.
	pin       int
	weakReads bool
}

// newModel prices placements as they will be once the copies in transit have arrived.
func newModel(s *survey, rates []Demand) *model {
	m := &model{network: s.Network, rates: rates, total: sum(rates), primary: make([]float64, len(rates)), pin: s.pin}
	m.weakReads = s.WeakReads
	for site := range m.primary {
		m.primary[site] = m.primaryAt(site, s.commit[site]) + m.total.trips()*(s.handicap(site)+s.vacancyToll(site))
	}
	return m
}

// handicap is how many seconds longer than the primary's own host a site's is forecast to delay a request.
func (s *survey) handicap(site int) float64 {
	n, own := cmp.Or(s.holder[site], s.vacancy[site]), s.holder[s.primary].Health.Forecast
	if n == nil || n.Health.Forecast <= own {
		return 0
	}
	return (limp.PrimaryDelay(n.Health.Forecast) - limp.PrimaryDelay(own)).Seconds()
}

// vacancyToll is [Node.Toll] in seconds, at a site that has no copy. A toll may spare a copy or a move, but is never
// the reason for one: it is for the crowded node to choose what leaves.
func (s *survey) vacancyToll(site int) float64 {
	if n := s.vacancy[site]; n != nil && s.holder[site] == nil {
		return n.Toll.Seconds()
	}
	return 0
}

// primaryAt is what the requests that need the primary cost, if it is at a site with that round trip to its quorum.
// A write makes both trips in turn. A read's gateway asks the quorum while the read travels.
func (m *model) primaryAt(site int, commit float64) (total float64) {
	confirm := commit
	if m.weakReads {
		confirm = 0
	}
	for client, rtt := range m.network.rtt[site] {
		d := &m.rates[client]
		total += d.Writes*(rtt+commit) + d.PrimaryReads*max(rtt, confirm)
	}
	return total
}

// forMove returns the model for a move that is made now. That cannot count on a voter that is not ready,
// and suffers the strain of its target. The primary's own strain only offsets that: it comes and goes too
// fast to be worth a move, until the node limps.
func (m *model) forMove(s *survey) *model {
	delay := func(site int) float64 { return limp.PrimaryDelay(s.holder[site].Health.Risk()).Seconds() }
	now := *m
	now.primary = slices.Clone(m.primary)
	for _, site := range s.ready {
		added := max(0, delay(site)-delay(s.primary))
		if site != s.primary && s.holder[site].Health.Ails() { // or the primary would go there only to flee
			added = delay(site)
		}
		now.primary[site] = m.primaryAt(site, s.commitNow[site]) + m.total.trips()*(added+s.holder[site].Toll.Seconds())
	}
	return &now
}

// reads is what the requests that any copy may answer cost.
func (m *model) reads(copies []int) (total float64) {
	for client, d := range m.rates {
		if d.CopyReads > 0 {
			total += d.CopyReads * m.network.toNearest(client, copies)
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

// centre returns the site at the least distance.
func (m *model) centre() (site int, distance float64) {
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

// deviation is how far chance alone makes one second's gain from a move vary, if requests come independently.
func (m *model) deviation(from, to int) float64 {
	var variance float64
	for client, d := range m.rates {
		saving := m.network.rtt[from][client] - m.network.rtt[to][client]
		variance += d.trips() * saving * saving
	}
	return math.Sqrt(variance)
}

// share is the part of all requests that come from a site's region.
func (m *model) share(site int) float64 {
	return m.network.regional(m.rates, site) / max(m.total.Total(), math.SmallestNonzeroFloat64)
}

// mean is the wait of an average request, in seconds.
func (m *model) mean(primary int, copies []int) float64 {
	if m.total.Total() == 0 {
		return 0
	}
	return (m.primary[primary] + m.reads(copies)) / m.total.Total()
}

// noVoter is the drag of a site where no node may vote.
const noVoter = math.MaxFloat64

// commitTrips returns each site's round trip to the f-th nearest other that may vote, with that one's drag.
func commitTrips(network *Network, drag []float64, f int) []float64 {
	trips := make([]float64, len(drag))
	nearest := make([]float64, 0, f+1)
	for site := range trips {
		nearest = nearest[:0]
		for other, rtt := range network.rtt[site] {
			if other == site || drag[other] == noVoter || f == 0 {
				continue
			}
			if rtt += drag[other]; len(nearest) < f || rtt < nearest[f-1] {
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
