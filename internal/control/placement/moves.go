package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A move costs movePrice seconds of waiting, and [Memory.MoveCost] for each request a
	// second that needs the primary. That is assumedMoveCost until a move has been measured.
	movePrice, assumedMoveCost = 1.0, 0.25
	// A fault may be measured along with a move, so a measurement is believed only within these bounds.
	minMoveCost, maxMoveCost = 0.1, 2.0
	// measureAfter is how long a move's stop, backlog and restarts are given to end.
	measureAfter = 30 * time.Second

	// shortestStay is how long a primary is expected to stay at the least. What a move
	// would save in that time counts towards its price, and one that is undone sooner is regretted.
	shortestStay, maxRegrets = 18 * time.Second, 3

	// A move lengthens the worst waits, which the mean does not show. So it must take
	// minMeanSaving seconds off the mean, or minTripSaving off each request that needs the primary.
	minMeanSaving, minTripSaving = 0.003, 0.02
	// A region with under halfwayShare of the requests is best only for lying between busier ones, or because their
	// hosts are noisy. That seldom lasts, so the wish must first have lasted for halfwayWait.
	halfwayShare, halfwayWait = 0.25, 30 * time.Second
	// A wish for a move must have saved this many standard deviations more than chance would.
	significance = 3

	// A site that did not keep the primary is passed over for firstAvoid, which
	// doubles with each bounce in a row, up to maxBounces times.
	firstAvoid, maxBounces = 15 * time.Second, 8
)

// awaited returns how soon copies should arrive, by site: those in transit that are not long
// overdue, and the one that add is about to begin.
func (p *Planner) awaited(s *survey, add Step) map[int]time.Duration {
	const overdue = 3
	within, began := map[int]time.Duration{}, map[id.Site]time.Time{}
	for _, site := range s.arriving {
		name := s.Network.sites[site]
		began[name] = cmp.Or(p.began[name], p.Memory.LastCopy)
		if since := s.Now.Sub(began[name]); since < overdue*s.copyTime() {
			within[site] = max(s.copyTime()-since, 0)
		}
	}
	p.began = began
	if site := s.Network.index[add.Copy.To]; add.Kind != "" && p.refusal.verdict == Granted && p.whyTooSoon(s, site) == "" {
		within[site] = s.copyTime()
	}
	return within
}

// candidates returns the sites that may have the primary, its own among them.
func (m *Memory) candidates(s *survey) []int {
	return slices.DeleteFunc(slices.Clone(s.ready), func(site int) bool {
		isAvoided := s.Network.sites[site] == m.Avoided && s.Now.Before(m.AvoidUntil)
		// The primary would only flee again, if a pin took it back to an ailing node.
		return site != s.primary && (isAvoided || site == s.pin && s.holder[site].Health.Ails())
	})
}

// movePrimary returns the best move, or the zero Step. within says which copies are awaited.
func (p *Planner) movePrimary(s *survey, present, soon *model, within map[int]time.Duration) Step {
	present, soon = present.forMove(s), soon.forMove(s)
	m, candidates, awaited := &p.Memory, p.Memory.candidates(s), slices.Sorted(maps.Keys(within))
	// A site earns its move while its copy is on the way.
	gains := make([]float64, len(s.holder))
	for _, site := range slices.Concat(candidates, awaited) {
		gains[site] = present.primary[s.primary] - present.primary[site]
	}
	least := min(minMeanSaving*present.total.Total(), minTripSaving*present.total.trips())
	if m.patience(s.Now) == maxRegrets { // This move is to the middle of a long swing, and no other will follow it.
		least /= 2
	}
	p.moves = p.moves.renew(s, gains, max(least, movePrice/time.Hour.Seconds()))

	to := present.best(candidates, -1)
	if s.isPassedBy(present, candidates, to) {
		to = present.best(without(candidates, to), -1)
	}
	step := Step{Kind: Move, Node: s.holder[to].Name, Site: s.Network.sites[to], from: s.Network.sites[s.primary]}
	if to != s.primary && to == s.pin {
		step.Reason = fmt.Sprintf("the primary is pinned to %s", step.Site)
		step.Waiting = s.whyNotFor(math.Inf(1))
		return step
	}
	w, wished := p.moves[step.Site]
	if !wished {
		return Step{}
	}
	m.noteSwing(s, to)
	step.Reason = w.demand(present, to) + "; " + change(present.mean(s.primary, s.ready), present.mean(to, s.ready))
	price := s.price(m.MoveCost, present.total.trips())
	chance := significance * present.deviation(s.primary, to) * math.Sqrt(max(w.age(), minWait).Seconds())
	leastAge := minWait << m.patience(s.Now)
	if present.share(to) < halfwayShare {
		leastAge = max(leastAge, halfwayWait)
	}
	step.Waiting = whyUnpaid(w.untilPaid(max(price-w.gain*shortestStay.Seconds(), chance), leastAge))
	// A move is not made if demand is already passing that site by.
	if next := soon.best(candidates, -1); soon.primary[to]-soon.primary[next] > least {
		step.Waiting = fmt.Sprintf("demand is heading for %s", s.Network.sites[next])
	}
	// Nor does a site stand in for a better one whose copy is on its way, unless it brings most of the gain and repays its price meanwhile.
	if better := present.best(append(awaited, to), -1); gains[better]-w.gain > least &&
		(w.gain < gains[better]/2 || w.gain*within[better].Seconds() < price) {
		step.Waiting = fmt.Sprintf("a copy is on its way to %s, which is better", s.Network.sites[better])
	}
	if len(awaited) > 0 && mover.MuchFarther(seconds(s.commitNow[to]), seconds(s.commit[to])) {
		step.Waiting = fmt.Sprintf("no node near %s can vote until its copy has arrived", step.Site)
	}
	if s.wouldStarve(s.holder[to], s.holder[s.primary]) {
		step.Waiting = fmt.Sprintf("%s has too few idle processors", step.Node)
	}
	step.Waiting = cmp.Or(s.whyNotFor(w.gain), step.Waiting)
	return step
}

// isPassedBy reports whether a site is best only while demand passes from one busier region to another.
// The primary then goes straight to the second, since a stop on the way would hold up writes once more.
func (s *survey) isPassedBy(present *model, candidates []int, site int) bool {
	if site == s.primary || site == s.pin || present.share(site) >= halfwayShare {
		return false
	}
	later := newModel(s, s.History.forecast(s.Now, s.Network, s.window, 2*halfwayWait)).forMove(s)
	next := later.best(candidates, -1)
	return s.Network.rtt[next][site] > regionRTT && s.Network.rtt[next][s.primary] > regionRTT
}

// moved notes that a move begins.
func (m *Memory) moved(now time.Time, from, to id.Site) {
	if now.Sub(m.LastMove) < shortestStay {
		m.Regrets, m.Regretted = min(m.regrets(now)+1, maxRegrets), now
	}
	m.LastMove, m.MovedFrom, m.MovedTo, m.Measured = now, from, to, false
}

// noteSwing is told of a wish to move. One that would take the primary back, when it has only just
// come, shows a swing too fast to follow. No further moves are needed to learn that.
// But a planner that is patient already moves late, and so makes a slower swing look like that.
func (m *Memory) noteSwing(s *survey, to int) {
	from, known := s.Network.index[m.MovedFrom]
	if known && m.patience(s.Now) == 0 && s.Now.Sub(m.LastMove) < shortestStay && s.Network.rtt[to][from] < s.Network.rtt[to][s.primary] {
		m.MovedFrom, m.Regrets, m.Regretted = "", maxRegrets, s.Now
	}
}

// regrets is the count, less one for each time that demand could have settled since the last.
func (m *Memory) regrets(now time.Time) int {
	return min(max(0, m.Regrets-int(now.Sub(m.Regretted)/settled)), maxRegrets)
}

// patience is how many times a wish's least age is doubled, and the window lengthened, so that
// swings too fast to follow are met at their average. One regret may be chance.
// A swing that goes on for long gets a longer window still, or its ripple would keep ending the wish for a better site.
func (m *Memory) patience(now time.Time) int {
	regrets := m.regrets(now)
	longSwing := now.Sub(m.Regretted) < fastSwing && !m.Unsettled.IsZero() && now.Sub(m.Unsettled) >= settled
	if regrets == maxRegrets && longSwing {
		return regrets
	}
	return max(0, regrets-1)
}

// noteMove sees what became of the last move: what it cost, and whether the primary is still
// where it was sent. The app may be unable to run there, and then every try is an outage.
func (m *Memory) noteMove(s *survey) {
	switch since := s.Now.Sub(m.LastMove); {
	case m.MovedTo == "":
	case since >= calm:
		m.MovedTo, m.Bounces = "", 0
	case s.Obstacle != "":
	case m.MovedTo != s.Network.sites[s.primary]:
		if m.Measured && m.MovedTo != m.Avoided { // It ran there for a while, so other sites' bounces do not count.
			m.Bounces = 0
		}
		m.Bounces = min(max(m.Bounces, 0), maxBounces)
		m.Avoided, m.AvoidUntil = m.MovedTo, s.Now.Add(firstAvoid<<m.Bounces)
		m.MovedTo, m.Bounces = "", m.Bounces+1
	case since >= measureAfter && !m.Measured:
		m.Measured = true
		if cost, known := s.History.delays.added(m.LastMove, s.Now); known {
			m.MoveCost = (cmp.Or(m.MoveCost, assumedMoveCost) + min(max(cost, minMoveCost), maxMoveCost)) / 2
		}
	}
}
