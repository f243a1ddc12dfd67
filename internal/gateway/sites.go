package gateway

// A spec's `sites` keep the service's data at home, and its requests and responses are that data. So a gateway at
// another site takes none of the public's requests, but for static reads, which depend on the release alone.

import (
	"fmt"
	"net/http"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

const codeWrongSite exchange.Code = "wrong-site"

// excludes reports whether a gateway at that site must turn the service's client away.
func (s Service) excludes(site id.Site) bool { return s.forPublic && !s.Spec.AllowsSite(site) }

// misdirected returns the problem for a request that this site may not take, before any of its body is read.
func (cfg *Config) misdirected(svc Service, w http.ResponseWriter, r *http.Request) *problem {
	if !svc.excludes(cfg.Site) {
		return nil
	}
	route := svc.Router.Route(r)
	isStatic := !route.Write && route.Level == consistency.Static
	if isStatic && r.ContentLength == 0 && !isLocation(r) && !isGRPC(r) {
		return nil
	}
	if r.ProtoMajor == 1 { // The client's next connection looks the host up again.
		w.Header().Set("Connection", "close")
	}
	return wrongSite(svc)
}

func wrongSite(svc Service) *problem {
	return newProblem(http.StatusMisdirectedRequest, codeWrongSite, fmt.Sprintf(
		"The service takes requests only at the sites %v. This request had no effect.", svc.Spec.Sites))
}
