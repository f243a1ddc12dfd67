package placement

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
	p.noteReturn(s, coming, busiest, least)
	before, known := s.Network.index[m.Busy]
	if known && coming.distance(before) < margin*least+leastShift {
		return
	}
	if spell := s.Now.Sub(m.BusySince); known && spell < settled {
		if spell < regretWithin*minWait && p.swinging(s) {
			// A move after this demand would have been regretted, so none need be tried.
			m.regret(s.Now)
		}
		m.Swung = s.Now
	}
	m.Busy, m.BusySince = s.Network.sites[busiest], s.Now
}

// noteReturn sees the swings that are too slight for noteBusy. It can heed small
// shifts, because daylight makes many of those, but never one that is soon undone.
func (p *Planner) noteReturn(s *survey, coming *model, heart int, distance float64) {
	const margin, leastShift = 1.25, 0.003
	m := &p.Memory
	now, known := s.Network.index[m.Leaning]
	if known && coming.distance(now) < margin*distance+leastShift {
		return
	}
	if before, knew := s.Network.index[m.Leaned]; known && knew && s.Now.Sub(m.LeaningSince) < settled && coming.distance(before) < coming.distance(now) {
		m.Swung = s.Now
	}
	m.Leaned, m.Leaning, m.LeaningSince = m.Leaning, s.Network.sites[heart], s.Now
}
