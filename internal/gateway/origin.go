package gateway

// Only the app knows which origins may read its answers, so those are never given a CORS field. But a script that
// cannot read a 202 sees a network error, and may send again a write that will run. So any page may read those of the
// gateway's own answers that depend neither on what the app did nor on who the caller is.

import (
	"net/http"
	"net/url"

	"github.com/driftwell/driftwell/internal/exchange"
)

// exposedFields leaves out the token, which tells what the page's visitor has seen.
const exposedFields = "Location, Retry-After, " + headerKey + ", " + headerQueued + ", " + headerError

// forOtherOrigin reports whether a browser made a request for a page that is not the service's own.
func forOtherOrigin(r *http.Request) bool {
	origin := r.Header.Get("Origin")
	if origin == "" {
		return false
	}
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" { // Only HTTPS and localhost are told.
		return site != "same-origin"
	}
	from, err := url.Parse(origin)
	return err != nil || from.Host != r.Host
}

// isPreflight reports whether a browser asks for the app's leave to send a request. Nothing else may give that.
func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header["Access-Control-Request-Method"] != nil
}

// showToOtherOrigin lets such a page read one of the gateway's own answers, and reports whether there is one.
func showToOtherOrigin(w http.ResponseWriter, r *http.Request) bool {
	if !forOtherOrigin(r) || isPreflight(r) {
		return false
	}
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", r.Header.Get("Origin"))
	h.Set("Access-Control-Expose-Headers", exposedFields)
	if !isLocation(r) { // That a ticket opens would tell a page which cookies its visitor has.
		h.Set("Access-Control-Allow-Credentials", "true")
	}
	return true
}

// forOrigin returns a problem as the request's page may be told it, and lets a page at another origin read that.
func (p *problem) forOrigin(w http.ResponseWriter, r *http.Request) *problem {
	if told := p.forAnyPage(); told != nil && showToOtherOrigin(w, r) {
		return told
	}
	return p
}

// forAnyPage returns what any page may be told of a problem, or nil. The detail goes, since it may quote the app.
func (p *problem) forAnyPage() *problem {
	told := *p
	switch {
	case p.Code == codeBodyTooLarge, p.Code == codeNotHome:
	case p.Code == codeOutcomeUnknown:
		told.Detail = "The write may yet take effect. To learn its outcome, send it again with the Idempotency-Key that this answer names."
	case p.Status == http.StatusServiceUnavailable && p.Code != exchange.AppFailed:
		told.Detail = "The service cannot answer just now. This attempt had no effect. If it was a retry, keep its key."
	default:
		return nil
	}
	return &told
}
