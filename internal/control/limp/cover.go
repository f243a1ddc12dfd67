package limp

// Every request passes through a gateway, so a starved one delays half of its site's clients, though the machine beside
// it may be idle. A strained node therefore fails its health check while a calmer neighbour covers for it.
// See journal/bad-seconds.md.

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// CoverLasts is how long a neighbour's promise holds. So the health check passes again that soon after
	// the neighbour has been lost. It must be renewed well within that time.
	CoverLasts = 750 * time.Millisecond
	// coverPause follows a cover that has ended, so that a load balancer is not sent to and fro.
	coverPause = 10 * time.Second
	// A neighbour begins to cover if under roomToBegin of its processors are busy, and goes on up to roomToGoOn.
	roomToBegin, roomToGoOn = 0.65, 0.85
)

// Plea asks a neighbour to take the sender's clients.
type Plea struct {
	Health Health
	// Renews says that this neighbour has them already.
	Renews bool
}

// persuades asks for a wide gap to begin with, and a narrow one to go on. A node that has lost its clients
// looks calmer than it would be with them, so its forecast counts then.
func (p Plea) persuades(neighbour Health) bool {
	// Noise in the probes does not reach steady over ten seconds, nor sudden in two running.
	const steady, sudden, narrow = 0.12, 0.3, 0.03
	if p.Renews {
		return p.Health.Risk() >= ailingStrain && neighbour.Risk()+narrow <= p.Health.Risk()
	}
	suffers := p.Health.Strain >= steady || p.Health.Peak >= sudden
	return suffers && 2*neighbour.Risk() <= p.Health.Peak
}

// Cover is one node's part in that, both as the one that asks and as the one that is asked. A node covers for one
// other at most, and is never covered meanwhile. So at least half of a site's nodes keep their clients.
//
// Its times count from the node's start. It is not safe for concurrent use.
type Cover struct {
	// by covers for this node until coveredUntil.
	by           id.Node
	coveredUntil time.Duration
	// ward was promised cover at promisedAt. A node that has just started may have forgotten such a promise.
	ward       id.Node
	promisedAt time.Duration
}

// By returns the neighbour that covers for this node, if one does.
func (c *Cover) By(now time.Duration) (id.Node, bool) { return c.by, now < c.coveredUntil }

func (c *Cover) isBound(now time.Duration) bool { return now < c.promisedAt+CoverLasts }

// PleaTo returns what to ask of a neighbour that was last heard to be in that health, if anything.
func (c *Cover) PleaTo(now time.Duration, own Health, neighbour id.Node, its Health) (Plea, bool) {
	// A node that is starved may be late with a renewal.
	plea := Plea{Health: own, Renews: c.by == neighbour && now < c.coveredUntil+CoverLasts}
	pauses := c.by != "" && now < c.coveredUntil+coverPause
	return plea, (plea.Renews || !pauses) && !c.isBound(now) && plea.persuades(its)
}

// Grant answers a plea. busy is the share of this node's processors that is in use.
func (c *Cover) Grant(now time.Duration, own Health, busy float64, from id.Node, plea Plea) bool {
	_, isCovered := c.By(now)
	hasRoom := busy < roomToBegin || plea.Renews && busy < roomToGoOn
	if isCovered || c.isBound(now) && c.ward != from || !hasRoom || !plea.persuades(own) {
		return false
	}
	c.ward, c.promisedAt = from, now
	return true
}

// Granted takes in that a neighbour has granted a plea that was sent at askedAt.
func (c *Cover) Granted(now, askedAt time.Duration, by id.Node) {
	if !c.isBound(now) { // or the two have asked each other at once
		c.by, c.coveredUntil = by, askedAt+CoverLasts
	}
}

// Refused takes in that a neighbour has not granted a plea. It may be draining, so any cover of its own ends at once.
func (c *Cover) Refused(now time.Duration, by id.Node) {
	if c.by == by {
		c.coveredUntil = min(c.coveredUntil, now)
	}
}
