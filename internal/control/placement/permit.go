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
	// Urgent marks a copy that restores redundancy, or that an operator waits for.
	Urgent bool `json:"urgent,omitempty"`
}

// Fits reports whether p may be granted beside those that are held.
func (p Permit) Fits(held []Permit) bool {
	perSite, perLink := PermitsPerSite, PermitsPerLink
	if p.Urgent {
		perSite, perLink = UrgentPermitsPerSite, UrgentPermitsPerLink
	}
	var from, to, link int
	for _, other := range held {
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
	return from < perSite && to < perSite && link < perLink
}

// Touches reports whether the copy comes from a site or goes to it.
func (p Permit) Touches(site id.Site) bool { return p.From == site || p.To == site }
