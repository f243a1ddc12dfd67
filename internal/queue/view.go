package queue

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// lostAfter is how long a holder may be silent before its requests are copied elsewhere.
	lostAfter = 3 * time.Second
	// avoidFor is how long a node that has not taken a request is the last choice for that service.
	avoidFor = 10 * time.Second
)

// candidate is a node that may hold a service's requests.
type candidate struct {
	name id.Node
	site id.Site
	// answers is false for a node that has been silent, but not yet for lostAfter.
	answers bool
	avoided bool
	rtt     time.Duration
	// boot changes whenever the node restarts, which it may have done with an older disk or an empty one, or says that it has lost a request.
	boot uint64
}

// view is where a service's requests may be, as one node sees the cluster.
type view struct {
	copies     int         // f+1
	candidates []candidate // the best first
}

func newView(copies int, candidates []candidate) view {
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		switch {
		case a.avoided == b.avoided:
			return cmp.Compare(a.rtt, b.rtt)
		case a.avoided:
			return 1
		}
		return -1
	})
	return view{copies, candidates}
}

func (v view) find(node id.Node) (candidate, bool) {
	if i := slices.IndexFunc(v.candidates, func(c candidate) bool { return c.name == node }); i >= 0 {
		return v.candidates[i], true
	}
	return candidate{}, false
}

// choose returns the nodes that should hold a request, each at a site of its own. It keeps those that do as far
// as it can, and adds the nearest others that answer and are not excepted. There may be too few.
func (v view) choose(holders, except []id.Node) (chosen []id.Node) {
	var sites []id.Site
	add := func(c candidate) {
		if len(chosen) < v.copies && !slices.Contains(sites, c.site) {
			chosen, sites = append(chosen, c.name), append(sites, c.site)
		}
	}
	for _, node := range holders {
		if c, ok := v.find(node); ok {
			add(c)
		}
	}
	for _, c := range v.candidates {
		if c.answers && !slices.Contains(except, c.name) {
			add(c)
		}
	}
	return chosen
}

// firstToAsk returns those of the nodes that have lately not taken a request, or else all. If they do not take this one, no other need have it.
func (v view) firstToAsk(nodes []id.Node) []id.Node {
	avoided := slices.DeleteFunc(slices.Clone(nodes), func(node id.Node) bool {
		c, _ := v.find(node)
		return !c.avoided
	})
	if len(avoided) == 0 {
		return nodes
	}
	return avoided
}

// sum stands for which runs of which nodes have a request. While it stays the same, none can have lost it.
// It is never zero.
func (v view) sum(holders []id.Node) (sum uint64) {
	for _, node := range holders {
		c, _ := v.find(node)
		sum += c.boot // these are random
	}
	return sum | 1
}

// sumOf is the sum for a request that some nodes are taken to have.
func (v view) sumOf(holders []id.Node) uint64 {
	lacks := func(node id.Node) bool { return !slices.Contains(holders, node) }
	return v.sum(slices.DeleteFunc(v.choose(holders, nil), lacks))
}

// union returns the nodes of a, followed by those that only b has. It changes neither.
func union(a, b []id.Node) []id.Node {
	for _, node := range b {
		if !slices.Contains(a, node) {
			a = append(slices.Clip(a), node)
		}
	}
	return a
}

// nodeHistory remembers which nodes have lately been silent, or of no use.
type nodeHistory struct {
	mu          sync.Mutex
	silentSince map[id.Node]time.Duration
	avoidUntil  map[avoidance]time.Duration
	// lastLoss is drawn anew whenever a node says that it has lost a request.
	lastLoss map[id.Node]uint64
}

func (h *nodeHistory) noteLoss(node id.Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lastLoss == nil {
		h.lastLoss = map[id.Node]uint64{}
	}
	h.lastLoss[node] = rand.Uint64()
}

type avoidance struct {
	service string
	node    id.Node
}

func (h *nodeHistory) avoid(service string, node id.Node, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.avoidUntil == nil {
		h.avoidUntil = map[avoidance]time.Duration{}
	}
	h.avoidUntil[avoidance{service, node}] = now + avoidFor
}

// assess sets c.avoided, adds its losses to c.boot, and reports whether c is lost.
func (h *nodeHistory) assess(service string, c *candidate, now time.Duration) (lost bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.boot += h.lastLoss[c.name]
	key := avoidance{service, c.name}
	c.avoided = now < h.avoidUntil[key]
	if !c.avoided {
		delete(h.avoidUntil, key)
	}
	since, silent := h.silentSince[c.name]
	switch {
	case c.answers:
		delete(h.silentSince, c.name)
		return false
	case h.silentSince == nil:
		h.silentSince = map[id.Node]time.Duration{c.name: now}
	case !silent:
		h.silentSince[c.name] = now
	}
	return silent && now-since >= lostAfter
}

// view returns where a service's requests may be now.
func (q *Queue) view(svc Service) view {
	var candidates []candidate
	peers, now := q.cfg.Peers, q.cfg.Clock()
	for _, node := range q.cfg.Nodes() {
		if node.Draining || !svc.Spec.AllowsSite(node.Site) {
			continue
		}
		c := candidate{name: node.Name, site: node.Site, answers: peers.Answers(node.Name), rtt: peers.RTT(node.Name), boot: peers.Boot(node.Name)}
		if !q.nodes.assess(svc.ID.Name, &c, now) {
			candidates = append(candidates, c)
		}
	}
	return newView(svc.Spec.F+1, candidates)
}
