package primary

// A chain of redirects may come back to a URL. Its second request there would look just like a retry of the first, and
// get the same saved redirect for ever. So the Location that leads back is given the number of its hop, in a query
// parameter that the app never sees. A client that begins the chain again lacks that number until it gets that far.

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/version"
)

const hopParameter = "driftwell-hop="

// withoutHopNumber returns a request as the app is to see it.
func withoutHopNumber(req *exchange.Request) *exchange.Request {
	query, at := strings.IndexByte(req.URI, '?'), strings.LastIndex(req.URI, hopParameter)
	isParameter := query >= 0 && at > query && (at == query+1 || req.URI[at-1] == '&')
	if !isParameter {
		return req
	}
	if _, err := strconv.ParseUint(req.URI[at+len(hopParameter):], 10, 8); err != nil {
		return req
	}
	plain := *req
	plain.URI = req.URI[:at-1]
	return &plain
}

// numberLoop adds that number to a redirect, if to follow it would repeat a request of the attempt's chain.
func (p *Primary) numberLoop(a *attempt, req *exchange.Request, response *exchange.Answer) {
	if response.Status/100 != 3 || req.Queued || !p.cfg.Gate.Allows(version.HopNumbers) {
		return
	}
	if _, _, isGateways := exchange.ParseOwnKey(req.Key); isGateways { // The next request gets another.
		return
	}
	plain := withoutHopNumber(req)
	next, target := requestAfter(plain, response)
	if next == nil {
		return
	}
	sum, err := p.sum(next)
	repeats := func(earlier ledger.Fingerprint) bool {
		mismatch, err := p.mismatch(next, sum, earlier)
		return err == nil && mismatch != exchange.KeyReused // Its cookies may have changed on the way.
	}
	// A hop that has a number leaves no fingerprint without one, and the earlier ones may have had other credentials.
	leadsToItself := next.Method == plain.Method && next.URI == plain.URI
	if err != nil || !leadsToItself && !repeats(a.Fingerprint) && !slices.ContainsFunc(a.earlierHops, repeats) {
		return
	}
	if target.RawQuery != "" || target.ForceQuery {
		target.RawQuery += "&"
	}
	target.RawQuery += hopParameter + strconv.Itoa(len(a.earlierHops)+1)
	response.Header.Set("Location", target.String())
}

// requestAfter returns the request by which a client would follow a redirect at the same host, and its URL, or nil.
func requestAfter(req *exchange.Request, redirect *exchange.Answer) (*exchange.Request, *url.URL) {
	location := redirect.Header.Get("Location")
	base, err := url.ParseRequestURI(req.URI)
	if err != nil || location == "" {
		return nil, nil
	}
	target, err := base.Parse(location)
	if err != nil || strings.HasPrefix(target.Path, "//") { // As a Location, such a path would name a host.
		return nil, nil
	}
	if target.Host != "" && !strings.EqualFold(target.Hostname(), (&url.URL{Host: req.Host}).Hostname()) {
		return nil, nil
	}
	next := *req
	next.URI = target.RequestURI()
	switch redirect.Status {
	case http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther:
		next.Body = nil
		if req.Method != http.MethodHead {
			next.Method = http.MethodGet
		}
	default:
		return nil, nil
	}
	return &next, target
}
