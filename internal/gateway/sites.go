package gateway

// Outside a spec's `sites`, the node passes the service's TLS connections on without ending them. So a gateway there
// sees a request over TLS only if its connection was made for another name, or before the sites changed.

import (
	"net/http"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
)

const codeWrongSite exchange.Code = "wrong-site"

// misdirected turns away such a request if a new connection would keep it from this site. It reads none of the body.
func (cfg *Config) misdirected(svc Service, w http.ResponseWriter, r *http.Request) *problem {
	isAbroad := r.TLS != nil && cfg.PassesOn != nil && !svc.Spec.AllowsSite(cfg.Site) && cfg.PassesOn(r.Host)
	if !isAbroad {
		return nil
	}
	if spec.CanonicalHost(r.TLS.ServerName) == spec.CanonicalHost(r.Host) {
		w.Header().Set("Connection", "close")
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
