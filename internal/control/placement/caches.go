package placement

// A site whose disks cannot take a full copy may get a cache. A cache is no copy to the rest of the planner: it cannot
// lead, protects nothing, and may miss.

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// maxCaches bounds what a service's copies must feed.
	maxCaches = 8
	// A cache must be minCacheRTT seconds nearer than any copy or earlier cache. It is made once it would have saved
	// cacheSaving seconds of waiting each second for cacheWait, and is kept while it saves keptCacheSaving.
	minCacheRTT, cacheSaving, keptCacheSaving = 0.03, 0.2, 0.05
	cacheWait                                 = 15 * time.Second
	// keptCacheWindow is the longest of the windows in which that saving is looked for.
	keptCacheWindow = 3
)

// Edge is a node that is up, at a site where no node has the disk for a full copy.
type Edge struct {
	Name id.Node
	Site id.Site
	// HasRoom says that a new cache would fit, and IsMember that the node is a witness already.
	HasRoom, IsMember bool
}

// CacheChange is an addition to [Memory.Caches], or a removal.
type CacheChange struct {
	Node    id.Node
	IsAdded bool
	Reason  string
}

// PlanCaches brings [Memory.Caches] up to date. It is called as often as [Planner.Look]. edges is empty if the service
// cannot use a cache.
func (p *Planner) PlanCaches(situation Situation, edges []Edge) (changes []CacheChange) {
	s, ok := newSurvey(situation, "")
	if !ok {
		return nil
	}
	served, isFree := slices.Clone(s.expected), p.obstacle(s) == ""
	p.Memory.Caches = slices.DeleteFunc(p.Memory.Caches, func(node id.Node) bool {
		site, why := s.whyNoCache(node, edges, served, isFree)
		if why == "" {
			served = append(served, site)
		} else {
			changes = append(changes, CacheChange{Node: node, Reason: why})
		}
		return why != ""
	})
	best, saving := s.bestEdge(edges, served)
	if saving < cacheSaving || len(p.Memory.Caches) >= maxCaches {
		p.cacheWishes = nil
		return changes
	}
	if p.keepCacheWishes(s, edges, served)[best.Site].Add(cacheWait).After(s.Now) || !isFree {
		return changes
	}
	p.Memory.Caches = append(p.Memory.Caches, best.Name)
	reason := fmt.Sprintf("no disk at %s can take a full copy, and its reads wait %.1f s in all each second",
		best.Site, saving)
	return append(changes, CacheChange{Node: best.Name, IsAdded: true, Reason: reason})
}

// whyNoCache is empty if a node is to keep its cache.
func (s *survey) whyNoCache(node id.Node, edges []Edge, served []int, isFree bool) (site int, why string) {
	i := slices.IndexFunc(edges, func(e Edge) bool { return e.Name == node })
	if i < 0 {
		return 0, "it can no longer have one, or its site has room for a full copy"
	}
	site, known := s.Network.index[edges[i].Site]
	if !known {
		return 0, "its site is unknown"
	}
	var saving float64
	for window := range keptCacheWindow + 1 {
		saving = max(saving, s.cacheSaving(s.History.rates(s.Now, s.Network, window), site, served))
	}
	if isFree && saving < keptCacheSaving {
		return site, "too few reads gain from it"
	}
	return site, ""
}

// cacheSaving is the seconds of waiting that a cache at a site would save each second, there and near it.
func (s *survey) cacheSaving(rates []Demand, site int, served []int) (saving float64) {
	for from, d := range rates {
		if nearerBy := s.Network.toNearest(from, served) - s.Network.rtt[from][site]; nearerBy >= minCacheRTT {
			saving += d.CopyReads * nearerBy
		}
	}
	return saving
}

// bestEdge prefers a witness to its neighbours.
func (s *survey) bestEdge(edges []Edge, served []int) (best Edge, most float64) {
	if len(edges) == 0 {
		return best, 0
	}
	rates := s.History.average(s.Now, s.Network, 0)
	for _, e := range edges {
		site, known := s.Network.index[e.Site]
		if !known || !e.HasRoom {
			continue
		}
		if saving := s.cacheSaving(rates, site, served); saving > most || e.Site == best.Site && e.IsMember {
			best, most = e, saving
		}
	}
	return best, most
}

// keepCacheWishes returns since when a cache would have paid at each site without a break.
func (p *Planner) keepCacheWishes(s *survey, edges []Edge, served []int) map[id.Site]time.Time {
	rates, wishes := s.History.average(s.Now, s.Network, 0), map[id.Site]time.Time{}
	for _, e := range edges {
		if site, known := s.Network.index[e.Site]; known && s.cacheSaving(rates, site, served) >= cacheSaving {
			wishes[e.Site] = s.Now
			if since, isOld := p.cacheWishes[e.Site]; isOld {
				wishes[e.Site] = since
			}
		}
	}
	p.cacheWishes = wishes
	return wishes
}
