package gateway

import (
	"net/http"
	"net/url"
)

// RedirectToHTTPS sends plain requests, but for the health check, to the same
// host's standard port. The status keeps a write's method and body.
func RedirectToHTTPS(next http.Handler, proxies Proxies) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if proxies.isSecure(r) || isHealthCheck(r) {
			next.ServeHTTP(w, r)
			return
		}
		expectProgress(w)
		echoToken(w.Header(), r)
		target := *r.URL
		target.Scheme, target.Host = "https", (&url.URL{Host: r.Host}).Hostname()
		http.Redirect(w, r, target.String(), http.StatusPermanentRedirect)
		linger(w, r)
	})
}
