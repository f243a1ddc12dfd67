package gateway

import (
	"io"
	"net/http"
)

// HealthPath is where a site's load balancer asks whether to use this node.
const HealthPath = "/.driftwell/health"

// Drain fails the health check for good, as the node stops. Requests are still
// served, since a load balancer takes a moment to notice.
func (g *Gateway) Drain() { g.draining.Store(true) }

func isHealthCheck(r *http.Request) bool {
	return r.URL.Path == HealthPath && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// SetDiskHung makes the health check fail, or lets it pass again.
func (g *Gateway) SetDiskHung(hung bool) { g.diskHung.Store(hung) }

func (g *Gateway) serveHealth(w http.ResponseWriter, r *http.Request) {
	switch {
	case g.draining.Load() || g.cfg.Directory.Draining():
		refusal(codeDraining, "This node is draining.").write(w, r)
	case g.diskHung.Load():
		refusal(codeDiskHung, "This node's disk has stopped taking writes.").write(w, r)
	case !g.inTouch():
		refusal(codeIsolated, "This node is not in touch with any other site.").write(w, r)
	default:
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = io.WriteString(w, "ok\n")
	}
}

// inTouch reports whether some node at another site is alive, if there is another
// site. A neighbour is no proof: a site is usually cut off as a whole. Asking for
// more than one could fail every node at once while services still work.
func (g *Gateway) inTouch() bool {
	sites := g.cfg.Directory.Sites()
	others := false
	for node, site := range sites {
		if site != sites[g.cfg.Self] {
			if g.cfg.Peers.Answers(node) {
				return true
			}
			others = true
		}
	}
	return len(sites) > 0 && !others
}
