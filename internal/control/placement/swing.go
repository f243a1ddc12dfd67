package placement

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// Demand that stays in one place for settled is not swinging.
	settled = 150 * time.Second
	// No regret is forgotten while demand keeps shifting within fastSwing, since a move would only be regretted again.
	fastSwing = shortestStay * 3 / 2
	// calm is the time between copies while demand swings.
	calm = 10 * time.Minute
	// firstReports is how long it may take to hear from every gateway.
	firstReports = 5 * time.Second
)

// noteCentre follows the centre of demand, which is the site with the least mean round trip to it.
// It goes by round trips and not by regions, or it would miss a swing whose two ends are both
// near some site between them.
func (m *Memory) noteCentre(s *survey, present *model) {
	// Demand has moved once the old centre is this many times, and seconds, farther from it than the new.
	const margin, leastShift = 1.5, 0.005
	if present.total.Total() == 0 {
		return
	}
	centre, least := present.centre()
	before, known := s.Network.index[m.Centre]
	if known && present.distance(before) < margin*least+leastShift {
		return
	}
	// A new service's first centre may only be the gateway that reported first.
	known = known && (!m.Unsettled.IsZero() || s.Now.Sub(m.CentreSince) >= firstReports)
	if known && (m.Unsettled.IsZero() || s.Now.Sub(m.CentreSince) >= settled) {
		m.Unsettled = s.Now
	}
	if known {
		m.Spell = (3*cmp.Or(m.Spell, calm) + s.Now.Sub(m.CentreSince)) / 4
	}
	if known && s.Now.Sub(m.CentreSince) < fastSwing && m.regrets(s.Now) > 0 {
		m.Regrets, m.Regretted = m.regrets(s.Now), s.Now
	}
	m.Centre, m.CentreSince = s.Network.sites[centre], s.Now
}

// spell is for how long demand can be expected to stay in one place.
func (m *Memory) spell(now time.Time) time.Duration {
	return max(cmp.Or(m.Spell, calm), now.Sub(m.CentreSince), shortestStay)
}

// whyTooSoon says why no copy may begin at a site yet, however much it would save. From when demand
// shifts until it has settled, it gets one copy in each calm spell. The first copy
// of the region that it has gone to is exempt, unless it has already shifted again.
func (p *Planner) whyTooSoon(s *survey, site int) string {
	m := &p.Memory
	if left := calm - s.Now.Sub(m.LastShed); left > 0 && !s.opens(site) {
		return fmt.Sprintf("a crowded node has just moved it, so the next copy waits %v", left.Round(time.Second))
	}
	left := min(calm-s.Now.Sub(m.LastCopy), settled-s.Now.Sub(m.CentreSince))
	// A shift takes some seconds to show, so a copy from just before it counts.
	if left <= 0 || m.Unsettled.IsZero() || m.Unsettled.Sub(m.LastCopy) > shortestStay {
		return ""
	}
	if centre := s.Network.index[m.Centre]; m.CentreSince.Equal(m.Unsettled) && s.opens(centre) && s.Network.rtt[centre][site] <= regionRTT {
		return ""
	}
	return fmt.Sprintf("demand may be swinging, so the next copy waits at least %v", max(left.Round(time.Second), time.Second))
}
