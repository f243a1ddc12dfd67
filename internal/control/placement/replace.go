package placement

// A copy whose node is away or ails may be well again before another could be made. So it is kept, and a
// replacement begins beside it once doing without has cost as much as the replacement will.

import (
	"cmp"
	"fmt"
	"slices"
)

// impairment is the share of its worth that a node's copy lacks for now.
func (n *Node) impairment() float64 {
	switch {
	case n.Away:
		return 1
	case n.Holds == Ready && n.Health.Ails():
		return n.Health.Strain
	}
	return 0
}

// mostImpaired returns the site whose only copy is missed most, or -1.
func (s *survey) mostImpaired(future *prospects) int {
	worst, most := -1, 0.0
	for _, site := range s.expected {
		if share := s.holder[site].impairment(); share > 0 && s.second[site] == nil && len(s.expected) > 1 {
			if missed := share * (future.cost(without(s.expected, site)) - future.cost(s.expected)); missed > most {
				worst, most = site, missed
			}
		}
	}
	return worst
}

// crowding is the waiting, beyond network time, of doing without a site's copy. If that leaves the
// primary alone in its region, all of the region's reads compete with the writes for one machine.
func (s *survey) crowding(present *model, impaired int) (total float64) {
	const secondsPerRead = 0.01
	rtt, others := s.Network.rtt[s.primary], without(without(s.expected, impaired), s.primary)
	if rtt[impaired] > regionRTT || s.Network.toNearest(s.primary, others) <= regionRTT {
		return 0
	}
	for site, d := range present.rates {
		if rtt[site] <= regionRTT {
			total += secondsPerRead * (d.PrimaryReads + d.CopyReads)
		}
	}
	return total
}

// replaceCopy returns the next step towards a copy that does the work of an impaired one, or the zero Step.
func (p *Planner) replaceCopy(s *survey, future *prospects) Step {
	impaired := s.mostImpaired(future)
	if impaired < 0 {
		p.replacements = nil
		return Step{}
	}
	old, rest := s.holder[impaired], without(s.expected, impaired)
	before, gains := future.cost(rest)+s.crowding(future.present, impaired), make([]float64, len(s.holder))
	for site, vacancy := range s.vacancy {
		near := s.holder[site] == nil && s.Network.rtt[impaired][site] <= regionRTT
		if vacancy == nil || site != impaired && !near || 2*vacancy.Health.Risk() > old.impairment() {
			continue
		}
		gains[site] = old.impairment() * (before - future.cost(append(slices.Clip(rest), site)))
		if s.copies >= s.MaxCopies && s.lost == nil {
			_, loss := p.leastMissed(s, future, site)
			gains[site] -= loss
		}
	}
	p.replacements = p.replacements.renew(s, gains, s.rent())
	if len(p.replacements) == 0 {
		return Step{}
	}
	to := slices.Index(gains, slices.Max(gains))
	w, trouble, patience := p.replacements[s.Network.sites[to]], "is unreachable", minWait
	if !old.Away {
		trouble, patience = "limps", CopyTime(s.StateBytes)
	}
	// No swing has brought it about that a region has lost its only copy, so pacing does not apply.
	tooSoon := p.whyTooSoon(s, to)
	if old.Away && s.Network.toNearest(impaired, rest) > regionRTT {
		tooSoon = ""
	}
	return p.copyTo(s, future, to, w.gain, Step{
		Reason:  fmt.Sprintf("%s %s, and %s", old.Name, trouble, w.demand(future.present, to)),
		Waiting: cmp.Or(tooSoon, whyUnpaid(max(w.untilPaid(s.copyPrice(), patience), p.untilAskingAgain(s, w)))),
	})
}

// dropSecond gives back a site's second copy once its first is well, or returns the zero Step.
func dropSecond(s *survey) Step {
	for _, site := range s.ready {
		if first, n := s.holder[site], s.second[site]; n != nil && !first.Health.Limps() {
			reason := fmt.Sprintf("the copy at %s serves that site", first.Name)
			return Step{Kind: DropCopy, Node: n.Name, Site: n.Site, Reason: reason}
		}
	}
	return Step{}
}
