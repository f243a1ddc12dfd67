package gateway

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

// numberRedirect marks a read's redirect to a write, if the client sends a key. That write may be one that the client
// has already made on its way here, and the primary would take it for a retry.
func (v *clientRequest) numberRedirect(status int, h http.Header) {
	isKeyedRead := !v.seen.Write && v.r.Header.Get(headerKey) != ""
	if !isKeyedRead || h.Get("Location") == "" {
		return
	}
	next := &http.Request{Method: v.r.Method, Host: v.r.Host, Header: v.r.Header}
	switch status {
	case http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther:
		if next.Method != http.MethodHead {
			next.Method = http.MethodGet
		}
	default:
		return
	}
	base := url.URL{Path: v.r.URL.Path, RawPath: v.r.URL.RawPath, RawQuery: v.r.URL.RawQuery}
	target, err := base.Parse(h.Get("Location"))
	if err != nil || strings.HasPrefix(target.Path, "//") { // As a Location, such a path would name a host.
		return
	}
	if target.Host != "" && !strings.EqualFold(target.Hostname(), (&url.URL{Host: v.r.Host}).Hostname()) {
		return
	}
	next.URL, next.RequestURI = target, target.RequestURI()
	if route := v.svc.Router.Route(next); route.Write && route.Queue == "" {
		spec.AddHopNumber(target, spec.AfterRead)
		h.Set("Location", target.String())
	}
}
