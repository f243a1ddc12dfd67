package placement

import (
	"math"
	"time"
)

const (
	// failoverWeight is how much the wait after losing the primary counts, beside the
	// wait with it. It is what keeps a second copy in a busy region.
	failoverWeight = 0.1
	// turnWeight is how much it counts that any region with users may be the next busy one.
	// It is what gives each of them a copy before its turn comes.
	turnWeight = 0.3
	// A region with strayShare of the requests is not thought to have users. One with twice that is.
	strayShare = 0.01
	// usualWindow is the window in which swings average out.
	usualWindow = 4
)

// prospects values sets of copies, on the demands that they may meet.
type prospects struct {
	network *Network
	// present is the demand now, coming what it is heading for by the time a copy could arrive,
	// and usual its long average.
	present, coming, usual *model
	// pull is how many requests a second each site can be expected to send to its nearest copy.
	pull []float64
	// primaryStays says that copies are of use only for the reads that they can serve.
	primaryStays bool
}

// newProspects is told for how long demand tends to stay in one place.
func newProspects(s *survey, present *model, window int, spell time.Duration) *prospects {
	p := &prospects{
		network: s.Network, present: present, pull: make([]float64, len(present.rates)),
		coming: newModel(s, s.History.forecast(s.Now, s.Network, max(window, 1), s.copyTime())),
		usual:  newModel(s, s.History.average(s.Now, s.Network, max(window, usualWindow))),
	}
	p.primaryStays = s.primaryStays
	nextSpell := p.usual.total.Total()
	if p.primaryStays {
		nextSpell = p.usual.total.CopyReads
	}
	// lasts is the chance that demand has not moved on before a new copy has been of use.
	lasts := math.Exp(-(s.copyTime() + shortestStay).Seconds() / spell.Seconds())
	for site, chance := range p.usual.turns() {
		// The planner is not sensitive to these weights.
		now, coming, usual := present.rates[site].CopyReads, p.coming.rates[site].CopyReads, p.usual.rates[site].CopyReads
		reads := usual + lasts*(0.3*(now-usual)+0.5*(coming-usual))
		p.pull[site] = reads + turnWeight*chance*nextSpell
	}
	return p
}

// cost is the seconds of waiting a second to be expected with these copies. The primary follows
// demand and never meets its average, so a site halfway between two busy spells is worth nothing to it.
func (p *prospects) cost(copies []int) (total float64) {
	for _, m := range [...]*model{p.present, p.coming} {
		if p.primaryStays {
			break
		}
		primary := m.best(copies, -1)
		total += (m.primary[primary] + failoverWeight*m.primary[m.best(copies, primary)]) / 2
	}
	for site, pull := range p.pull {
		if pull > 0 {
			total += pull * p.network.toNearest(site, copies)
		}
	}
	return total
}

// turns returns each site's part in the next busy spell. The share that a region has
// at night says little about its day, so a small one counts for more than its size.
func (m *model) turns() []float64 {
	chances, total := make([]float64, len(m.rates)), 0.0
	for site, d := range m.rates {
		if d.Total() > 0 {
			regional := m.share(site)
			chances[site] = d.Total() / math.Sqrt(regional) * min(max(regional/strayShare-1, 0), 1)
			total += chances[site]
		}
	}
	for site := range chances {
		chances[site] /= max(total, math.SmallestNonzeroFloat64)
	}
	return chances
}
