package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// HoldFor is how long the planner stands back after an operator's own change.
const HoldFor = 10 * time.Minute

// Memory is what a planner has learned and been ordered. It is kept in the
// group's log, so the next primary's planner goes on from it. Its times are from
// wall clocks, whose skew can only make a step early or late.
type Memory struct {
	Orders Orders `json:"orders,omitzero"`

	// Centre is the site that was nearest to demand at CentreSince, and has been near enough since.
	// Unsettled is when it last shifted after having settled, or for the first time.
	Centre      id.Site   `json:"centre,omitempty"`
	CentreSince time.Time `json:"centre_since,omitzero"`
	Unsettled   time.Time `json:"unsettled,omitzero"`
	// Spell is a moving average of how long the centre has stayed before shifting.
	Spell time.Duration `json:"spell_ns,omitempty"`

	LastCopy time.Time `json:"last_copy,omitzero"`
	LastMove time.Time `json:"last_move,omitzero"`
	// LastShed is when a crowded node last had the service move. CopyBegan is for a copy of any cause but a founding.
	LastShed  time.Time `json:"last_shed,omitzero"`
	CopyBegan time.Time `json:"copy_began,omitzero"`
	// MoveCost is the seconds of waiting that recent moves have added, for each request a second
	// that needed the primary. Measured is set once the last move has been counted in it.
	MoveCost float64 `json:"move_cost,omitempty"`
	Measured bool    `json:"measured,omitempty"`
	// Regrets counts the moves that were soon undone, and Regretted is when one last was, or would have been.
	Regrets   int       `json:"regrets,omitempty"`
	Regretted time.Time `json:"regretted,omitzero"`
	// MovedFrom is the site that the last move left, unless demand has swung back there.
	MovedFrom id.Site `json:"moved_from,omitempty"`

	// MovedTo is where the last move went, for as long as the primary stays there.
	// Bounces counts the moves in a row that failed or did not last, and the site
	// of the last of them is Avoided until AvoidUntil.
	MovedTo    id.Site   `json:"moved_to,omitempty"`
	Bounces    int       `json:"bounces,omitempty"`
	Avoided    id.Site   `json:"avoided,omitempty"`
	AvoidUntil time.Time `json:"avoid_until,omitzero"`

	// Caches lists the nodes that are to keep one, the earliest first.
	Caches []id.Node `json:"caches,omitempty"`

	// Paid is, roughly, when each site's copy last paid for its keep.
	Paid map[id.Site]time.Time `json:"paid,omitempty"`
}

// forgetFuture brings back the times that only a clock which was ahead of this one can have set.
func (m *Memory) forgetFuture(now time.Time) {
	limit := func(t *time.Time, latest time.Time) {
		if t.After(latest) {
			*t = latest
		}
	}
	for _, t := range []*time.Time{&m.CentreSince, &m.Unsettled, &m.LastCopy, &m.LastMove, &m.Regretted} {
		limit(t, now)
	}
	limit(&m.LastShed, now)
	limit(&m.CopyBegan, now)
	limit(&m.AvoidUntil, now.Add(firstAvoid<<maxBounces))
	limit(&m.Orders.HeldUntil, now.Add(HoldFor))
	for site, paid := range m.Paid {
		if paid.After(now) {
			m.Paid[site] = now
		}
	}
}

// Orders are an operator's, and outrank the planner.
type Orders struct {
	// Paused stops all planning, and so does HeldUntil until it has passed.
	Paused    bool      `json:"paused,omitempty"`
	HeldUntil time.Time `json:"held_until,omitzero"`
	// Pin is where the primary belongs. Copies still follow demand.
	Pin id.Site `json:"pin,omitempty"`
	// Keep lists the copies that are never given back.
	Keep []id.Site `json:"keep,omitempty"`
}

// Moved returns the orders after an operator's move, which takes any pin along.
func (o Orders) Moved(now time.Time, to id.Site) Orders {
	o.HeldUntil = now.Add(HoldFor)
	if o.Pin != "" {
		o.Pin = to
	}
	return o
}

// Copied returns the orders after an operator has added or removed a copy.
func (o Orders) Copied(now time.Time, site id.Site, added bool) Orders {
	o.HeldUntil = now.Add(HoldFor)
	o.Keep = slices.DeleteFunc(slices.Clone(o.Keep), func(kept id.Site) bool { return kept == site })
	if added {
		o.Keep = append(o.Keep, site)
	}
	return o
}

// Holds reports whether the orders keep the primary or a copy at a site.
func (o Orders) Holds(site id.Site) bool { return site == o.Pin || slices.Contains(o.Keep, site) }

// Equal reports whether two sets of orders say the same.
func (o Orders) Equal(other Orders) bool {
	return o.Paused == other.Paused && o.HeldUntil.Equal(other.HeldUntil) && o.Pin == other.Pin && slices.Equal(o.Keep, other.Keep)
}

// Verb is a kind of [Order].
type Verb string

// The verbs.
const (
	Pin    Verb = "pin"
	Pause  Verb = "pause"
	Resume Verb = "resume"
)

// Order is an operator's word to the planner. Only a pin has a site.
type Order struct {
	Verb Verb    `json:"verb"`
	Site id.Site `json:"site,omitempty"`
}

// Apply returns the orders that are in force after o.
func (o Order) Apply(before Orders) Orders {
	switch o.Verb {
	case Pin:
		return Orders{Pin: o.Site, Keep: before.Keep}
	case Pause:
		before.Paused = true
	case Resume:
		return Orders{}
	}
	return before
}

func (o Order) String() string {
	if o.Verb == Pin {
		return fmt.Sprintf("an operator pinned the primary to %s", o.Site)
	}
	return fmt.Sprintf("an operator %sd placement", o.Verb)
}
