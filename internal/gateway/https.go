package gateway

import (
	"net/http"
	"net/url"
)

// isSecure reports whether the client used HTTPS. A load balancer in front may
// have ended it, and only that can say so. A client that lies misleads only itself.
func isSecure(r *http.Request) bool {
	return r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https"
}

// RedirectToHTTPS sends plain requests, but for the health check, to the same
// host's standard port. The status keeps a write's method and body.
func RedirectToHTTPS(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isSecure(r) || isHealthCheck(r) {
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
