package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

// screenFor is how long after the last refusal of an overload requests are still offered to [Gateway.Refuse].
const screenFor = time.Second

// Refusing reports whether a request has lately been refused because of an overload.
func (g *Gateway) Refusing() bool {
	until := g.refusingUntil.Load()
	return until != 0 && time.Since(g.began) < time.Duration(until)
}

func (g *Gateway) noteRefusal() { g.refusingUntil.Store(int64(time.Since(g.began) + screenFor)) }

// Refuse appends to text the answer that [Gateway.ServeHTTP] would give a request for which its service's
// throttle has no room. For any other it returns nil. It is a shortcut for a caller below the HTTP server.
func (g *Gateway) Refuse(text []byte, r *http.Request) []byte {
	svc, err := g.cfg.Directory.Lookup(r.Host)
	needsOwnAnswer := isHealthCheck(r) || prefersPage(r) || forOtherOrigin(r)
	if err != nil || needsOwnAnswer || svc.Spec.HasInstances() {
		return nil
	}
	state := g.stateOf(svc.ID)
	svc = state.newestRules.update(svc)
	route := svc.Router.Route(r)
	mayPassThrottle := isLocation(r) || route.Queue != "" || len(state.cachedFor(svc, route, r)) > 0
	if route.NeedsBody(r) || mayPassThrottle {
		return nil
	}
	retrySeconds, refused := state.throttle(svc, route).refuses(r)
	if !refused {
		return nil
	}
	if g.cfg.Observe != nil {
		seen := observe(&g.cfg, svc, route, r)
		seen.Status, seen.Code, seen.Unanswered = http.StatusServiceUnavailable, exchange.Overloaded, true
		g.cfg.Observe(seen)
	}
	g.noteRefusal()

	head, body := excessText()
	text = append(append(text, head...), "Retry-After: "...)
	text = strconv.AppendInt(text, int64(retrySeconds), 10)
	// A refusal shows nothing, so the tokens need not be checked or signed.
	text = append(append(text, "\r\n"+headerSession+": "...), sentTokens(r)...)
	return append(append(text, "\r\n\r\n"...), body...)
}

// excessText returns the parts that all of a throttle's refusals share.
var excessText = sync.OnceValues(func() (head string, body []byte) {
	p := excess(0)
	body, _ = json.Marshal(p) // It has only strings and numbers.
	body = append(body, '\n')
	return fmt.Sprintf("HTTP/1.1 %d %s\r\nContent-Length: %d\r\nContent-Type: %s\r\nCache-Control: no-store\r\n%s: %s\r\n",
		p.Status, p.Title, len(body), problemType, headerError, p.Code), body
})
