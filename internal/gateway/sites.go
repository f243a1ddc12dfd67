package gateway

// Outside a spec's `sites`, the node passes the service's TLS connections on without ending them. So a gateway there
// sees a request over TLS only if its connection was made for another name, or before the sites changed.

import (
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
)

const codeWrongSite exchange.Code = "wrong-site"

const (
	// SiteCheckInterval is how often an open stream looks whether its service has left this site.
	SiteCheckInterval = 5 * time.Second
	// leavingWriteGrace is how long a streamed write may then go on.
	leavingWriteGrace = 5 * time.Minute
)

// misdirected turns away such a request if a new connection would keep it from this site. It reads none of the body.
func (cfg *Config) misdirected(svc Service, reply http.Header, r *http.Request) *problem {
	isAbroad := r.TLS != nil && cfg.PassesOn != nil && !svc.Spec.AllowsSite(cfg.Site) && cfg.PassesOn(r.Host)
	if !isAbroad {
		return nil
	}
	if spec.CanonicalHost(r.TLS.ServerName) == spec.CanonicalHost(r.Host) {
		reply.Set("Connection", "close")
		return refusal(codeUnavailable, "The service has left this site since the connection was made.")
	}
	// Only HTTP/2 shares a connection between names. Any other client, like a load balancer, would come back the same.
	isForwarded := r.Header["X-Forwarded-For"] != nil && cfg.Proxies.include(exchange.ParseAddress(r.RemoteAddr))
	isCoalesced := r.ProtoMajor > 1 && r.TLS.ServerName != "" && !isForwarded && !isGRPC(r)
	if !isCoalesced {
		return nil
	}
	return newProblem(http.StatusMisdirectedRequest, codeWrongSite,
		"This service needs a connection that is made for its own name. This request had no effect.")
}

// hasLeftSite reports whether the request would be turned away as misdirected if it came now.
func (v *clientRequest) hasLeftSite() bool {
	svc, err := v.cfg.lookUp(v.r.Host, v.svc.findAgain)
	return err == nil && v.cfg.misdirected(svc, http.Header{}, v.r) != nil
}

// afterLeavingSite calls end once the service has left this site, unless stop is called first.
func (v *clientRequest) afterLeavingSite(end func()) (stop func()) {
	if v.r.TLS == nil {
		return func() {}
	}
	// The handler goes on changing v.
	watched := &clientRequest{cfg: v.cfg, r: v.r, svc: v.svc}
	return notify.When(SiteCheckInterval, watched.hasLeftSite, end)
}

// endAfterLeavingSite ends the request's stream as a move would, which first gives a write time to finish.
func (v *clientRequest) endAfterLeavingSite() (stop func()) {
	var grace time.Duration
	if v.seen.Write && !v.stream.IsSubscription(v.r.Method) {
		grace = leavingWriteGrace
	}
	end := v.stream.Close
	return v.afterLeavingSite(func() { time.AfterFunc(grace, end) })
}
