package primary

// Some clients send credentials only once the app's 401 has asked for them, and keep their key. The second request is
// then a [hop] of its own. An app may also send a 401 after it has had an effect, so its word alone is not enough.

import (
	"net/http"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/ledger"
)

// markChallenge lets a key go on after a challenge, if the app has had no effect since before the request.
// That is never known of an app that may make calls, since one may still be in its sockets.
func (p *Primary) markChallenge(req *exchange.Request, response *exchange.Answer, changesBefore uint64) {
	isChallenge := response.Status == http.StatusUnauthorized && response.Header["Www-Authenticate"] != nil
	if !isChallenge || p.cfg.Spec.MayCall() || req.Header["Authorization"] != nil || p.ledgerKey(req.Key, "").Own {
		return
	}
	changes, err := p.cfg.Mount.ChangesSoFar() // which brings those in the kernel's cache
	if err == nil && changes == changesBefore {
		leadsElsewhere.Set(response.Header)
	}
}

// meetsChallenge reports whether a request is the one that got a marked 401, now with credentials.
func (p *Primary) meetsChallenge(req *exchange.Request, response *exchange.Answer, challenged ledger.Fingerprint) bool {
	if response.Status != http.StatusUnauthorized || req.Header["Authorization"] == nil {
		return false
	}
	first := *req
	first.Header = req.Header.Clone()
	delete(first.Header, "Authorization")
	for _, first.Body = range []*exchange.Body{req.Body, nil} { // A client that expects a challenge may send no body.
		sum, err := p.sum(&first)
		if err != nil {
			return false
		}
		// The challenge may have set a cookie.
		if mismatch, err := p.mismatch(&first, sum, challenged); err == nil && mismatch != exchange.KeyReused {
			return true
		}
	}
	return false
}
