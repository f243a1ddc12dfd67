// Package placement decides where a service's primary and full copies should be:
// demand and round trips go in, and a [mover.Plan] with its reason comes out. The
// mover then puts the voters beside the primary.
//
// Every step has a price, in seconds of clients' waiting, and is taken once the
// waiting that it would have saved has paid that. So the planner needs no notion of
// a day: a crowd pays for a step in seconds and a trickle in hours. A move's price
// is what this service's moves have been measured to cost. Copies take time, so
// they are valued on what demand may be as well as on what it is.
//
// The planner keeps I11. It proposes nothing during a repair, never leaves fewer
// than f+1 working copies or more than the spec allows, and says which steps
// need a [Permit].
//
// The package is pure: it does no I/O, reads no clock and starts no goroutines.
// Nothing in it but a [Network] is safe for concurrent use.
package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/id"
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
	// Copy is the permit that must be obtained first, if the step makes a copy or drops one in
	// exchange for it. The caller fills in its service and source.
	Copy Permit `json:"-"`
	// from is the site that a move leaves.
	from id.Site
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
		return mover.Plan{Drop: s.Node, Add: s.Copy.Node, Reason: s.Reason}
	}
}

// Outlook is what the planner sees, and what it would do.
type Outlook struct {
	// Demand is each site's at present, and MeanWait its network time as things stand.
	Demand   map[id.Site]Demand `json:"demand"`
	MeanWait time.Duration      `json:"mean_wait_ns"`
	// MoveCost is [Memory.MoveCost], which is zero until a move has been measured.
	MoveCost float64 `json:"move_cost,omitempty"`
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
	Memory Memory
	Wishes
	refusal refusal
	// began is when each copy in transit is thought to have begun.
	began map[id.Site]time.Time
	// missed has the nodes whose copies have been away since the last move.
	missed map[id.Node]bool
	// cacheWishes is since when a cache would have paid, by site.
	cacheWishes map[id.Site]time.Time
}

// refusal is the last request for a permit, if it was not granted.
type refusal struct {
	verdict Verdict
	at      time.Time
}

// Look takes in the situation. Call it about as often as demand is reported, and
// now and then when there is none. It may change the Memory.
func (p *Planner) Look(situation Situation) Outlook {
	p.Memory.forgetFuture(situation.Now)
	s, ok := newSurvey(situation, p.Memory.Orders.Pin)
	if !ok {
		return Outlook{}
	}
	rates, window := s.present(0)
	present := newModel(s, rates)
	// A quiet service's window would hide a swing, so its centre is judged on fewer requests.
	if window == 0 {
		p.Memory.noteCentre(s, present)
	} else {
		p.Memory.noteCentre(s, newModel(s, s.History.average(s.Now, s.Network, window-1)))
	}
	soon := newModel(s, s.History.forecast(s.Now, s.Network, window, shortestStay/2))
	if patience := p.Memory.patience(s.Now); patience > window {
		rates, window = s.present(patience)
		present = newModel(s, rates)
	}
	s.window = window
	p.Memory.noteMove(s)
	p.noteMissed(s)
	p.noteHardship(s, present)
	future := newProspects(s, present, window, p.Memory.spell(s.Now))
	p.Memory.notePaid(s, future)

	outlook := Outlook{Demand: map[id.Site]Demand{}, MeanWait: seconds(present.mean(s.primary, s.ready)), MoveCost: p.Memory.MoveCost}
	for site, d := range rates {
		if d.Total() > 0 {
			outlook.Demand[s.Network.sites[site]] = d
		}
	}
	add := p.addCopy(s, future)
	move := p.movePrimary(s, present, soon, p.awaited(s, add))
	isDue := move.Kind != "" && move.Waiting == ""
	if back := p.handBack(s, present, soon); back.Kind != "" && !isDue {
		move = back
	}
	for _, step := range []Step{move, dropSecond(s), p.replaceCopy(s, future), add, p.giveBack(s)} {
		if step.Kind != "" {
			step.Waiting = cmp.Or(p.obstacle(s), step.Waiting)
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
	switch {
	case step.Kind == Move:
		p.Memory.moved(now, step.from, step.Site)
		p.moves, p.hardships, p.missed = nil, nil, nil
	case step.Copy.Node != "":
		p.Memory.LastCopy, p.refusal = now, refusal{}
	}
}

// Denied notes that a copy got no permit. Unless it is next in line, it has to save its whole
// price before it asks again, so that a fleet of quiet services does not keep the catalog busy.
func (p *Planner) Denied(now time.Time, verdict Verdict) { p.refusal = refusal{verdict, now} }
