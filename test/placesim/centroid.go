package placesim

import (
	"slices"
	"time"
)

// centroidEvery is how often the naive policy looks at demand.
const centroidEvery = 30 * time.Second

// centroid is the naive policy: move the primary to the site nearest the centre of
// recent demand, and keep the latest copies. It asks for no permits.
type centroid struct {
	// copies begins with the primary's.
	copies   []int
	pull     [3]float64
	lookedAt time.Duration

	target    int
	arrivesAt time.Duration // zero if no copy is under way
	made      int
}

func (c *centroid) advance(j *judge, at time.Duration, counts []float64, copyTime time.Duration) {
	for site, n := range counts {
		if n > 0 {
			for axis, part := range j.Sites[site].Vector() {
				c.pull[axis] += n * part
			}
		}
	}
	if c.arrivesAt > 0 && at >= c.arrivesAt {
		c.arrivesAt = 0
		c.moveTo(c.target)
	}
	c.copies = slices.DeleteFunc(c.copies, func(site int) bool { return !slices.Contains(j.up, site) })
	if len(c.copies) == 0 {
		c.copies = []int{j.up[0]}
	}
	if c.arrivesAt > 0 || at-c.lookedAt < centroidEvery || c.pull == [3]float64{} {
		return
	}
	c.target = j.up[0]
	for _, site := range j.up {
		if j.Sites[site].Along(c.pull) > j.Sites[c.target].Along(c.pull) {
			c.target = site
		}
	}
	c.lookedAt, c.pull = at, [3]float64{}
	if slices.Contains(c.copies, c.target) {
		c.moveTo(c.target)
	} else {
		c.arrivesAt, c.made = at+copyTime, c.made+1
	}
}

func (c *centroid) moveTo(site int) {
	c.copies = slices.Insert(slices.DeleteFunc(c.copies, func(other int) bool { return other == site }), 0, site)
	c.copies = c.copies[:min(len(c.copies), maxCopies)]
}
