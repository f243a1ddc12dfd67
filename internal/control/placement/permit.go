package placement

import "github.com/driftwell/driftwell/internal/id"

// How many copies may be in transit to or from one site, and between two. The
// room between the ordinary limit and the urgent one is kept for repairs.
const (
	PermitsPerSite       = 2
	PermitsPerLink       = 1
	UrgentPermitsPerSite = 4
	UrgentPermitsPerLink = 2
)

// Permit is leave to make one full copy (I11).
type Permit struct {
	Service id.Service `json:"service"`
	// Node, at the site To, is to hold the copy.
	Node id.Node `json:"node"`
	From id.Site `json:"from"`
	To   id.Site `json:"to"`
	// Replaces is a node that gives up its copy first, and so cannot be the source.
	Replaces id.Node `json:"-"`
	// Urgent marks a copy that restores redundancy, or that an operator waits for.
	Urgent bool `json:"urgent,omitempty"`
	// Opens marks a planned copy that is the first in its region. One more of those may leave a site,
	// so that a new service, which has only one backup, can reach three regions at once.
	Opens bool `json:"opens,omitempty"`
	// Gain is the seconds of waiting that a planned copy should save each second.
	Gain float64 `json:"gain,omitempty"`
	// Bytes is the room that the permit reserves on Node, which had FreeBytes when last asked.
	// Both are zero if they are not known.
	Bytes     int64 `json:"bytes,omitempty"`
	FreeBytes int64 `json:"-"`
	// Queued marks a place in line, which allows no copy.
	Queued bool `json:"queued,omitempty"`
}

// Verdict is the answer to a request for a permit.
type Verdict int

// The verdicts.
const (
	Granted Verdict = iota
	// NextInLine is for a planned copy that has only copies in transit ahead of it. While it keeps
	// asking, its place is kept from those that gain less.
	NextInLine
	Refused
)

// Judge answers a request for p, given the permits and places in line that others have.
// Only those that are next in line are remembered, so the line is no longer than the permits are many.
func (p Permit) Judge(others []Permit) Verdict {
	var held, ahead []Permit
	for _, other := range others {
		switch {
		case !other.Queued:
			held = append(held, other)
		case !p.Urgent && other.Gain > p.Gain:
			ahead = append(ahead, other)
		}
	}
	switch {
	case p.fits(append(held, ahead...)):
		return Granted
	case !p.Urgent && p.fits(ahead):
		return NextInLine
	}
	return Refused
}

// fits reports whether p keeps within the limits, and has room, beside some others.
func (p Permit) fits(held []Permit) bool {
	perSite, perLink := PermitsPerSite, PermitsPerLink
	if p.Urgent {
		perSite, perLink = UrgentPermitsPerSite, UrgentPermitsPerLink
	}
	var from, to, link int
	var reserved int64
	for _, other := range held {
		if other.Node == p.Node {
			reserved += other.Bytes
		}
		if other.Touches(p.From) {
			from++
		}
		if other.Touches(p.To) {
			to++
		}
		if other.From == p.From && other.To == p.To || other.From == p.To && other.To == p.From {
			link++
		}
	}
	if p.Opens && !p.Urgent {
		from--
	}
	// Whether a copy fits on a node by itself is for the mover to say.
	hasRoom := reserved == 0 || p.Bytes == 0 || reserved+p.Bytes <= p.FreeBytes
	return hasRoom && from < perSite && to < perSite && link < perLink
}

// Touches reports whether the copy comes from a site or goes to it.
func (p Permit) Touches(site id.Site) bool { return p.From == site || p.To == site }
