// Package placement decides where a service's primary and full copies should be:
// demand and round trips go in, and a [mover.Plan] with its reason comes out. The
// mover then puts the voters beside the primary.
//
// A step is taken once the waiting that it would have saved, since it first looked
// worthwhile, exceeds its price. That assumes only that demand lasts about as long
// again as it has lasted, so it needs no notion of a day: a crowd pays for a step
// in seconds and a trickle in hours. Copies take time, and so are judged on where
// demand is heading. Steps that were soon regretted make the next ones wait.
//
// The planner keeps I11. It proposes nothing during a repair, never leaves fewer
// than f+1 working copies or more than the spec allows, and says which steps
// need a [Permit].
//
// The package is pure: it does no I/O, reads no clock and starts no goroutines.
// Nothing in it but a [Network] is safe for concurrent use.
package placement

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
)

// Prices are in seconds of waiting, summed over all clients.
const (
	// A move holds up the requests that arrive during it, so it costs more the more
	// there are: movePrice, and moveStall for each request a second.
	movePrice, moveStall = 1.0, 0.25
	// A copy costs copyPrice, and copyPricePerGiB for its traffic and disk.
	copyPrice, copyPricePerGiB = 20.0, 20.0
)

const (
	// A step must save minShare of the wait that it bears on, and minSaving seconds
	// for each request, or it may be noise. A copy in a new region must save more.
	minShare, minSaving, minRegionShare = 0.05, 0.001, 0.15
	// minWait is the least that a wish must last. It doubles with each regret.
	minWait = 3 * time.Second
	// A move is regretted if the next comes within regretWithin times that.
	regretWithin, maxRegrets = 6, 2

	// A site that did not keep the primary is passed over for firstAvoid, which
	// doubles with each bounce in a row, up to maxBounces times.
	firstAvoid, maxBounces = 15 * time.Second, 8

	// settled is how long a region must stay the busiest for it not to be a swing.
	settled = 150 * time.Second
	// calm is the time between copies while demand swings, and wipes out one regret.
	calm = 10 * time.Minute
)

// Kind is a kind of step.
type Kind string

// The kinds of step.
const (
	Move     Kind = "move"
	AddCopy  Kind = "add-copy"
	DropCopy Kind = "drop-copy"
)

// Step is a change that the planner wants.
type Step struct {
	Kind Kind    `json:"kind"`
	Node id.Node `json:"node"`
	Site id.Site `json:"site"`
	// Reason gives the demand behind the step, and what it should gain.
	Reason string `json:"reason"`
	// Waiting says why the step is not to be taken yet. It is empty if it is.
	Waiting string `json:"waiting,omitempty"`
	// Copy, at CopySite, is the copy that the step makes or makes room for, if
	// any. It needs a [Permit] first.
	Copy     id.Node `json:"-"`
	CopySite id.Site `json:"-"`

	// leaves is the primary's site, if a move takes it out of that region, and
	// returns is set if it goes back to the region that the last move left.
	leaves  id.Site
	returns bool
}

func (s Step) String() string {
	action := map[Kind]string{Move: "move the primary to", AddCopy: "add a copy at", DropCopy: "give back the copy at"}[s.Kind]
	return fmt.Sprintf("%s %s: %s", action, s.Node, s.Reason)
}

// Plan returns the step as the mover takes it.
func (s Step) Plan() mover.Plan {
	switch s.Kind {
	case Move:
		return mover.Plan{Primary: s.Node, Reason: s.Reason}
	case AddCopy:
		return mover.Plan{Add: s.Node, Reason: s.Reason}
	default:
		return mover.Plan{Drop: s.Node, Reason: s.Reason}
	}
}

// Outlook is what the planner sees, and what it would do.
type Outlook struct {
	// Demand is each site's at present, and MeanWait its network time as things stand.
	Demand   map[id.Site]Demand `json:"demand"`
	MeanWait time.Duration      `json:"mean_wait_ns"`
	// Steps are alternatives, the cheapest first. Taking one changes the rest.
	Steps []Step `json:"steps"`
}

// Due returns the first step that is to be taken now.
func (o Outlook) Due() (Step, bool) {
	if i := slices.IndexFunc(o.Steps, func(s Step) bool { return s.Waiting == "" }); i >= 0 {
		return o.Steps[i], true
	}
	return Step{}, false
}

// Planner plans for one service. The zero Planner has learned nothing.
type Planner struct {
	Memory     Memory
	move, copy wish
	// next is for the best copy in another region than copy's, so that two regions that
	// both need one earn them at the same time.
	next wish
	// roomFor is the site for whose copy another was dropped, at roomAt.
	roomFor id.Site
	roomAt  time.Time
}

// wish is a step that has looked worthwhile without a break.
type wish struct {
	site        int
	since, last time.Time
	saved       float64
}

// renew adds what the step would have saved since the last look. Sites in one
// region take turns at being best, and share a wish.
func (w *wish) renew(s *survey, site int, gain float64) {
	if w.since.IsZero() || w.site >= len(s.holder) || !s.Network.near(w.site, site) {
		*w = wish{since: s.Now, last: s.Now}
	}
	w.saved += gain * s.Now.Sub(w.last).Seconds()
	w.site, w.last = site, s.Now
}

// waiting says why the wish has yet to earn its step, or nothing if it has.
func (w *wish) waiting(price, gain float64, least time.Duration) string {
	left := max(least-w.last.Sub(w.since), seconds(min((price-w.saved)/gain, math.MaxInt32)))
	if left <= 0 {
		return ""
	}
	return fmt.Sprintf("it pays if this demand lasts another %v", max(left.Round(time.Second), time.Second))
}

// Look takes in the situation. Call it about as often as demand is reported, and
// now and then when there is none. It may change the Memory.
func (p *Planner) Look(situation Situation) Outlook {
	s, ok := newSurvey(situation)
	if !ok {
		return Outlook{}
	}
	pin, pinned := s.Network.index[p.Memory.Orders.Pin]
	if !pinned {
		pin = -1
	}
	// Regret lengthens the window, so that fast swings are met at their average.
	rates, window := s.History.present(s.Now, s.Network, p.Memory.regrets(s.Now))
	present := newModel(s.Network, rates, s.commit, pin)
	coming := newModel(s.Network, s.History.forecast(s.Now, s.Network, window, s.copyTime()), s.commit, pin)
	p.noteBounce(s)
	p.noteBusy(s, coming)
	p.notePaid(s, present, coming)

	outlook := Outlook{Demand: map[id.Site]Demand{}, MeanWait: seconds(present.mean(s.primary, s.ready))}
	for site, d := range rates {
		if d.Total() > 0 {
			outlook.Demand[s.Network.sites[site]] = d
		}
	}
	for _, rule := range []func(*survey, *model, *model) (Step, bool){p.movePrimary, p.addCopy, p.giveBack} {
		if step, ok := rule(s, present, coming); ok {
			if obstacle := p.obstacle(s); obstacle != "" {
				step.Waiting = obstacle
			}
			outlook.Steps = append(outlook.Steps, step)
		}
	}
	return outlook
}

func (p *Planner) obstacle(s *survey) string {
	switch orders := p.Memory.Orders; {
	case orders.Paused:
		return "placement is paused"
	case s.Now.Before(orders.HeldUntil):
		return fmt.Sprintf("an operator's change holds for another %v", orders.HeldUntil.Sub(s.Now).Round(time.Second))
	}
	return s.Obstacle
}

// Took notes that a step is being taken.
func (p *Planner) Took(now time.Time, step Step) {
	m := &p.Memory
	switch step.Kind {
	case Move:
		if now.Sub(m.LastMove) < regretWithin*minWait<<m.regrets(now) {
			m.regret(now)
		}
		// This sees a swing of the writes that steady reads would hide.
		if step.returns && now.Sub(m.LastMove) < settled {
			m.Swung = now
		}
		m.LastMove, m.MovedTo, m.Left, p.move = now, step.Site, step.leaves, wish{}
	case AddCopy:
		m.LastCopy, m.CopiedSwinging = now, m.swinging(now)
		p.copy, p.next, p.roomFor = p.next, wish{}, ""
	case DropCopy:
		p.roomFor, p.roomAt = step.CopySite, now
	}
}

// Refused notes that a copy got no permit. It has to earn its price again before it
// asks again, so scarce permits go to those that gain most, with no queue to keep.
func (p *Planner) Refused() { p.copy, p.next = wish{}, wish{} }

func (p *Planner) movePrimary(s *survey, present, _ *model) (Step, bool) {
	heirs := s.ready
	if avoided, known := s.Network.index[p.Memory.Avoided]; known && avoided != s.primary && s.Now.Before(p.Memory.AvoidUntil) {
		heirs = without(heirs, avoided)
	}
	to := present.best(heirs, -1)
	gain, trips := present.primary[s.primary]-present.primary[to], present.total.Writes+present.total.PrimaryReads
	step := Step{Kind: Move, Node: s.holder[to].Name, Site: s.Network.sites[to]}
	switch {
	case to != s.primary && to == present.pin:
		step.Reason = fmt.Sprintf("the primary is pinned to %s", step.Site)
		return step, true
	case gain <= max(minShare*present.primary[s.primary], minSaving*trips, movePrice/time.Hour.Seconds()):
		p.move = wish{}
		return Step{}, false
	}
	if !s.Network.near(s.primary, to) {
		left, known := s.Network.index[p.Memory.Left]
		step.leaves, step.returns = s.Network.sites[s.primary], known && s.Network.near(left, to)
	}
	p.move.renew(s, to, gain)
	step.Waiting = p.move.waiting(movePrice+moveStall*trips, gain, minWait<<p.Memory.regrets(s.Now))
	step.Reason = fmt.Sprintf("%s; %s", p.move.demand(s, present), change(present.mean(s.primary, s.ready), present.mean(to, s.ready)))
	return step, true
}

// noteBounce sees that the primary is not where it was sent. The app may be unable
// to run there, and then every try is an outage.
func (p *Planner) noteBounce(s *survey) {
	switch m := &p.Memory; {
	case m.MovedTo == "":
	case s.Now.Sub(m.LastMove) >= calm:
		m.MovedTo, m.Bounces = "", 0
	case s.Obstacle == "" && m.MovedTo != s.Network.sites[s.primary]:
		m.Bounces = min(max(m.Bounces, 0), maxBounces)
		m.Avoided, m.AvoidUntil = m.MovedTo, s.Now.Add(firstAvoid<<m.Bounces)
		m.MovedTo, m.Bounces = "", m.Bounces+1
	}
}

func (w *wish) demand(s *survey, present *model) string {
	return fmt.Sprintf("%s and the sites near it have sent %.0f%% of requests for %v",
		s.Network.sites[w.site], present.share(w.site), w.last.Sub(w.since).Round(time.Second))
}

// share is the percentage of requests that come from a site's region.
func (m *model) share(site int) float64 {
	return 100 * m.network.regional(m.rates, site) / max(m.total.Total(), math.SmallestNonzeroFloat64)
}

func change(before, after float64) string {
	return fmt.Sprintf("mean wait %.0f → %.0f ms", before*1000, after*1000)
}
