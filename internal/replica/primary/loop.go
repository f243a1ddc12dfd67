package primary

// A chain of redirects may come back to a URL. Its second request there would look just like a retry of the first, and
// get the same saved redirect for ever. So the Location that leads back is given the number of its hop, in a query
// parameter that the app never sees. A client that begins the chain again lacks that number until it gets that far.
//
// A read leaves no record, so its gateway gives one number to every redirect from there to a write. That tells only the
// first return from a retry. So each hop after a numbered one is numbered too, which also makes it a write.

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
)

// withoutHopNumber returns a request as the app is to see it.
func withoutHopNumber(req *exchange.Request) *exchange.Request {
	uri, _, found := spec.CutHopNumber(req.URI)
	if !found {
		return req
	}
	plain := *req
	plain.URI = uri
	return &plain
}

// asReadsLeadTo returns a request without the number that a gateway adds to a read's redirect.
func asReadsLeadTo(req *exchange.Request) *exchange.Request {
	if _, number, _ := spec.CutHopNumber(req.URI); number != spec.AfterRead {
		return req
	}
	return withoutHopNumber(req)
}

// numberLoop adds that number to a redirect, if to follow it would look like a request of the attempt's chain.
func (p *Primary) numberLoop(a *attempt, req *exchange.Request, response *exchange.Answer) {
	if response.Status/100 != 3 || req.Queued {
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
	isSameHost := spec.CanonicalHost(next.Host) == spec.CanonicalHost(req.Host)
	if !isSameHost && !p.hasHost(next.Host) {
		return
	}
	sum, err := p.sum(next)
	repeats := func(earlier ledger.Fingerprint) bool {
		mismatch, err := p.mismatch(next, sum, earlier)
		return err == nil && mismatch != exchange.KeyReused // Its cookies may have changed on the way.
	}
	followsNumber, leadsToItself := plain != req && isSameHost, next.Method == plain.Method && next.URI == plain.URI
	// A saved redirect is compared without its host, and by the end of a relative path.
	passesForRetry := leadsToItself || follows(plain, response)
	mayLoop := followsNumber || passesForRetry || repeats(a.Fingerprint) || slices.ContainsFunc(a.earlierHops, repeats)
	if err != nil || !mayLoop {
		return
	}
	spec.AddHopNumber(target, len(a.earlierHops)+1)
	response.Header.Set("Location", target.String())
}

func (p *Primary) hasHost(host string) bool {
	s := &p.cfg.Spec
	host = spec.OneSpelling(host, s.Name, s.Hosts)
	return host == s.Name || slices.Contains(s.Hosts, host)
}

// requestAfter returns the request by which a client would follow a redirect, and its URL, or nil.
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
	next := *req
	next.Host, next.URI = cmp.Or(target.Host, req.Host), target.RequestURI()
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
