package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// paidEvery is how stale [Memory.Paid] may get, since each change is a log entry.
	paidEvery = 2 * time.Minute
	// roomKept is how long the place of a dropped copy is kept for the one that it made way for.
	roomKept = time.Minute
)

func (s *survey) copyPrice() float64 {
	return copyPrice + copyPricePerGiB*float64(s.StateBytes)/(1<<30)
}

// keepFor is how long an idle copy is kept: the dearer to make again, the longer.
func (s *survey) keepFor() time.Duration { return calm + 10*s.copyTime() }

// opens reports whether a copy at site would be the first in its region.
func (s *survey) opens(site int) bool { return !s.Network.near(site, s.nearest(site, s.expected)) }

func (p *Planner) addCopy(s *survey, present, coming *model) (Step, bool) {
	if pin := present.pin; pin >= 0 && s.holder[pin] == nil && s.vacancy[pin] != nil {
		return p.copyTo(s, present, coming, pin, Step{Reason: fmt.Sprintf("the primary is pinned to %s", s.Network.sites[pin])})
	}
	// Choosing afresh might put back the copy that has just made way.
	if to, known := s.Network.index[p.roomFor]; known && s.Now.Sub(p.roomAt) < roomKept &&
		s.copies < s.MaxCopies && s.holder[to] == nil && s.vacancy[to] != nil {
		p.copy.renew(s, to, 0)
		return p.copyTo(s, present, coming, to, Step{Reason: p.whyCopy(s, present, coming, to)})
	}
	to, gain := p.bestCopy(s, present, coming)
	if to < 0 {
		p.copy, p.next = wish{}, wish{}
		return Step{}, false
	}
	p.copy.renew(s, to, gain)
	p.wishForNext(s, coming, to)
	step := Step{Reason: p.whyCopy(s, present, coming, to), Waiting: p.pace(s, to)}
	if step.Waiting == "" {
		step.Waiting = p.copy.waiting(s.copyPrice(), gain, minWait<<p.Memory.regrets(s.Now))
	}
	return p.copyTo(s, present, coming, to, step)
}

// wishForNext counts what the reads of one more region are losing, if it would still
// have no copy after the one at first.
func (p *Planner) wishForNext(s *survey, coming *model, first int) {
	best, most := -1, 0.0
	for site, d := range coming.rates {
		if d.CopyReads == 0 || s.Network.near(site, first) || !s.opens(site) {
			continue
		}
		var losing float64
		for client, d := range coming.rates {
			if d.CopyReads > 0 && s.Network.near(site, client) {
				losing += d.CopyReads * (s.Network.rtt[client][s.nearest(client, s.expected)] - s.Network.rtt[client][site])
			}
		}
		if losing > most {
			best, most = site, losing
		}
	}
	if best < 0 {
		p.next = wish{}
		return
	}
	p.next.renew(s, best, most)
}

// bestCopy returns where one more copy would save most, or -1 if none is worth
// having. At the limit, the saving is net of the copy that has to go.
func (p *Planner) bestCopy(s *survey, present, coming *model) (best int, gain float64) {
	best = -1
	before, secondWaits, free := coming.cost(s.expected), p.whySecondWaits(s) != "", false
	more := append(slices.Clone(s.expected), -1)
	for site, vacancy := range s.vacancy {
		if vacancy == nil || s.holder[site] != nil {
			continue
		}
		more[len(more)-1] = site
		// A copy that has to wait is not to block one that need not.
		after, may := coming.cost(more), !secondWaits || s.opens(site)
		if saves := before.total() - after.total(); (may && !free || may == free && saves > gain) && p.worthHaving(s, coming, site, before, after) {
			best, gain, free = site, saves, may
		}
	}
	if best < 0 || s.copies < s.MaxCopies || s.lost != nil {
		return best, gain
	}
	more[len(more)-1] = best
	_, loss := p.leastMissed(s, present, coming, more)
	// While demand swings, the copy that is least missed now is the next to be wanted.
	if gain -= loss; gain <= s.leastGain(coming, before) || !s.opens(best) && p.paced(s) {
		return -1, 0
	}
	return best, gain
}

// worthHaving asks more of a region's first copy than of its second. It must be
// wanted for its own sake, and not as a halfway house for the primary,
// unless demand swings so that halfway is best.
func (p *Planner) worthHaving(s *survey, m *model, site int, before, after cost) bool {
	least := s.leastGain(m, before)
	if !s.opens(site) || p.paced(s) {
		return before.total()-after.total() > least
	}
	return before.reads-after.reads > least || before.primary-after.primary > max(least, minRegionShare*before.total())
}

// leastGain is what a new copy must save each second. It is several times what
// keeps one, so that no copy is made only to be given back.
func (s *survey) leastGain(m *model, before cost) float64 {
	return max(minShare*before.total(), minSaving*m.total.Total()/4, 4*s.rent())
}

// rent is what a copy must save each second to be kept.
func (s *survey) rent() float64 { return s.copyPrice() / s.keepFor().Seconds() / 4 }

// pace says why no copy may begin at a site yet, however much it would save.
func (p *Planner) pace(s *survey, site int) string {
	m := &p.Memory
	switch left := calm - s.Now.Sub(m.LastCopy); {
	case p.paced(s) && left > 0:
		return fmt.Sprintf("demand is swinging, so the next copy waits another %v", left.Round(time.Second))
	case s.opens(site):
		return ""
	}
	return p.whySecondWaits(s)
}

// whySecondWaits says why a region that has a copy may not get another yet.
func (p *Planner) whySecondWaits(s *survey) string {
	switch {
	case s.arriving:
		return "its region has a copy, so it waits for the one in transit"
	case s.Now.Sub(p.Memory.BusySince) < settled && !p.paced(s):
		return fmt.Sprintf("its region has a copy, so it waits until demand has been steady for %v", settled)
	}
	return ""
}

// copyTo completes a step towards a copy at site. At the limit, that is to make room.
func (p *Planner) copyTo(s *survey, present, coming *model, site int, step Step) (Step, bool) {
	step.Kind, step.Node, step.Site = AddCopy, s.vacancy[site].Name, s.Network.sites[site]
	step.Copy, step.CopySite = step.Node, step.Site
	if s.copies < s.MaxCopies {
		return step, true
	}
	victim := s.lost
	if victim == nil {
		spare, _ := p.leastMissed(s, present, coming, append(slices.Clone(s.expected), site))
		if spare < 0 {
			return Step{}, false
		}
		victim = s.holder[spare]
	}
	step.Reason = fmt.Sprintf("the spec allows %d copies, and one at %s is worth more: %s", s.MaxCopies, step.Site, step.Reason)
	step.Kind, step.Node, step.Site = DropCopy, victim.Name, victim.Site
	return step, true
}

func (p *Planner) whyCopy(s *survey, present, coming *model, site int) string {
	reason := p.copy.demand(s, present)
	if heading := coming.share(site); heading > present.share(site)+5 {
		reason += fmt.Sprintf(", heading for %.0f%%", heading)
	}
	more := append(slices.Clone(s.expected), site)
	before, after := coming.mean(coming.best(s.expected, -1), s.expected), coming.mean(coming.best(more, -1), more)
	if after > before*(1-minShare) {
		return reason + "; a second copy there keeps them from going far if the primary is lost"
	}
	return reason + "; " + change(before, after)
}

// mayDrop reports whether the copy at site can go and leave f+1 that work (I11).
func (p *Planner) mayDrop(s *survey, site int) bool {
	name := s.Network.sites[site]
	return site != s.primary && len(s.ready) > s.F+1 && name != p.Memory.Orders.Pin && !slices.Contains(p.Memory.Orders.Keep, name)
}

// worth is how much more it would cost, now or soon, to do without one of the copies.
func worth(present, coming *model, copies []int, site int) float64 {
	rest := without(copies, site)
	return max(present.cost(rest).total()-present.cost(copies).total(), coming.cost(rest).total()-coming.cost(copies).total())
}

// leastMissed returns which of the copies can best be spared and what that
// loses, or -1 and an infinite loss.
func (p *Planner) leastMissed(s *survey, present, coming *model, copies []int) (spare int, loss float64) {
	// Demand comes back, so of two idle copies the last in its region is worth more.
	const comeback = 0.01
	spare, loss = -1, math.Inf(1)
	least := loss
	for _, site := range s.ready {
		if !p.mayDrop(s, site) {
			continue
		}
		lost := worth(present, coming, copies, site)
		apart := s.Network.rtt[site][s.nearest(site, without(copies, site))]
		if missed := lost + comeback*apart*coming.total.Total(); missed < least {
			spare, loss, least = site, lost, missed
		}
	}
	return spare, loss
}

// notePaid notes the copies that pay their rent. A new one is given credit.
func (p *Planner) notePaid(s *survey, present, coming *model) {
	m := &p.Memory
	if len(s.expected) <= s.F+1 {
		m.Paid = nil
		return
	}
	if m.Paid == nil {
		m.Paid = map[id.Site]time.Time{}
	}
	maps.DeleteFunc(m.Paid, func(name id.Site, _ time.Time) bool {
		site, known := s.Network.index[name]
		return !known || s.holder[site] == nil
	})
	for _, site := range s.expected {
		name := s.Network.sites[site]
		last, known := m.Paid[name]
		if !known || s.Now.Sub(last) >= paidEvery && (s.holder[site].Holds == Arriving || worth(present, coming, s.expected, site) > s.rent()) {
			m.Paid[name] = s.Now
		}
	}
}

// giveBack drops the farthest of the copies that have long stopped paying.
func (p *Planner) giveBack(s *survey, _, _ *model) (Step, bool) {
	idle, rtt := -1, s.Network.rtt[s.primary]
	for _, site := range s.ready {
		if p.mayDrop(s, site) && s.Now.Sub(p.Memory.Paid[s.Network.sites[site]]) >= s.keepFor() && (idle < 0 || rtt[site] > rtt[idle]) {
			idle = site
		}
	}
	if idle < 0 {
		return Step{}, false
	}
	n := s.holder[idle]
	reason := fmt.Sprintf("the copy at %s has saved next to no waiting for %v", n.Site, s.Now.Sub(p.Memory.Paid[n.Site]).Round(time.Minute))
	return Step{Kind: DropCopy, Node: n.Name, Site: n.Site, Reason: reason}, true
}
