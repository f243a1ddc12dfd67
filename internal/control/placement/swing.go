package placement

import "time"

// noteBusy follows the heart of demand, and so tells days from swings. It goes by
// round trips and not by regions, or it would miss a swing whose two ends are both
// near some site between them.
func (p *Planner) noteBusy(s *survey, coming *model) {
	// Demand has moved once the old heart is this many times, and seconds, farther from it than the new.
	const margin, leastShift = 1.5, 0.005
	if coming.total.Total() == 0 {
		return
	}
	m := &p.Memory
	busiest, least := coming.heart()
	before, known := s.Network.index[m.Busy]
	if known && coming.distance(before) < margin*least+leastShift {
		return
	}
	if spell := s.Now.Sub(m.BusySince); known && spell < settled {
		if spell < regretWithin*minWait && m.swinging(s.Now) {
			// A move after this demand would have been regretted, so none need be tried.
			m.regret(s.Now)
		}
		m.Swung = s.Now
	}
	m.Busy, m.BusySince = s.Network.sites[busiest], s.Now
}

func (m *Memory) swinging(now time.Time) bool {
	return now.Sub(m.Swung) < 2*settled || m.regrets(now) > 0
}

// paced reports whether copies are already limited to one in each calm spell. A
// swing can drop out of sight, if the heart comes to rest halfway between its ends.
func (p *Planner) paced(s *survey) bool {
	m := &p.Memory
	return !m.LastCopy.IsZero() && (m.swinging(s.Now) || m.CopiedSwinging && s.Now.Sub(m.LastCopy) < calm)
}
