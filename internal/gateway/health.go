package gateway

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// HealthPath is where a site's load balancer asks whether to use this node.
const HealthPath = "/.driftwell/health"

// Drain fails the health check for good, as the node stops. Requests are still
// served, since a load balancer takes a moment to notice.
func (g *Gateway) Drain() { g.draining.Store(true) }

// youngFor is how long a new HTTP/2 connection is not dismissed. A GOAWAY refuses the requests that cross it, and a browser
// tries those only twice more. It does so on a new connection, which leads here again for as long as DNS says so.
const youngFor = 3 * time.Second

// dismiss asks a client to leave its connection after this answer, if the node is stopping. DNS and TCP load
// balancers turn only new connections away. The server makes a GOAWAY of this for HTTP/2.
func dismiss(h http.Header, r *http.Request, draining *atomic.Bool) {
	if !draining.Load() {
		return
	}
	if r.ProtoMajor < 2 || time.Since(connectionOf(r).opened) >= youngFor {
		h.Set("Connection", "close")
	}
}

func isHealthCheck(r *http.Request) bool {
	// HAProxy asks with OPTIONS, unless it is told otherwise.
	onlyAsks := r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions
	return onlyAsks && r.URL.Path == HealthPath
}

// SetDiskHung makes the health check fail, or lets it pass again.
func (g *Gateway) SetDiskHung(hung bool) { g.diskHung.Store(hung) }

// checkedWithin is longer than load balancers usually leave between two health checks.
const checkedWithin = 35 * time.Second

// IsInRotation reports whether a load balancer has lately asked about this node, and the node is fit for its clients.
// A node that nobody asks about may be one to which no client can be sent.
func (g *Gateway) IsInRotation() bool {
	checked := g.checkedAt.Load()
	isWatched := checked != nil && time.Since(*checked) < checkedWithin
	return isWatched && !g.isDraining() && !g.diskHung.Load() && g.isolation.inTouch()
}

// A load balancer takes a node back only after several checks have passed in a row. Several may be asking.
const risesAfterChecks, risesAfter = 5, 10 * time.Second

// passes is the run of health checks that have passed since the last that failed, or since the start.
type passes struct {
	mu          sync.Mutex
	count       int
	first, last time.Time
}

func (p *passes) note(passed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = time.Now()
	switch {
	case !passed:
		p.count = 0
	case p.count == 0:
		p.count, p.first = 1, p.last
	default:
		p.count++
	}
}

func (p *passes) haveLasted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count >= risesAfterChecks && p.last.Sub(p.first) >= risesAfter
}

// MayCover reports whether the node is in rotation, and has passed for so long that a load balancer is using it.
func (g *Gateway) MayCover() bool { return g.IsInRotation() && g.passes.haveLasted() }

func (g *Gateway) isDraining() bool { return g.draining.Load() || g.cfg.Directory.Draining() }

func (g *Gateway) serveHealth(w http.ResponseWriter, r *http.Request) {
	g.checkedAt.Store(new(time.Now()))
	passed := false
	defer func() { g.passes.note(passed) }()
	switch {
	case g.isDraining():
		refusal(codeDraining, "This node is draining.").write(w, r)
	case g.diskHung.Load():
		refusal(codeDiskHung, "This node's disk has stopped taking writes.").write(w, r)
	case g.isolation.check():
		refusal(codeIsolated, "This node is not in touch with any other site.").write(w, r)
	case g.cfg.IsCovered != nil && g.cfg.IsCovered():
		refusal(codeStrained, "This node's host is slowing it, and another at its site has room for its clients.").write(w, r)
	default:
		passed = true
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = io.WriteString(w, "ok\n")
	}
}

// rerouteWithin is how long a load balancer is given to act on a failed health check.
const rerouteWithin = time.Second

// isolation remembers whether health checks have found this node cut off from the other sites.
type isolation struct {
	cfg *Config
	// reroutedAt is set while they fail. From then on, clients are taken to be sent elsewhere.
	reroutedAt atomic.Pointer[time.Time]
}

// check reports whether the node is isolated, for a health check.
func (i *isolation) check() bool {
	if i.inTouch() {
		i.reroutedAt.Store(nil)
		return false
	}
	at := time.Now().Add(rerouteWithin)
	i.reroutedAt.CompareAndSwap(nil, &at)
	return true
}

// strands reports whether a request that arrived at that time should give up here. That is so if it arrived before
// the load balancer had turned away from this node, because a retry would now go to another node.
// A request that arrived later shows that its client has nowhere else to go.
func (i *isolation) strands(came time.Time) bool {
	at := i.reroutedAt.Load()
	return at != nil && came.Before(*at) && time.Now().After(*at) && !i.inTouch()
}

// inTouch reports whether some node at another site is alive, if there is another
// site. A neighbour is no proof: a site is usually cut off as a whole. Asking for
// more than one could fail every node at once while services still work.
func (i *isolation) inTouch() bool {
	sites := i.cfg.Directory.Sites()
	others := false
	for node, site := range sites {
		if site != sites[i.cfg.Self] {
			if i.cfg.Peers.Answers(node) {
				return true
			}
			others = true
		}
	}
	return len(sites) > 0 && !others
}
