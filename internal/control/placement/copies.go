package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A copy costs copyPrice seconds of waiting, and copyPricePerGiB for its traffic and disk.
	copyPrice, copyPricePerGiB = 20.0, 20.0
	// paidEvery is how stale [Memory.Paid] may get, since each change is a log entry.
	paidEvery = 2 * time.Minute
	// A copy is an investment. It must be on course to repay its price while it is kept, and
	// begins once it has saved this share of it.
	deposit = 0.02
	// A region's first copy begins at once if it would save crowdPays of its price in one report,
	// and at least crowdClients are waiting for a far one at any moment.
	crowdPays, crowdClients = 0.2, 20
	// A copy must save minShare of the expected wait, and minCopySaving seconds for each request.
	minShare, minCopySaving = 0.05, 0.001
	// exchangeLasts is the time in which an exchange of copies must make up for having had neither.
	exchangeLasts = 5 * time.Minute
)

func (s *survey) copyPrice() float64 {
	fixed := copyPrice
	if s.isLight() {
		fixed = max(lightCopyPrice, copyPrice*float64(s.StateBytes)/lightBytes)
	}
	return fixed + copyPricePerGiB*float64(s.StateBytes)/(1<<30)
}

// keepFor is how long an idle copy is kept: the dearer to make again, the longer.
func (s *survey) keepFor() time.Duration { return calm + 10*s.copyTime() }

// rent is what a copy must save each second to be made. A quarter of it is enough to keep
// one, so that none is made only to be given back.
func (s *survey) rent() float64 { return s.copyPrice() / s.keepFor().Seconds() }

// opens reports whether a copy at site would be the first in its region.
func (s *survey) opens(site int) bool { return s.Network.toNearest(site, s.expected) > regionRTT }

// addCopy returns the next step towards the best new copy, or the zero Step.
func (p *Planner) addCopy(s *survey, future *prospects) Step {
	if s.pin >= 0 && s.holder[s.pin] == nil && s.vacancy[s.pin] != nil {
		return p.copyTo(s, future, s.pin, math.MaxFloat32, Step{Reason: fmt.Sprintf("the primary is pinned to %s", s.Network.sites[s.pin])})
	}
	to := p.wishForCopies(s, future)
	if len(p.copies) == 0 {
		if len(p.replacements) == 0 {
			p.refusal = refusal{}
		}
		return Step{}
	}
	if s.copies < s.MaxCopies {
		to = p.regionsFirst(s, future, to)
	}
	w := p.copies[s.Network.sites[to]]
	left := w.untilPaid(deposit*s.copyPrice(), minWait<<p.Memory.patience(s.Now))
	// The report behind a new wish covers a second already, and a crowd with no near copy needs no more to prove itself.
	isCrowd := w.gain >= crowdClients && w.gain*ReportInterval.Seconds() >= crowdPays*s.copyPrice()
	if isCrowd && s.opens(to) && p.Memory.patience(s.Now) == 0 {
		left = 0
	}
	left = max(left, p.untilAskingAgain(s, w))
	waiting := cmp.Or(p.whyTooSoon(s, to), whyUnpaid(left), s.History.whyInDoubt(s.Now))
	return p.copyTo(s, future, to, w.gain, Step{Reason: whyCopy(s, future, w, to), Waiting: waiting})
}

// untilAskingAgain is what is left of the wait that follows [Planner.Denied].
func (p *Planner) untilAskingAgain(s *survey, w wish) time.Duration {
	if p.refusal.verdict != Refused {
		return 0
	}
	return seconds(s.copyPrice()/w.gain) - s.Now.Sub(p.refusal.at)
}

// wishForCopies renews the wishes for copies, and returns the site that gains most.
func (p *Planner) wishForCopies(s *survey, future *prospects) (best int) {
	before, gains, more := future.cost(s.expected), make([]float64, len(s.holder)), append(slices.Clone(s.expected), -1)
	least := max(minShare*before, minCopySaving*future.present.total.Total(), s.rent())
	for site, vacancy := range s.vacancy {
		if vacancy == nil || s.holder[site] != nil {
			continue
		}
		more[len(more)-1] = site
		gains[site] = before - future.cost(more)
		if gains[site] > least && s.copies >= s.MaxCopies && s.lost == nil {
			_, loss := p.leastMissed(s, future, site)
			gains[site] -= loss
		}
	}
	p.copies = p.copies.renew(s, gains, least)
	return slices.Index(gains, slices.Max(gains))
}

// regionsFirst puts a region's first copy before a second one elsewhere, since permits are few and its
// users wait longest. A wish that is younger than best's may be for the copy that has just made way.
func (p *Planner) regionsFirst(s *survey, future *prospects, best int) int {
	if s.opens(best) {
		return best
	}
	since, most := p.copies[s.Network.sites[best]].since, 0.0
	for site, name := range s.Network.sites {
		if w := p.copies[name]; w.gain > most && !w.since.After(since) && s.opens(site) && future.usual.share(site) > strayShare {
			best, most = site, w.gain
		}
	}
	return best
}

// copyTo completes a step towards a copy at site. At the limit, that is to drop another in exchange.
func (p *Planner) copyTo(s *survey, future *prospects, site int, gain float64, step Step) Step {
	step.Kind, step.Node, step.Site = AddCopy, s.vacancy[site].Name, s.Network.sites[site]
	step.Copy = Permit{Node: step.Node, To: step.Site, Opens: s.opens(site), Gain: gain, Bytes: s.Needs.DiskBytes, FreeBytes: s.vacancy[site].Free.DiskBytes}
	if s.copies < s.MaxCopies {
		return step
	}
	victim := s.lost
	if victim == nil {
		spare, _ := p.leastMissed(s, future, site)
		if spare < 0 {
			return Step{}
		}
		victim = s.holder[spare]
	}
	step.Reason = fmt.Sprintf("the spec allows %d copies, and one at %s is worth more: %s", s.MaxCopies, step.Site, step.Reason)
	step.Kind, step.Node, step.Site, step.Copy.Replaces = DropCopy, victim.Name, victim.Site, victim.Name
	return step
}

func whyCopy(s *survey, future *prospects, w wish, site int) string {
	reason, coming := w.demand(future.present, site), future.coming
	if heading := coming.share(site); heading > future.present.share(site)+0.05 {
		reason += fmt.Sprintf(", heading for %.0f%%", 100*heading)
	}
	more := append(slices.Clone(s.expected), site)
	before, after := coming.mean(coming.best(s.expected, -1), s.expected), coming.mean(coming.best(more, -1), more)
	switch {
	case after < before*(1-minShare):
		return reason + "; " + change(before, after)
	case s.opens(site):
		return reason + "; if all requests came from there, " + change(s.Network.toNearest(site, s.expected), 0)
	}
	nearest := slices.MinFunc(s.expected, func(a, b int) int { return cmp.Compare(s.Network.rtt[site][a], s.Network.rtt[site][b]) })
	return reason + "; if the copy near them were lost, their " + change(s.Network.toNearest(site, without(s.expected, nearest)), 0)
}

// mayDrop reports whether the copy at site can go and leave f+1 that work (I11).
func (p *Planner) mayDrop(s *survey, site int) bool {
	return site != s.primary && site != s.pin && len(s.ready) > s.F+1 && !slices.Contains(p.Memory.Orders.Keep, s.Network.sites[site])
}

// leastMissed returns which copy can best be spared for a new one at a site, and what that loses, or -1 and an infinite loss.
// The old copy goes first, so the loss includes doing without both for a while.
func (p *Planner) leastMissed(s *survey, future *prospects, added int) (spare int, loss float64) {
	spare, loss = -1, math.Inf(1)
	// A copy whose node is down may not return, so none is given up on the strength of it.
	copies := slices.Concat(s.ready, s.arriving, []int{added})
	with, now, inTransit := future.cost(copies), future.cost(s.ready), s.copyTime().Seconds()/exchangeLasts.Seconds()
	for _, site := range s.ready {
		if site == added || !p.mayDrop(s, site) {
			continue
		}
		if lost := future.cost(without(copies, site)) - with + inTransit*(future.cost(without(s.ready, site))-now); lost < loss {
			spare, loss = site, lost
		}
	}
	return spare, loss
}

// notePaid notes the copies that pay for their keep. A new one is given credit.
func (m *Memory) notePaid(s *survey, future *prospects) {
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
		if !known || s.Now.Sub(last) >= paidEvery &&
			(s.holder[site].Holds == Arriving || future.cost(without(s.expected, site))-future.cost(s.expected) > s.rent()/4) {
			m.Paid[name] = s.Now
		}
	}
}

// giveBack drops the farthest of the copies that have long stopped paying, or returns the zero Step.
func (p *Planner) giveBack(s *survey) Step {
	idle, rtt := -1, s.Network.rtt[s.primary]
	for _, site := range s.ready {
		if p.mayDrop(s, site) && s.Now.Sub(p.Memory.Paid[s.Network.sites[site]]) >= s.keepFor() && (idle < 0 || rtt[site] > rtt[idle]) {
			idle = site
		}
	}
	if idle < 0 {
		return Step{}
	}
	n := s.holder[idle]
	reason := fmt.Sprintf("the copy at %s has saved next to no waiting for %v", n.Site, s.Now.Sub(p.Memory.Paid[n.Site]).Round(time.Minute))
	return Step{Kind: DropCopy, Node: n.Name, Site: n.Site, Reason: reason}
}
