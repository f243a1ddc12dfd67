package gateway

// A request waits for a primary because most outages are short. Once one has outlasted the gateway's deadline, and no
// member has come back, the next is refused at once. One request at a time still looks for the primary.

import "time"

const (
	// scoutFor is how long such a request looks. It allows for a link that has just healed, and for several detours.
	scoutFor = 2 * time.Second
	// An outage is forgotten if no request has met it for forgottenAfter, since it may have ended and another begun.
	forgottenAfter = 5 * time.Second
)

// cutOff is what a route knows of a time in which it cannot reach the primary. The zero value is no such time.
type cutOff struct {
	since, seenAt, nextScoutAt time.Time
	// answering counts the members that could be reached then.
	answering int
}

// noteCutOff takes a request that needs the primary, and has not found one. The caller holds r.mu.
func (r *route) noteCutOff() {
	answering := 0
	for node := range r.members {
		if r.peers.Answers(node) {
			answering++
		}
	}
	c, now := &r.cutOff, time.Now()
	switch {
	case answering == len(r.members) || r.primaryAlive():
		*c = cutOff{}
		return
	case answering > c.answering || now.Sub(c.seenAt) >= forgottenAfter:
		*c = cutOff{since: now}
	}
	c.seenAt, c.answering = now, answering
}

// isInVain reports whether a request that needs the primary should give up, because that has long been out of reach.
func (d *delivery) isInVain() bool {
	r := d.route
	r.mu.Lock()
	defer r.mu.Unlock()
	if d.choice.anyCopy {
		return false
	}
	r.noteCutOff()
	c, now := &r.cutOff, time.Now()
	if c.since.IsZero() || d.start.Sub(c.since) < d.cfg.Deadline {
		return false
	}
	if d.scoutsUntil.IsZero() && !now.Before(c.nextScoutAt) {
		c.nextScoutAt = now.Add(scoutFor)
		d.scoutsUntil = c.nextScoutAt
	}
	return !now.Before(d.scoutsUntil)
}
