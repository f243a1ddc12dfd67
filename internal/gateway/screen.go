package gateway

import (
	"net/http"
	"time"
)

// screenFor is how long after the last refusal of an overload requests are still offered to [Gateway.Refuse].
const screenFor = 2 * calmAfter

// Refusing reports whether a request has lately been refused because of an overload.
func (g *Gateway) Refusing() bool {
	until := g.refusingUntil.Load()
	return until != 0 && time.Since(g.began) < time.Duration(until)
}

func (g *Gateway) noteRefusal() { g.refusingUntil.Store(int64(time.Since(g.began) + screenFor)) }

// Refuse answers a request for which its service's throttle has no room, as [Gateway.ServeHTTP]
// would, and reports whether it did. It is a shortcut for a caller below the HTTP server.
func (g *Gateway) Refuse(w http.ResponseWriter, r *http.Request) bool {
	start := time.Now()
	svc, err := g.cfg.Directory.Lookup(r.Host)
	if err != nil || isHealthCheck(r) {
		return false
	}
	tenant := g.tenant(svc.ID)
	write := tenant.newestRules.update(svc).Router.Route(r).Write
	throttle := tenant.throttle(write)
	if throttle.hasRoom() { // Unlike refuse, this does not count the request, which ServeHTTP will do.
		return false
	}
	p := throttle.refuse(r.Context())
	if p == nil {
		return false
	}
	echoToken(w.Header(), r) // A refusal shows nothing, so the tokens need not be checked or signed.
	p.write(w, r)
	if g.cfg.Observe != nil {
		g.cfg.Observe(Observation{Service: svc.ID.Name, Write: write, Status: p.Status, Code: p.Code, Duration: time.Since(start)})
	}
	g.noteRefusal()
	return true
}
